package io.sablewire.core.rdata;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.CharMatcher;
import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.FormatMethod;
import io.sablewire.core.model.InvalidInputException;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.regex.Pattern;
import org.xbill.DNS.Address;

/** The text of single values. A parser reads every character of its input, or throws. */
final class FieldText {
  static final CharMatcher DIGITS = CharMatcher.inRange('0', '9');
  static final int MAX_STRING_BYTES = 255;
  private static final Pattern LONG_GROUP = Pattern.compile("\\p{XDigit}{5}");

  private FieldText() {}

  @FormatMethod
  static void checkInput(boolean isValid, String message, Object... arguments) {
    if (!isValid) {
      throw new InvalidInputException(String.format(message, arguments));
    }
  }

  static long parseUnsigned(String text, int bitCount) {
    Long value = DIGITS.matchesAllOf(text) ? Longs.tryParse(text) : null;
    if (value == null || value >> bitCount != 0) {
      throw new InvalidInputException(
          "expected an unsigned %d bit integer, not '%s'".formatted(bitCount, text));
    }
    return value;
  }

  /** Parses an address of {@code family}, which is {@link Address#IPv4} or {@link Address#IPv6}. */
  static byte[] parseAddress(String text, int family) {
    byte[] address = Address.toByteArray(text, family);
    if (address == null || (family == Address.IPv6 && LONG_GROUP.matcher(text).find())) {
      throw new InvalidInputException(
          "expected an IPv%d address".formatted(family == Address.IPv4 ? 4 : 6));
    }
    return address;
  }

  static byte[] parseHex(String text) {
    checkInput(
        text.length() % 2 == 0 && text.chars().allMatch(HexFormat::isHexDigit),
        "expected pairs of hexadecimal digits");
    return HexFormat.of().parseHex(text);
  }

  static byte[] parseBase64(String text) {
    byte[] value;
    try {
      value = Base64.getDecoder().decode(text);
    } catch (IllegalArgumentException _) {
      throw new InvalidInputException(
          "expected base64: groups of four of A-Z, a-z, 0-9, '+' and '/', with '=' only at the end");
    }
    checkInput(
        Base64.getEncoder().encodeToString(value).equals(text),
        "the last group of the base64 text is incomplete or has excess bits");
    return value;
  }

  /** Returns the bytes of a quoted or unquoted string with RFC 1035 escapes. */
  static byte[] parseString(String token) {
    int quoteLength = token.length() > 1 && token.startsWith("\"") && token.endsWith("\"") ? 1 : 0;
    int end = token.length() - quoteLength;
    byte[] value = new byte[end - quoteLength];
    int length = 0;
    for (int index = quoteLength; index < end; ) {
      int character = token.charAt(index++);
      checkInput(character != '"', "a quote inside a value must be escaped");
      if (character == '\\') {
        checkInput(index < end, "the value ends with a backslash");
        if (DIGITS.matches(token.charAt(index))) {
          checkInput(index + 3 <= end, "a \\DDD escape needs three digits");
          character = (int) parseUnsigned(token.substring(index, index + 3), 8);
          index += 3;
        } else {
          character = token.charAt(index++);
        }
      }
      value[length++] = (byte) character;
    }
    return length == value.length ? value : Arrays.copyOf(value, length);
  }

  /** Returns one character for each byte. */
  static String decodeBytes(byte[] value) {
    return new String(value, ISO_8859_1);
  }

  /** Returns {@code value} as a quoted string of printable ASCII. */
  static String quoteString(byte[] value) {
    StringBuilder text = new StringBuilder(value.length + 2).append('"');
    for (byte element : value) {
      int code = element & 0xff;
      if (code < ' ' || code > '~') {
        text.append('\\').append(code / 100).append(code / 10 % 10).append(code % 10);
      } else {
        text.append(code == '"' || code == '\\' ? "\\" : "").append((char) code);
      }
    }
    return text.append('"').toString();
  }
}
