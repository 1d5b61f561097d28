package io.sablewire.edge.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
final class StarvationMonitorTest {
  private final ExecutorService executor = Executors.newSingleThreadExecutor();
  private final AtomicBoolean isReplicationBehind = new AtomicBoolean();
  private final AtomicBoolean haveQueriesPriority = new AtomicBoolean(true);
  private EdgeStore store;

  @BeforeEach
  void startMonitor(@TempDir Path directory) {
    store = new EdgeStore(directory, EdgeStoreTest.SETTINGS);
    assumeTrue(RocksSettingsTest.canRaisePriority(), "needs CAP_SYS_NICE or RLIMIT_NICE");
    store.ensureOpen();
    store.startServing();
    StarvationMonitor monitor =
        new StarvationMonitor(
            store,
            () -> Duration.ofSeconds(isReplicationBehind.get() ? 3 : 0),
            haveQueriesPriority::set);
    var _ =
        executor.submit(
            () -> {
              monitor.runChecks();
              return null;
            });
  }

  @AfterEach
  void stopMonitor() {
    executor.shutdownNow();
    executor.close();
    store.close();
    RocksSettings.setIdleCompaction(true);
  }

  @Test
  void suspendsThePrecedenceOfQueriesWhileReplicationIsBehind() throws Exception {
    isReplicationBehind.set(true);
    waitForIdleCompaction(false);
    assertThat(haveQueriesPriority).isFalse();

    isReplicationBehind.set(false);
    waitForIdleCompaction(true);
    await().atMost(Duration.ofMinutes(1)).untilTrue(haveQueriesPriority);
  }

  private static void waitForIdleCompaction(boolean isIdle)
      throws IOException, InterruptedException {
    while (!RocksSettingsTest.listPolicies("rocksdb:low").stream()
        .allMatch(policy -> policy.equals(RocksSettingsTest.SCHED_IDLE) == isIdle)) {
      Thread.sleep(10);
    }
  }
}
