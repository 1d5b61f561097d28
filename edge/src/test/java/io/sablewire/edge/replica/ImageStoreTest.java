package io.sablewire.edge.replica;

import static io.sablewire.edge.replica.ImageFixture.ZONE_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sablewire.core.audit.PartitionHashes;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.ImageFile;
import io.sablewire.core.keys.ImageKeys;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.Partitions;
import io.sablewire.core.store.Mutation;
import io.sablewire.edge.dns.DnsSnapshot;
import io.sablewire.edge.dns.ModelZone;
import io.sablewire.edge.dns.SlowReadException;
import io.sablewire.store.format.Frames;
import io.sablewire.store.proto.LogFormat.Digest;
import io.sablewire.store.proto.LogFormat.DigestRequest;
import io.sablewire.store.proto.LogFormat.LogRecord;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The files of images, and reads of the store through them. */
@Timeout(120)
final class ImageStoreTest {
  @TempDir Path directory;
  private ImageFixture node;

  @BeforeEach
  void openNode() {
    node = new ImageFixture(directory);
  }

  @AfterEach
  void closeNode() {
    node.close();
  }

  @Test
  void deletesAnOldImageOnlyWhenTheNodeIsCurrentAndNoReaderNeedsIt() {
    ImageFile old = node.importZone("a:TXT:old", true);
    try (DnsSnapshot reader = node.store.openQuerySnapshot()) {
      node.importZone("a:TXT:new", true);
      node.maintenance.cleanUp(System.nanoTime());
      assertThat(ModelZone.querySummary(reader, "a")).isEqualTo("old");
    }
    node.isLagging = true;
    node.maintenance.cleanUp(System.nanoTime());
    assertThat(node.getPath(old)).exists();

    node.isLagging = false;
    node.maintenance.cleanUp(System.nanoTime());

    assertThat(node.getPath(old)).doesNotExist();
    assertThat(node.queryName("a")).isEqualTo("new");
    try (ReplicaSnapshot snapshot = node.store.openSnapshot()) {
      assertThat(snapshot.readProperty("rocksdb.num-entries-active-mem-table")).isZero();
    }
  }

  @Test
  void keepsAllFilesUntilARestartedNodeServes() {
    ImageFile file = node.importZone("a:TXT:old", true);
    node.store.discardReplica();
    node.restartNode();
    node.maintenance.cleanUp(getTimeAfterRetention());
    assertThat(node.getPath(file)).exists();
  }

  @Test
  void keepsAnUploadForAWhileWithoutAPointer() throws IOException {
    ImageFile file = node.stageImage(ModelZone.parse("a:TXT:upload"));
    node.stageImage(ModelZone.parse(""));
    node.store.getImages().installUpload(node.writeDownload(file), file);
    node.maintenance.cleanUp(System.nanoTime());
    assertThat(node.store.getImages().findFile(file)).exists();

    node.maintenance.cleanUp(getTimeAfterRetention());
    assertThat(node.store.getImages().findFile(file)).isNull();
  }

  @Test
  void dropsAFileThatAQueryTheScrubOrARestartFindsDamaged() throws IOException {
    ImageFile file = node.importZone("*:TXT:any a:TXT:host", true);
    node.damageFile(file);
    assertThat(node.queryName("a")).isEqualTo("SERVFAIL");
    checkRefetch(file);

    node.maintenance.scrubFiles(System.nanoTime());
    node.damageFile(file);
    node.maintenance.scrubFiles(System.nanoTime() + ImageMaintenance.SCRUB_PERIOD.toNanos());
    checkRefetch(file);

    Files.write(node.getPath(file), new byte[9]);
    node.restartNode();
    node.store.startServing();
    checkRefetch(file);
  }

  private void checkRefetch(ImageFile file) {
    assertThat(node.store.getImageStatus().missingImages()).containsExactly(node.live);
    assertThat(node.queryName("x")).isEqualTo("SERVFAIL");
    node.installFile(file);
    assertThat(node.queryName("a")).isEqualTo("host");
  }

  @Test
  void readsAnUnknownValueForANameThatOnlyTheMissingImageHas() {
    node.importZone("a:TXT:a b:TXT:b c:TXT:c", false);
    node.editZone("b c:TXT:edit");
    try (ReplicaSnapshot snapshot = node.store.openSnapshot()) {
      assertThat(snapshot.getValueOrUnknown(getKey("a").array())).isEmpty();
      assertThat(snapshot.getValueOrUnknown(getKey("b").array())).isNull();
      assertThat(snapshot.getValueOrUnknown(getKey("c").array()))
          .isEqualTo(node.zone.compileKeys(ZONE_ID).get(getKey("c")).array());
    }
  }

  @Test
  void hashesAnImageAndItsOverlayLikePlainKeys() {
    node.importZone(formatNames("n%d:TXT:image", 300), true);
    node.editZone("n7 n8:TXT:edit z:TXT:edit");
    node.stageImage(ModelZone.parse("a:TXT:staged"));
    node.editStagedZone("b:TXT:staged");
    try (ImageFixture plain = new ImageFixture(createDirectory("plain"))) {
      while (plain.version < node.version) {
        plain.writePlainZone(node.zone);
      }
      assertThat(hashReplica(node.store)).isEqualTo(hashReplica(plain.store));
    }
  }

  private static List<Long> hashReplica(EdgeStore store) {
    PartitionHashes hashes = new PartitionHashes();
    try (ReplicaSnapshot snapshot = store.openSnapshot()) {
      for (KeyRange range : SnapshotHashes.splitKeySpace(snapshot)) {
        for (Bytes from = range.from(); range.contains(from); ) {
          from = SnapshotHashes.hashRange(snapshot, new KeyRange(from, range.to()), 500, hashes);
        }
      }
    }
    return hashes.listSums();
  }

  @Test
  void marksAReplicaWithPointersForOlderReleasesWithoutChangingItsDigest() {
    node.importZone("a:TXT:a", true);
    assertThat(readFormatVersion()).isEqualTo(2);
    node.writePlainZone(node.zone);
    node.editZone("a");
    assertThat(readFormatVersion()).isOne();
    Digest digest = computeDigest();

    node.store.discardReplica();
    node.restartNode();
    node.applyFrames();
    node.store.startServing();

    assertThat(readFormatVersion()).isEqualTo(2);
    assertThat(computeDigest()).isEqualTo(digest);
  }

  private int readFormatVersion() {
    try (ReplicaSnapshot snapshot = node.store.openSnapshot()) {
      return ByteBuffer.wrap(snapshot.getValue(ReplicaKeys.HEADER)).getInt();
    }
  }

  private Digest computeDigest() {
    try (ReplicaSnapshot snapshot = node.store.openSnapshot()) {
      return SnapshotHashes.computeDigest(
          snapshot, DigestRequest.newBuilder().setMaxBytes(1 << 20).build());
    }
  }

  @Test
  void ignoresMalformedPointers() {
    node.editZone("a:TXT:plain");
    node.appendBatch(
        List.of(
            new Mutation.Put(Bytes.parseHex("04"), Bytes.parseHex("01".repeat(41))),
            new Mutation.Put(ImageKeys.getPointerKey(ZONE_ID, 1), Bytes.parseHex("01")),
            new Mutation.Put(
                ImageKeys.getPointerKey(ZONE_ID, 2), Bytes.parseHex("01".repeat(41)))));
    assertThat(node.store.getImageStatus()).isEqualTo(ImageStatus.COMPLETE);
    assertThat(node.queryName("a")).isEqualTo("plain");
  }

  @Test
  void findsDescendantsBehindALongRunOfOverlayTombstones() {
    int count = 3 * (int) ReplicaSnapshot.SHORT_SEEK_LIMIT;
    String zone = "*:TXT:any z.b:TXT:last " + formatNames("n%d.b:TXT:host", count);
    node.importZone(zone, true);
    node.editZone(formatNames("n%d.b", count));
    assertThat(node.queryName("b")).isEqualTo("NOERROR");
    node.editZone("z.b");
    assertThat(node.queryName("b")).isEqualTo("any");
    // Each of these adds a name to the range that the node remembers as empty.
    node.editZone("n5.b:TXT:edit");
    assertThat(node.queryName("b")).isEqualTo("NOERROR");
    node.editZone("n5.b");
    assertThat(node.queryName("b")).isEqualTo("any");
    node.importZone(zone, true);
    assertThat(node.queryName("b")).isEqualTo("NOERROR");
  }

  /** A node halts on an uncaught exception in any thread. */
  @Test
  void survivesADamagedBlockThatOnlyTheScanOfATombstoneRunReads() throws Exception {
    int count = 3 * (int) ReplicaSnapshot.SHORT_SEEK_LIMIT;
    ImageFile file = node.importZone(formatNames("n%04d.b:TXT:host", count), true);
    node.editZone(formatNames("n%04d.b", count));
    try (RandomAccessFile output = new RandomAccessFile(node.getPath(file).toFile(), "rw")) {
      output.seek(file.sizeBytes() * 2 / 3);
      output.writeLong(-1);
    }
    List<Throwable> uncaught = new CopyOnWriteArrayList<>();
    ThreadGroup group =
        new ThreadGroup("query") {
          @Override
          public void uncaughtException(Thread thread, Throwable error) {
            uncaught.add(error);
          }
        };
    FutureTask<String> answer = new FutureTask<>(() -> node.queryName("b"));

    Thread.ofPlatform().group(group).start(answer);

    assertThat(answer.get()).isEqualTo("SERVFAIL");
    while (group.activeCount() > 0) {
      Thread.sleep(1);
    }
    assertThat(uncaught).isEmpty();
    assertThat(node.store.getImageStatus().missingImages()).containsExactly(node.live);
  }

  @Test
  void boundsSeeksAndPagesInARunOfOverlayTombstones() {
    int count = (int) ReplicaSnapshot.SHORT_SEEK_LIMIT + 2;
    node.importZone("z:TXT:last " + formatNames("n%d.b:TXT:host", count), true);
    node.editZone(formatNames("n%d.b", count));
    KeyRange range = EdgeKeys.getNameRange(ZONE_ID, ImageKeys.NAMES);
    List<Bytes> keys = new ArrayList<>();
    try (ReplicaSnapshot snapshot = node.store.openSnapshot()) {
      assertThatThrownBy(() -> snapshot.seekFirstKey(range, count - 1).hasKey())
          .isInstanceOf(SlowReadException.class);
      assertThat(snapshot.scanEdgeKeys(range, true, (key, _) -> keys.add(Bytes.wrap(key))))
          .isStrictlyBetween(range.from(), getKey("z"));
      assertThat(PageScan.scanPage(snapshot, range, (key, _) -> keys.add(Bytes.wrap(key))))
          .isEqualTo(range.to());
    }
    assertThat(keys).containsExactly(getKey("z"));
  }

  @Test
  void answersFromThePreviousLogUntilTheNewOneHasItsImages() {
    ImageFile old = node.importZone("a:TXT:old", true);
    node.restartLog(2);
    node.maintenance.cleanUp(getTimeAfterRetention());
    ImageFile file = node.importZone("a:TXT:new", false);
    node.setOwner(ImageFixture.OWNER);
    LogRecord filled =
        LogRecord.newBuilder().setLogId(2).addAllFilledPartitions(Partitions.ALL).build();
    node.store.applyFrames(List.of(Frames.encodeFrame(filled.toByteArray())), _ -> {});

    node.store.releasePreviousReplica();
    node.maintenance.cleanUp(getTimeAfterRetention());
    assertThat(node.queryName("a")).isEqualTo("old");

    node.installFile(file);
    node.store.releasePreviousReplica();
    node.maintenance.cleanUp(getTimeAfterRetention());
    assertThat(node.queryName("a")).isEqualTo("new");
    assertThat(node.getPath(old)).doesNotExist();
  }

  @Test
  void answersAQueryWhosePinEndsAfterItsSnapshotWasOpened() {
    node.importZone("a:TXT:skipped", false);
    try (DnsSnapshot reader = node.store.openQuerySnapshot()) {
      node.importZone("a:TXT:new", true);
      assertThat(ModelZone.querySummary(reader, "a")).isEqualTo("new");
    }
  }

  @Test
  void neverFailsOrMovesBackWhileFilesArriveLateAndAreDeleted() throws Exception {
    node.editZone("*:TXT:0");
    AtomicBoolean isDone = new AtomicBoolean();
    AtomicInteger highestAnswer = new AtomicInteger();
    Runnable query =
        () -> {
          int minAnswer = highestAnswer.get();
          int answer = Integer.parseInt(node.queryName("a"));
          assertThat(answer).isGreaterThanOrEqualTo(minAnswer);
          highestAnswer.accumulateAndGet(answer, Math::max);
        };
    Runnable download =
        () ->
            node.store.getImageStatus().missingImages().stream()
                .map(pointer -> pointer.file())
                .filter(file -> !node.store.getImages().hasFile(file))
                .forEach(node::installFile);
    Runnable cleanup = () -> node.maintenance.cleanUp(System.nanoTime());
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      List<Future<?>> tasks = new ArrayList<>();
      for (Runnable step : List.of(query, query, query, download, cleanup)) {
        tasks.add(
            threads.submit(
                () -> {
                  while (!isDone.get()) {
                    step.run();
                  }
                }));
      }
      try {
        for (int number = 1; number <= 1000; number++) {
          node.importZone("*:TXT:" + number, number % 7 == 0);
        }
      } finally {
        isDone.set(true);
      }
      for (Future<?> task : tasks) {
        task.get();
      }
    }
    download.run();
    assertThat(node.queryName("a")).isEqualTo("1000");
  }

  private Path createDirectory(String name) {
    assertThat(directory.resolve(name).toFile().mkdir()).isTrue();
    return directory.resolve(name);
  }

  private static long getTimeAfterRetention() {
    return System.nanoTime() + ImageDirectory.UPLOAD_RETENTION.toNanos();
  }

  private static Bytes getKey(String name) {
    return EdgeKeys.getNameKey(ZONE_ID, DnsName.parse(name).key());
  }

  private static String formatNames(String format, int count) {
    return IntStream.range(0, count).mapToObj(format::formatted).collect(Collectors.joining(" "));
  }
}
