package io.sablewire.builder.audit;

import io.sablewire.core.build.StoreReader;
import io.sablewire.store.EdgeLogWriter;
import io.sablewire.store.format.UnfilledPartitions;
import io.sablewire.store.proto.LogFormat.LogRecord;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;

/** Reads and updates the store's {@link UnfilledPartitions}. */
record StoreFill(StoreReader store, EdgeLogWriter log) {
  BitSet readUnfilledPartitions() {
    StoreReader.Query query =
        new StoreReader.Query(0, List.of(), List.of(UnfilledPartitions.KEY), List.of());
    return UnfilledPartitions.decodeValue(store.read(query).values().get(UnfilledPartitions.KEY));
  }

  /** Returns once a root has applied the mark. */
  void markFilled(Collection<Integer> partitions) {
    long position =
        log.appendControlRecord(LogRecord.newBuilder().addAllFilledPartitions(partitions).build())
            .join();
    store.read(StoreReader.Query.ofDomains(position, List.of()));
  }
}
