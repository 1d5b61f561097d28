package io.sablewire.edge.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.Uninterruptibles;
import io.sablewire.core.keys.ImageFile;
import io.sablewire.core.store.EdgeBatch;
import io.sablewire.edge.replica.EdgeStore;
import io.sablewire.edge.replica.ReplicaSnapshot;
import io.sablewire.edge.replica.RocksSettings;
import io.sablewire.edge.replica.SnapshotHashes;
import io.sablewire.store.TestBatches;
import io.sablewire.store.format.Frames;
import io.sablewire.store.format.StoreCodec;
import io.sablewire.store.image.ImageManifest;
import io.sablewire.store.proto.LogFormat.DigestRequest;
import io.sablewire.store.proto.TransferRpc.CheckpointFile;
import io.sablewire.store.proto.TransferRpc.CheckpointReply;
import io.sablewire.store.proto.TransferRpc.CheckpointRequest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsItsReplicaIfTheSourceIsDamaged(boolean isTruncated) throws Exception {
    // Both nodes compact the first tables. The replica shares only a later one with the download.
    long previousBytes;
    do {
      previousBytes = countReceivedBytes(target);
      source.store.applyFrames(List.of(Frames.encodePaddingFrame(1)), _ -> {});
      assertThat(tryInstallCheckpoint(target)).isTrue();
      target.store.ensureOpen();
    } while (countReceivedBytes(target) - previousBytes > TABLE_BYTES / 4);
    Object expectedDigest = computeDigest(target.store);
    try (FileChannel table = openLargestTable(source.directory.resolve("replica"))) {
      if (isTruncated) {
        table.truncate(KEPT_BYTES);
        // A batch would read the table's end.
        source.store.applyFrames(List.of(Frames.encodePaddingFrame(1)), _ -> {});
      } else {
        table.write(ByteBuffer.allocate(16), KEPT_BYTES);
        applyBatch("b.test", 2, 1000);
      }
    }

    assertThat(tryInstallCheckpoint(target)).isFalse();

    target.store.close();
    try (EdgeStore reopened =
        new EdgeStore(
            target.directory.resolve("replica"), new RocksSettings(8 << 20, 1 << 20, false))) {
      assertThat(computeDigest(reopened)).isEqualTo(expectedDigest);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void changesNoTableThatTheReplicaShares(int sizeBytes) throws IOException {
    Path replicaTable = Files.writeString(directory.resolve("1.sst"), "abc");
    Path tables = Files.createDirectories(directory.resolve("tables"));
    Path table = Files.createLink(tables.resolve("1.sst"), replicaTable);
    CheckpointFiles files =
        new CheckpointFiles(
            tables,
            List.of(CheckpointFile.newBuilder().setName("1.sst").setSizeBytes(sizeBytes).build()));

    files.prepareDownload();
    files.writeBytes(0, ByteBuffer.allocate(ImageManifest.CHUNK_BYTES));

    assertThat(replicaTable).hasContent("abc");
    assertThat(table).hasBinaryContent(new byte[sizeBytes]);
  }

  @Test
  void sharesNoCheckpointOfADiscardedReplica() throws Exception {
    CheckpointSource checkpoints = new CheckpointSource(directory.resolve("shared"), source.store);
    CheckpointRequest request = CheckpointRequest.getDefaultInstance();
    String discardedId = checkpoints.openCheckpoint(request).join().getCheckpointId();
    source.store.discardReplica();
    source.store.ensureOpen();
    source.store.startServing();
    applyBatch("a.test", 1, 1000);
    CheckpointRequest renewal = request.toBuilder().setCheckpointId(discardedId).build();
    TransferNode.waitUntil(() -> checkpoints.openCheckpoint(renewal).join().hasId());

    String id = checkpoints.openCheckpoint(request).join().getCheckpointId();

    assertThat(id).isNotEqualTo(discardedId);
    CheckpointRequest poll = request.toBuilder().setCheckpointId(id).build();
    TransferNode.waitUntil(() -> checkpoints.openCheckpoint(poll).join().hasId());
  }

  /** The check of a resumed download can take longer than the source keeps an idle checkpoint. */
  @Test
  void renewsTheCheckpointWhileTheDownloadThreadIsBusy() throws Exception {
    Semaphore renewals = new Semaphore(0);
    source.replyFilter =
        message -> {
          renewals.release(message instanceof CheckpointReply ? 1 : 0);
          return Optional.of(message);
        };
    Supplier<Boolean> waitForRenewals =
        Suppliers.memoize(
            () -> {
              renewals.drainPermits();
              return Uninterruptibles.tryAcquireUninterruptibly(
                  renewals, 2, Duration.ofSeconds(30));
            });
    CheckpointInstaller installer =
        new CheckpointInstaller(
            target.directory.resolve("download"),
            target.store,
            _ -> {},
            TransferNode.TRANSPORT,
            new ChunkServer(List.of(), target, BYTES_PER_SECOND, () -> false, (_, _) -> {}),
            new CheckpointSource(directory.resolve("shared"), target.store),
            target,
            _ -> {
              var _ = waitForRenewals.get();
            });

    assertThat(installer.tryInstallCheckpoint(new CheckpointPeer(source.getAddress(), 0))).isTrue();

    assertThat(waitForRenewals.get()).isTrue();
  }

  @Test
  @Timeout(60)
  void leavesASourceWhoseHashingMakesNoProgress() throws Exception {
    source.replyFilter =
        message -> Optional.of(((CheckpointReply) message).toBuilder().clearId().build());

    assertThat(tryInstallCheckpoint(target)).isFalse();
  }

  @Test
  void deletesTheLinksOfADownloadThatItCannotCopy() throws Exception {
    Path tables = Files.createDirectories(directory.resolve("tables"));
    Files.write(tables.resolve("1.sst"), new byte[1]);
    Path unreadableFile = Files.write(tables.resolve("CURRENT"), new byte[1]);
    CheckpointFiles files = CheckpointFiles.listDirectory(tables);
    ImageFile id = files.writeManifest(MoreExecutors.newDirectExecutorService(), new AtomicLong());
    Files.delete(unreadableFile);
    CheckpointSource checkpoints = new CheckpointSource(directory.resolve("shared"), target.store);

    checkpoints.addDownload(id, files);

    assertThat(directory.resolve("shared")).isEmptyDirectory();
    assertThat(checkpoints.tryOpenFile(id)).isNull();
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
  void keepsTheDiskReserveOnlyForAReplicaThatAnswers() throws Exception {
    target.isDiskFull = true;
    assertThat(tryInstallCheckpoint(target)).isTrue();
    assertEqualsSource(target);
    long receivedBytes = countReceivedBytes(target);
    applyBatch("b.test", 2, 1000);

    assertThat(tryInstallCheckpoint(target)).isFalse();

    assertThat(countReceivedBytes(target)).isEqualTo(receivedBytes);
    assertThat(target.directory.resolve("download")).doesNotExist();
    target.isDiskFull = false;
    assertThat(tryInstallCheckpoint(target)).isTrue();
    assertEqualsSource(target);
  }

  @Test
  void deletesADownloadWhenTheDiskFillsMeanwhile() throws Exception {
    target.store.ensureOpen();
    target.store.startServing();
    source.replyFilter =
        reply -> {
          target.isDiskFull = countReceivedBytes(target) > TABLE_BYTES / 4;
          return Optional.of(reply);
        };

    assertThat(tryInstallCheckpoint(target)).isFalse();

    assertThat(target.refusedWriteCount).hasValue(1);
    assertThat(target.directory.resolve("download")).doesNotExist();
  }

  @Test
  void deletesAnAbandonedDownloadOnceTheNodeServes() throws Exception {
    leavePartialDownload(false);
    Path download = target.directory.resolve("download");
    long lateNanos = System.nanoTime() + CheckpointInstaller.ABANDON_TIMEOUT.toNanos() + 1;
    target.installer.deleteAbandonedDownloads(lateNanos);
    target.store.ensureOpen();
    target.store.startServing();
    target.installer.deleteAbandonedDownloads(System.nanoTime());
    assertThat(download).isNotEmptyDirectory();

    target.installer.deleteAbandonedDownloads(lateNanos);

    assertThat(download).doesNotExist();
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
      return SnapshotHashes.computeDigest(
          snapshot, DigestRequest.newBuilder().setMaxBytes(Integer.MAX_VALUE).build());
    }
  }
}
