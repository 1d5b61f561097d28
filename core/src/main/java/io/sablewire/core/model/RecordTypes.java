package io.sablewire.core.model;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableBiMap;
import org.xbill.DNS.Type;

/** Record type mnemonics, including the {@code TYPEnnn} form of RFC 3597. */
public final class RecordTypes {
  /**
   * One target name, whose addresses answer A and AAAA queries. It has no wire form. Its number is
   * of a meta type, which no release has stored and which {@link #checkDataType} refuses.
   */
  public static final int ALIAS = 248;

  private static final String ALIAS_MNEMONIC = "ALIAS";

  /**
   * Registered types that are newer than dnsjava's table. The data of each is a list of strings.
   */
  private static final ImmutableBiMap<String, Integer> RECENT_TYPES =
      ImmutableBiMap.of("RESINFO", 261, "WALLET", 262, "CLA", 263);

  private RecordTypes() {}

  /** Returns the type of a mnemonic in any letter case, or -1. */
  public static int findType(String mnemonic) {
    String upperCase = Ascii.toUpperCase(mnemonic);
    if (upperCase.startsWith("TYPE") && !upperCase.matches("TYPE[0-9]{1,5}")) {
      return -1;
    }
    int type = Type.value(upperCase);
    return type >= 0 ? type : RECENT_TYPES.getOrDefault(upperCase, -1);
  }

  /** Returns whether other DNS software may not know the mnemonic of {@code type}. */
  public static boolean isRecentType(int type) {
    return type > Type.AMTRELAY && RECENT_TYPES.containsValue(type);
  }

  public static boolean isAliasMnemonic(String mnemonic) {
    return Ascii.equalsIgnoreCase(mnemonic, ALIAS_MNEMONIC);
  }

  /** Parses the mnemonic of a data type or ALIAS, in any letter case. */
  public static int parseType(String mnemonic) {
    if (isAliasMnemonic(mnemonic)) {
      return ALIAS;
    }
    int type = findType(mnemonic);
    if (type < 0) {
      throw new InvalidInputException("Unknown record type '%s'".formatted(mnemonic));
    }
    checkDataType(type);
    return type;
  }

  public static String formatType(int type) {
    return type == ALIAS
        ? ALIAS_MNEMONIC
        : RECENT_TYPES.inverse().getOrDefault(type, Type.string(type));
  }

  /** Refuses the reserved, query and meta types of RFC 6895 section 3.1. */
  public static void checkDataType(int type) {
    if (type == 0 || type == Type.OPT || (type >= 128 && type <= 255)) {
      throw new InvalidInputException(
          "Type %s is a reserved, query or meta type and cannot be stored in a zone"
              .formatted(Type.string(type)));
    }
  }
}
