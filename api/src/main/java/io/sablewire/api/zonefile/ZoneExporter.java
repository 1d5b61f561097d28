package io.sablewire.api.zonefile;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.sablewire.core.compile.ApexSettings;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DnssecRules;
import io.sablewire.core.model.RRset;
import io.sablewire.core.rdata.RdataCodec;
import io.sablewire.zonedb.transfer.ZoneStream;
import java.util.List;
import java.util.function.Consumer;
import org.xbill.DNS.Type;

/** Writes a zone as RFC 1035 text, in canonical order with absolute names. */
final class ZoneExporter {
  private static final int CHUNK_BYTES = 256 << 10;

  private ZoneExporter() {}

  static void writeZone(ZoneStream stream, Consumer<byte[]> output) {
    DnsName domain = stream.getZone().domain();
    ApexSettings apex = ApexSettings.from(stream.getZone().settings());
    Bytes soa = ApexSettings.withSerial(apex.soa().rdata().getFirst(), stream.getZone().serial());
    boolean isPresigned = DnssecRules.isPresigned(stream.getZone().settings());
    StringBuilder text = new StringBuilder("$ORIGIN ").append(domain).append('\n');
    appendRRset(text, domain.toString(), new RRset(Type.SOA, apex.soa().ttl(), List.of(soa)));
    appendRRset(text, domain.toString(), apex.nameservers());
    stream.forEachName(
        records -> {
          if (text.length() >= CHUNK_BYTES) {
            output.accept(text.toString().getBytes(US_ASCII));
            text.setLength(0);
          }
          String owner = domain.resolve(records.name()).toString();
          for (RRset rrset : records.rrsets()) {
            if (isPresigned) {
              DnssecRules.splitSignatures(rrset).forEach(part -> appendRRset(text, owner, part));
            } else {
              appendRRset(text, owner, rrset);
            }
          }
        });
    output.accept(text.toString().getBytes(US_ASCII));
  }

  private static void appendRRset(StringBuilder text, String owner, RRset rrset) {
    for (Bytes rdata : rrset.rdata()) {
      text.append(owner).append('\t').append(rrset.ttl()).append("\tIN\t");
      text.append(RdataCodec.formatForExport(rrset.type(), rdata)).append('\n');
    }
  }
}
