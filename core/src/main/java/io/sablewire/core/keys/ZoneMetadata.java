package io.sablewire.core.keys;

import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.ZoneTraits;
import java.nio.ByteBuffer;

/**
 * The value of a zone metadata key: a flag byte, {@code minTtl}, {@code negativeTtl}, {@code
 * keyFingerprint} if the zone is signed, then {@code soaRdata}.
 *
 * @param isExpired whether the zone is a secondary without current data
 * @param isPresigned whether the zone stores its own signatures and denial records
 * @param negativeTtl the TTL of the SOA in a negative answer (RFC 2308 section 3)
 * @param keyFingerprint identifies the signing keys in the apex key, or is {@link #UNSIGNED}
 * @param soaRdata the apex SOA with serial 0, so that a negative answer need not read the apex
 */
public record ZoneMetadata(
    ZoneTraits traits,
    boolean flattenCnames,
    boolean isExpired,
    boolean isPresigned,
    int minTtl,
    int negativeTtl,
    long keyFingerprint,
    Bytes soaRdata) {
  public static final long UNSIGNED = 0;

  private static final int HEADER_BYTES = 9;
  private static final int WILDCARD = 1;
  private static final int DELEGATION = 2;
  private static final int DNAME = 4;
  private static final int FLATTEN = 8;
  private static final int SIGNED = 16;
  private static final int EXPIRED = 32;
  private static final int PRESIGNED = 64;

  public boolean isSigned() {
    return keyFingerprint != UNSIGNED;
  }

  public Bytes encode() {
    int flags =
        (traits.hasWildcard() ? WILDCARD : 0)
            | (traits.hasDelegation() ? DELEGATION : 0)
            | (traits.hasDname() ? DNAME : 0)
            | (flattenCnames ? FLATTEN : 0)
            | (isExpired ? EXPIRED : 0)
            | (isPresigned ? PRESIGNED : 0)
            | (isSigned() ? SIGNED : 0);
    ByteBuffer buffer =
        ByteBuffer.allocate(HEADER_BYTES + (isSigned() ? Long.BYTES : 0) + soaRdata.length())
            .put((byte) flags)
            .putInt(minTtl)
            .putInt(negativeTtl);
    if (isSigned()) {
      buffer.putLong(keyFingerprint);
    }
    return Bytes.wrap(buffer.put(soaRdata.array()).array());
  }

  public static ZoneMetadata decode(Bytes value) {
    ByteBuffer buffer = ByteBuffer.wrap(value.array());
    int flags = buffer.get();
    ZoneTraits traits =
        new ZoneTraits((flags & WILDCARD) != 0, (flags & DELEGATION) != 0, (flags & DNAME) != 0);
    return new ZoneMetadata(
        traits,
        (flags & FLATTEN) != 0,
        (flags & EXPIRED) != 0,
        (flags & PRESIGNED) != 0,
        buffer.getInt(),
        buffer.getInt(),
        (flags & SIGNED) != 0 ? buffer.getLong() : UNSIGNED,
        value.slice(buffer.position(), value.length()));
  }
}
