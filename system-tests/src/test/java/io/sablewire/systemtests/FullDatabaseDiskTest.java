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
import org.junit.jupiter.api.function.ThrowingConsumer;

/** Uses the test network only for its private mount namespace. */
@ExtendWith(InTestNetwork.class)
class FullDatabaseDiskTest {
  @Test
  void replacesPrimaryWhoseDiskFillsWhileAStandbyRestarts() throws Throwable {
    runOnSmallDisks(
        cluster -> {
          fillDiskDuringRestart(cluster);
          try (EditLoad load = new EditLoad(cluster.readFile())) {
            load.assertSavedEditsVisible();
          }
        });
  }

  /** Under load the primary can crash before the standby is back, which also replaces it. */
  @Test
  void keepsSavedEditsWhenTheDiskFillsUnderLoad() throws Throwable {
    runOnSmallDisks(
        cluster -> {
          try (EditLoad load = new EditLoad(cluster.readFile())) {
            fillDiskDuringRestart(cluster);
            load.waitForMoreSavedEdits();
            load.assertSavedEditsVisible();
          }
        });
  }

  private static void runOnSmallDisks(ThrowingConsumer<TestCluster> scenario) throws Throwable {
    try (TestCluster cluster = TestCluster.create()) {
      List<String> mountPoints = new ArrayList<>();
      try {
        for (String node : TestShard.DATABASES) {
          Path path = Files.createDirectories(cluster.getDirectory().resolve("nodes", node));
          runProgram("mount", "-t", "tmpfs", "-o", "size=300m", node, "" + path).requireOutput();
          mountPoints.add(path.toString());
        }
        cluster.startAll("--small", "--standbys=2");
        scenario.accept(cluster);
      } finally {
        for (String path : mountPoints) {
          runProgram("umount", "--lazy", path).requireOutput();
        }
      }
    }
  }

  private static void fillDiskDuringRestart(TestCluster cluster) throws Exception {
    TestShard shard = new TestShard(cluster);
    String primary = shard.waitForReplicatedPrimary();
    String standby = shard.listOtherDatabases(primary).getFirst();
    cluster.stopNode(standby);
    runProgram("cp", "/dev/zero", cluster.getContext(primary).resolveFile("filler").toString());

    cluster.startNodeWithoutWaiting(standby);

    shard.waitForState(state -> !state.primary().node().equals(primary));
  }

  private static CommandResult runProgram(String... command) throws Exception {
    return CommandResult.runProgram(List.of(command), "");
  }
}
