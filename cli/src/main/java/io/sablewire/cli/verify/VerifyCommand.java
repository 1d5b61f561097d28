package io.sablewire.cli.verify;

import io.sablewire.launcher.local.ClusterFile;
import io.sablewire.launcher.local.DirectoryOption;
import io.sablewire.launcher.node.Role;
import io.sablewire.runtime.UsageException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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
      names = "--nodes",
      split = ",",
      paramLabel = "NAME",
      description = "Compare only these edge nodes.")
  List<String> nodeNames = new ArrayList<>();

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

  // Off by default, because it trusts the nodes' 64-bit hashes instead of reading their bytes. Use
  // it for millions of zones, or many or distant nodes: its time depends on neither the number of
  // nodes nor their round trip (journal/audit-and-verify.md).
  @Option(
      names = "--hashes",
      description =
          "Let all nodes hash their keys at once, and read only where a hash differs from the rebuild's.")
  boolean usesHashes;

  @Override
  public Integer call() throws InterruptedException {
    if (threadCount < 1 || threadCount > Verifier.MAX_THREAD_COUNT || settleTimeoutSeconds < 0) {
      throw new UsageException("--threads must be 1 to 64 and --settle-timeout at least 0");
    }
    if (usesHashes && zoneId != null) {
      throw new UsageException("--hashes covers all zones, so it excludes --zone");
    }
    ClusterFile cluster = ClusterFile.read(directoryOption.getDirectory());
    VerifyReport report =
        Verifier.verifyNodes(
            cluster,
            nodeNames.isEmpty()
                ? cluster.findNodes(Role.EDGE)
                : nodeNames.stream().map(cluster::findNode).toList(),
            new Verifier.Options(
                zoneId, Duration.ofSeconds(settleTimeoutSeconds), threadCount, usesHashes),
            progress -> spec.commandLine().getErr().println("progress: " + progress));
    spec.commandLine().getOut().println(report);
    return report.getExitCode();
  }
}
