package io.sablewire.edge.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.grpc.Server;
import io.grpc.stub.StreamObserver;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.sablewire.edge.replica.EdgeStore;
import io.sablewire.edge.replica.FrameCache;
import io.sablewire.edge.replica.LogCursor;
import io.sablewire.edge.replica.RocksSettings;
import io.sablewire.runtime.Token;
import io.sablewire.store.StoreTransport;
import io.sablewire.store.format.Frames;
import io.sablewire.store.proto.ReplicationGrpc;
import io.sablewire.store.proto.ReplicationRpc.FramesReply;
import io.sablewire.store.proto.ReplicationRpc.FramesRequest;
import io.sablewire.store.proto.ReplicationRpc.ProbeReply;
import io.sablewire.store.proto.ReplicationRpc.ProbeRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ParentUpstreamTest {
  /** Has one frame, and accepts no child. */
  private static final class FakeRoot extends ReplicationGrpc.ReplicationImplBase {
    volatile String address = "";

    @Override
    public void probe(ProbeRequest request, StreamObserver<ProbeReply> replies) {
      replies.onNext(ProbeReply.newBuilder().setName("root").addRootAddresses(address).build());
      replies.onCompleted();
    }

    @Override
    public void readFrames(FramesRequest request, StreamObserver<FramesReply> replies) {
      FramesReply.Builder reply = FramesReply.newBuilder();
      if (request.getPosition() == 0) {
        reply.addFrames(ByteString.copyFrom(Frames.encodePaddingFrame(1)));
      }
      replies.onNext(reply.build());
      replies.onCompleted();
    }
  }

  /** Otherwise a relay with a full disk spends each backoff without a parent, as unreachable. */
  @Test
  void searchesForAParentBeforeItReturnsTheFramesOfAFailedWriteAgain(@TempDir Path directory)
      throws IOException {
    RocksSettings settings = new RocksSettings(64 << 20, 1 << 20, true);
    StoreTransport transport = new StoreTransport(Token.generate(), null);
    HostAndPort anyPort = HostAndPort.fromParts("127.0.0.1", 0);
    EdgeMetrics metrics = new EdgeMetrics(new PrometheusRegistry());
    FakeRoot root = new FakeRoot();
    Server server = transport.startServer(anyPort, Optional.empty(), List.of(root));
    root.address = "127.0.0.1:" + server.getPort();
    try (EdgeStore store = new EdgeStore(directory.resolve("replica"), settings);
        FrameCache frames = new FrameCache(directory.resolve("frames"), settings)) {
      store.ensureOpen();
      store.startServing();
      frames.ensureOpen();
      NodeStatus status =
          new NodeStatus("relay", anyPort, false, store, new CpuMeter(() -> 0), metrics);
      try (ParentUpstream upstream =
          new ParentUpstream(
              List.of(HostAndPort.fromString(root.address)),
              new KnownPeers(List.of()),
              transport,
              frames,
              status,
              new Subtree(status, 1, metrics),
              metrics)) {
        // The first frames can overtake the first search.
        waitForFrames(upstream);
        // The cursor never advances, as after a failed write.
        for (int attempt = 1; attempt < 5; attempt++) {
          waitForFrames(upstream);

          // True only once a search has ended since the previous attempt.
          assertThat(upstream.hasCaughtUpWithPeers()).as("attempt=%d", attempt).isTrue();
        }
      }
    } finally {
      server.shutdownNow();
    }
  }

  private static void waitForFrames(ParentUpstream upstream) {
    await()
        .atMost(Duration.ofSeconds(60))
        .pollInSameThread()
        .pollInterval(Duration.ofMillis(1))
        .until(() -> !upstream.poll(LogCursor.START).frames().isEmpty());
  }
}
