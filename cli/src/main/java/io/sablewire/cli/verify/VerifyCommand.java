package io.sablewire.cli.verify;

import io.sablewire.launcher.local.ClusterFile;
import io.sablewire.launcher.local.DirectoryOption;
import io.sablewire.runtime.UsageException;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code verify} command. */
@Command(
    name = "verify",
    description = "Compares every edge node's keys with a full rebuild from the database.",
    exitCodeListHeading = "Exit codes:%n",
    exitCodeList = {
      "0:Every node is identical to the rebuild.",
      "1:Keys differ.",
      "2:A node, a domain or the database could not be read.",
      "3:Nothing differs, but some zones were still changing."
    })
public final class VerifyCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Mixin DirectoryOption directoryOption;

  @Option(names = "--zone", paramLabel = "ID", description = "Compare only this zone.")
  @Nullable Long zoneId;

  @Option(
      names = "--settle-timeout",
      paramLabel = "SECONDS",
      description = "How long to retry zones that are changing. Default: ${DEFAULT-VALUE}.")
  long settleTimeoutSeconds = Verifier.Options.DEFAULT.settleTimeout().toSeconds();

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Parallel comparisons for each shard. Default: ${DEFAULT-VALUE}.")
  int threadCount = Verifier.Options.DEFAULT.threadCount();

  @Override
  public Integer call() throws InterruptedException {
    if (threadCount < 1 || threadCount > Verifier.MAX_THREAD_COUNT || settleTimeoutSeconds < 0) {
      throw new UsageException("--threads must be 1 to 64 and --settle-timeout at least 0");
    }
    VerifyReport report =
        Verifier.verifyCluster(
            ClusterFile.read(directoryOption.getDirectory()),
            new Verifier.Options(zoneId, Duration.ofSeconds(settleTimeoutSeconds), threadCount));
    spec.commandLine().getOut().println(report);
    return report.getExitCode();
  }
}
