package io.sablewire.api.zonefile;

import io.sablewire.runtime.UsageException;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The flags that bound zone file imports. The hidden ones are for tests. */
public final class ImportOptions {
  @Option(
      names = "--import-threads",
      paramLabel = "COUNT",
      description =
          "Threads that parse zone files, at a low priority; up to twice as many load them. Default: half of the cores, at most 8, and at most"
              + " one for each 256 MiB of heap.")
  int threadCount =
      Math.clamp(
          Math.min(
              Runtime.getRuntime().availableProcessors() / 2,
              Runtime.getRuntime().maxMemory() >> 28),
          1,
          8);

  @Option(
      names = "--import-rate-mib",
      paramLabel = "MIB",
      description =
          "Compressed bytes per second that large imports store in a shard while it has edits."
              + " Default: ${DEFAULT-VALUE}.")
  int loadRateMib = 26;

  @Option(
      names = "--spill-space-mib",
      paramLabel = "MIB",
      description = "Disk space for all running imports and exports. Default: ${DEFAULT-VALUE}.")
  int spillSpaceMib = 16 << 10;

  @Option(
      names = "--max-staged-mib",
      paramLabel = "MIB",
      description =
          "Names and data of all large imports in the cluster that are not committed yet; one"
              + " account may have half. Default: ${DEFAULT-VALUE}.")
  int maxStagedMib = 16 << 10;

  @Option(
      names = "--packed-import-records",
      hidden = true,
      paramLabel = "COUNT",
      description =
          "Store an import of at least this many records in packed segments."
              + " Default: ${DEFAULT-VALUE}.")
  long packedRecordCount = 100_000;

  @Option(
      names = "--rollback-retention",
      paramLabel = "DURATION",
      description =
          "How long an import or a zone deletion can be rolled back, in ISO 8601. Default: P7D.")
  Duration rollbackRetention = Duration.ofDays(7);

  @Option(
      names = "--import-staging-timeout",
      hidden = true,
      paramLabel = "DURATION",
      description =
          "A large import or rollback commits without its image if no builder reports progress for"
              + " this long, in ISO 8601; PT0S stages nothing. Default: ${DEFAULT-VALUE}.")
  Duration stagingTimeout = Duration.ofSeconds(15);

  public Duration getRollbackRetention() {
    return rollbackRetention;
  }

  /** A job fails if its backlog of edits does not shrink within this time. Only tests change it. */
  Duration backlogTimeout = Duration.ofSeconds(30);

  /** A loader waits for the database about half of the time, and holds two pages of the zone. */
  int getLoadThreadCount() {
    long maxCount = Math.min(8, Runtime.getRuntime().maxMemory() >> 27);
    return (int) Math.max(threadCount, Math.min(2L * threadCount, maxCount));
  }

  void validate() {
    if (rollbackRetention.isNegative() || rollbackRetention.toDays() > 36_500) {
      throw new UsageException(
          "--rollback-retention=%s must be from PT0S to P36500D", rollbackRetention);
    }
    if (loadRateMib < 1) {
      throw new UsageException("--import-rate-mib=%d must be positive", loadRateMib);
    }
    if (threadCount < 1 || spillSpaceMib < 1 || maxStagedMib < 1) {
      throw new UsageException(
          "--import-threads=%d, --spill-space-mib=%d and --max-staged-mib=%d must be positive",
          threadCount, spillSpaceMib, maxStagedMib);
    }
  }
}
