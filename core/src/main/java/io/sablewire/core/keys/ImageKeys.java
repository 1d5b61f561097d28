package io.sablewire.core.keys;

import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.NameKey;
import java.nio.ByteBuffer;

/**
 * The physical keys of zones that have images. Batches write them; readers see {@link EdgeKeys}.
 *
 * <pre>
 * pointer  0x04, zone id (8 bytes, big-endian), image id (8)
 * overlay  0x05, zone id, image id, name key relative to the apex
 * </pre>
 *
 * While a zone has a live {@link ImagePointer}, a name below its apex has the value in that image's
 * overlay, or else the one in its file. The apex and the metadata stay at their edge keys.
 */
public final class ImageKeys {
  /** The overlay value of a name without records. No name value is empty. */
  public static final Bytes TOMBSTONE = Bytes.EMPTY;

  /**
   * What a point read of the store returns for a name whose image the node lacks. It differs from
   * every compiled value and from absence, so a build writes that name to the overlay.
   */
  public static final Bytes UNKNOWN_VALUE = Bytes.EMPTY;

  /** The name keys that an image and its overlay can hold: all but the apex. */
  public static final KeyRange NAMES =
      new KeyRange(NameKey.APEX.bytes().getSuccessor(), NameKey.UPPER_BOUND);

  public static final KeyRange ALL_POINTER_KEYS =
      new KeyRange(Bytes.parseHex("04"), Bytes.parseHex("05"));
  public static final KeyRange ALL_OVERLAY_KEYS =
      new KeyRange(Bytes.parseHex("05"), Bytes.parseHex("06"));

  private static final byte POINTER_TAG = 4;
  private static final byte OVERLAY_TAG = 5;
  private static final int PREFIX_BYTES = 1 + 2 * Long.BYTES;

  private ImageKeys() {}

  public static Bytes getPointerKey(long zoneId, long imageId) {
    return encodeKey(POINTER_TAG, zoneId, imageId, Bytes.EMPTY);
  }

  public static Bytes getOverlayKey(long zoneId, long imageId, NameKey name) {
    return encodeKey(OVERLAY_TAG, zoneId, imageId, name.bytes());
  }

  /** Converts a range of name keys to the range of their overlay keys. */
  public static KeyRange getOverlayRange(long zoneId, long imageId, KeyRange names) {
    return new KeyRange(
        encodeKey(OVERLAY_TAG, zoneId, imageId, names.from()),
        encodeKey(OVERLAY_TAG, zoneId, imageId, names.to()));
  }

  private static Bytes encodeKey(byte tag, long zoneId, long imageId, Bytes suffix) {
    ByteBuffer key = ByteBuffer.allocate(PREFIX_BYTES + suffix.length());
    return Bytes.wrap(key.put(tag).putLong(zoneId).putLong(imageId).put(suffix.array()).array());
  }

  /** Returns the image id of a pointer or overlay key. {@link EdgeKeys} decodes its zone id. */
  public static long decodeImageId(Bytes key) {
    return ByteBuffer.wrap(key.array()).getLong(1 + Long.BYTES);
  }

  /** Returns the relative name of an overlay key. */
  public static NameKey decodeName(Bytes overlayKey) {
    return new NameKey(overlayKey.slice(PREFIX_BYTES, overlayKey.length()));
  }
}
