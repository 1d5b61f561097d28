package io.sablewire.core.rdata;

import static io.sablewire.core.rdata.FieldText.checkInput;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.CharMatcher;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.xbill.DNS.DNSInput;
import org.xbill.DNS.DNSOutput;
import org.xbill.DNS.Name;
import org.xbill.DNS.WireParseException;

/** The parameter list of an SVCB or HTTPS record (RFC 9460 section 2). */
final class ServiceParameters {
  private static final CharMatcher NEEDS_QUOTES = CharMatcher.anyOf(" ;()\\");

  private ServiceParameters() {}

  static void parseParameters(List<String> tokens, DNSOutput output) {
    Map<Integer, byte[]> values = new TreeMap<>();
    for (String token : tokens) {
      int separatorIndex = token.indexOf('=');
      String name = separatorIndex < 0 ? token : token.substring(0, separatorIndex);
      byte[] value =
          FieldText.parseString(separatorIndex < 0 ? "" : token.substring(separatorIndex + 1));
      // The value of keyNNNNN is in wire format, even if the key has a mnemonic.
      ServiceKey key = ServiceKey.findByMnemonic(name);
      if (key != null) {
        checkInput(
            key.allowsEscapes() || token.indexOf('\\') < 0,
            "the value of %s cannot have escapes",
            name);
        value = key.parseValue(FieldText.decodeBytes(value));
        key.checkValue(value);
      }
      checkInput(
          values.put(ServiceKey.parseNumber(name), value) == null,
          "parameter %s is repeated",
          name);
    }
    values.forEach(
        (number, value) -> {
          output.writeU16(number);
          output.writeU16(value.length);
          output.writeByteArray(value);
        });
  }

  /** Validates the remaining input, and returns its values by key. */
  static Map<Integer, byte[]> readParameters(DNSInput input) throws WireParseException {
    NavigableMap<Integer, byte[]> values = new TreeMap<>();
    while (input.remaining() > 0) {
      int number = input.readU16();
      checkInput(values.ceilingKey(number) == null, "key%d is repeated or out of order", number);
      byte[] value = input.readByteArray(input.readU16());
      ServiceKey key = ServiceKey.findByNumber(number);
      // Servers that predate a key load and export any value of it.
      if (key != null && number <= ServiceKey.DOHPATH.number) {
        key.checkValue(value);
      }
      values.put(number, value);
    }
    checkInput(
        values.containsKey(ServiceKey.ALPN.number)
            || !values.containsKey(ServiceKey.NO_DEFAULT_ALPN.number),
        "no-default-alpn requires alpn");
    DNSInput mandatoryKeys =
        new DNSInput(values.getOrDefault(ServiceKey.MANDATORY.number, new byte[0]));
    int previousNumber = ServiceKey.MANDATORY.number;
    while (mandatoryKeys.remaining() > 0) {
      int number = mandatoryKeys.readU16();
      checkInput(
          number > previousNumber, "mandatory lists itself, repeats a key or is out of order");
      checkInput(values.containsKey(number), "mandatory lists key%d, which is missing", number);
      previousNumber = number;
    }
    return values;
  }

  /** Formats a whole record. Keys above {@code lastNamedKey} have the form {@code keyNNNNN}. */
  static String formatRecord(byte[] wire, ServiceKey lastNamedKey) throws IOException {
    DNSInput input = new DNSInput(wire);
    StringBuilder text =
        new StringBuilder().append(input.readU16()).append(' ').append(new Name(input));
    for (Map.Entry<Integer, byte[]> parameter : readParameters(input).entrySet()) {
      ServiceKey key = ServiceKey.findByNumber(parameter.getKey());
      byte[] value = parameter.getValue();
      if (key != null && key.number <= lastNamedKey.number && key.isValid(value)) {
        text.append(' ').append(key.getMnemonic());
        value = key.formatValue(value, lastNamedKey).getBytes(ISO_8859_1);
      } else {
        text.append(" key").append(parameter.getKey());
      }
      if (value.length > 0) {
        String quoted = FieldText.quoteString(value);
        text.append('=')
            .append(NEEDS_QUOTES.matchesAnyOf(quoted) ? quoted : FieldText.decodeBytes(value));
      }
    }
    return text.toString();
  }
}
