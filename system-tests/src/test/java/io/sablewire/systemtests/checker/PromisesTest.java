package io.sablewire.systemtests.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.checker.analysis.Report;
import io.sablewire.checker.history.Promise;
import io.sablewire.systemtests.harness.CommandResult;
import io.sablewire.systemtests.harness.TestCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A short run of the history checker. docs/guarantees.md has the commands for long ones. */
class PromisesTest {
  private static final int MIN_FAULT_COUNT = 3;
  private static final int MIN_SAVED_WRITE_COUNT = 2000;

  @Test
  void keepsPromisesUnderFaults(@TempDir Path history) throws Exception {
    try (TestCluster cluster = TestCluster.start("--tls", "--set", "api:forward-rate=0")) {
      CommandResult result =
          cluster.runSablewire(
              "check",
              "--seed=1",
              "--seconds=50",
              "--min-faults=" + MIN_FAULT_COUNT,
              "--faults=kill,pause,old_disk",
              "--roles=builder,edge,log,database",
              "--rate=100",
              "--read-rate=100",
              "--burst=300",
              "--giant-names=30000",
              "--history=" + history);
      assertThat(result.exitCode()).as("%s", result).isIn(0, 1);
      Report report = Report.checkHistory(history, null);
      // ISOLATION is a latency, and tests assert none: other tests may saturate the machine.
      assertThat(report.listBrokenPromises()).as("%s", result).isSubsetOf(Promise.ISOLATION);
      assertThat(report.getEventCount("Fault"))
          .as("%s", result)
          .isGreaterThanOrEqualTo(MIN_FAULT_COUNT);
      assertThat(report.getEventCount("Write SAVED"))
          .as("%s", result)
          .isGreaterThanOrEqualTo(MIN_SAVED_WRITE_COUNT);
      assertThat(List.of("request_copies", "expired_requests", "write_forwarded_total"))
          .allSatisfy(name -> assertThat(report.getCount(name)).as(name).isPositive());
    }
  }
}
