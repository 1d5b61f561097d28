package io.sablewire.edge.replica;

import com.google.common.collect.Comparators;
import com.google.common.collect.Streams;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.sablewire.core.audit.PartitionHashes;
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
import io.sablewire.store.proto.LogFormat.Build;
import io.sablewire.store.proto.LogFormat.Digest;
import io.sablewire.store.proto.LogFormat.DigestRequest;
import io.sablewire.store.proto.LogFormat.State;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;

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
  private final Replica replica;
  private final Snapshot snapshot;
  private final long sequenceNumber;
  private final ReadOptions readOptions;
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  ReplicaSnapshot(Replica replica, Header header, QueryCache queryCache, ZoneImages images) {
    this.images = images;
    images.addSnapshot();
    this.queryCache = queryCache;
    this.replica = replica;
    this.header = header;
    snapshot = replica.database.getSnapshot();
    sequenceNumber = snapshot.getSequenceNumber();
    readOptions = new ReadOptions().setSnapshot(snapshot);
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
    return sequenceNumber;
  }

  @Override
  public byte @Nullable [] getValue(byte[] key) {
    ImagePointer pointer = images.findImageOfKey(Bytes.wrap(key));
    if (pointer == null) {
      return getStoredValue(key);
    }
    NameKey name = EdgeKeys.decodeName(Bytes.wrap(key));
    byte[] value =
        getStoredValue(ImageKeys.getOverlayKey(pointer.zoneId(), pointer.imageId(), name).array());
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

  private byte @Nullable [] getStoredValue(byte[] key) {
    try {
      return replica.database.get(readOptions, key);
    } catch (RocksDBException e) {
      throw replica.recordFailure("read a key", e);
    }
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
              ? seekKey(part.keys(), limit, null)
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
      return seekKey(range, limit, start);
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

  /** Seeks the first key or, given the start of {@code range} as {@code lowerBound}, the last. */
  private SeekResult seekKey(KeyRange range, long limit, @Nullable Slice lowerBound) {
    if (!range.contains(range.from())) {
      return new SeekResult(true, null);
    }
    try (Slice end = new Slice(range.to().array());
        ReadOptions options = createRangeOptions(end).setMaxSkippableInternalKeys(limit);
        RocksIterator iterator =
            replica.database.newIterator(
                lowerBound == null ? options : options.setIterateLowerBound(lowerBound))) {
      if (lowerBound == null) {
        iterator.seek(range.from().array());
      } else {
        iterator.seekToLast();
      }
      iterator.status();
      Bytes key = iterator.isValid() ? Bytes.wrap(iterator.key()) : null;
      return new SeekResult(true, key != null && range.contains(key) ? key : null);
    } catch (RocksDBException e) {
      if (e.getStatus().getCode() == org.rocksdb.Status.Code.Incomplete) {
        return new SeekResult(false, null);
      }
      throw replica.recordFailure("seek in range=" + range, e);
    }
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

  void checkNotClosing() {
    if (replica.isClosing()) {
      throw new ReplicaException(ReplicaException.Kind.OTHER, "The replica is closing");
    }
  }

  private ReadOptions createRangeOptions(Slice end) {
    return new ReadOptions(readOptions).setIterateUpperBound(end);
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

  /** Passes each domain that has open work to {@code consumer}. */
  void visitOpenWork(Consumer<DnsName> consumer) {
    scanRange(
        null,
        ReplicaKeys.getPrefixRange(ReplicaKeys.OPEN_WORK_PREFIX),
        (key, _) -> {
          consumer.accept(ReplicaKeys.decodeOpenWorkKey(key));
          return true;
        });
  }

  /** Returns the state of {@code domain}, which is the empty state before its first batch. */
  public State readState(DnsName domain) {
    byte[] value = getValue(ReplicaKeys.getStateKey(domain).array());
    return value == null
        ? StoreCodec.encodeState(DomainState.createEmpty(domain)).toBuilder()
            .setSequence(header.log().initialSequence())
            .build()
        : parseValue(State.parser(), value);
  }

  /** Lists the states with open work after {@code after}, by partition and then by name. */
  public List<State> listOpenWork(
      Collection<Integer> partitions, @Nullable DnsName after, int maxCount) {
    Bytes from = after == null ? Bytes.EMPTY : ReplicaKeys.getOpenWorkKey(after).getSuccessor();
    List<State> states = new ArrayList<>();
    for (int partition : new TreeSet<>(partitions)) {
      if (states.size() == maxCount) {
        break;
      }
      KeyRange range = ReplicaKeys.getPrefixRange(ReplicaKeys.getOpenWorkPrefix(partition));
      scanRange(
          null,
          new KeyRange(Comparators.max(from, range.from()), range.to()),
          (key, _) -> {
            states.add(readState(ReplicaKeys.decodeOpenWorkKey(key)));
            return states.size() < maxCount;
          });
    }
    return states;
  }

  /** Lists all states after {@code after}, in key order. */
  public List<State> listStates(@Nullable DnsName after, int maxCount) {
    KeyRange all = ReplicaKeys.getPrefixRange(ReplicaKeys.STATE_PREFIX);
    List<State> states = new ArrayList<>();
    scanRange(
        null,
        after == null ? all : new KeyRange(ReplicaKeys.getStateKey(after).getSuccessor(), all.to()),
        (_, value) -> states.add(parseValue(State.parser(), value)) && states.size() < maxCount);
    return states;
  }

  /** Lists a zone's builds, newest first. */
  public List<Build> listBuilds(long zoneId, int maxCount) {
    List<Build> builds = new ArrayList<>();
    scanRange(
        replica.builds,
        new KeyRange(
            Bytes.wrap(Longs.toByteArray(zoneId)),
            Bytes.wrap(ReplicaKeys.getBuildKey(zoneId, 0)).getSuccessor()),
        (_, value) -> builds.add(parseValue(Build.parser(), value)) && builds.size() < maxCount);
    return builds;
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

  private Bytes scanLogicalKeys(KeyRange range, long seekLimit, Visitor visitor) {
    boolean[] isContinuing = {true};
    Visitor tracker = (key, value) -> isContinuing[0] = visitor.visitEntry(key, value);
    Bytes next = range.from();
    while (isContinuing[0] && range.contains(next)) {
      Part part = findFirstPart(new KeyRange(next, range.to()));
      next =
          part.image() == null
              ? scanStoredKeys(null, part.keys(), seekLimit, false, tracker)
              : ImageScan.scanKeys(this, part.image(), part.keys(), seekLimit, tracker);
      isContinuing[0] &= next.equals(part.keys().to());
    }
    return range.contains(next) ? next : range.to();
  }

  /** Hashes the physical keys and the replica's own records, from the request's start key. */
  public Digest computeDigest(DigestRequest request) {
    Hasher hasher = Hashing.murmur3_128().newHasher();
    long[] remainingBytes = {Integer.toUnsignedLong(request.getMaxBytes())};
    Bytes next =
        scanRange(
            null,
            new KeyRange(StoreCodec.decodeBytes(request.getStartKey()), ReplicaKeys.END),
            (key, value) -> {
              if (Arrays.equals(key, ReplicaKeys.HEADER)) {
                // The format version depends on the node's release and on how it grouped commits.
                ByteBuffer.wrap(value).putInt(Replica.PLAIN_FORMAT_VERSION);
              }
              hasher.putInt(key.length).putInt(value.length).putBytes(key).putBytes(value);
              remainingBytes[0] -= key.length + value.length;
              return remainingBytes[0] > 0;
            });
    return Digest.newBuilder()
        .setPosition(getCursor().position())
        .setHash(hasher.hash().asLong())
        .setNextKey(StoreCodec.encodeBytes(next.equals(ReplicaKeys.END) ? Bytes.EMPTY : next))
        .build();
  }

  /** Returns adjacent ranges that cover all edge keys and states, split at the files. */
  public List<KeyRange> splitKeySpace() {
    KeyRange all =
        new KeyRange(Bytes.EMPTY, ReplicaKeys.getPrefixRange(ReplicaKeys.STATE_PREFIX).to());
    List<Bytes> bounds =
        Streams.concat(
                Stream.of(all.from(), all.to()),
                images.listEndKeys().stream(),
                replica.database.getLiveFilesMetaData().stream()
                    .map(file -> Bytes.wrap(file.smallestKey()))
                    .filter(all::contains))
            .distinct()
            .sorted()
            .toList();
    return Streams.zip(bounds.stream(), bounds.stream().skip(1), KeyRange::new).toList();
  }

  /**
   * Adds about {@code maxBytes} of the edge keys and states in {@code range} to {@code hashes}, and
   * returns where the unread part begins.
   */
  public Bytes hashRange(KeyRange range, long maxBytes, PartitionHashes hashes) {
    long[] remainingBytes = {maxBytes};
    return scanLogicalKeys(
        range,
        0,
        (key, value) -> {
          if (Bytes.wrap(key).compareTo(EdgeBatch.EDGE_KEYS_END) < 0) {
            if (!ZoneImages.PHYSICAL_KEYS.contains(Bytes.wrap(key))) {
              hashes.addEntry(key, value);
            }
          } else if (Bytes.wrap(key).startsWith(ReplicaKeys.STATE_PREFIX)) {
            DomainState state = StoreCodec.decodeState(parseValue(State.parser(), value));
            hashes.addState(state.domain(), state.version(), !state.isSettled());
          }
          remainingBytes[0] -= key.length + value.length;
          return remainingBytes[0] > 0;
        });
  }

  private Bytes scanRange(@Nullable ColumnFamilyHandle family, KeyRange range, Visitor visitor) {
    return scanStoredKeys(family, range, 0, false, visitor);
  }

  /**
   * Visits physical keys, and skips at most {@code seekLimit} tombstones in a row, unless it is 0.
   *
   * @param fillsCache false for long scans, which would evict the working set of DNS queries
   */
  Bytes scanStoredKeys(
      @Nullable ColumnFamilyHandle family,
      KeyRange range,
      long seekLimit,
      boolean fillsCache,
      Visitor visitor) {
    if (!range.contains(range.from())) {
      return range.to();
    }
    byte[] lastKey = null;
    try (Slice end = new Slice(range.to().array());
        ReadOptions options =
            createRangeOptions(end)
                .setFillCache(fillsCache)
                .setMaxSkippableInternalKeys(seekLimit);
        RocksIterator iterator =
            family == null
                ? replica.database.newIterator(options)
                : replica.database.newIterator(family, options)) {
      boolean isContinuing = true;
      for (iterator.seek(range.from().array()); iterator.isValid(); iterator.next()) {
        checkNotClosing();
        if (!isContinuing) {
          return Bytes.wrap(iterator.key());
        }
        lastKey = iterator.key();
        isContinuing = visitor.visitEntry(lastKey, iterator.value());
      }
      iterator.status();
      return range.to();
    } catch (RocksDBException e) {
      if (seekLimit > 0 && e.getStatus().getCode() == org.rocksdb.Status.Code.Incomplete) {
        return lastKey == null ? range.from() : Bytes.wrap(lastKey).getSuccessor();
      }
      throw replica.recordFailure("scan range=" + range, e);
    }
  }

  private <T> T parseValue(Parser<T> parser, byte[] value) {
    try {
      return parser.parseFrom(value);
    } catch (InvalidProtocolBufferException e) {
      throw replica.recordFailure("parse a stored value", e);
    }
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
      readOptions.close();
      replica.database.releaseSnapshot(snapshot);
      images.removeSnapshot();
      replica.handleSnapshotRelease();
    }
  }
}
