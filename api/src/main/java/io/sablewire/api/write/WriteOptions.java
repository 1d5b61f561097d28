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
}
