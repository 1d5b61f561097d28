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
      names = "--history-retention",
      paramLabel = "DURATION",
      description = "Least time for which zones' histories are kept, in ISO 8601 (default: P7D).")
  Duration historyRetention = Duration.ofDays(7);

  // PT0.012S saves a third of a cluster's CPU time at 920 changes a second. It is not the default
  // because it adds 3 ms at p50 and 5 ms at p99: set it where cores matter more
  // (journal/steady-cpu.md).
  @Option(
      names = "--commit-interval",
      paramLabel = "DURATION",
      description =
          "Least time between a shard's transactions at 1,000 writes a second, in ISO 8601; it grows with the square root of the rate. PT0S trades CPU time for latency (default: ${DEFAULT-VALUE}).")
  Duration commitInterval = GroupCommitWriter.DEFAULT_COMMIT_INTERVAL;
}
