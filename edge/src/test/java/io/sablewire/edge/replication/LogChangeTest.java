package io.sablewire.edge.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.Partitions;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.EdgeBatch;
import io.sablewire.edge.replica.EdgeStore;
import io.sablewire.edge.replica.LogCursor;
import io.sablewire.edge.replica.NotServingException;
import io.sablewire.edge.replica.ReplicaSnapshot;
import io.sablewire.edge.replica.RocksSettings;
import io.sablewire.store.TestBatches;
import io.sablewire.store.format.Frames;
import io.sablewire.store.format.StoreCodec;
import io.sablewire.store.proto.LogFormat.LogRecord;
import io.sablewire.store.proto.StoreRpc.Report;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a node serves and reports while the store of a new log is filled. */
final class LogChangeTest {
  private static final DnsName DOMAIN = DnsName.parse("a.test");

  private EdgeStore store;
  private Subtree subtree;

  @BeforeEach
  void beginLog(@TempDir Path directory) {
    store = new EdgeStore(directory.resolve("replica"), new RocksSettings(64 << 20, 1 << 20, true));
    EdgeMetrics metrics = new EdgeMetrics(new PrometheusRegistry());
    subtree =
        new Subtree(
            new NodeStatus(
                "root",
                HostAndPort.fromString("root:1"),
                true,
                store,
                new CpuMeter(() -> 0),
                metrics),
            16,
            metrics);
    store.ensureOpen();
    applyPayload(LogRecord.newBuilder().setBeginsFill(true).setLogId(100).build().toByteArray());
    applyPayload(StoreCodec.encodeRecord(TestBatches.createBatch("a.test", 1, List.of())));
    store.startServing();
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  @Test
  void reportsNoProgressUntilTheStoreIsFilled() {
    assertThat(readSubtreePosition()).isZero();
    assertThatThrownBy(this::readAnsweredVersion).isInstanceOf(NotServingException.class);

    markFilled(100);

    assertThat(readSubtreePosition()).isEqualTo(3);
  }

  @Test
  void answersFromThePreviousLogUntilTheRestartedOneIsFilled() {
    markFilled(100);

    for (long logId : List.of(200L, 300L)) {
      store.restartLog(logId, new LogCursor(logId, 0));
      store.startServing();
    }
    markFilled(200);

    assertThat(readAnsweredVersion()).isOne();
    assertThat(readSubtreePosition()).isZero();
    markFilled(300);
    assertThat(store.answersFromPreviousLog()).isFalse();
    assertThat(readSubtreePosition()).isEqualTo(302);
  }

  @Test
  void rejectsABatchThatWasBuiltOnThePreviousLog() {
    store.restartLog(200, new LogCursor(200, 0));
    store.startServing();

    EdgeBatch batch = TestBatches.createBatch("a.test", 2, List.of());
    applyPayload(StoreCodec.encodeRecord(batch));
    markFilled(200);

    assertThat(readAnsweredVersion()).isZero();
  }

  @Test
  void rejectsAFirstBatchThatWasBuiltOnThePreviousLog() {
    store.restartLog(200, new LogCursor(200, 0));
    store.startServing();

    applyPayload(StoreCodec.encodeRecord(TestBatches.createBatch("a.test", 1, List.of())));
    markFilled(200);
    assertThat(readAnsweredVersion()).isZero();

    DomainState current = TestBatches.createState("a.test", 201, null);
    applyPayload(StoreCodec.encodeRecord(new EdgeBatch(0, current, List.of(), List.of())));
    assertThat(readAnsweredVersion()).isEqualTo(201);
  }

  private void markFilled(long logId) {
    applyPayload(
        LogRecord.newBuilder()
            .setLogId(logId)
            .addAllFilledPartitions(Partitions.ALL)
            .build()
            .toByteArray());
    store.releasePreviousReplica();
  }

  private void applyPayload(byte[] payload) {
    store.applyFrames(List.of(Frames.encodeFrame(payload)), _ -> {});
  }

  private long readAnsweredVersion() {
    try (ReplicaSnapshot snapshot = store.openAnsweringSnapshot()) {
      return snapshot.readState(DOMAIN).getVersion();
    }
  }

  private long readSubtreePosition() {
    List<Report> reports = new ArrayList<>();
    subtree.addWatcher(reports::add).close();
    return reports.getFirst().getSubtreePosition();
  }
}
