package io.sablewire.core.rdata;

import static io.sablewire.core.rdata.FieldText.checkInput;
import static io.sablewire.core.rdata.FieldText.parseAddress;
import static io.sablewire.core.rdata.FieldText.parseBase64;
import static io.sablewire.core.rdata.FieldText.parseHex;
import static io.sablewire.core.rdata.FieldText.parseString;
import static io.sablewire.core.rdata.FieldText.parseUnsigned;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Ascii;
import com.google.common.io.BaseEncoding;
import io.sablewire.core.model.InvalidInputException;
import io.sablewire.core.model.RecordTypes;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.ResolverStyle;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.xbill.DNS.Address;
import org.xbill.DNS.CERTRecord;
import org.xbill.DNS.DNSOutput;
import org.xbill.DNS.KEYRecord;
import org.xbill.DNS.Name;
import org.xbill.DNS.TextParseException;
import org.xbill.DNS.WKSRecord;

/**
 * Converts the tokens of one record to wire RDATA, which {@link RdataWireReader} then validates.
 * dnsjava's record parsers are not used, because they skip or truncate what they cannot represent.
 */
final class RdataTextParser {
  private static final DateTimeFormatter TIMESTAMP_FORMAT =
      DateTimeFormatter.ofPattern("uuuuMMddHHmmss").withResolverStyle(ResolverStyle.STRICT);
  private static final int TIMESTAMP_LENGTH = 14;
  private static final Pattern ADDRESS_PREFIX = Pattern.compile("(!?)([12]):([^/]+)/(\\d+)");
  private static final BaseEncoding BASE32_HEX = BaseEncoding.base32Hex().omitPadding();

  private final List<String> tokens;
  private final Name origin;
  private final DNSOutput output = new DNSOutput();
  private int tokenIndex;

  private RdataTextParser(List<String> tokens, Name origin) {
    this.tokens = tokens;
    this.origin = origin;
  }

  static byte[] parseTokens(int type, List<String> tokens, Name origin) throws TextParseException {
    List<RdataField> fields = RdataField.getFields(type);
    boolean hasParameters = fields.getLast() == RdataField.SERVICE_PARAMETERS;
    RdataTextParser parser =
        new RdataTextParser(hasParameters ? tokens : EntryTokenizer.splitAtQuotes(tokens), origin);
    for (RdataField field : fields) {
      parser.parseField(field);
    }
    checkInput(!parser.hasToken(), "unexpected tokens at the end of the record");
    return parser.output.toByteArray();
  }

  private void parseField(RdataField field) throws TextParseException {
    switch (field) {
      case UINT8 -> output.writeU8(readNumber(8));
      case UINT16 -> output.writeU16(readNumber(16));
      case UINT32 -> output.writeU32(parseUnsigned(readToken(), 32));
      case PERIOD -> output.writeU32(Periods.parseSeconds(readToken()));
      case DATE -> output.writeU32(parseTimestamp(readToken("\\d{14}", "20300101000000")));
      case TIMESTAMP -> output.writeU32(parseTimestamp(readToken()));
      case RECORD_TYPE -> output.writeU16(readMnemonic(16, RecordTypes::findType));
      case ALGORITHM -> output.writeU8(readMnemonic(8, Mnemonics::findAlgorithm));
      case DIGEST_TYPE -> output.writeU8(readMnemonic(8, Mnemonics::findDigestType));
      case CERTIFICATE_TYPE -> output.writeU16(readMnemonic(16, CERTRecord.CertificateType::value));
      case KEY_FLAGS -> output.writeU16(readMnemonic(16, KEYRecord.Flags::value));
      case KEY_PROTOCOL -> output.writeU8(readMnemonic(8, KEYRecord.Protocol::value));
      case NOTIFICATION_SCHEME ->
          output.writeU8(readMnemonic(8, Mnemonics::findNotificationScheme));
      case IPV4 -> output.writeByteArray(parseAddress(readToken(), Address.IPv4));
      case IPV6 -> output.writeByteArray(parseAddress(readToken(), Address.IPv6));
      case EUI48 -> writeHex(readToken("\\w\\w(-\\w\\w){5}", "00-00-5e-00-53-2a").replace("-", ""));
      case EUI64 ->
          writeHex(readToken("\\w\\w(-\\w\\w){7}", "00-00-5e-ef-10-00-00-2a").replace("-", ""));
      case LOCATOR64 -> {
        String groups = readToken("\\p{XDigit}{1,4}(:\\p{XDigit}{1,4}){3}", "2001:db8:1140:1000");
        output.writeByteArray(parseAddress(groups + "::", Address.IPv6), 0, 8);
      }
      case NAME, CASE_PRESERVED_NAME -> parseName();
      case NAME_LIST -> parseRemainingFields(RdataField.NAME);
      case STRING -> parseCharacterString();
      case CAA_TAG -> output.writeCountedString(parseString(readToken("\"?\\w+\"?", "issue")));
      case OPTIONAL_STRING, STRING_LIST -> parseRemainingFields(RdataField.STRING);
      case TEXT -> output.writeByteArray(parseString(readToken()));
      case HEX -> writeHex(joinRemainingTokens());
      case BASE64, OPTIONAL_BASE64 -> output.writeByteArray(parseBase64(joinRemainingTokens()));
      case BASE64_OR_HYPHEN ->
          output.writeByteArray(
              parseBase64(removeEmptyMarker(readToken() + joinRemainingTokens())));
      case NSEC3_SALT -> output.writeCountedString(parseHex(removeEmptyMarker(readToken())));
      case NSEC3_HASH -> parseHash();
      case TYPE_BITMAP -> parseTypeBitmap();
      case NXT_BITMAP -> output.writeByteArray(readBitmap(RecordTypes::findType));
      case WKS_SERVICES -> {
        output.writeU8(readMnemonic(8, WKSRecord.Protocol::value));
        output.writeByteArray(readBitmap(WKSRecord.Service::value));
      }
      case LOCATION -> output.writeByteArray(LocationParser.parse(readRemainingTokens()).array());
      case NSAP_ADDRESS ->
          writeHex(readToken("0[xX].+", "0x47.0005").substring(2).replace(".", ""));
      case ATM_ADDRESS -> parseAtmAddress();
      case A6_ADDRESS -> parseA6Address();
      case ADDRESS_PREFIXES -> readRemainingTokens().forEach(this::parseAddressPrefix);
      case IPSEC_GATEWAY -> {
        int gatewayType = readNumber(2);
        output.writeU8(gatewayType);
        output.writeU8(readNumber(8));
        parseGateway(gatewayType);
      }
      case AMT_RELAY -> {
        int discoveryFlag = readNumber(1);
        int relayType = readNumber(2);
        output.writeU8(discoveryFlag << 7 | relayType);
        parseGateway(relayType);
      }
      case HOST_IDENTITY -> parseHostIdentity();
      case SERVICE_PARAMETERS -> ServiceParameters.parseParameters(readRemainingTokens(), output);
      case OPAQUE ->
          throw new InvalidInputException(
              "this type needs the unknown RR encoding, \\# LENGTH HEX");
    }
  }

  private boolean hasToken() {
    return tokenIndex < tokens.size();
  }

  private String readToken() {
    checkInput(hasToken(), "a field is missing");
    return tokens.get(tokenIndex++);
  }

  private String readToken(String pattern, String example) {
    String token = readToken();
    checkInput(token.matches(pattern), "expected a value such as %s", example);
    return token;
  }

  private int readNumber(int bitCount) {
    return (int) parseUnsigned(readToken(), bitCount);
  }

  private int readMnemonic(int bitCount, ToIntFunction<String> lookup) {
    return Mnemonics.parseValue(readToken(), bitCount, lookup);
  }

  private List<String> readRemainingTokens() {
    List<String> remaining = tokens.subList(tokenIndex, tokens.size());
    tokenIndex = tokens.size();
    return remaining;
  }

  private String joinRemainingTokens() {
    return String.join("", readRemainingTokens());
  }

  private void parseRemainingFields(RdataField field) throws TextParseException {
    while (hasToken()) {
      parseField(field);
    }
  }

  private void writeHex(String text) {
    output.writeByteArray(parseHex(text));
  }

  private static String removeEmptyMarker(String token) {
    return token.equals("-") ? "" : token;
  }

  private void parseName() throws TextParseException {
    String token = readToken();
    checkInput(
        token.indexOf('"') < 0
            || EntryTokenizer.splitAtQuotes(List.of(token)).stream()
                .noneMatch(part -> part.startsWith("\"")),
        "a name cannot be quoted");
    for (int i = 0; i < token.length(); i++) {
      int character = token.charAt(i);
      if (character < ' ' || character > '~') {
        throw new InvalidInputException(
            "byte 0x%02X is not printable ASCII; use an xn-- label or a \\DDD escape"
                .formatted(character));
      }
    }
    Name.fromString(token, origin).toWire(output, null);
  }

  private void parseCharacterString() {
    byte[] value = parseString(readToken());
    checkInput(
        value.length <= FieldText.MAX_STRING_BYTES,
        "a string exceeds 255 bytes; split it into several quoted strings");
    output.writeCountedString(value);
  }

  /** RFC 4034 section 3.2. A date wraps around, as a serial number does. */
  private static long parseTimestamp(String token) {
    return token.length() == TIMESTAMP_LENGTH
        ? LocalDateTime.parse(token, TIMESTAMP_FORMAT).toEpochSecond(ZoneOffset.UTC) & 0xffffffffL
        : parseUnsigned(token, 32);
  }

  private void parseHash() {
    String text = Ascii.toUpperCase(readToken());
    checkInput(
        BASE32_HEX.canDecode(text) && BASE32_HEX.encode(BASE32_HEX.decode(text)).equals(text),
        "expected the next hashed owner in base32hex without padding");
    output.writeCountedString(BASE32_HEX.decode(text));
  }

  /** Returns a bitmap of the remaining tokens, without trailing zero bytes. */
  private byte[] readBitmap(ToIntFunction<String> lookup) {
    int[] values =
        readRemainingTokens().stream()
            .mapToInt(token -> Mnemonics.parseValue(token, 16, lookup))
            .toArray();
    byte[] bitmap = new byte[Arrays.stream(values).map(value -> value / 8 + 1).max().orElse(0)];
    for (int value : values) {
      bitmap[value / 8] |= (byte) (0x80 >> (value % 8));
    }
    return bitmap;
  }

  /** RFC 4034 section 4.1.2. */
  private void parseTypeBitmap() {
    checkInput(
        tokens.stream().skip(tokenIndex).noneMatch(FieldText.DIGITS::matchesAllOf),
        "a type in the list is a number; write it as TYPEnnn");
    byte[] bitmap = readBitmap(RecordTypes::findType);
    int windowBytes = RdataWireReader.BITMAP_WINDOW_BYTES;
    for (int offset = 0; offset < bitmap.length; offset += windowBytes) {
      byte[] window = trimTrailingZeros(Arrays.copyOfRange(bitmap, offset, offset + windowBytes));
      if (window.length > 0) {
        output.writeU8(offset / windowBytes);
        output.writeCountedString(window);
      }
    }
  }

  private static byte[] trimTrailingZeros(byte[] value) {
    int length = value.length;
    while (length > 0 && value[length - 1] == 0) {
      length--;
    }
    return Arrays.copyOf(value, length);
  }

  private void parseAtmAddress() {
    String text = readToken("\\+?\\w++(?:\\.\\w++)*+", "+1.2345 or 39.246f").replace(".", "");
    boolean isE164 = text.startsWith("+");
    output.writeU8(isE164 ? 1 : 0);
    output.writeByteArray(isE164 ? text.substring(1).getBytes(ISO_8859_1) : parseHex(text));
  }

  /** RFC 2874 section 3.1. */
  private void parseA6Address() throws TextParseException {
    int prefixBits = readNumber(8);
    output.writeU8(prefixBits);
    if (prefixBits < 128) {
      byte[] address = parseAddress(readToken(), Address.IPv6);
      int prefixBytes = prefixBits / 8;
      checkInput(
          trimTrailingZeros(Arrays.copyOf(address, prefixBytes)).length == 0,
          "the first %d bits of the address suffix must be zero",
          prefixBits);
      output.writeByteArray(address, prefixBytes, address.length - prefixBytes);
    }
    if (prefixBits > 0) {
      parseName();
    }
  }

  /** RFC 3123. */
  private void parseAddressPrefix(String token) {
    Matcher prefix = ADDRESS_PREFIX.matcher(token);
    checkInput(prefix.matches(), "expected [!]1:IPV4/LENGTH or [!]2:IPV6/LENGTH");
    int family = Integer.parseInt(prefix.group(2));
    byte[] address = trimTrailingZeros(parseAddress(prefix.group(3), family));
    output.writeU16(family);
    output.writeU8((int) parseUnsigned(prefix.group(4), 8));
    output.writeU8((prefix.group(1).isEmpty() ? 0 : 0x80) | address.length);
    output.writeByteArray(address);
  }

  private void parseGateway(int gatewayType) throws TextParseException {
    if (gatewayType == 0) {
      checkInput(readToken().equals("."), "a gateway or relay of type 0 must be '.'");
    } else {
      parseField(RdataWireReader.GATEWAY_FIELDS.get(gatewayType - 1));
    }
  }

  /** RFC 8005 section 5. */
  private void parseHostIdentity() {
    int algorithm = readNumber(8);
    byte[] tag = parseHex(readToken());
    byte[] key = parseBase64(readToken());
    output.writeU8(tag.length);
    output.writeU8(algorithm);
    output.writeU16(key.length);
    output.writeByteArray(tag);
    output.writeByteArray(key);
  }
}
