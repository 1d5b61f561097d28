package io.sablewire.core.rdata;

import static io.sablewire.core.rdata.FieldText.checkInput;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableList;
import io.sablewire.core.model.InvalidInputException;
import org.xbill.DNS.Address;
import org.xbill.DNS.DNSInput;
import org.xbill.DNS.WireParseException;

/** Validates the fields of wire RDATA, and converts its names to lower case. */
final class RdataWireReader {
  static final int BITMAP_WINDOW_BYTES = 32;

  /** An IPSECKEY gateway or AMTRELAY relay of type 1, 2 and 3. */
  static final ImmutableList<RdataField> GATEWAY_FIELDS =
      ImmutableList.of(RdataField.IPV4, RdataField.IPV6, RdataField.NAME);

  private static final int MAX_LABEL_BYTES = 63;
  private static final int MAX_NAME_BYTES = 255;
  private static final int MAX_NXT_BITMAP_BYTES = 16;
  private static final int MAX_PORT_BITMAP_BYTES = 8192;

  private final byte[] wire;
  private final DNSInput input;

  private RdataWireReader(byte[] wire) {
    this.wire = wire;
    input = new DNSInput(wire);
  }

  /** Modifies {@code wire} in place. */
  static void canonicalizeRdata(int type, byte[] wire) {
    RdataWireReader reader = new RdataWireReader(wire);
    try {
      for (RdataField field : RdataField.getFields(type)) {
        reader.readField(field);
      }
      checkInput(!reader.hasRemaining(), "the data is not valid for this type: it is too long");
      RdataRules.checkRdata(type, wire);
    } catch (WireParseException _) {
      throw new InvalidInputException("the data is not valid for this type: a field is incomplete");
    }
  }

  private void readField(RdataField field) throws WireParseException {
    switch (field) {
      case UINT8, ALGORITHM, DIGEST_TYPE, KEY_PROTOCOL, NOTIFICATION_SCHEME -> input.readU8();
      case UINT16, RECORD_TYPE, CERTIFICATE_TYPE, KEY_FLAGS -> input.readU16();
      case UINT32, PERIOD, DATE, TIMESTAMP, IPV4 -> input.readU32();
      case EUI48 -> input.readByteArray(6);
      case EUI64, LOCATOR64 -> input.readByteArray(8);
      case IPV6 -> input.readByteArray(16);
      case NAME -> {
        int start = input.current();
        skipName(input);
        // A label's length is below the code of any letter.
        for (int i = start; i < input.current(); i++) {
          wire[i] = (byte) Ascii.toLowerCase((char) (wire[i] & 0xff));
        }
      }
      case CASE_PRESERVED_NAME -> skipName(input);
      case NAME_LIST -> readRemainingFields(RdataField.NAME);
      case STRING, CAA_TAG, NSEC3_SALT, NSEC3_HASH -> input.readCountedString();
      case OPTIONAL_STRING -> {
        if (hasRemaining()) {
          input.readCountedString();
        }
      }
      case STRING_LIST -> {
        checkInput(hasRemaining(), "the record has no data");
        readRemainingFields(RdataField.STRING);
      }
      case TEXT, OPTIONAL_BASE64, BASE64_OR_HYPHEN, OPAQUE -> input.readByteArray();
      case HEX, BASE64, NSAP_ADDRESS ->
          checkInput(input.readByteArray().length > 0, "the key, digest or address is missing");
      case TYPE_BITMAP -> readTypeBitmap();
      case NXT_BITMAP -> {
        checkInput(!hasRemaining() || wire[input.current()] >= 0, "the bitmap contains type 0");
        checkBitmap(input.readByteArray(), MAX_NXT_BITMAP_BYTES);
      }
      case WKS_SERVICES -> {
        input.readU8();
        checkBitmap(input.readByteArray(), MAX_PORT_BITMAP_BYTES);
      }
      case LOCATION -> LocationParser.checkWire(input);
      case ATM_ADDRESS -> readAtmAddress();
      case A6_ADDRESS -> readA6Address();
      case ADDRESS_PREFIXES -> readAddressPrefixes();
      case IPSEC_GATEWAY -> readGateway(input.readU16() >> 8);
      case AMT_RELAY -> readGateway(input.readU8() & 0x7f);
      case HOST_IDENTITY -> {
        int tagBytes = input.readU16() >> 8;
        int keyBytes = input.readU16();
        checkInput(tagBytes > 0 && keyBytes > 0, "the host identity tag or the key is missing");
        input.readByteArray(tagBytes + keyBytes);
      }
      case SERVICE_PARAMETERS -> ServiceParameters.readParameters(input);
    }
  }

  private boolean hasRemaining() {
    return input.remaining() > 0;
  }

  private void readRemainingFields(RdataField field) throws WireParseException {
    while (hasRemaining()) {
      readField(field);
    }
  }

  /** Skips an uncompressed name, and returns its number of labels without the root. */
  static int skipName(DNSInput input) throws WireParseException {
    int start = input.current();
    int labelCount = 0;
    for (int length = input.readU8(); length > 0; length = input.readU8()) {
      checkInput(length <= MAX_LABEL_BYTES, "a name is not in the uncompressed wire format");
      input.readByteArray(length);
      labelCount++;
    }
    checkInput(input.current() - start <= MAX_NAME_BYTES, "a name exceeds 255 bytes");
    return labelCount;
  }

  private void readTypeBitmap() throws WireParseException {
    int previousWindow = -1;
    while (hasRemaining()) {
      int window = input.readU8();
      byte[] bitmap = input.readCountedString();
      checkInput(
          window > previousWindow && bitmap.length > 0,
          "window %d of the type bitmap is empty or out of order",
          window);
      checkBitmap(bitmap, BITMAP_WINDOW_BYTES);
      previousWindow = window;
    }
  }

  private static void checkBitmap(byte[] bitmap, int maxBytes) {
    checkInput(bitmap.length <= maxBytes, "the bitmap exceeds %d bytes", maxBytes);
    checkInput(!endsWithZero(bitmap), "the bitmap ends with a zero byte");
  }

  private static boolean endsWithZero(byte[] value) {
    return value.length > 0 && value[value.length - 1] == 0;
  }

  private void readAtmAddress() throws WireParseException {
    boolean isE164 = input.readU8() == 1;
    String address = FieldText.decodeBytes(input.readByteArray());
    checkInput(!address.isEmpty(), "the address is missing");
    checkInput(
        !isE164 || FieldText.DIGITS.matchesAllOf(address), "an E.164 address has only digits");
  }

  private void readA6Address() throws WireParseException {
    int prefixBits = input.readU8();
    checkInput(prefixBits <= 128, "the prefix length %d exceeds 128", prefixBits);
    if (prefixBits < 128) {
      int firstByte = input.readByteArray(16 - prefixBits / 8)[0] & 0xff;
      checkInput(firstByte >> (8 - prefixBits % 8) == 0, "the address suffix overlaps the prefix");
    }
    if (prefixBits > 0) {
      readField(RdataField.NAME);
    }
  }

  private void readAddressPrefixes() throws WireParseException {
    while (hasRemaining()) {
      int family = input.readU16();
      int prefixBits = input.readU8();
      byte[] address = input.readByteArray(input.readU8() & 0x7f);
      checkInput(!endsWithZero(address), "an address prefix ends with a zero byte");
      if (family == Address.IPv4 || family == Address.IPv6) {
        int maxBits = 8 * Address.addressLength(family);
        checkInput(
            Math.max(prefixBits, 8 * address.length) <= maxBits,
            "an address prefix exceeds %d bits",
            maxBits);
      }
    }
  }

  private void readGateway(int gatewayType) throws WireParseException {
    checkInput(
        gatewayType <= GATEWAY_FIELDS.size(), "gateway or relay type %d is unknown", gatewayType);
    if (gatewayType > 0) {
      readField(GATEWAY_FIELDS.get(gatewayType - 1));
    }
  }
}
