package io.sablewire.edge.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import io.grpc.ManagedChannel;
import io.grpc.Server;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.sablewire.edge.replica.EdgeStore;
import io.sablewire.edge.replica.FrameCache;
import io.sablewire.edge.replica.GuardedFrame;
import io.sablewire.edge.replica.RocksSettings;
import io.sablewire.runtime.Token;
import io.sablewire.store.StoreTransport;
import io.sablewire.store.format.Frames;
import io.sablewire.store.proto.ReplicationGrpc;
import io.sablewire.store.proto.ReplicationRpc.ProbeRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ReportedHeadsTest {
  @Test
  void findsALossFromTheProbeOfARelayBeforeTheRootServes(@TempDir Path directory)
      throws IOException {
    RocksSettings settings = new RocksSettings(64 << 20, 1 << 20, true);
    StoreTransport transport = new StoreTransport(Token.generate(), null);
    HostAndPort address = HostAndPort.fromParts("127.0.0.1", 0);
    EdgeMetrics metrics = new EdgeMetrics(new PrometheusRegistry());
    try (EdgeStore store = new EdgeStore(directory.resolve("replica"), settings);
        FrameCache frames = new FrameCache(directory.resolve("frames"), settings)) {
      store.ensureOpen();
      frames.ensureOpen();
      NodeStatus status =
          new NodeStatus("root", address, true, store, new CpuMeter(() -> 0), metrics);
      Subtree subtree = new Subtree(status, 1, metrics);
      ReportedHeads heads = new ReportedHeads(status, frames);
      ReplicationService service =
          new ReplicationService(
              status,
              subtree,
              heads,
              frames,
              new ParentUpstream(
                  List.of(),
                  new KnownPeers(List.of()),
                  transport,
                  frames,
                  status,
                  subtree,
                  metrics));
      Server server = transport.startServer(address, Optional.empty(), List.of(service));
      ManagedChannel channel =
          transport.openChannel(HostAndPort.fromParts(address.getHost(), server.getPort()));
      try {
        int lostChecksum = Frames.getChecksum(Frames.encodePaddingFrame(1));
        var _ =
            ReplicationGrpc.newBlockingStub(channel)
                .probe(
                    ProbeRequest.newBuilder()
                        .setName("relay")
                        .setPosition(1)
                        .setFrameChecksum(lostChecksum)
                        .build());
      } finally {
        channel.shutdownNow();
        server.shutdownNow();
      }
      assertThat(heads.compareHeads()).isNotNull();

      List<byte[]> otherFrames = List.of(Frames.encodePaddingFrame(2));
      store.applyFrames(GuardedFrame.listWithoutVerdicts(otherFrames), frames, _ -> {});

      assertThat(heads.compareHeads()).isNull();
      assertThat(status.getLostPosition(0)).isOne();
    }
  }
}
