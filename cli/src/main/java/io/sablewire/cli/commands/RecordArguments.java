package io.sablewire.cli.commands;

import com.fasterxml.jackson.databind.JsonNode;
import io.sablewire.cli.client.RRsetEdit;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The arguments that name one RRset and give records for it. */
final class RecordArguments extends RRsetArguments {
  private static final long DEFAULT_TTL_SECONDS = 300;

  @Parameters(
      index = "3..*",
      arity = "1..*",
      paramLabel = "RDATA",
      description =
          "One argument for each record, such as '10 mail.example.com' or '\"some text\"'.")
  private List<String> records;

  @Option(
      names = "--ttl",
      paramLabel = "SECONDS",
      description = "Default: the RRset's current TTL, or 300.")
  private @Nullable Long ttl;

  RRsetEdit createReplacement(ZoneReference zone, JsonNode currentPage) {
    return createEdit(zone, currentPage, qualifyRecords(zone).toList());
  }

  RRsetEdit createAddition(ZoneReference zone, JsonNode currentPage) {
    Stream<String> current =
        currentPage.at("/rrsets/0/records").valueStream().map(JsonNode::asText);
    return createEdit(
        zone, currentPage, Stream.concat(current, qualifyRecords(zone)).distinct().toList());
  }

  private Stream<String> qualifyRecords(ZoneReference zone) {
    return records.stream().map(rdata -> RdataQualifier.qualifyNames(type, rdata, zone));
  }

  private RRsetEdit createEdit(ZoneReference zone, JsonNode currentPage, List<String> newRecords) {
    long effectiveTtl =
        ttl != null ? ttl : currentPage.at("/rrsets/0/ttl").asLong(DEFAULT_TTL_SECONDS);
    return new RRsetEdit(zone.qualifyName(name), type, effectiveTtl, newRecords, null);
  }
}
