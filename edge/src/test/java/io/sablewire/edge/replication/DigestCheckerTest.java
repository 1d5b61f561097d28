package io.sablewire.edge.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.net.HostAndPort;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.sablewire.edge.replica.EdgeStore;
import io.sablewire.edge.replica.FailedCommits;
import io.sablewire.edge.replica.RocksSettings;
import io.sablewire.store.TestBatches;
import io.sablewire.store.format.Frames;
import io.sablewire.store.format.StoreCodec;
import io.sablewire.store.proto.LogFormat.DigestRequest;
import io.sablewire.store.proto.LogFormat.LogRecord;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DigestCheckerTest {
  /** Its hash would differ from the majority's, and the intact replica would be deleted. */
  @Test
  void abstainsWhileAFailedCommitIsAheadOfTheCursor(@TempDir Path directory) throws Exception {
    LogRecord edit =
        LogRecord.parseFrom(
            StoreCodec.encodeRecord(TestBatches.createBatch("a.test", 1, List.of())));
    LogRecord request =
        LogRecord.newBuilder()
            .setDigestRequest(DigestRequest.newBuilder().setMaxBytes(1 << 20))
            .build();
    try (EdgeStore store =
        new EdgeStore(directory.resolve("replica"), new RocksSettings(64 << 20, 1 << 20, false))) {
      EdgeMetrics metrics = new EdgeMetrics(new PrometheusRegistry());
      NodeStatus status =
          new NodeStatus(
              "relay",
              HostAndPort.fromString("relay:1"),
              false,
              store,
              new CpuMeter(() -> 0),
              metrics);
      DigestChecker checker = new DigestChecker(status, metrics);
      store.ensureOpen();
      store.startServing();
      FailedCommits.applyAheadOfCursor(
          store,
          List.of(
              Frames.encodeFrame(request.toByteArray()), Frames.encodeFrame(edit.toByteArray())));

      for (LogRecord record : List.of(request, edit, request)) {
        store.applyFrames(List.of(Frames.encodeFrame(record.toByteArray())), _ -> {});
        checker.handleRecord(record);
      }

      await().atMost(Duration.ofMinutes(1)).until(() -> metrics.digests.get() > 0);
      assertThat(status.digest.getPosition()).isEqualTo(3);
      assertThat(metrics.digests.get()).isOne();
    }
  }
}
