package io.sablewire.edge.replica;

import com.google.common.collect.Comparators;
import io.sablewire.core.build.MissingImageException;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.ImageKeys;
import io.sablewire.core.keys.ImagePointer;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.EdgeBatch;
import io.sablewire.edge.dns.DnsSnapshot;
import io.sablewire.edge.dns.SlowReadException;
import io.sablewire.store.format.LogIdentity;
import io.sablewire.store.format.StoreCodec;
import io.sablewire.store.proto.LogFormat.State;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.RocksDBException;
import org.rocksdb.Slice;

/**
 * A replica at one log position. It is shared and reference-counted: each opener closes it exactly
 * once. Failed reads throw {@link ReplicaException}.
 *
 * <p>Name keys are logical: those of a zone with a live image come from its overlay and its file. A
 * read that needs a file that the node lacks throws {@link MissingImageException}.
 */
public final class ReplicaSnapshot implements DnsSnapshot {
  static final long SHORT_SEEK_LIMIT = 1000;
  static final long LONG_SEEK_LIMIT = 200_000;
  private static final long LOWER_BOUND_SEEK_LIMIT = 100;

  /**
   * @param isComplete false if the seek stopped at its limit
   * @param key null if the seek is incomplete or the range has no key
   */
  record SeekResult(boolean isComplete, @Nullable Bytes key) {
    /** Throws {@link SlowReadException} if the seek is incomplete. */
    boolean hasKey() {
      if (!isComplete) {
        throw new SlowReadException();
      }
      return key != null;
    }
  }

  /** Receives the entries of a scan, and returns whether to continue after this one. */
  public interface Visitor {
    boolean visitEntry(byte[] key, byte[] value);
  }

  private record Part(KeyRange keys, @Nullable ImagePointer image) {}

  /** What a commit records beside its batches. {@code unfilledPartitions} is never modified. */
  record Header(
      LogIdentity log, LogCursor cursor, BitSet unfilledPartitions, long lastRejectionPosition) {}

  final QueryCache queryCache;
  final Header header;
  final ZoneImages images;
  final Replica replica;
  final StoredKeys storedKeys;
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  ReplicaSnapshot(Replica replica, Header header, QueryCache queryCache, ZoneImages images) {
    this.images = images;
    images.addSnapshot();
    this.queryCache = queryCache;
    this.replica = replica;
    this.header = header;
    storedKeys = new StoredKeys(replica);
  }

  public LogCursor getCursor() {
    return header.cursor();
  }

  public long getLogId() {
    return header.log().logId();
  }

  /** Returns a position such that every batch after it, up to the cursor, was accepted. */
  public long getLastRejectionPosition() {
    return header.lastRejectionPosition();
  }

  /**
   * Returns RocksDB's sequence number, which unlike the cursor also counts a failed commit's
   * writes.
   */
  long getSequenceNumber() {
    return storedKeys.sequenceNumber;
  }

  @Override
  public byte @Nullable [] getValue(byte[] key) {
    ImagePointer pointer = images.findImageOfKey(Bytes.wrap(key));
    if (pointer == null) {
      return storedKeys.getValue(key);
    }
    NameKey name = EdgeKeys.decodeName(Bytes.wrap(key));
    byte[] value =
        storedKeys.getValue(
            ImageKeys.getOverlayKey(pointer.zoneId(), pointer.imageId(), name).array());
    if (value != null) {
      return Bytes.wrap(value).equals(ImageKeys.TOMBSTONE) ? null : value;
    }
    return images.directory.<byte @Nullable []>readImage(
        pointer, reader -> reader.getValue(name.bytes().array()));
  }

  /**
   * Like {@link #getValue}, but returns {@link ImageKeys#UNKNOWN_VALUE} if the image is missing.
   */
  public byte @Nullable [] getValueOrUnknown(byte[] key) {
    try {
      return getValue(key);
    } catch (MissingImageException e) {
      return ImageKeys.UNKNOWN_VALUE.array();
    }
  }

  @Override
  public @Nullable ReplicaSnapshot openPinnedView(long zoneId) {
    ImageTracker.Pin pin = images.pins.isEmpty() ? null : images.pins.get(zoneId);
    ReplicaSnapshot pinned = pin == null ? null : pin.tryOpenSnapshot();
    ImagePointer missing = pinned == null ? images.findMissingImage(zoneId) : null;
    if (missing == null) {
      return pinned;
    }
    // A commit may have ended the pin since this snapshot was opened.
    try (ReplicaSnapshot newest = pin == null ? null : replica.tryOpenSnapshot()) {
      if (newest != null && !newest.images.equals(images) && newest.isServed(missing)) {
        pinned = newest.openPinnedView(zoneId);
        return pinned == null && newest.tryRetain() ? newest : pinned;
      }
    }
    throw ImageDirectory.createMissingException(missing);
  }

  /** Returns whether the zone of {@code pointer} answers its domain's queries. */
  boolean isServed(ImagePointer pointer) {
    return PointerLoader.isServed(
        pointer, getValue(EdgeKeys.getDomainKey(pointer.domain()).array()));
  }

  @Override
  public boolean containsKeyWithPrefix(byte[] prefix) {
    return seekFirstKey(ReplicaKeys.getPrefixRange(Bytes.wrap(prefix)), Long.MAX_VALUE).hasKey();
  }

  @Override
  public byte @Nullable [] findLowerBound(byte[] prefix) {
    SeekResult first =
        seekFirstKey(ReplicaKeys.getPrefixRange(Bytes.wrap(prefix)), LOWER_BOUND_SEEK_LIMIT);
    return first.key() != null ? first.key().array() : first.isComplete() ? null : prefix;
  }

  /** Skips at most {@code limit} tombstones and hidden values in each image, and between them. */
  SeekResult seekFirstKey(KeyRange range, long limit) {
    SeekResult first = new SeekResult(true, null);
    for (Bytes from = range.from();
        first.isComplete() && first.key() == null && range.contains(from); ) {
      Part part = findFirstPart(new KeyRange(from, range.to()));
      first =
          part.image() == null
              ? storedKeys.seekKey(part.keys(), limit, null)
              : ImageScan.seekFirstKey(this, part.image(), part.keys(), limit);
      from = part.keys().to();
    }
    return first;
  }

  /** The seek is incomplete if {@code range} reaches an image. */
  SeekResult seekLastKey(KeyRange range, long limit) {
    if (images.findFirstImage(range) != null) {
      return new SeekResult(false, null);
    }
    try (Slice start = new Slice(range.from().array())) {
      return storedKeys.seekKey(range, limit, start);
    }
  }

  @Override
  public @Nullable NameKey findPreviousName(long zoneId, NameKey name) {
    return PreviousKeySeek.findPreviousName(this, zoneId, name);
  }

  /** Returns the longest start of {@code range} that is in one image, or in none. */
  private Part findFirstPart(KeyRange range) {
    ZoneImages.LiveImage image = images.findFirstImage(range);
    if (image == null) {
      return new Part(range, null);
    }
    return image.keys().contains(range.from())
        ? new Part(
            new KeyRange(range.from(), Comparators.min(range.to(), image.keys().to())),
            image.pointer())
        : new Part(new KeyRange(range.from(), image.keys().from()), null);
  }

  /** The tombstones of an overlay are values, which only a new image removes. */
  void startCompaction(KeyRange range) {
    Part part = findFirstPart(range);
    if (part.image() == null || !part.keys().equals(range)) {
      replica.startCompaction(range);
    }
  }

  /** Makes all commits so far durable, and returns whether that succeeded. */
  boolean tryFlushReplica() {
    return replica.tryFlush(true);
  }

  @Override
  public long getSerial(byte[] domainKey) {
    return StoreCodec.decodeSerial(readState(EdgeKeys.decodeDomain(Bytes.wrap(domainKey))));
  }

  @Override
  public boolean isOwnerUnknown(byte[] domainKey) {
    return readDomainState(EdgeKeys.decodeDomain(Bytes.wrap(domainKey))).isOwnerUnknown();
  }

  @Override
  public DomainState readDomainState(DnsName domain) {
    return StoreCodec.decodeState(readState(domain));
  }

  /** Returns the state of {@code domain}, which is the empty state before its first batch. */
  public State readState(DnsName domain) {
    byte[] value = getValue(ReplicaKeys.getStateKey(domain).array());
    return value == null
        ? StoreCodec.encodeState(DomainState.createEmpty(domain)).toBuilder()
            .setSequence(header.log().initialSequence())
            .build()
        : storedKeys.parseValue(State.parser(), value);
  }

  /** Visits the edge keys of {@code range} in order, and returns where the unread part begins. */
  public Bytes scanEdgeKeys(KeyRange range, Visitor visitor) {
    return scanEdgeKeys(range, false, visitor);
  }

  /** With {@code limitsTombstones}, the scan also ends at a long run of tombstones. */
  public Bytes scanEdgeKeys(KeyRange range, boolean limitsTombstones, Visitor visitor) {
    Bytes end = Comparators.min(range.to(), EdgeBatch.EDGE_KEYS_END);
    Bytes next =
        scanLogicalKeys(
            new KeyRange(range.from(), end), limitsTombstones ? SHORT_SEEK_LIMIT : 0, visitor);
    return next.equals(end) ? range.to() : next;
  }

  Bytes scanLogicalKeys(KeyRange range, long seekLimit, Visitor visitor) {
    boolean[] isContinuing = {true};
    Visitor tracker = (key, value) -> isContinuing[0] = visitor.visitEntry(key, value);
    Bytes next = range.from();
    while (isContinuing[0] && range.contains(next)) {
      Part part = findFirstPart(new KeyRange(next, range.to()));
      next =
          part.image() == null
              ? storedKeys.scanKeys(null, part.keys(), seekLimit, false, tracker)
              : ImageScan.scanKeys(this, part.image(), part.keys(), seekLimit, tracker);
      isContinuing[0] &= next.equals(part.keys().to());
    }
    return range.contains(next) ? next : range.to();
  }

  /**
   * Hard-links a copy of the replica, at this position or later, into the new {@code directory}.
   *
   * @return an id that checkpoints share if their table files of equal name are identical
   */
  public String createCheckpoint(Path directory) {
    try (Checkpoint checkpoint = Checkpoint.create(replica.database)) {
      checkpoint.createCheckpoint(directory.toString());
      return replica.instanceId;
    } catch (RocksDBException e) {
      throw new ReplicaException("create a checkpoint in directory=" + directory, e);
    }
  }

  /** Returns the id of this opening of the replica, as {@link #createCheckpoint} does. */
  public String getInstanceId() {
    return replica.instanceId;
  }

  /** Reads a numeric RocksDB property of the replica's current state. */
  long readProperty(String name) {
    try {
      return Long.parseLong(replica.database.getProperty(name));
    } catch (RocksDBException e) {
      throw replica.recordFailure("read property=" + name, e);
    }
  }

  /** Returns an action that makes the node discard this snapshot's replica. */
  public Consumer<String> getQuarantineAction() {
    return replica::markCorrupt;
  }

  boolean tryRetain() {
    return referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) != 0;
  }

  @Override
  public void close() {
    if (referenceCount.decrementAndGet() == 0) {
      storedKeys.close();
      images.removeSnapshot();
      replica.handleSnapshotRelease();
    }
  }
}
