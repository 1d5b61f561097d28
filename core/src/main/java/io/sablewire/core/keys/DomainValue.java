package io.sablewire.core.keys;

import io.sablewire.core.model.Bytes;
import java.nio.ByteBuffer;

/** The value of a domain key: the owner's zone id (8 bytes), then 1 if it is suspended, else 0. */
public record DomainValue(long zoneId, boolean isSuspended) {
  public static final int ENCODED_BYTES = 9;

  public Bytes encode() {
    return Bytes.wrap(
        ByteBuffer.allocate(ENCODED_BYTES)
            .putLong(zoneId)
            .put((byte) (isSuspended ? 1 : 0))
            .array());
  }

  public static DomainValue decode(Bytes value) {
    ByteBuffer buffer = ByteBuffer.wrap(value.array());
    return new DomainValue(buffer.getLong(), buffer.get() != 0);
  }
}
