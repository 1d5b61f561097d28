package io.sablewire.checker.workload;

import picocli.CommandLine.Option;

/** The size of the workload. */
public final class WorkloadOptions {
  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Writes a second to small domains. Default: ${DEFAULT-VALUE}.")
  int writeRate = 300;

  @Option(
      names = "--read-rate",
      paramLabel = "N",
      description = "Reads a second from each edge node. Default: ${DEFAULT-VALUE}.")
  int readRate = 300;

  @Option(
      names = "--domains",
      paramLabel = "N",
      description = "Small domains. Default: ${DEFAULT-VALUE}.")
  int domainCount = 48;

  @Option(
      names = "--giant-names",
      paramLabel = "N",
      description = "Names of the zone that is rewritten continually. Default: ${DEFAULT-VALUE}.")
  int giantNameCount = 100_000;

  @Option(
      names = "--burst",
      paramLabel = "N",
      description = "Edits of one zone in a burst, every 10 s. Default: ${DEFAULT-VALUE}.")
  int burstSize = 1000;

  /** A tenth of the names is omitted, and an image needs over 20,000 RRsets. */
  public boolean usesImages() {
    return giantNameCount >= 23_000;
  }

  public boolean isValid() {
    return Math.min(writeRate, Math.min(readRate, domainCount)) >= 1
        && giantNameCount >= Workload.SAMPLED_NAME_COUNT;
  }
}
