package io.sablewire.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.sablewire.launcher.node.NodeContext;
import io.sablewire.launcher.node.NodeProcess;
import io.sablewire.launcher.node.NodeSettings;
import io.sablewire.systemtests.harness.TestCluster;
import java.io.File;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An etcd member's data is deleted only on evidence of damage. */
class EtcdDataCheckTest {
  private static final String NODE = "coordinator-1";

  @AutoClose private static TestCluster cluster;
  private Path marker;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.start();
  }

  @BeforeEach
  void stopMember() throws Exception {
    cluster.startNode(NODE);
    cluster.stopNode(NODE);
    marker = Files.writeString(cluster.getDataDirectory(NODE).resolve("member/marker"), "");
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(() -> cluster.isNodeReady("coordinator-2") && cluster.isNodeReady("coordinator-3"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "heartbeat-interval=1000",
        "heartbeat-interval=0",
        "auto-compaction-mode=x",
        "no-such-flag=1",
        "log-outputs=/dev/null/log",
        "wal-dir=/dev/null/wal"
      })
  void keepsDataAfterAnInvalidSetting(String setting) throws Exception {
    NodeContext context = cluster.getContext(NODE);
    NodeSettings overrides = new NodeSettings(List.of(NODE + ":" + setting), List.of());

    assertStartFails(
        new NodeContext(
            context.layout().addOverrides(overrides), context.node(), context.clusterDirectory()));
  }

  @Test
  void keepsDataThatAnotherProcessHasLocked() throws Exception {
    File[] files =
        marker.resolveSibling("wal").toFile().listFiles((_, name) -> name.endsWith(".wal"));
    try (RandomAccessFile file = new RandomAccessFile(files[0], "rw")) {
      file.getChannel().lock();
      assertStartFails(cluster.getContext(NODE));
    }
  }

  @ParameterizedTest
  @CsvSource({"snap, db, 0", "wal, .wal, 0", "wal, .wal, 200"})
  void replacesDamagedData(String directory, String suffix, int offset) throws Exception {
    byte[] garbage = new byte[8192];
    Arrays.fill(garbage, (byte) 1);
    File[] files =
        marker.resolveSibling(directory).toFile().listFiles((_, name) -> name.endsWith(suffix));
    try (RandomAccessFile file = new RandomAccessFile(files[0], "rw")) {
      file.seek(offset);
      file.write(garbage);
    }

    cluster.startNode(NODE);

    assertThat(marker).doesNotExist();
  }

  private void assertStartFails(NodeContext context) {
    Throwable failure = catchThrowable(() -> new NodeProcess(context).start(false));

    assertThat(marker).exists();
    assertThat(failure).hasMessageContaining("its data is kept");
  }
}
