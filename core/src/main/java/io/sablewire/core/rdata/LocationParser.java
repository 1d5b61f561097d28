package io.sablewire.core.rdata;

import com.google.common.base.Ascii;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.InvalidInputException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.DNSInput;
import org.xbill.DNS.WireParseException;

/** Parses LOC data (RFC 1876 section 3). dnsjava refuses coordinates without seconds. */
final class LocationParser {
  private static final String ANGLE =
      "(\\d{1,3})(?: ([0-5]?\\d)(?: ([0-5]?\\d(?:\\.\\d{0,3})?))?)?";
  private static final String METERS = "([-+]?(?:\\d{1,8}(?:\\.\\d{0,2})?|\\.\\d{1,2}))M?";
  private static final Pattern LOCATION =
      Pattern.compile(
          ANGLE + " ([NS]) " + ANGLE + " ([EW]) " + METERS + ("(?: " + METERS + ")?").repeat(3));
  private static final long MILLIARCSECONDS_PER_DEGREE = 3_600_000;
  private static final long ALTITUDE_BASE_CENTIMETERS = 10_000_000;
  private static final long MAX_SIZE_CENTIMETERS = 9_000_000_000L;

  private LocationParser() {}

  static Bytes parse(List<String> tokens) {
    Matcher fields = LOCATION.matcher(Ascii.toUpperCase(String.join(" ", tokens)));
    if (!fields.matches()) {
      throw new InvalidInputException(
          "expected d [m [s]] N|S d [m [s]] E|W altitude [size [precision [precision]]]");
    }
    long altitude = ALTITUDE_BASE_CENTIMETERS + scaleNumber(fields.group(9), 2, 0);
    return Bytes.wrap(
        ByteBuffer.allocate(16)
            .put((byte) 0)
            .put(encodeSize(scaleNumber(fields.group(10), 2, 100)))
            .put(encodeSize(scaleNumber(fields.group(11), 2, 1_000_000)))
            .put(encodeSize(scaleNumber(fields.group(12), 2, 1_000)))
            .putInt(encodeAngle(fields, 1, 90))
            .putInt(encodeAngle(fields, 5, 180))
            .putInt((int) checkRange("altitude", altitude, 0xffffffffL))
            .array());
  }

  /** Reads wire data, and checks the range of each field. */
  static void checkWire(DNSInput input) throws WireParseException {
    checkRange("version", input.readU8(), 0);
    for (byte size : input.readByteArray(3)) {
      if (size != 0) {
        checkRange("size", ((size & 0xff) >> 4) - 1, 8);
        checkRange("size", size & 0xf, 9);
      }
    }
    checkRange("latitude", Math.abs(input.readU32() - (1L << 31)), 90 * MILLIARCSECONDS_PER_DEGREE);
    checkRange(
        "longitude", Math.abs(input.readU32() - (1L << 31)), 180 * MILLIARCSECONDS_PER_DEGREE);
    input.readU32(); // Every altitude is valid.
  }

  private static int encodeAngle(Matcher fields, int firstGroup, int maxDegrees) {
    long angle =
        scaleNumber(fields.group(firstGroup), 0, 0) * MILLIARCSECONDS_PER_DEGREE
            + scaleNumber(fields.group(firstGroup + 1), 3, 0) * 60
            + scaleNumber(fields.group(firstGroup + 2), 3, 0);
    checkRange("angle", angle, maxDegrees * MILLIARCSECONDS_PER_DEGREE);
    return (int) ((1L << 31) + ("NE".contains(fields.group(firstGroup + 3)) ? angle : -angle));
  }

  /** Returns the first digit and the power of ten, as the RFC's sample code does. */
  private static byte encodeSize(long centimeters) {
    String digits = Long.toString(checkRange("size", centimeters, MAX_SIZE_CENTIMETERS));
    return (byte) ((digits.charAt(0) - '0') << 4 | (digits.length() - 1));
  }

  private static long scaleNumber(@Nullable String text, int decimalPlaces, long defaultValue) {
    return text == null
        ? defaultValue
        : new BigDecimal(text).movePointRight(decimalPlaces).longValueExact();
  }

  private static long checkRange(String field, long value, long maximum) {
    if (value < 0 || value > maximum) {
      throw new InvalidInputException("the " + field + " is out of range");
    }
    return value;
  }
}
