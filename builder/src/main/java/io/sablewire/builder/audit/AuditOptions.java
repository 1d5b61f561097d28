package io.sablewire.builder.audit;

import io.sablewire.runtime.UsageException;
import picocli.CommandLine.Option;

/** The flags of a builder's auditor. */
public final class AuditOptions {
  @Option(
      names = "--audit-rate",
      paramLabel = "KEYS",
      description = "Keys a second that the auditor compares. Default: ${DEFAULT-VALUE}.")
  int keysPerSecond = 10_000;

  @Option(
      names = "--audit-interval-seconds",
      hidden = true,
      paramLabel = "SECONDS",
      description = "Pause before each pass of the auditor. Default: ${DEFAULT-VALUE}.")
  int intervalSeconds = 30;

  public void validate() {
    if (keysPerSecond < 1 || intervalSeconds < 1) {
      throw new UsageException("--audit-rate and --audit-interval-seconds must be at least 1");
    }
  }
}
