package io.sablewire.core.rdata;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.primitives.UnsignedInts;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.InvalidInputException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.xbill.DNS.Name;
import org.xbill.DNS.Type;

/** Registered types for which dnsjava has a mnemonic but no codec, built from those it has. */
final class ExtraTypes {
  /** Types with the same fields as another type. */
  private static final ImmutableMap<Integer, Integer> LAYOUT_TYPES =
      ImmutableMap.of(Type.LP, Type.KX, Type.AVC, Type.TXT, Type.NINFO, Type.TXT);

  /** RFC 6742, RFC 7043, RFC 7477 and RFC 8777. */
  private static final ImmutableSet<Integer> COMPOSED_TYPES =
      ImmutableSet.of(
          Type.NID, Type.L32, Type.L64, Type.EUI48, Type.EUI64, Type.CSYNC, Type.AMTRELAY);

  /** The types whose RDATA is an AMTRELAY relay of type 1, 2 and 3. */
  private static final List<Integer> RELAY_TYPES = List.of(Type.A, Type.AAAA, Type.PTR);

  private static final HexFormat EUI_FORMAT = HexFormat.ofDelimiter("-");
  private static final Bytes ROOT_NAME = Bytes.parseHex("00");

  private ExtraTypes() {}

  /** Returns the type whose codec reads and writes {@code type}. */
  static int getLayoutType(int type) {
    return RecordTypes.isRecentType(type) ? Type.TXT : LAYOUT_TYPES.getOrDefault(type, type);
  }

  /** Returns whether {@link #parse} and {@link #format} handle {@code type}. */
  static boolean isComposed(int type) {
    return COMPOSED_TYPES.contains(type);
  }

  static Bytes parse(int type, List<String> tokens, Name origin) {
    return switch (type) {
      case Type.EUI48, Type.EUI64 -> {
        checkFields(tokens.size() == 1);
        byte[] address = EUI_FORMAT.parseHex(tokens.getFirst());
        checkFields(address.length == (type == Type.EUI48 ? 6 : 8));
        yield Bytes.wrap(address);
      }
      case Type.L32 ->
          parseNumber(tokens.getFirst(), 2).concat(parseSuffix(Type.A, tokens, 1, origin));
      case Type.NID, Type.L64 -> {
        checkFields(tokens.size() == 2 && tokens.get(1).matches("\\w+(:\\w+){3}"));
        Bytes address = RdataCodec.parse(Type.AAAA, tokens.get(1) + "::");
        yield parseNumber(tokens.getFirst(), 2).concat(address.slice(0, 8));
      }
      case Type.CSYNC -> {
        checkFields(tokens.size() >= 2);
        List<String> nsec = new ArrayList<>(tokens);
        nsec.set(1, ".");
        Bytes bitmap = parseSuffix(Type.NSEC, nsec, 1, origin);
        yield parseNumber(tokens.get(0), 4)
            .concat(parseNumber(tokens.get(1), 2))
            .concat(bitmap.slice(ROOT_NAME.length(), bitmap.length()));
      }
      default -> { // AMTRELAY
        checkFields(
            tokens.size() == 4 && tokens.get(1).matches("[01]") && tokens.get(2).matches("[0-3]"));
        int relayType = Integer.parseInt(tokens.get(2));
        checkFields(relayType != 0 || tokens.get(3).equals("."));
        byte[] flags = {(byte) (Integer.parseInt(tokens.get(1)) << 7 | relayType)};
        Bytes header = parseNumber(tokens.getFirst(), 1).concat(Bytes.wrap(flags));
        yield relayType == 0
            ? header
            : header.concat(parseSuffix(RELAY_TYPES.get(relayType - 1), tokens, 3, origin));
      }
    };
  }

  /** Formats {@code rdata}. Malformed data throws, or gives text that does not parse back to it. */
  static String format(int type, Bytes rdata) {
    ByteBuffer wire = ByteBuffer.wrap(rdata.array());
    return switch (type) {
      case Type.EUI48, Type.EUI64 -> EUI_FORMAT.formatHex(rdata.array());
      case Type.L32 -> (int) wire.getChar(0) + " " + formatSuffix(Type.A, rdata, 2);
      case Type.NID, Type.L64 ->
          (int) wire.getChar(0)
              + " "
              + rdata.slice(2, rdata.length()).toHex().replaceAll("(....)(?!$)", "$1:");
      case Type.CSYNC -> {
        Bytes nsec = ROOT_NAME.concat(rdata.slice(6, rdata.length()));
        yield Integer.toUnsignedString(wire.getInt(0))
            + " "
            + (int) wire.getChar(4)
            + RdataCodec.format(Type.NSEC, nsec).substring(1);
      }
      default -> { // AMTRELAY
        int relayType = wire.get(1) & 0x7f;
        String relay =
            relayType == 0 ? "." : formatSuffix(RELAY_TYPES.get(relayType - 1), rdata, 2);
        yield (wire.get(0) & 0xff) + (wire.get(1) < 0 ? " 1 " : " 0 ") + relayType + " " + relay;
      }
    };
  }

  private static Bytes parseSuffix(int type, List<String> tokens, int start, Name origin) {
    return RdataCodec.parse(type, tokens.subList(start, tokens.size()), origin);
  }

  private static String formatSuffix(int type, Bytes rdata, int start) {
    return RdataCodec.format(type, rdata.slice(start, rdata.length()));
  }

  private static Bytes parseNumber(String token, int byteCount) {
    int value = UnsignedInts.parseUnsignedInt(token);
    checkFields(UnsignedInts.toLong(value) >> (8 * byteCount) == 0);
    return Bytes.wrap(ByteBuffer.allocate(4).putInt(value).array()).slice(4 - byteCount, 4);
  }

  private static void checkFields(boolean areValid) {
    if (!areValid) {
      throw new InvalidInputException("a field is missing, malformed or out of range");
    }
  }
}
