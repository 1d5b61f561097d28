package io.sablewire.core.keys;

import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameKey;
import java.nio.ByteBuffer;

/**
 * Tells every edge node that a zone needs an image. A zone has at most one live and one staged
 * pointer.
 *
 * @param imageId the random id of the staging, which keys the image's overlay
 * @param isLive whether the zone's names are those of this image and its overlay. Otherwise the
 *     image is only staged, and nothing of it is visible.
 */
public record ImagePointer(
    DnsName domain, long zoneId, long imageId, ImageFile file, boolean isLive) {
  private static final int FIXED_VALUE_BYTES = 1 + ImageFile.HASH_BYTES + Long.BYTES;

  public KeyValue encode() {
    byte[] name = domain.key().bytes().array();
    ByteBuffer value = ByteBuffer.allocate(FIXED_VALUE_BYTES + name.length);
    value.put((byte) (isLive ? 1 : 0)).put(file.hash().array()).putLong(file.sizeBytes()).put(name);
    return new KeyValue(ImageKeys.getPointerKey(zoneId, imageId), Bytes.wrap(value.array()));
  }

  public static ImagePointer decode(KeyValue entry) {
    Bytes value = entry.value();
    long sizeBytes = ByteBuffer.wrap(value.array()).getLong(1 + ImageFile.HASH_BYTES);
    return new ImagePointer(
        new DnsName(new NameKey(value.slice(FIXED_VALUE_BYTES, value.length()))),
        EdgeKeys.decodeZoneId(entry.key()),
        ImageKeys.decodeImageId(entry.key()),
        new ImageFile(value.slice(1, 1 + ImageFile.HASH_BYTES), sizeBytes),
        value.array()[0] == 1);
  }
}
