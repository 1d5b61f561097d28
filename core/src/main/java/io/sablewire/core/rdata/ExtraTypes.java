package io.sablewire.core.rdata;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.RecordTypes;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import org.xbill.DNS.Type;

/** Registered types for which dnsjava has a mnemonic but no codec, built from those it has. */
final class ExtraTypes {
  /** Types with the same fields as another type. */
  private static final ImmutableMap<Integer, Integer> LAYOUT_TYPES =
      ImmutableMap.of(
          Type.LP,
          Type.KX,
          Type.AVC,
          Type.TXT,
          Type.NINFO,
          Type.TXT,
          RecordTypes.ALIAS,
          Type.CNAME);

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

  /** Returns whether {@link #format} handles {@code type}. */
  static boolean isComposed(int type) {
    return COMPOSED_TYPES.contains(type);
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
            + (nsec.equals(ROOT_NAME) ? "" : RdataCodec.format(Type.NSEC, nsec).substring(1));
      }
      default -> { // AMTRELAY
        int relayType = wire.get(1) & 0x7f;
        String relay =
            relayType == 0 ? "." : formatSuffix(RELAY_TYPES.get(relayType - 1), rdata, 2);
        yield (wire.get(0) & 0xff) + (wire.get(1) < 0 ? " 1 " : " 0 ") + relayType + " " + relay;
      }
    };
  }

  private static String formatSuffix(int type, Bytes rdata, int start) {
    return RdataCodec.format(type, rdata.slice(start, rdata.length()));
  }
}
