package io.sablewire.cli.commands;

import io.sablewire.cli.client.RRsetEdit;
import java.util.List;
import java.util.Objects;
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

  RRsetEdit createReplacement(ZoneReference zone) {
    return createEdit(zone, false);
  }

  RRsetEdit createAddition(ZoneReference zone) {
    return createEdit(zone, true);
  }

  private RRsetEdit createEdit(ZoneReference zone, boolean keepsRecords) {
    return new RRsetEdit(
        zone.qualifyName(name),
        type,
        Objects.requireNonNullElse(ttl, DEFAULT_TTL_SECONDS),
        records.stream().map(rdata -> RdataQualifier.qualifyNames(type, rdata, zone)).toList(),
        null,
        ttl == null,
        keepsRecords);
  }
}
