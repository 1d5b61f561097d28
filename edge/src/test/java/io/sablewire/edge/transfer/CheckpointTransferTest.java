package io.sablewire.edge.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import io.sablewire.core.store.EdgeBatch;
import io.sablewire.edge.replica.EdgeStore;
import io.sablewire.edge.replica.ReplicaSnapshot;
import io.sablewire.edge.replica.RocksSettings;
import io.sablewire.store.TestBatches;
import io.sablewire.store.format.Frames;
import io.sablewire.store.format.StoreCodec;
import io.sablewire.store.image.ImageManifest;
import io.sablewire.store.proto.LogFormat.DigestRequest;
import io.sablewire.store.proto.TransferRpc.CheckpointReply;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
final class CheckpointTransferTest {
  private static final long BYTES_PER_SECOND = 16 << 20;
  private static final int TABLE_BYTES = 16 << 20;
  private static final int KEPT_BYTES = 8 << 20;

  @TempDir Path directory;
  private final List<TransferNode> nodes = new ArrayList<>();
  private TransferNode source;
  private TransferNode target;

  @BeforeEach
  void startSource() throws IOException {
    source = startNode();
    target = startNode();
    source.store.ensureOpen();
    source.store.startServing();
    applyBatch("a.test", 1, TABLE_BYTES);
  }

  @AfterEach
  void stopNodes() {
    nodes.forEach(TransferNode::close);
    nodes.forEach(node -> node.store.close());
  }

  @Test
  void resumesAPartialTableFile() throws Exception {
    long firstBytes = leavePartialDownload(false);

    assertThat(tryInstallCheckpoint(target)).isTrue();

    assertThat(countReceivedBytes(target) - firstBytes)
        .isLessThanOrEqualTo(firstBytes - KEPT_BYTES);
    assertEqualsSource(target);
  }

  @Test
  void replacesACorruptChunkOfThePartialFile() throws Exception {
    long firstBytes = leavePartialDownload(true);

    assertThat(tryInstallCheckpoint(target)).isTrue();

    assertThat(countReceivedBytes(target) - firstBytes)
        .isLessThanOrEqualTo(firstBytes - KEPT_BYTES + ImageManifest.CHUNK_BYTES);
    assertEqualsSource(target);
  }

  @Test
  void fetchesOnlyTheNewTablesOfALaterCheckpoint() throws Exception {
    List<Long> downloadBytes = new ArrayList<>();
    // The source's compaction rewrites the large table once, at an unknown time.
    for (int zoneId = 2; zoneId < 5; zoneId++) {
      long previousBytes = countReceivedBytes(target);
      applyBatch("zone" + zoneId + ".test", zoneId, 1000);

      assertThat(tryInstallCheckpoint(target)).isTrue();

      assertEqualsSource(target);
      downloadBytes.add(countReceivedBytes(target) - previousBytes);
    }
    assertThat(downloadBytes).anyMatch(byteCount -> byteCount < TABLE_BYTES / 4);
  }

  @Test
  void sharesOneCheckpointAmongJoiningNodes() throws Exception {
    List<Callable<Boolean>> downloads = new ArrayList<>();
    while (downloads.size() < 8) {
      TransferNode node = downloads.isEmpty() ? target : startNode();
      downloads.add(() -> tryInstallCheckpoint(node));
    }

    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      assertThat(executor.invokeAll(downloads)).allMatch(Future::resultNow);
    }

    nodes.forEach(this::assertEqualsSource);
    assertThat(MoreFiles.listFiles(source.directory.resolve("checkpoints"))).hasSize(1);
    assertThat(source.readCounter("sablewire_edge_checkpoint_bytes_sent"))
        .isLessThan(6 * countReceivedBytes(target));
    assertThat(source.getSentBytes() + target.getReceivedBytes()).as("image bytes").isZero();
  }

  @Test
  void servesAnInstalledCheckpointToASlowerNode() throws Exception {
    TransferNode slowNode = startNode();
    assertThat(tryInstallCheckpoint(target)).isTrue();
    target.installer.deleteDownloads();
    source.replyFilter =
        message ->
            message instanceof CheckpointReply reply
                ? Optional.of(
                    reply.toBuilder().addPeerAddresses(target.getAddress().toString()).build())
                : Optional.empty();

    assertThat(tryInstallCheckpoint(slowNode)).isTrue();

    assertEqualsSource(slowNode);
  }

  @Test
  void keepsItsReplicaIfTheSourceIsDamaged() throws Exception {
    assertThat(tryInstallCheckpoint(target)).isTrue();
    Object expectedDigest = computeDigest(target.store);
    try (FileChannel table = openLargestTable(source.directory.resolve("replica"))) {
      table.write(ByteBuffer.allocate(16), KEPT_BYTES);
    }
    applyBatch("b.test", 2, 1000);

    assertThat(tryInstallCheckpoint(target)).isFalse();

    target.store.close();
    try (EdgeStore reopened =
        new EdgeStore(
            target.directory.resolve("replica"), new RocksSettings(8 << 20, 1 << 20, false))) {
      assertThat(computeDigest(reopened)).isEqualTo(expectedDigest);
    }
  }

  @Test
  void ignoresATruncatedSourceAddress() throws Exception {
    Files.createFile(
        Files.createDirectories(target.directory.resolve("download")).resolve("source-address"));

    assertThat(tryInstallCheckpoint(target)).isTrue();
  }

  @Test
  void deletesDownloadedTablesThatTheSourceNoLongerHas() throws Exception {
    leavePartialDownload(false);
    Path tables =
        Iterables.find(
            MoreFiles.listFiles(target.directory.resolve("download")),
            path -> path.getFileName().toString().startsWith("tables-"));
    Path obsoleteTable = Files.createFile(tables.resolve("999999.sst"));

    assertThat(tryInstallCheckpoint(target)).isTrue();

    assertThat(obsoleteTable).doesNotExist();
  }

  @Test
  void refusesASourceThatIsNotAhead() throws Exception {
    assertThat(tryInstallCheckpoint(target)).isTrue();
    assertEqualsSource(target);
    assertThat(tryInstallCheckpoint(target)).isFalse();
    assertThat(target.store.isReady()).isTrue();
  }

  @Test
  void refusesAFileOutsideTheCheckpoint() throws Exception {
    source.replyFilter =
        message -> {
          CheckpointReply.Builder reply = ((CheckpointReply) message).toBuilder();
          reply.getFilesBuilder(0).setName("../../escaped");
          return Optional.of(reply.build());
        };

    assertThat(tryInstallCheckpoint(target)).isFalse();

    assertThat(target.directory.resolve("escaped")).doesNotExist();
  }

  private TransferNode startNode() throws IOException {
    Path nodeDirectory = Files.createDirectories(directory.resolve("node-" + nodes.size()));
    nodes.add(new TransferNode(nodeDirectory, false, BYTES_PER_SECOND));
    return nodes.getLast();
  }

  private void applyBatch(String domain, int zoneId, int byteCount) {
    EdgeBatch batch =
        TestBatches.createBatch(domain, 1, TestBatches.createPuts(zoneId, byteCount / 1000, 1000));
    source.store.applyFrames(Frames.encodeFrames(StoreCodec.encodeRecord(batch), 1), _ -> {});
  }

  /** Returns the bytes of the whole first download. */
  private long leavePartialDownload(boolean isCorrupt) throws Exception {
    assertThat(tryInstallCheckpoint(target)).isTrue();
    target.store.discardReplica();
    try (FileChannel table = openLargestTable(target.directory.resolve("download"))) {
      table.truncate(KEPT_BYTES).write(ByteBuffer.allocate(isCorrupt ? 16 : 0), KEPT_BYTES / 2);
    }
    return countReceivedBytes(target);
  }

  private static FileChannel openLargestTable(Path parent) throws IOException {
    try (Stream<Path> files = Files.walk(parent)) {
      return FileChannel.open(
          files
              .filter(file -> file.toString().endsWith(".sst"))
              .max(Comparator.comparingLong(file -> file.toFile().length()))
              .orElseThrow(),
          StandardOpenOption.WRITE);
    }
  }

  private static long countReceivedBytes(TransferNode node) {
    return node.readCounter("sablewire_edge_checkpoint_bytes_received");
  }

  private boolean tryInstallCheckpoint(TransferNode node) throws InterruptedException {
    return node.installer.tryInstallCheckpoint(new CheckpointPeer(source.getAddress(), 0));
  }

  private void assertEqualsSource(TransferNode node) {
    assertThat(computeDigest(node.store)).isEqualTo(computeDigest(source.store));
  }

  private static Object computeDigest(EdgeStore store) {
    store.ensureOpen();
    store.startServing();
    try (ReplicaSnapshot snapshot = store.openSnapshot()) {
      return snapshot.computeDigest(
          DigestRequest.newBuilder().setMaxBytes(Integer.MAX_VALUE).build());
    }
  }
}
