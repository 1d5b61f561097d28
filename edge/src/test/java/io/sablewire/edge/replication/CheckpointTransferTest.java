package io.sablewire.edge.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import com.google.common.net.HostAndPort;
import io.grpc.ManagedChannel;
import io.grpc.Server;
import io.grpc.stub.StreamObserver;
import io.sablewire.core.store.EdgeBatch;
import io.sablewire.edge.replica.EdgeStore;
import io.sablewire.edge.replica.ReplicaSnapshot;
import io.sablewire.edge.replica.RocksSettings;
import io.sablewire.edge.rpc.Calls;
import io.sablewire.edge.rpc.ServerStream;
import io.sablewire.runtime.Token;
import io.sablewire.store.StoreTransport;
import io.sablewire.store.TestBatches;
import io.sablewire.store.format.Frames;
import io.sablewire.store.format.StoreCodec;
import io.sablewire.store.proto.LogFormat.DigestRequest;
import io.sablewire.store.proto.ReplicationGrpc;
import io.sablewire.store.proto.ReplicationGrpc.ReplicationBlockingStub;
import io.sablewire.store.proto.ReplicationGrpc.ReplicationImplBase;
import io.sablewire.store.proto.ReplicationRpc.CheckpointManifest;
import io.sablewire.store.proto.ReplicationRpc.CheckpointRequest;
import io.sablewire.store.proto.ReplicationRpc.FileChunk;
import io.sablewire.store.proto.ReplicationRpc.FileRequest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
final class CheckpointTransferTest {
  private static final RocksSettings SETTINGS = new RocksSettings(64 << 20, 1 << 20, true);
  private static final long KEPT_BYTES = 100_000;

  @TempDir Path directory;
  private final StoreTransport transport = new StoreTransport(Token.generate(), null);
  private final List<Long> tableOffsets = new CopyOnWriteArrayList<>();
  private EdgeStore source;
  private EdgeStore target;
  private CheckpointInstaller installer;
  private Server server;

  @BeforeEach
  void startSource() throws IOException {
    source = new EdgeStore(directory.resolve("source"), SETTINGS);
    target = new EdgeStore(directory.resolve("target"), SETTINGS);
    source.ensureOpen();
    source.startServing();
    EdgeBatch batch = TestBatches.createBatch("a.test", 1, TestBatches.createPuts(1, 1000, 1000));
    source.applyFrames(Frames.encodeFrames(StoreCodec.encodeRecord(batch), 1), _ -> {});
    CheckpointSource checkpoints =
        new CheckpointSource(directory.resolve("checkpoints"), source, 1L << 30, () -> false);
    ReplicationImplBase service =
        new ReplicationImplBase() {
          @Override
          public void openCheckpoint(
              CheckpointRequest request, StreamObserver<CheckpointManifest> responses) {
            Calls.sendReply(responses, () -> checkpoints.openCheckpoint(request));
          }

          @Override
          public void readCheckpointFile(FileRequest request, StreamObserver<FileChunk> responses) {
            if (request.getName().endsWith(".sst")) {
              tableOffsets.add(request.getOffset());
            }
            checkpoints.startTransfer(request, new ServerStream<>(responses));
          }
        };
    server =
        transport.startServer(
            HostAndPort.fromParts("127.0.0.1", 0), Optional.empty(), List.of(service));
    installer = new CheckpointInstaller(directory.resolve("download"), target, transport);
  }

  @AfterEach
  void stopSource() {
    server.shutdownNow();
    source.close();
    target.close();
  }

  @Test
  void resumesAPartialTableFile() throws Exception {
    leavePartialDownload(false);
    assertThat(tryInstallCheckpoint()).isTrue();
    assertThat(tableOffsets).containsExactly(0L, KEPT_BYTES);
    assertTargetEqualsSource();
  }

  @Test
  void downloadsAgainIfThePartialFileIsCorrupt() throws Exception {
    leavePartialDownload(true);
    assertThat(tryInstallCheckpoint()).isFalse();
    assertThat(tryInstallCheckpoint()).isTrue();
    assertThat(tableOffsets).containsExactly(0L, KEPT_BYTES, 0L);
    assertTargetEqualsSource();
  }

  @Test
  void ignoresATruncatedSourceAddress() throws Exception {
    Files.createFile(
        Files.createDirectories(directory.resolve("download")).resolve("source-address"));

    assertThat(tryInstallCheckpoint()).isTrue();
  }

  @Test
  void deletesDownloadedTablesThatTheSourceNoLongerHas() throws Exception {
    leavePartialDownload(false);
    Path tables =
        Iterables.find(
            MoreFiles.listFiles(directory.resolve("download")),
            path -> path.getFileName().toString().startsWith("tables-"));
    Path obsoleteTable = Files.createFile(tables.resolve("999999.sst"));

    assertThat(tryInstallCheckpoint()).isTrue();

    assertThat(obsoleteTable).doesNotExist();
  }

  @Test
  void refusesASourceThatIsNotAhead() throws Exception {
    assertThat(tryInstallCheckpoint()).isTrue();
    assertTargetEqualsSource();
    assertThat(tryInstallCheckpoint()).isFalse();
    assertThat(target.isReady()).isTrue();
  }

  @Test
  void refusesALargeUploadAboveTheProbedCount() {
    CheckpointSource slowSource =
        new CheckpointSource(directory.resolve("slow-checkpoints"), source, 1, () -> false);
    CheckpointRequest.Builder request = CheckpointRequest.newBuilder().setMaxUploadCount(0);
    slowSource.openCheckpoint(request.build()).join();
    assertThatThrownBy(() -> slowSource.openCheckpoint(request.build()).join())
        .hasMessageContaining("ABORTED");
    slowSource.openCheckpoint(request.setMaxUploadCount(1).build()).join();
    assertThat(slowSource.countUploads()).isEqualTo(2);
  }

  @Test
  void refusesAFileOutsideTheCheckpoint() {
    ManagedChannel channel = transport.openChannel(getSourceAddress());
    ReplicationBlockingStub stub = ReplicationGrpc.newBlockingStub(channel);
    String id = stub.openCheckpoint(CheckpointRequest.getDefaultInstance()).getCheckpointId();
    FileRequest request =
        FileRequest.newBuilder().setCheckpointId(id).setName("../../source/CURRENT").build();
    assertThatThrownBy(() -> stub.readCheckpointFile(request).next())
        .hasMessageContaining("NOT_FOUND");
    channel.shutdownNow();
  }

  private void leavePartialDownload(boolean isCorrupt) throws Exception {
    assertThat(tryInstallCheckpoint()).isTrue();
    target.discardReplica();
    try (Stream<Path> files = Files.walk(directory.resolve("download"));
        FileChannel table =
            FileChannel.open(
                files.filter(file -> file.toString().endsWith(".sst")).findAny().orElseThrow(),
                StandardOpenOption.WRITE)) {
      table.truncate(KEPT_BYTES).write(ByteBuffer.allocate(isCorrupt ? 16 : 0), KEPT_BYTES / 2);
    }
  }

  private boolean tryInstallCheckpoint() throws InterruptedException {
    return installer.tryInstallCheckpoint(new CheckpointPeer(getSourceAddress(), 0));
  }

  private HostAndPort getSourceAddress() {
    return HostAndPort.fromParts("127.0.0.1", server.getPort());
  }

  private void assertTargetEqualsSource() {
    target.ensureOpen();
    target.startServing();
    DigestRequest request = DigestRequest.newBuilder().setMaxBytes(Integer.MAX_VALUE).build();
    try (ReplicaSnapshot expected = source.openSnapshot();
        ReplicaSnapshot actual = target.openSnapshot()) {
      assertThat(actual.computeDigest(request)).isEqualTo(expected.computeDigest(request));
    }
  }
}
