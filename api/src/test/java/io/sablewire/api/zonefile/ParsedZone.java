package io.sablewire.api.zonefile;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableList;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.RecordTypes;
import io.sablewire.core.rdata.RdataCodec;
import java.io.ByteArrayInputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The result of the import pipeline up to the database. */
record ParsedZone(DnsName domain, List<NameRecords> names, long recordCount, ImportReport report) {
  static ParsedZone parse(String text) throws Exception {
    return parse("example.com", text.getBytes(UTF_8), ZoneFileSorter.DEFAULT_CHUNK_BYTES);
  }

  static ParsedZone parse(String origin, byte[] text, int chunkBytes) throws Exception {
    return parse(origin, text, chunkBytes, false);
  }

  static ParsedZone parse(String origin, byte[] text, int chunkBytes, boolean importsApex)
      throws Exception {
    DnsName domain = DnsName.parse(origin);
    return parse(domain, text, chunkBytes, new ImportReport(domain, importsApex));
  }

  /** Parses as an import with {@code ?allow_lossy=true} does. */
  static ParsedZone parseLossy(String origin, byte[] text, int chunkBytes) throws Exception {
    DnsName domain = DnsName.parse(origin);
    return parse(domain, text, chunkBytes, new ImportReport(domain, false, true));
  }

  private static ParsedZone parse(DnsName domain, byte[] text, int chunkBytes, ImportReport report)
      throws Exception {
    Path directory = Path.of(System.getProperty("java.io.tmpdir"));
    try (ZoneFileSorter sorter = new ZoneFileSorter(3, chunkBytes);
        SpillFile spillFile = new SpillFile(new SpillSpace(directory, 1 << 30))) {
      sorter.sortRecords(domain, new ByteArrayInputStream(text), report, spillFile);
      NameAssembler assembler = new NameAssembler(domain, spillFile.mergeRuns(), report);
      List<NameRecords> names = ImmutableList.copyOf(assembler);
      return new ParsedZone(domain, names, assembler.getRecordCount(), report);
    }
  }

  /** Returns one line for each stored record, with a relative owner. */
  List<String> formatRecords() {
    List<String> lines = new ArrayList<>();
    for (NameRecords records : names) {
      for (RRset rrset : records.rrsets()) {
        String prefix =
            "%s %d %s "
                .formatted(records.name(), rrset.ttl(), RecordTypes.formatType(rrset.type()));
        rrset.rdata().forEach(rdata -> lines.add(prefix + RdataCodec.format(rrset.type(), rdata)));
      }
    }
    return lines;
  }
}
