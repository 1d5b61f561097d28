package io.sablewire.api.zonefile;

import static java.util.Objects.requireNonNull;

import io.sablewire.api.http.ApiException;
import io.sablewire.api.write.WriteRequest;
import io.sablewire.api.write.ZoneTarget;
import io.sablewire.api.write.ZoneWriter;
import io.sablewire.api.zonefile.ImportReport.SkippedRecord;
import io.sablewire.api.zonefile.ImportReport.Warning;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameRecords;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.bulk.GenerationLoader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sorts a zone file, loads it into a new generation, and makes that generation live. */
final class ZoneImporter implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ZoneImporter.class);
  private static final int MAX_PARSED_RDATA_BYTES = 8 << 20;

  /**
   * The response to an import. {@code recordCount} counts distinct records, except skipped ones.
   */
  record Result(
      long version,
      long recordCount,
      List<SkippedRecord> skipped,
      long warningCount,
      List<Warning> warnings) {}

  private final ZoneDatabase database;
  private final ZoneWriter writer;
  private final SpillSpace space;
  private final ZoneFileSorter sorter;
  private final RangeLoader rangeLoader;
  private final long packedRecordCount;

  ZoneImporter(ZoneDatabase database, ZoneWriter writer, SpillSpace space, ImportOptions options) {
    this.database = database;
    this.writer = writer;
    this.space = space;
    sorter = new ZoneFileSorter(options.threadCount, ZoneFileSorter.DEFAULT_CHUNK_BYTES);
    rangeLoader = new RangeLoader(options.threadCount);
    packedRecordCount = options.packedRecordCount;
  }

  /** Replaces all records of the zone or, if it throws anything but an unknown outcome, none. */
  Result importZoneFile(ZoneTarget target, DnsName domain, InputStream input, boolean importsApex)
      throws IOException, SQLException, InterruptedException {
    long startNanos = System.nanoTime();
    ImportReport report = new ImportReport(domain, importsApex);
    try (SpillFile spillFile = new SpillFile(space)) {
      sorter.sortRecords(domain, input, report, spillFile);
      long sortedNanos = System.nanoTime();
      GenerationLoader loader =
          GenerationLoader.createGeneration(
              database.getShard(domain),
              target.zoneId(),
              spillFile.getRecordCount() >= packedRecordCount);
      try {
        RangeLoader.Counts counts = rangeLoader.loadRecords(domain, spillFile, report, loader);
        WriteRequest request =
            new WriteRequest.SwitchGeneration(
                target, loader.getGeneration(), counts.rrsetCount(), report.getSettings());
        long version = writer.submit(request).join().getVersion();
        LOG.atInfo()
            .addKeyValue("domain", domain)
            .addKeyValue("version", version)
            .addKeyValue("record_count", counts.recordCount())
            .addKeyValue("spill_bytes", spillFile.getByteCount())
            .addKeyValue("sort_ms", Duration.ofNanos(sortedNanos - startNanos).toMillis())
            .addKeyValue("load_ms", Duration.ofNanos(System.nanoTime() - sortedNanos).toMillis())
            .log("Imported a zone file");
        List<SkippedRecord> skipped = report.getSkippedRecords();
        return new Result(
            version,
            counts.recordCount() - skipped.size(),
            skipped,
            report.getWarningCount(),
            report.getWarnings());
      } catch (SQLException | RuntimeException e) {
        loader.abandonGeneration();
        throw e;
      }
    }
  }

  ZoneFileRoutes.ParsedFile parseFile(DnsName domain, byte[] file, int maxRecordCount)
      throws IOException, InterruptedException {
    ImportReport report = new ImportReport(domain, false);
    try (SpillFile spillFile = new SpillFile(space)) {
      sorter.sortRecords(domain, new ByteArrayInputStream(file), report, spillFile);
      NameAssembler assembler = new NameAssembler(domain, spillFile.mergeRuns(), report);
      List<NameRecords> names = new ArrayList<>();
      for (long rdataBytes = 0; assembler.hasNext(); ) {
        names.add(requireNonNull(assembler.next()));
        rdataBytes += names.getLast().getRdataBytes();
        if (assembler.getRecordCount() > maxRecordCount || rdataBytes > MAX_PARSED_RDATA_BYTES) {
          throw new ApiException(
              413,
              "The file has more than %d records or %d bytes of data; use PUT /v1/zones/{id}/zonefile"
                  .formatted(maxRecordCount, MAX_PARSED_RDATA_BYTES));
        }
      }
      List<String> notes = new ArrayList<>();
      report
          .getSkippedRecords()
          .forEach(
              record ->
                  notes.add(
                      "Line %d: skipped the apex %s record"
                          .formatted(record.line(), record.type())));
      report
          .getWarnings()
          .forEach(
              warning -> notes.add("Line %d: %s".formatted(warning.line(), warning.message())));
      return new ZoneFileRoutes.ParsedFile(names, assembler.getRecordCount(), notes);
    }
  }

  @Override
  public void close() {
    sorter.close();
  }
}
