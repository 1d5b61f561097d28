package io.sablewire.core.dnssec;

import com.google.common.collect.ImmutableMap;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.InvalidInputException;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.Zone;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.security.AlgorithmParameters;
import java.security.GeneralSecurityException;
import java.security.spec.ECFieldFp;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.ECParameterSpec;
import java.security.spec.EllipticCurve;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.DNSSEC.Algorithm;
import org.xbill.DNS.Type;

/** The rules for the DNSKEY records of other signers, which a client adds to a signed zone. */
public final class ForeignKeys {
  public static final int MAX_KEY_COUNT = 16;
  public static final String COUNT_ERROR =
      "a signed zone can publish at most %d keys of other signers".formatted(MAX_KEY_COUNT);

  private static final int PROTOCOL_OFFSET = 2;
  private static final int ALGORITHM_OFFSET = 3;
  private static final int MAX_RSA_INTEGER_BYTES = 512;

  /** RFC 6605 section 4 and RFC 8080 section 3. */
  private static final ImmutableMap<Integer, Integer> KEY_BYTES_BY_ALGORITHM =
      ImmutableMap.of(
          Algorithm.ECDSAP256SHA256, 64,
          Algorithm.ECDSAP384SHA384, 96,
          Algorithm.ED25519, 32,
          Algorithm.ED448, 57);

  private ForeignKeys() {}

  /** Checks the DNSKEY records that {@code edited} adds to the RRsets {@code previous}. */
  public static void checkEdit(Zone zone, NameRecords edited, Supplier<@Nullable RRset> previous) {
    List<Bytes> records = edited.name().isApex() ? edited.listRdata(Type.DNSKEY) : List.of();
    KeySet keys = records.isEmpty() ? null : KeySet.find(zone.settings());
    if (keys == null) {
      return;
    }
    RRset stored = previous.get();
    List<Bytes> storedRecords = stored == null ? List.of() : stored.rdata();
    for (Bytes rdata : records) {
      if (storedRecords.contains(rdata)) {
        continue;
      }
      String violation = records.size() > MAX_KEY_COUNT ? COUNT_ERROR : findViolation(keys, rdata);
      if (violation != null) {
        throw new InvalidInputException(
            "Invalid DNSKEY RRset at %s: %s".formatted(zone.domain(), violation));
      }
    }
  }

  /**
   * Returns the stored keys that a zone with {@code keys} publishes. An import, a revert or a write
   * before the zone was signed can store keys that {@link #checkEdit} would refuse.
   */
  static List<Bytes> selectPublished(KeySet keys, List<Bytes> stored) {
    return stored.stream()
        .filter(rdata -> findViolation(keys, rdata) == null)
        .limit(MAX_KEY_COUNT)
        .toList();
  }

  private static @Nullable String findViolation(KeySet keys, Bytes rdata) {
    String formatError = findFormatError(rdata);
    if (formatError != null || rdata.array()[ALGORITHM_OFFSET] != ZoneKey.ALGORITHM) {
      return formatError;
    }
    int keyTag = ZoneKey.computeKeyTag(rdata);
    boolean collides =
        keys.listKeys().stream()
            .anyMatch(key -> key.getKeyTag() == keyTag && !key.dnskeyRdata().equals(rdata));
    return collides
        ? "one of the zone's own keys has key_tag=%d; roll that key over first".formatted(keyTag)
        : null;
  }

  /** BIND rejects all answers of a zone whose DNSKEY RRset has a key that it cannot load. */
  public static @Nullable String findFormatError(Bytes rdata) {
    if (rdata.length() <= ZoneKey.HEADER_BYTES) {
      return "the record has no key";
    }
    int protocol = Byte.toUnsignedInt(rdata.array()[PROTOCOL_OFFSET]);
    int algorithm = Byte.toUnsignedInt(rdata.array()[ALGORITHM_OFFSET]);
    byte[] key = rdata.slice(ZoneKey.HEADER_BYTES, rdata.length()).array();
    int expectedBytes = KEY_BYTES_BY_ALGORITHM.getOrDefault(algorithm, key.length);
    if (protocol != ZoneKey.PROTOCOL) {
      return "protocol=%d must be 3".formatted(protocol);
    }
    if (key.length != expectedBytes) {
      return "a key of algorithm=%d has %d bytes, not %d"
          .formatted(algorithm, expectedBytes, key.length);
    }
    return switch (algorithm) {
      case Algorithm.ECDSAP256SHA256 -> findPointError("secp256r1", key);
      case Algorithm.ECDSAP384SHA384 -> findPointError("secp384r1", key);
      case Algorithm.RSAMD5,
          Algorithm.RSASHA1,
          Algorithm.RSA_NSEC3_SHA1,
          Algorithm.RSASHA256,
          Algorithm.RSASHA512 ->
          isRsaKey(key)
              ? null
              : "an RSA key needs an exponent and a modulus of 1 to %d bytes each"
                  .formatted(MAX_RSA_INTEGER_BYTES);
      default -> null;
    };
  }

  /** The JDK's key factory accepts any coordinates. */
  private static @Nullable String findPointError(String curveName, byte[] key) {
    EllipticCurve curve = getCurve(curveName);
    BigInteger prime = ((ECFieldFp) curve.getField()).getP();
    int coordinateBytes = key.length / 2;
    BigInteger x = new BigInteger(1, key, 0, coordinateBytes);
    BigInteger y = new BigInteger(1, key, coordinateBytes, coordinateBytes);
    BigInteger expectedSquare = x.pow(3).add(curve.getA().multiply(x)).add(curve.getB());
    boolean isOnCurve =
        x.max(y).compareTo(prime) < 0 && y.pow(2).subtract(expectedSquare).mod(prime).signum() == 0;
    return isOnCurve ? null : "the key is not a point of curve=%s".formatted(curveName);
  }

  private static EllipticCurve getCurve(String curveName) {
    try {
      AlgorithmParameters parameters = AlgorithmParameters.getInstance("EC");
      parameters.init(new ECGenParameterSpec(curveName));
      return parameters.getParameterSpec(ECParameterSpec.class).getCurve();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("The JDK lacks curve=" + curveName, e);
    }
  }

  /** The exponent's length has one byte, or else a zero and two bytes (RFC 3110 section 2). */
  private static boolean isRsaKey(byte[] key) {
    int lengthBytes = key[0] == 0 ? 3 : 1;
    if (key.length < lengthBytes) {
      return false;
    }
    int exponentBytes = key[0] == 0 ? ByteBuffer.wrap(key).getChar(1) : Byte.toUnsignedInt(key[0]);
    int modulusBytes = key.length - lengthBytes - exponentBytes;
    return Math.min(exponentBytes, modulusBytes) > 0
        && Math.max(exponentBytes, modulusBytes) <= MAX_RSA_INTEGER_BYTES;
  }
}
