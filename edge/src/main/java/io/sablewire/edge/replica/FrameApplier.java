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
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies one frame as one atomic write. The result depends only on the replica and the frame, so
 * malformed content is skipped identically on every node.
 */
final class FrameApplier {
  private static final Logger LOG = LoggerFactory.getLogger(FrameApplier.class);

  private final Replica replica;
  private final WriteBatch writes;
  private final LogCursor cursor;
  private final Map<DnsName, DomainState> acceptedStates = new HashMap<>();
  private final Multiset<ScopeKind> newBuilds = EnumMultiset.create(ScopeKind.class);
  private LogRecord record = LogRecord.getDefaultInstance();
  private int acceptedCount;
  private int rejectedCount;
  private int malformedCount;
  private long keyCount;

  private FrameApplier(Replica replica, WriteBatch writes, LogCursor cursor) {
    this.replica = replica;
    this.writes = writes;
    this.cursor = cursor;
  }

  /** Applies the intact {@code frame} at the replica's next position. */
  static AppliedFrame applyFrame(Replica replica, byte[] frame) {
    LogCursor cursor = replica.getCursor().advance(frame);
    if (Frames.getFormatVersion(frame) != Frames.FORMAT_VERSION) {
      // Skipping it would diverge from the nodes that can read it.
      throw new ReplicaException(
          ReplicaException.Kind.UNSUPPORTED_FORMAT,
          "Frame at position=%d has formatVersion=%d, but this program supports %d: upgrade it"
              .formatted(cursor.position(), Frames.getFormatVersion(frame), Frames.FORMAT_VERSION));
    }
    try (WriteBatch writes = new WriteBatch()) {
      FrameApplier applier = new FrameApplier(replica, writes, cursor);
      applier.addFrame(frame);
      replica.commitBatch(writes, cursor);
      return new AppliedFrame(
          applier.record,
          applier.acceptedStates.values(),
          applier.newBuilds,
          applier.acceptedCount,
          applier.rejectedCount,
          applier.malformedCount,
          applier.keyCount);
    } catch (RocksDBException e) {
      throw replica.recordFailure("apply position=" + cursor.position(), e);
    }
  }

  private void addFrame(byte[] frame) throws RocksDBException {
    try {
      record = Frames.decodeFrame(frame);
      addBatches(record);
      if (record.hasFragment()) {
        addBatches(
            Frames.parseRecord(
                FragmentAssembler.addFragment(
                    record.getFragment(), replica.getWriterSnapshot(), writes)));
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
    DomainState current = acceptedStates.get(domain);
    if (current == null) {
      current = StoreCodec.decodeState(replica.getWriterSnapshot().readState(domain));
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
