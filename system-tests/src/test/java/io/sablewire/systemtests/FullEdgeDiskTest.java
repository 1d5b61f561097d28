package io.sablewire.systemtests;

import static org.awaitility.Awaitility.await;

import io.sablewire.systemtests.harness.CommandResult;
import io.sablewire.systemtests.harness.EditLoad;
import io.sablewire.systemtests.harness.InTestNetwork;
import io.sablewire.systemtests.harness.TestCluster;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Uses the test network only for its private mount namespace. */
@ExtendWith(InTestNetwork.class)
class FullEdgeDiskTest {
  @Test
  void servesAndForwardsNewEditsWhileTheDiskIsFull() throws Exception {
    try (TestCluster cluster = TestCluster.start("--small", "--edges=2", "--root-edges=1")) {
      String directory = cluster.getDataDirectory("edge-1").toString();
      cluster.killNode("edge-1");
      runProgram("mount", "-t", "tmpfs", "-o", "size=16m", "edge", directory).requireOutput();
      try {
        cluster.startNode("edge-1");
        try (EditLoad load = new EditLoad(cluster.readFile())) {
          runProgram("cp", "/dev/zero", directory + "/filler");
          await()
              .atMost(TestCluster.TIMEOUT)
              .until(() -> cluster.readLog("edge-1").contains("No space left"));
          load.waitForMoreSavedEdits();
          load.assertSavedEditsVisible();
        }
      } finally {
        runProgram("umount", "--lazy", directory).requireOutput();
      }
    }
  }

  private static CommandResult runProgram(String... command) throws Exception {
    return CommandResult.runProgram(List.of(command), "");
  }
}
