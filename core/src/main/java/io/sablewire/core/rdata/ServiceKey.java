package io.sablewire.core.rdata;

import static io.sablewire.core.rdata.FieldText.checkInput;
import static io.sablewire.core.rdata.FieldText.decodeBytes;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Ascii;
import com.google.common.base.Utf8;
import java.io.IOException;
import java.net.Inet6Address;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Address;
import org.xbill.DNS.DNSInput;
import org.xbill.DNS.DNSOutput;

/**
 * The registered SVCB parameters (RFC 9460) and the formats of their values. Text has one character
 * for each byte, after the removal of RFC 1035 quotes and escapes.
 */
enum ServiceKey {
  MANDATORY(0),
  ALPN(1),
  NO_DEFAULT_ALPN(2),
  PORT(3),
  IPV4HINT(4),
  ECH(5),
  IPV6HINT(6),
  DOHPATH(7),
  OHTTP(8),
  TLS_SUPPORTED_GROUPS(9),
  DOCPATH(10);

  private static final String VARIABLE = "(?:\\w|%\\p{XDigit}{2})++(?:\\*|:[1-9]\\d{0,3})?";

  /** A URI template (RFC 6570 section 2) that is an absolute path. */
  private static final Pattern PATH_TEMPLATE =
      Pattern.compile(
          "/(?:[^\\x00-\\x20\\x7f\"'%<>\\\\^`{|}]|%\\p{XDigit}{2}|\\{[+#./;?&]?"
              + VARIABLE
              + "(?:,"
              + VARIABLE
              + ")*+})*+");

  /** BIND does not find the variable after another one with a length limit. */
  private static final Pattern DNS_VARIABLE = Pattern.compile("\\{(?:[+#./;?&]|[^}:]*,)?dns[,:*}]");

  final int number;

  ServiceKey(int number) {
    this.number = number;
  }

  String getMnemonic() {
    return Ascii.toLowerCase(name()).replace('_', '-');
  }

  static @Nullable ServiceKey findByNumber(int number) {
    for (ServiceKey key : values()) {
      if (key.number == number) {
        return key;
      }
    }
    return null;
  }

  static @Nullable ServiceKey findByMnemonic(String name) {
    for (ServiceKey key : values()) {
      if (Ascii.equalsIgnoreCase(key.getMnemonic(), name)) {
        return key;
      }
    }
    // The name in drafts of RFC 9460.
    return Ascii.equalsIgnoreCase(name, "echconfig") ? ECH : null;
  }

  /** Parses a mnemonic or {@code keyNNNNN}. */
  static int parseNumber(String name) {
    ServiceKey key = findByMnemonic(name);
    if (key != null) {
      return key.number;
    }
    checkInput(name.matches("(?i)key(0|[1-9]\\d*)"), "parameter '%s' is unknown", name);
    return (int) FieldText.parseUnsigned(name.substring("key".length()), 16);
  }

  boolean allowsEscapes() {
    return this == ALPN || this == DOHPATH || this == DOCPATH;
  }

  byte[] parseValue(String text) {
    return switch (this) {
      case ECH -> FieldText.parseBase64(text);
      case NO_DEFAULT_ALPN, OHTTP, DOHPATH -> text.getBytes(ISO_8859_1);
      case ALPN, DOCPATH -> parseList(splitList(text));
      default -> parseList(List.of(text.split(",", -1)));
    };
  }

  private byte[] parseList(List<String> items) {
    DNSOutput output = new DNSOutput();
    if (this == MANDATORY) {
      items.stream().mapToInt(ServiceKey::parseNumber).sorted().forEach(output::writeU16);
      return output.toByteArray();
    }
    for (String item : items) {
      switch (this) {
        case IPV4HINT -> output.writeByteArray(FieldText.parseAddress(item, Address.IPv4));
        case IPV6HINT -> output.writeByteArray(FieldText.parseAddress(item, Address.IPv6));
        case ALPN, DOCPATH -> output.writeCountedString(item.getBytes(ISO_8859_1));
        default -> output.writeU16((int) FieldText.parseUnsigned(item, 16));
      }
    }
    return output.toByteArray();
  }

  /** RFC 9460 appendix A.1. */
  private List<String> splitList(String text) {
    List<String> items = new ArrayList<>();
    StringBuilder item = new StringBuilder();
    boolean isEscaped = false;
    for (int i = 0; i < text.length(); i++) {
      char character = text.charAt(i);
      if (character == ',' && !isEscaped) {
        items.add(item.toString());
        item.setLength(0);
      } else if (character != '\\' || isEscaped) {
        item.append(character);
      }
      isEscaped = character == '\\' && !isEscaped;
    }
    checkInput(!isEscaped, "the value of %s ends with a backslash", getMnemonic());
    if (!text.isEmpty()) {
      items.add(item.toString());
    }
    return items;
  }

  boolean isValid(byte[] value) {
    return switch (this) {
      case MANDATORY, TLS_SUPPORTED_GROUPS -> value.length > 0 && value.length % 2 == 0;
      case ALPN -> value.length > 0 && isStringList(value);
      case DOCPATH -> isStringList(value);
      case NO_DEFAULT_ALPN, OHTTP -> value.length == 0;
      case PORT -> value.length == 2;
      case IPV4HINT -> value.length > 0 && value.length % 4 == 0;
      case IPV6HINT -> value.length > 0 && value.length % 16 == 0;
      case ECH -> true;
      case DOHPATH ->
          Utf8.isWellFormed(value)
              && PATH_TEMPLATE.matcher(decodeBytes(value)).matches()
              && DNS_VARIABLE.matcher(decodeBytes(value)).find();
    };
  }

  void checkValue(byte[] value) {
    checkInput(
        isValid(value),
        "the value of %s is %s",
        getMnemonic(),
        this == DOHPATH
            ? "not a path template such as /dns-query{?dns}"
            : value.length == 0 ? "missing" : "malformed");
  }

  /** Returns whether {@code value} consists of length-prefixed strings that are not empty. */
  private static boolean isStringList(byte[] value) {
    int offset = 0;
    while (offset < value.length && value[offset] != 0) {
      offset += 1 + (value[offset] & 0xff);
    }
    return offset == value.length;
  }

  /** Formats a valid value. Keys above {@code lastNamedKey} have no mnemonic. */
  String formatValue(byte[] value, ServiceKey lastNamedKey) throws IOException {
    StringJoiner text = new StringJoiner(",");
    DNSInput input = new DNSInput(value);
    while (input.remaining() > 0) {
      text.add(
          switch (this) {
            case MANDATORY -> formatKey(input.readU16(), lastNamedKey);
            case ALPN, DOCPATH ->
                decodeBytes(input.readCountedString()).replace("\\", "\\\\").replace(",", "\\,");
            case PORT, TLS_SUPPORTED_GROUPS -> Integer.toString(input.readU16());
            case IPV4HINT -> Address.toDottedQuad(input.readByteArray(4));
            case IPV6HINT ->
                Inet6Address.getByAddress(null, input.readByteArray(16), -1).getHostAddress();
            case ECH -> Base64.getEncoder().encodeToString(input.readByteArray());
            case NO_DEFAULT_ALPN, OHTTP, DOHPATH -> decodeBytes(input.readByteArray());
          });
    }
    return text.toString();
  }

  private static String formatKey(int number, ServiceKey lastNamedKey) {
    ServiceKey key = findByNumber(number);
    return key == null || number > lastNamedKey.number ? "key" + number : key.getMnemonic();
  }
}
