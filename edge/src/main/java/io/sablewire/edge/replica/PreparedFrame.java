package io.sablewire.edge.replica;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.plan.ScopeKind;
import io.sablewire.core.store.BatchGuard;
import io.sablewire.core.store.BuildRecord;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.EdgeBatch;
import io.sablewire.core.store.Mutation;
import io.sablewire.store.format.FormatException;
import io.sablewire.store.format.Frames;
import io.sablewire.store.format.StoreCodec;
import io.sablewire.store.proto.LogFormat.Batch;
import io.sablewire.store.proto.LogFormat.LogRecord;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One frame, decoded and guarded, as one atomic write. It depends only on the replica and the
 * frame, so malformed content is skipped identically on every node.
 */
final class PreparedFrame implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PreparedFrame.class);

  private final Replica replica;
  private final ReplicaSnapshot snapshot;
  private final Map<DnsName, DomainState> uncommittedStates;
  private final LogCursor cursor;
  private final WriteBatch writes = new WriteBatch();
  private final Map<DnsName, DomainState> acceptedStates = new HashMap<>();
  private final Multiset<ScopeKind> newBuilds = EnumMultiset.create(ScopeKind.class);
  private LogRecord record = LogRecord.getDefaultInstance();
  private int acceptedCount;
  private int rejectedCount;
  private int malformedCount;
  private long keyCount;

  /**
   * Prepares the intact {@code frame}.
   *
   * @param previous the frame between {@code snapshot} and this one, if there is one; see {@link
   *     #allowsLookahead}
   */
  PreparedFrame(
      Replica replica, ReplicaSnapshot snapshot, @Nullable PreparedFrame previous, byte[] frame) {
    this.replica = replica;
    this.snapshot = snapshot;
    uncommittedStates = previous == null ? Map.of() : previous.acceptedStates;
    cursor = (previous == null ? snapshot.getCursor() : previous.cursor).advance(frame);
    try {
      checkFormatVersion(frame);
      addFrame(frame);
    } catch (RocksDBException e) {
      close();
      throw replica.recordFailure("prepare position=" + cursor.position(), e);
    } catch (ReplicaException e) {
      close();
      throw e;
    }
  }

  /** Returns whether the next frame can be prepared before this one is committed. */
  boolean allowsLookahead() {
    return !record.hasFragment();
  }

  AppliedFrame commitFrame() {
    try {
      replica.commitBatch(writes, cursor);
    } catch (RocksDBException e) {
      throw replica.recordFailure("apply position=" + cursor.position(), e);
    }
    return new AppliedFrame(
        record,
        acceptedStates.values(),
        newBuilds,
        acceptedCount,
        rejectedCount,
        malformedCount,
        keyCount);
  }

  @Override
  public void close() {
    writes.close();
  }

  private void checkFormatVersion(byte[] frame) {
    if (Frames.getFormatVersion(frame) != Frames.FORMAT_VERSION) {
      // Skipping it would diverge from the nodes that can read it.
      throw new ReplicaException(
          ReplicaException.Kind.UNSUPPORTED_FORMAT,
          "Frame at position=%d has formatVersion=%d, but this program supports %d: upgrade it"
              .formatted(cursor.position(), Frames.getFormatVersion(frame), Frames.FORMAT_VERSION));
    }
  }

  private void addFrame(byte[] frame) throws RocksDBException {
    try {
      record = Frames.decodeFrame(frame);
      addBatches(record);
      if (record.hasFragment()) {
        addBatches(
            Frames.parseRecord(
                FragmentAssembler.addFragment(record.getFragment(), snapshot, writes)));
      }
    } catch (FormatException e) {
      skipMalformed(e);
    }
  }

  private void addBatches(LogRecord batches) throws RocksDBException {
    for (Batch message : batches.getBatchesList()) {
      try {
        addBatch(StoreCodec.decodeBatch(message));
      } catch (FormatException e) {
        skipMalformed(e);
      }
    }
  }

  private void skipMalformed(FormatException error) {
    if (malformedCount++ == 0) {
      LOG.warn("Skipping content at position={}: {}", cursor.position(), error.getMessage());
    }
  }

  private void addBatch(EdgeBatch batch) throws RocksDBException {
    DnsName domain = batch.domain();
    DomainState current = acceptedStates.getOrDefault(domain, uncommittedStates.get(domain));
    if (current == null) {
      current = StoreCodec.decodeState(snapshot.readState(domain));
    }
    if (!BatchGuard.accepts(current, batch)) {
      rejectedCount++;
      return;
    }
    for (Mutation mutation : batch.mutations()) {
      switch (mutation) {
        case Mutation.Put put -> writes.put(put.key().array(), put.value().array());
        case Mutation.Delete delete -> writes.delete(delete.key().array());
        case Mutation.DeleteRange(KeyRange range) ->
            writes.deleteRange(range.from().array(), range.to().array());
      }
    }
    DomainState state = batch.state();
    writes.put(
        ReplicaKeys.getStateKey(domain).array(),
        StoreCodec.encodeState(state).toBuilder()
            .setPosition(cursor.position())
            .build()
            .toByteArray());
    if (state.hasOpenWork() && !current.hasOpenWork()) {
      writes.put(ReplicaKeys.getOpenWorkKey(domain).array(), new byte[0]);
    } else if (current.hasOpenWork() && !state.hasOpenWork()) {
      writes.delete(ReplicaKeys.getOpenWorkKey(domain).array());
    }
    for (BuildRecord build : batch.builds()) {
      if (build.sequence() == state.sequence()) {
        newBuilds.add(build.scope());
      }
      writes.put(
          replica.builds,
          ReplicaKeys.getBuildKey(build.zoneId(), build.sequence()),
          StoreCodec.encodeBuild(build).toByteArray());
    }
    acceptedStates.put(domain, state);
    acceptedCount++;
    keyCount += batch.mutations().size();
  }
}
