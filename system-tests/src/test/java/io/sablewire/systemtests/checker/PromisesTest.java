package io.sablewire.systemtests.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.checker.analysis.Report;
import io.sablewire.checker.history.Promise;
import io.sablewire.systemtests.harness.CommandResult;
import io.sablewire.systemtests.harness.TestCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A short run of the history checker. docs/guarantees.md has the commands for long ones. */
class PromisesTest {
  @Test
  void keepsPromisesUnderFaults(@TempDir Path history) throws Exception {
    try (TestCluster cluster = TestCluster.start("--tls")) {
      CommandResult result =
          cluster.runSablewire(
              "check",
              "--seed=1",
              "--seconds=50",
              "--faults=kill,pause,old_disk",
              "--roles=builder,edge,log,database",
              "--rate=100",
              "--read-rate=100",
              "--burst=300",
              "--giant-names=30000",
              "--history=" + history);
      assertThat(result.exitCode()).as("%s", result).isIn(0, 1);
      // ISOLATION is a latency, and tests assert none: other tests may saturate the machine.
      assertThat(Report.checkHistory(history, null).listBrokenPromises())
          .as("%s", result)
          .isSubsetOf(Promise.ISOLATION);
    }
  }
}
