package io.sablewire.cli.commands;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableSet;
import io.sablewire.cli.client.RRsetEdit;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The arguments that name one RRset and give records for it. */
final class RecordArguments extends RRsetArguments {
  private static final long DEFAULT_TTL_SECONDS = 300;
  private static final ImmutableSet<String> TARGET_TYPES =
      ImmutableSet.of("CNAME", "DNAME", "MX", "NS", "PTR", "SRV");
  private static final Pattern RELATIVE_TARGET = Pattern.compile("(?<!\\S)(@|(?!\\d+$)[\\w-]+)$");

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

  /**
   * Resolves a target without a dot against the zone; the API would take it for a top-level domain.
   */
  private Stream<String> qualifyRecords(ZoneReference zone) {
    return TARGET_TYPES.contains(Ascii.toUpperCase(type))
        ? records.stream()
            .map(
                rdata ->
                    rdata.contains("\\#")
                        ? rdata
                        : RELATIVE_TARGET
                            .matcher(rdata.strip())
                            .replaceFirst(
                                target ->
                                    Matcher.quoteReplacement(zone.qualifyName(target.group()))))
        : records.stream();
  }

  private RRsetEdit createEdit(ZoneReference zone, JsonNode currentPage, List<String> newRecords) {
    long effectiveTtl =
        ttl != null ? ttl : currentPage.at("/rrsets/0/ttl").asLong(DEFAULT_TTL_SECONDS);
    return new RRsetEdit(zone.qualifyName(name), type, effectiveTtl, newRecords, null);
  }
}
