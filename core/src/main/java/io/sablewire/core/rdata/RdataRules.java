package io.sablewire.core.rdata;

import static io.sablewire.core.rdata.FieldText.checkInput;

import com.google.common.collect.ImmutableMap;
import io.sablewire.core.model.InvalidInputException;
import io.sablewire.core.model.RecordTypes;
import java.util.Map;
import org.xbill.DNS.DNSInput;
import org.xbill.DNS.DNSSEC;
import org.xbill.DNS.Name;
import org.xbill.DNS.Type;
import org.xbill.DNS.WireParseException;

/** The rules of single types, for wire data whose fields are complete. */
final class RdataRules {
  /** SHA-1, SHA-256, GOST, SHA-384, GOST 2012 and SM3, by digest type. */
  private static final ImmutableMap<Integer, Integer> DS_DIGEST_BYTES =
      ImmutableMap.of(1, 20, 2, 32, 3, 32, 4, 48, 5, 32, 6, 32);

  /** SHA-1 and SHA-256, by fingerprint type (RFC 4255, RFC 6594). */
  private static final ImmutableMap<Integer, Integer> SSHFP_DIGEST_BYTES =
      ImmutableMap.of(1, 20, 2, 32);

  /** SHA-384 and SHA-512, by hash algorithm (RFC 8976). */
  private static final ImmutableMap<Integer, Integer> ZONEMD_DIGEST_BYTES =
      ImmutableMap.of(1, 48, 2, 64);

  private static final int MIN_ZONEMD_DIGEST_BYTES = 12;

  /** SHA-1, by hash algorithm (RFC 5155). */
  private static final ImmutableMap<Integer, Integer> NSEC3_DIGEST_BYTES = ImmutableMap.of(1, 20);

  /** The base32hex text of a hash is one label. */
  private static final int MAX_NSEC3_DIGEST_BYTES = 39;

  private static final int NO_KEY_FLAGS = 0xc000;

  private RdataRules() {}

  static void checkRdata(int type, byte[] wire) throws WireParseException {
    DNSInput input = new DNSInput(wire);
    switch (type) {
      case Type.DS, Type.CDS, Type.DLV, Type.TA ->
          checkDigest(wire[3], wire.length - 4, DS_DIGEST_BYTES);
      case Type.SSHFP -> checkDigest(wire[1], wire.length - 2, SSHFP_DIGEST_BYTES);
      case Type.ZONEMD -> {
        checkDigest(wire[5], wire.length - 6, ZONEMD_DIGEST_BYTES);
        checkInput(
            wire.length - 6 >= MIN_ZONEMD_DIGEST_BYTES, "the digest has fewer than 12 bytes");
      }
      case Type.NSEC3 -> {
        input.readU32();
        input.readCountedString();
        int length = input.readU8();
        checkDigest(wire[0], length, NSEC3_DIGEST_BYTES);
        checkInput(
            length > 0 && length <= MAX_NSEC3_DIGEST_BYTES, "the hash must have 1 to 39 bytes");
      }
      case Type.NSEC -> {
        RdataWireReader.skipName(input);
        checkInput(input.remaining() > 0, "the list of types is missing");
      }
      case Type.KEY, Type.DNSKEY, Type.CDNSKEY, Type.RKEY -> checkKey(type, input);
      case Type.RRSIG -> {
        input.jump(18);
        checkInput(
            RdataWireReader.skipName(input) <= (wire[3] & 0xff),
            "the signer has more labels than the labels field gives for the owner");
      }
      case Type.CAA -> {
        input.readU8();
        checkInput(
            readString(input).matches("[a-zA-Z0-9]+"),
            "the tag must consist of letters and digits");
      }
      case Type.X25 ->
          checkInput(
              readString(input).matches("[0-9]{4,}"),
              "the address must consist of at least 4 digits");
      case Type.NAPTR -> checkNaptr(input, /* allowsNewFlag= */ true);
      case RecordTypes.ALIAS -> checkAliasTarget(new Name(input));
      case Type.MD, Type.MF -> throw new InvalidInputException("the type is obsolete; use MX");
      default -> {}
    }
  }

  private static void checkAliasTarget(Name target) {
    String text = target.toString();
    checkInput(
        text.matches("(?i)(\\*\\.)?([a-z0-9_-]+\\.)+"),
        "the target must be a host name of letters, digits, hyphens and underscores");
    checkInput(
        !text.matches("(.*\\.)?[0-9]+\\."),
        "the target must be a host name; use an A record for an address");
  }

  private static String readString(DNSInput input) throws WireParseException {
    return FieldText.decodeBytes(input.readCountedString());
  }

  private static void checkDigest(byte digestType, int length, Map<Integer, Integer> lengths) {
    int expected = lengths.getOrDefault(digestType & 0xff, length);
    checkInput(
        length == expected, "the digest has %d bytes, but its type requires %d", length, expected);
  }

  private static void checkKey(int type, DNSInput input) throws WireParseException {
    int flags = input.readU16();
    int algorithm = input.readU16() & 0xff;
    checkInput(type != Type.RKEY || flags == 0, "the flags must be 0");
    if (type == Type.KEY && (flags & NO_KEY_FLAGS) == NO_KEY_FLAGS) {
      checkInput(input.remaining() == 0, "flags %d mean that the record has no key", flags);
      return;
    }
    checkInput(input.remaining() > 0, "the key is missing");
    if (algorithm == DNSSEC.Algorithm.PRIVATEDNS) {
      // RFC 4034 appendix A.1.1: the key starts with the algorithm's name.
      RdataWireReader.skipName(input);
    }
  }

  /** If {@code allowsNewFlag}, the expression beside an unknown flag is not checked. */
  static void checkNaptr(DNSInput input, boolean allowsNewFlag) throws WireParseException {
    input.readU32();
    String flags = readString(input);
    input.readCountedString();
    // RFC 3404 section 4.3: a new flag may change the meaning of the expression.
    boolean hasNewFlag = flags.matches("\\p{Alnum}+") && !flags.matches("(?i)[SAUPD]+");
    if (!hasNewFlag || !allowsNewFlag) {
      SubstitutionExpression.checkSyntax(readString(input));
    }
  }
}
