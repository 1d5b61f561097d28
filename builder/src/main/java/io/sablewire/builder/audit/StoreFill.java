package io.sablewire.builder.audit;

import io.sablewire.core.build.StoreReader;
import io.sablewire.core.model.Bytes;
import io.sablewire.store.EdgeLogWriter;
import io.sablewire.store.format.LogIdentity;
import io.sablewire.store.format.UnfilledPartitions;
import io.sablewire.store.proto.LogFormat.LogRecord;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/**
 * Reads and updates the store's {@link UnfilledPartitions}. {@code store} must be the builder's
 * monotonic reader, so that no later build reads a previous log.
 */
record StoreFill(StoreReader store, EdgeLogWriter log) {
  /** The unfilled logical partitions of the log {@code logId}. */
  record Progress(long logId, BitSet unfilled) {}

  Progress readProgress() {
    List<Bytes> keys = List.of(LogIdentity.KEY, UnfilledPartitions.KEY);
    Map<Bytes, Bytes> values =
        store.read(new StoreReader.Query(0, List.of(), keys, List.of())).values();
    return new Progress(
        LogIdentity.decode(values.get(LogIdentity.KEY)).logId(),
        UnfilledPartitions.decodeValue(values.get(UnfilledPartitions.KEY)));
  }

  /**
   * Returns once a root has applied the mark, which has no effect on another log than {@code
   * logId}.
   */
  void markFilled(long logId, Collection<Integer> partitions) {
    long position =
        log.appendControlRecord(
                LogRecord.newBuilder().setLogId(logId).addAllFilledPartitions(partitions).build())
            .join();
    store.read(StoreReader.Query.ofDomains(position, List.of()));
  }
}
