package io.sablewire.core.rdata;

import com.google.common.base.Ascii;
import io.sablewire.core.model.InvalidInputException;
import org.xbill.DNS.Type;

/** Record type mnemonics, including the {@code TYPEnnn} form of RFC 3597. */
public final class RecordTypes {
  private RecordTypes() {}

  /** Parses the mnemonic of a data type, in any letter case. */
  public static int parseType(String mnemonic) {
    int type = Type.value(Ascii.toUpperCase(mnemonic));
    if (type < 0) {
      throw new InvalidInputException("Unknown record type '%s'".formatted(mnemonic));
    }
    checkDataType(type);
    return type;
  }

  public static String formatType(int type) {
    return Type.string(type);
  }

  /** Refuses the reserved, query and meta types of RFC 6895 section 3.1. */
  public static void checkDataType(int type) {
    if (type == 0 || type == Type.OPT || (type >= 128 && type <= 255)) {
      throw new InvalidInputException(
          "Type %s is a reserved, query or meta type and cannot be stored in a zone"
              .formatted(formatType(type)));
    }
  }
}
