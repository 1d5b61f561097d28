package io.sablewire.core.rdata;

import com.google.common.collect.ImmutableMap;
import io.sablewire.core.model.InvalidInputException;
import java.util.Map;
import org.xbill.DNS.Type;

/** Rules that dnsjava does not check in wire data, and without which BIND refuses an export. */
final class RdataRules {
  /** SHA-1, SHA-256 and SHA-384, by digest type (RFC 4034, RFC 4509, RFC 6605). */
  private static final ImmutableMap<Integer, Integer> DS_DIGEST_BYTES =
      ImmutableMap.of(1, 20, 2, 32, 4, 48);

  /** SHA-1 and SHA-256, by fingerprint type (RFC 4255, RFC 6594). */
  private static final ImmutableMap<Integer, Integer> SSHFP_DIGEST_BYTES =
      ImmutableMap.of(1, 20, 2, 32);

  private RdataRules() {}

  static void checkRdata(int type, byte[] wire) {
    switch (type) {
      case Type.DS, Type.CDS, Type.DLV -> checkPayload(wire, 4, DS_DIGEST_BYTES);
      case Type.SSHFP -> checkPayload(wire, 2, SSHFP_DIGEST_BYTES);
      case Type.DNSKEY, Type.CDNSKEY -> checkPayload(wire, 4, Map.of());
      case Type.TLSA, Type.SMIMEA -> checkPayload(wire, 3, Map.of());
      case Type.CERT -> checkPayload(wire, 5, Map.of());
      case Type.MD, Type.MF -> throw new InvalidInputException("the type is obsolete; use MX");
      default -> {}
    }
  }

  /** Checks the field after the header, whose last byte selects one of {@code lengths}. */
  private static void checkPayload(byte[] wire, int headerBytes, Map<Integer, Integer> lengths) {
    int length = wire.length - headerBytes;
    if (length < 1) {
      throw new InvalidInputException("the key or digest is missing");
    }
    int expected = lengths.getOrDefault(wire[headerBytes - 1] & 0xff, length);
    if (length != expected) {
      throw new InvalidInputException(
          "the digest has %d bytes, but its type requires %d".formatted(length, expected));
    }
  }
}
