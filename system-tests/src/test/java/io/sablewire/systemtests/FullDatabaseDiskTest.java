package io.sablewire.systemtests;

import io.sablewire.systemtests.harness.CommandResult;
import io.sablewire.systemtests.harness.EditLoad;
import io.sablewire.systemtests.harness.InTestNetwork;
import io.sablewire.systemtests.harness.TestCluster;
import io.sablewire.systemtests.harness.TestShard;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Uses the test network only for its private mount namespace. */
@ExtendWith(InTestNetwork.class)
class FullDatabaseDiskTest {
  @Test
  void replacesPrimaryWhoseDiskFillsWhileAStandbyRestarts() throws Exception {
    try (TestCluster cluster = TestCluster.create()) {
      List<String> mountPoints = new ArrayList<>();
      try {
        for (String node : TestShard.DATABASES) {
          Path path = Files.createDirectories(cluster.getDirectory().resolve("nodes", node));
          runProgram("mount", "-t", "tmpfs", "-o", "size=300m", node, "" + path).requireOutput();
          mountPoints.add(path.toString());
        }
        cluster.startAll("--small", "--standbys=2");
        fillDiskDuringRestart(cluster);
      } finally {
        for (String path : mountPoints) {
          runProgram("umount", "--lazy", path).requireOutput();
        }
      }
    }
  }

  /** Under load the primary could crash before the standby is back, which also replaces it. */
  private static void fillDiskDuringRestart(TestCluster cluster) throws Exception {
    TestShard shard = new TestShard(cluster);
    String primary = shard.waitForReplicatedPrimary();
    String standby = shard.listOtherDatabases(primary).getFirst();
    cluster.stopNode(standby);
    runProgram("cp", "/dev/zero", cluster.getContext(primary).resolveFile("filler").toString());

    cluster.startNodeWithoutWaiting(standby);

    shard.waitForState(state -> !state.primary().node().equals(primary));
    try (EditLoad load = new EditLoad(cluster.readFile())) {
      load.assertSavedEditsVisible();
    }
  }

  private static CommandResult runProgram(String... command) throws Exception {
    return CommandResult.runProgram(List.of(command), "");
  }
}
