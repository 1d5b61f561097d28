package io.sablewire.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sablewire.launcher.node.NodeProcess;
import io.sablewire.systemtests.harness.CommandResult;
import io.sablewire.systemtests.harness.EditLoad;
import io.sablewire.systemtests.harness.InTestNetwork;
import io.sablewire.systemtests.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Uses the test network only for its private mount namespace. */
@ExtendWith(InTestNetwork.class)
class FullBrokerDiskTest {
  @Test
  void returnsByItselfOnceTheDiskHasSpace() throws Exception {
    try (TestCluster cluster = TestCluster.start("--small")) {
      Path directory = cluster.getDataDirectory("log-1");
      cluster.stopNode("log-1");
      Path copy = cluster.copyDataDirectory("log-1");
      runProgram("mount", "-t", "tmpfs", "-o", "size=64m", "log", directory.toString())
          .requireOutput();
      try {
        runProgram("cp", "-a", copy + "/.", directory.toString()).requireOutput();
        cluster.startNode("log-1");
        NodeProcess broker = new NodeProcess(cluster.getContext("log-1"));
        try (EditLoad load = new EditLoad(cluster.readFile())) {
          Path filler = directory.resolve("filler");
          runProgram("cp", "/dev/zero", filler.toString());
          await()
              .atMost(TestCluster.TIMEOUT)
              .until(
                  () ->
                      !broker.isRunning()
                          || cluster.readLog("log-1").contains("Waiting for free space"));
          Files.delete(filler);

          assertThat(broker.waitUntilReady(TestCluster.TIMEOUT)).isTrue();
          load.waitForMoreSavedEdits();
          load.assertSavedEditsVisible();
        }
      } finally {
        runProgram("umount", "--lazy", directory.toString()).requireOutput();
      }
    }
  }

  private static CommandResult runProgram(String... command) throws Exception {
    return CommandResult.runProgram(List.of(command), "");
  }
}
