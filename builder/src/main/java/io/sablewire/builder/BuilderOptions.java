package io.sablewire.builder;

import com.google.common.net.HostAndPort;
import io.sablewire.core.build.BuildLimits;
import io.sablewire.core.plan.BuildPlanner;
import io.sablewire.runtime.AddressConverter;
import io.sablewire.runtime.UsageException;
import java.util.List;
import java.util.stream.IntStream;
import picocli.CommandLine.Option;

/** The flags of a builder. The hidden ones let tests reach a limit with little data. */
final class BuilderOptions {
  enum ReadSource {
    AUTO,
    PRIMARY,
    STANDBY
  }

  @Option(
      names = "--api-peers",
      split = ",",
      paramLabel = "HOST:PORT",
      converter = AddressConverter.class,
      description =
          "Admin addresses of all API nodes, which send this builder their commits ahead of the"
              + " change log. Default: none, so only the change log starts builds.")
  List<HostAndPort> apiAddresses = List.of();

  @Option(
      names = "--image-threshold",
      hidden = true,
      paramLabel = "RRSETS",
      description = "A full build of more RRsets compiles an image. Default: ${DEFAULT-VALUE}.")
  int imageThreshold = BuildLimits.DEFAULT.maxFullRows();

  @Option(
      names = "--max-batch-names",
      hidden = true,
      paramLabel = "N",
      description = "A zone with more changed names is built in full. Default: ${DEFAULT-VALUE}.")
  int maxBatchNames = BuildLimits.DEFAULT.maxNames();

  @Option(
      names = "--distribution-timeout-seconds",
      paramLabel = "SECONDS",
      description =
          "An image that most edge nodes lack is discarded, and its import fails, if no further node"
              + " gets it for this long plus 1 s per MB. Also the longest wait for the slower half, and for a root that can store it. Default: ${DEFAULT-VALUE}.")
  int distributionTimeoutSeconds = 120;

  @Option(
      names = "--max-queue-mib",
      hidden = true,
      paramLabel = "MIB",
      description =
          "The consumer pauses when queued events hold this much memory. Default: ${DEFAULT-VALUE}.")
  int maxQueueMib = (int) Math.min(192, Runtime.getRuntime().maxMemory() >> 22);

  // Standby reads take the builds' load off the primary, but a standby at another version than the
  // event's costs a second build. See journal/targeted-reads.md and journal/builder-throughput.md.
  @Option(
      names = "--targeted-reads",
      paramLabel = "auto|primary|standby",
      description =
          "Where builds read first. auto, the default: the primary, but a standby for quiet domains"
              + " above about 5,000 changes a second from one shard.")
  ReadSource targetedReads = ReadSource.AUTO;

  // Gains nothing in service: it is the reference that benchmarks compare targeted builds with, and
  // a fallback if a planner rule is ever in doubt. See journal/targeting-and-merging.md.
  @Option(names = "--always-full", description = "Build every change in full.")
  boolean isAlwaysFull;

  void validate() {
    if (IntStream.of(imageThreshold, maxBatchNames, maxQueueMib, distributionTimeoutSeconds)
        .anyMatch(value -> value < 1)) {
      throw new UsageException("Sizes and timeouts of a builder must be at least 1");
    }
  }

  BuildLimits getLimits() {
    return new BuildLimits(
        imageThreshold,
        maxBatchNames,
        BuildLimits.DEFAULT.scanRows(),
        BuildLimits.DEFAULT.maxReadBytes(),
        BuildLimits.DEFAULT.maxBatchBytes(),
        BuildLimits.DEFAULT.maxPointDeletes());
  }

  BuildPlanner getPlanner() {
    return isAlwaysFull ? BuildPlanner.ALWAYS_FULL : BuildPlanner.TARGETED;
  }
}
