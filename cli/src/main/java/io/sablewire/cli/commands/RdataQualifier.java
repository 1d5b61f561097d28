package io.sablewire.cli.commands;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.sablewire.core.model.RecordTypes;
import io.sablewire.core.rdata.EntryTokenizer;
import java.util.ArrayList;
import java.util.List;
import org.xbill.DNS.Type;

/** Resolves names without a dot against the zone; the API would take them for top-level domains. */
final class RdataQualifier {
  private static final int DSYNC = 66;

  private RdataQualifier() {}

  static String qualifyNames(String typeName, String rdata, ZoneReference zone) {
    List<String> tokens =
        new ArrayList<>(EntryTokenizer.splitValue(rdata.stripLeading().getBytes(UTF_8)));
    int type = RecordTypes.parseType(typeName);
    for (int index = 0; index < tokens.size() && !tokens.getFirst().equals("\\#"); index++) {
      String name = tokens.get(index).replaceFirst("^\"(.*)\"$", "$1");
      if (isName(type, tokens, index)
          && !name.isEmpty()
          && !name.replaceAll("\\\\.", "").contains(".")) {
        tokens.set(index, zone.qualifyName(name));
      }
    }
    return new String(String.join(" ", tokens).getBytes(ISO_8859_1), UTF_8);
  }

  private static boolean isName(int type, List<String> tokens, int index) {
    return switch (type) {
      case Type.NS,
          Type.MD,
          Type.MF,
          Type.CNAME,
          Type.MB,
          Type.MG,
          Type.MR,
          Type.PTR,
          Type.NSAP_PTR,
          Type.NXT,
          Type.DNAME,
          RecordTypes.ALIAS,
          Type.NSEC ->
          index == 0;
      case Type.MINFO, Type.RP, Type.TALINK -> index <= 1;
      case Type.MX, Type.AFSDB, Type.RT, Type.KX, Type.SVCB, Type.HTTPS, Type.LP -> index == 1;
      case Type.PX -> index >= 1;
      case Type.A6 -> index >= 1 && !tokens.get(index).contains(":");
      case Type.SRV, DSYNC -> index == 3;
      case Type.HIP -> index >= 3;
      // Gateway and relay type 3 is a name (RFC 4025, RFC 8777).
      case Type.IPSECKEY -> index == 3 && tokens.get(1).equals("3");
      case Type.AMTRELAY -> index == 3 && tokens.get(2).equals("3");
      case Type.NAPTR -> index == 5;
      case Type.SIG, Type.RRSIG -> index == 7;
      default -> false;
    };
  }
}
