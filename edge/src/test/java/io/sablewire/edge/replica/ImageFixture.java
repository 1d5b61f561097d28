package io.sablewire.edge.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import io.sablewire.core.keys.DomainValue;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.ImageFile;
import io.sablewire.core.keys.ImageKeys;
import io.sablewire.core.keys.ImagePointer;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.keys.NameValue;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.EdgeBatch;
import io.sablewire.core.store.Mutation;
import io.sablewire.edge.dns.DnsSnapshot;
import io.sablewire.edge.dns.ModelZone;
import io.sablewire.store.TestBatches;
import io.sablewire.store.format.Frames;
import io.sablewire.store.format.StoreCodec;
import io.sablewire.store.image.ImageWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A serving store, and the batches that a builder writes for {@link ModelZone#DOMAIN}. The parent
 * zone is hosted too, and answers every name with "parent".
 */
final class ImageFixture implements AutoCloseable {
  static final long ZONE_ID = 7;
  static final DomainValue OWNER = new DomainValue(ZONE_ID, false);

  /** All frames of the log, including those that are not yet applied. */
  final List<byte[]> frames = new ArrayList<>();

  EdgeStore store;
  ImageMaintenance maintenance;
  boolean isLagging;

  /** False lets {@link #applyFrames} commit several batches at once. */
  boolean appliesAtOnce = true;

  // The state after all frames. The domain's version, and its serial, count its batches.
  long version;
  ModelZone zone = ModelZone.parse("");
  ImagePointer live;
  ImagePointer staged;

  private final Path directory;
  private final Map<ImageFile, byte[]> fileContents = new ConcurrentHashMap<>();
  private ModelZone stagedZone;
  private long lastImageId;
  private long parentBatchId;

  ImageFixture(Path directory) {
    this.directory = directory;
    restartNode();
    store.startServing();
    List<Mutation> parent = new ArrayList<>();
    parent.add(
        new Mutation.Put(
            EdgeKeys.getDomainKey(DnsName.parse("test")), new DomainValue(6, false).encode()));
    ModelZone.parse("*:TXT:parent")
        .compileKeys(6)
        .forEach((key, value) -> parent.add(new Mutation.Put(key, value)));
    appendRecord(StoreCodec.encodeRecord(TestBatches.createBatch("test", 1, parent)));
    writePlainZone(zone);
    setOwner(OWNER);
  }

  /** Opens the store as a new process does. It does not serve yet. */
  void restartNode() {
    close();
    store = new EdgeStore(directory.resolve("replica"), EdgeStoreTest.SETTINGS);
    store.ensureOpen();
    maintenance = new ImageMaintenance(store, () -> isLagging);
  }

  /** Replaces the log by an empty, unfilled one. */
  void restartLog(long logId) {
    store.restartLog(logId, LogCursor.START);
    store.startServing();
    frames.clear();
    parentBatchId = 0;
  }

  void setOwner(DomainValue owner) {
    Bytes key = EdgeKeys.getDomainKey(ModelZone.DOMAIN);
    appendBatch(
        List.of(owner == null ? new Mutation.Delete(key) : new Mutation.Put(key, owner.encode())));
  }

  /** Replaces the zone, and any image, by plain keys. */
  void writePlainZone(ModelZone next) {
    List<Mutation> mutations = deleteNames();
    next.compileKeys(ZONE_ID).forEach((key, value) -> mutations.add(new Mutation.Put(key, value)));
    live = null;
    zone = next;
    appendBatch(mutations);
  }

  /** Announces an image of {@code content}, in place of any staged one. */
  ImageFile stageImage(ModelZone content) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    ImageWriter writer = new ImageWriter(output);
    content
        .names()
        .tailMap(NameKey.APEX, false)
        .forEach((name, records) -> writer.addName(name.bytes(), NameValue.encode(records)));
    ImageFile file = writer.finish();
    fileContents.put(file, output.toByteArray());
    List<Mutation> mutations = staged == null ? new ArrayList<>() : deleteImage(staged);
    staged = new ImagePointer(ModelZone.DOMAIN, ZONE_ID, ++lastImageId, file, false);
    stagedZone = content;
    mutations.add(putPointer(staged));
    appendBatch(mutations);
    return file;
  }

  void editStagedZone(String text) {
    ModelZone next = stagedZone.applyEdits(text);
    appendBatch(diffNames(stagedZone, next, staged));
    stagedZone = next;
  }

  void switchToStagedImage() {
    List<Mutation> mutations = deleteNames();
    live = new ImagePointer(staged.domain(), ZONE_ID, staged.imageId(), staged.file(), true);
    staged = null;
    mutations.add(putPointer(live));
    completeVersion(stagedZone, mutations);
  }

  /** Stages {@code text} and switches to it, with or without the file. */
  ImageFile importZone(String text, boolean installsFile) {
    ImageFile file = stageImage(ModelZone.parse(text));
    if (installsFile) {
      installFile(file);
    }
    switchToStagedImage();
    return file;
  }

  void editZone(String text) {
    ModelZone next = zone.applyEdits(text);
    completeVersion(next, diffNames(zone, next, live));
  }

  private void completeVersion(ModelZone next, List<Mutation> mutations) {
    next.compileKeys(ZONE_ID)
        .headMap(EdgeKeys.getNameKey(ZONE_ID, NameKey.APEX), true)
        .forEach((key, value) -> mutations.add(new Mutation.Put(key, value)));
    zone = next;
    appendBatch(mutations);
  }

  private static List<Mutation> diffNames(ModelZone before, ModelZone after, ImagePointer image) {
    List<Mutation> mutations = new ArrayList<>();
    for (NameKey name : Sets.union(before.names().keySet(), after.names().keySet())) {
      NameRecords records = after.names().get(name);
      if (name.isApex() || Objects.equals(records, before.names().get(name))) {
        continue;
      }
      Bytes value = records == null ? ImageKeys.TOMBSTONE : NameValue.encode(records);
      Bytes plainKey = EdgeKeys.getNameKey(ZONE_ID, name);
      mutations.add(
          image != null
              ? new Mutation.Put(ImageKeys.getOverlayKey(ZONE_ID, image.imageId(), name), value)
              : records == null
                  ? new Mutation.Delete(plainKey)
                  : new Mutation.Put(plainKey, value));
    }
    return mutations;
  }

  private List<Mutation> deleteNames() {
    KeyRange plainNames = EdgeKeys.getNameRange(ZONE_ID, ImageKeys.NAMES);
    return live != null
        ? deleteImage(live)
        : new ArrayList<>(List.of(new Mutation.DeleteRange(plainNames)));
  }

  private static List<Mutation> deleteImage(ImagePointer image) {
    return new ArrayList<>(
        List.of(
            new Mutation.Delete(image.encode().key()),
            new Mutation.DeleteRange(
                ImageKeys.getOverlayRange(ZONE_ID, image.imageId(), ImageKeys.NAMES))));
  }

  private static Mutation putPointer(ImagePointer pointer) {
    return new Mutation.Put(pointer.encode().key(), pointer.encode().value());
  }

  void appendBatch(List<Mutation> mutations) {
    List<Mutation> sorted = mutations.stream().sorted(Comparator.comparing(Mutation::key)).toList();
    DomainState state = TestBatches.createState("d0.test", ++version, null);
    appendRecord(StoreCodec.encodeRecord(new EdgeBatch(parentBatchId, state, sorted, List.of())));
    parentBatchId = version;
  }

  private void appendRecord(byte[] payload) {
    frames.add(Frames.encodeFrame(payload));
    if (appliesAtOnce) {
      applyFrames();
    }
  }

  void applyFrames() {
    store.applyFrames(
        frames.subList((int) store.getCursor().position(), frames.size()),
        commit -> assertThat(commit.rejectedCount() + commit.malformedCount()).isZero());
  }

  /**
   * Applies the frames that follow the cursor, as a commit that fails before it moves the cursor.
   */
  void applyAheadOfCursor() {
    FailedCommits.applyAheadOfCursor(
        store, frames.subList((int) store.getCursor().position(), frames.size()));
  }

  Path writeDownload(ImageFile file) throws IOException {
    return Files.write(Files.createTempFile(directory, "download", ""), fileContents.get(file));
  }

  void installFile(ImageFile file) {
    try {
      store.getImages().installFile(writeDownload(file), file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Inverts the first byte of the installed file. */
  void damageFile(ImageFile file) throws IOException {
    try (RandomAccessFile output = new RandomAccessFile(getPath(file).toFile(), "rw")) {
      output.write(~fileContents.get(file)[0]);
    }
  }

  Path getPath(ImageFile file) {
    return store.getImages().getPath(file);
  }

  String queryName(String name) {
    try (DnsSnapshot snapshot = store.openQuerySnapshot()) {
      return ModelZone.querySummary(snapshot, name);
    }
  }

  @Override
  public void close() {
    if (store != null) {
      store.close();
    }
  }
}
