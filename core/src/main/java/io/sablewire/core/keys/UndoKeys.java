package io.sablewire.core.keys;

import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.NameKey;
import java.nio.ByteBuffer;

/**
 * The keys of one layer of a zone's undo log. They exist only while the zone is delayed.
 *
 * <pre>
 * value   0x03, zone id (8), layer id (8), 0x00, name key  -&gt; the name's previous value
 * gap     0x03, zone id, layer id, 0x01, end of a range    -&gt; its start
 * added   0x03, zone id, layer id, 0x02, name key          -&gt; empty
 * marker  0x03, zone id, layer id, 0x03, name key          -&gt; {@link UndoMarker}
 * late    0x03, zone id, layer id, 0x04, name key          -&gt; its value after the sweep passed it
 * </pre>
 *
 * <p>A name without a value key had no records if it is in a gap or has an added key. Otherwise a
 * late key has its previous value. A layer's gaps are disjoint.
 */
public record UndoKeys(long zoneId, long layerId) {
  public static final KeyRange ALL_KEYS = new KeyRange(Bytes.parseHex("03"), Bytes.parseHex("04"));

  private static final byte UNDO_TAG = 3;
  private static final int VALUE_TAG = 0;
  private static final int GAP_TAG = 1;
  private static final int ADDED_TAG = 2;
  private static final int MARKER_TAG = 3;
  private static final int LATE_VALUE_TAG = 4;
  private static final int END_TAG = 5;
  private static final int PREFIX_BYTES = 18;

  /** Returns the keys of all layers of a zone. */
  public static KeyRange getZoneRange(long zoneId) {
    return new KeyRange(
        new UndoKeys(zoneId, 0).getLayerRange().from(),
        new UndoKeys(zoneId, -1).getLayerRange().to());
  }

  public KeyRange getLayerRange() {
    return new KeyRange(encodeKey(VALUE_TAG, Bytes.EMPTY), encodeKey(END_TAG, Bytes.EMPTY));
  }

  public Bytes getValueKey(NameKey name) {
    return encodeKey(VALUE_TAG, name.bytes());
  }

  public KeyRange getValueRange(KeyRange names) {
    return new KeyRange(encodeKey(VALUE_TAG, names.from()), encodeKey(VALUE_TAG, names.to()));
  }

  public Bytes getLateValueKey(NameKey name) {
    return encodeKey(LATE_VALUE_TAG, name.bytes());
  }

  public KeyRange getLateValueRange(KeyRange names) {
    return new KeyRange(
        encodeKey(LATE_VALUE_TAG, names.from()), encodeKey(LATE_VALUE_TAG, names.to()));
  }

  public Bytes getGapKey(Bytes end) {
    return encodeKey(GAP_TAG, end);
  }

  /** Returns the keys of the gaps that end after {@code name}. */
  public KeyRange getGapRangeAfter(Bytes name) {
    return new KeyRange(getGapKey(name.getSuccessor()), encodeKey(ADDED_TAG, Bytes.EMPTY));
  }

  public Bytes getAddedKey(NameKey name) {
    return encodeKey(ADDED_TAG, name.bytes());
  }

  public KeyRange getAddedRange(KeyRange names) {
    return new KeyRange(encodeKey(ADDED_TAG, names.from()), encodeKey(ADDED_TAG, names.to()));
  }

  /** Returns the name key or the end of the gap in {@code key}. */
  public static Bytes decodeSuffix(Bytes key) {
    return key.slice(PREFIX_BYTES, key.length());
  }

  public Bytes getMarkerKey(NameKey name) {
    return encodeKey(MARKER_TAG, name.bytes());
  }

  private Bytes encodeKey(int tag, Bytes suffix) {
    return Bytes.wrap(
        ByteBuffer.allocate(PREFIX_BYTES + suffix.length())
            .put(UNDO_TAG)
            .putLong(zoneId)
            .putLong(layerId)
            .put((byte) tag)
            .put(suffix.array())
            .array());
  }
}
