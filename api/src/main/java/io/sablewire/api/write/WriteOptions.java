package io.sablewire.api.write;

import java.time.Duration;
import picocli.CommandLine.Option;

/** The command-line options of the write path. */
public final class WriteOptions {
  @Option(
      names = "--change-retention",
      paramLabel = "DURATION",
      description = "How long applied changes stay in the database, in ISO 8601 (default: PT24H).")
  Duration changeRetention = Duration.ofHours(24);

  @Option(
      names = "--hint-rate",
      paramLabel = "N",
      description =
          "Most changes a second that are also sent to builders directly; 0 for none (default: ${DEFAULT-VALUE}).")
  int hintsPerSecond = 2000;
}
