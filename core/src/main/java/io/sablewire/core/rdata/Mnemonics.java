package io.sablewire.core.rdata;

import static io.sablewire.core.rdata.FieldText.checkInput;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import java.util.function.ToIntFunction;
import org.xbill.DNS.DNSSEC;

/** Numeric RDATA fields whose values also have names. */
final class Mnemonics {
  /** The spellings of IANA and BIND, where dnsjava has another. */
  private static final ImmutableMap<String, Integer> ALGORITHMS =
      ImmutableMap.of(
          "NSEC3DSA",
          6,
          "DSA-NSEC3-SHA1",
          6,
          "NSEC3RSASHA1",
          7,
          "RSASHA1-NSEC3-SHA1",
          7,
          "ECCGOST",
          12,
          "ECC-GOST",
          12);

  private static final ImmutableMap<String, Integer> DIGEST_TYPES =
      ImmutableMap.of(
          "SHA-1", 1, "SHA1", 1, "SHA-256", 2, "SHA256", 2, "GOST", 3, "SHA-384", 4, "SHA384", 4);

  private Mnemonics() {}

  /** Parses a number, or a name for which {@code lookup} returns a value that is not negative. */
  static int parseValue(String token, int bitCount, ToIntFunction<String> lookup) {
    if (FieldText.DIGITS.matchesAllOf(token)) {
      return (int) FieldText.parseUnsigned(token, bitCount);
    }
    int value =
        Character.isLetter(token.charAt(0)) ? lookup.applyAsInt(Ascii.toUpperCase(token)) : -1;
    checkInput(value >= 0, "'%s' is neither a number nor a known mnemonic", token);
    return value;
  }

  static int findAlgorithm(String name) {
    return ALGORITHMS.getOrDefault(name, DNSSEC.Algorithm.value(name));
  }

  static int findDigestType(String name) {
    return DIGEST_TYPES.getOrDefault(name, -1);
  }

  static int findNotificationScheme(String name) {
    return name.equals("NOTIFY") ? 1 : -1;
  }
}
