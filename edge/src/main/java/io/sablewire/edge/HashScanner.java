package io.sablewire.edge;

import io.grpc.Status;
import io.sablewire.core.audit.PartitionHashes;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.edge.replica.EdgeStore;
import io.sablewire.edge.replica.ReplicaSnapshot;
import io.sablewire.edge.replica.SnapshotHashes;
import io.sablewire.edge.rpc.Calls;
import io.sablewire.edge.rpc.ServerStream;
import io.sablewire.runtime.ThreadPriority;
import io.sablewire.store.proto.StoreRpc.HashReply;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;

/** Hashes the whole replica for {@code verify --hashes}, on all cores at a low priority. */
final class HashScanner {
  private static final int MAX_SCANS = 2;
  private static final int MAX_THREADS = 16;

  /** Each page has its own snapshot and reply. */
  private static final int PAGE_BYTES = 8 << 20;

  private final EdgeStore store;
  private final Semaphore scans = new Semaphore(MAX_SCANS);

  HashScanner(EdgeStore store) {
    this.store = store;
  }

  void startScan(ServerStream<HashReply> stream) {
    if (scans.tryAcquire()) {
      Thread.ofPlatform().name("hash-scan").daemon().start(() -> scanReplica(stream));
    } else {
      stream.closeStream(Status.UNAVAILABLE.withDescription("maxScans=" + MAX_SCANS + " reached"));
    }
  }

  private void scanReplica(ServerStream<HashReply> stream) {
    try (ExecutorService workers =
        Executors.newFixedThreadPool(
            Math.min(MAX_THREADS, Runtime.getRuntime().availableProcessors()),
            Thread.ofPlatform().name("hash-scan-", 1).daemon().factory())) {
      List<KeyRange> ranges;
      try (ReplicaSnapshot snapshot = store.openSnapshot()) {
        ranges = SnapshotHashes.splitKeySpace(snapshot);
      }
      AtomicInteger doneCount = new AtomicInteger();
      for (KeyRange range : ranges) {
        workers.execute(
            () -> {
              scanRange(range, 100 * doneCount.get() / ranges.size(), stream);
              doneCount.incrementAndGet();
            });
      }
    } catch (RuntimeException e) {
      stream.closeStream(Calls.toStatus(e));
    } finally {
      scans.release();
    }
    stream.closeStream(Status.OK);
  }

  private void scanRange(KeyRange range, int donePercent, ServerStream<HashReply> stream) {
    ThreadPriority.lowerCurrentThread();
    try {
      KeyRange rest = range;
      while (rest.contains(rest.from()) && !stream.isClosed()) {
        PartitionHashes hashes = new PartitionHashes();
        try (ReplicaSnapshot snapshot = store.openSnapshot()) {
          rest =
              new KeyRange(SnapshotHashes.hashRange(snapshot, rest, PAGE_BYTES, hashes), rest.to());
        }
        stream.sendMessage(
            HashReply.newBuilder()
                .addAllSums(hashes.listSums())
                .setDonePercent(donePercent)
                .build());
      }
    } catch (InterruptedException | RuntimeException e) {
      stream.closeStream(Calls.toStatus(e));
    }
  }
}
