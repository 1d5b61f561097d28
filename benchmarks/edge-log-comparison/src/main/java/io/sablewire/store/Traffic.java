package io.sablewire.store;

import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.plan.ScopeKind;
import io.sablewire.core.store.BuildRecord;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.EdgeBatch;
import io.sablewire.core.store.Mutation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** Open-loop batches of one edit each, and optionally a sweep on the first builder. */
final class Traffic {
  /** The batches that a builder appends together. */
  record Group(long scheduledNanos, CompletableFuture<Long> position) {}

  private static final int MAX_GROUPS_PER_SECOND = 500;
  private static final int SWEEP_BATCH_KEYS = 4096;
  private static final int SWEEP_KEYS_PER_SECOND = 500_000;
  private static final List<EdgeBatch> EDITS =
      IntStream.range(0, 100_000).mapToObj(i -> createBatch("zone" + i + ".test", 1)).toList();
  private static final EdgeBatch SWEEP_BATCH = createBatch("giant.test", SWEEP_BATCH_KEYS);

  final Queue<Group> groups = new ConcurrentLinkedQueue<>();
  final AtomicLong sweptKeyCount = new AtomicLong();
  private final long endNanos;

  Traffic(List<EdgeLogWriter> writers, int rate, boolean hasSweep, double seconds) {
    endNanos = System.nanoTime() + (long) (seconds * 1e9);
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      writers.forEach(writer -> executor.execute(() -> appendEdits(writer, rate / writers.size())));
      if (hasSweep) {
        executor.execute(() -> appendSweep(writers.getFirst()));
      }
    }
  }

  private void appendEdits(EdgeLogWriter writer, int rate) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    int groupSize = Math.ceilDiv(rate, MAX_GROUPS_PER_SECOND);
    for (long nanos = System.nanoTime(); nanos < endNanos; ) {
      sleepUntil(nanos);
      int start = random.nextInt(EDITS.size() - groupSize);
      groups.add(new Group(nanos, writer.append(EDITS.subList(start, start + groupSize))));
      nanos += (long) (1e9 * groupSize / rate * random.nextExponential());
    }
  }

  private void appendSweep(EdgeLogWriter writer) {
    Semaphore batchSlots = new Semaphore(2);
    for (long nanos = System.nanoTime(); System.nanoTime() < endNanos; ) {
      sleepUntil(nanos);
      batchSlots.acquireUninterruptibly();
      writer.append(List.of(SWEEP_BATCH)).whenComplete((_, _) -> batchSlots.release());
      sweptKeyCount.addAndGet(SWEEP_BATCH_KEYS);
      nanos += 1_000_000_000L * SWEEP_BATCH_KEYS / SWEEP_KEYS_PER_SECOND;
    }
  }

  private static void sleepUntil(long nanos) {
    while (nanos > System.nanoTime()) {
      LockSupport.parkNanos(nanos - System.nanoTime());
    }
  }

  private static EdgeBatch createBatch(String domain, int keyCount) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    long zoneId = random.nextLong(1, Long.MAX_VALUE);
    long version = random.nextInt(2, 1000);
    List<Mutation> puts = new ArrayList<>();
    for (int i = 0; i < keyCount; i++) {
      DnsName name = DnsName.parse(Long.toString(random.nextLong(Long.MAX_VALUE), 36));
      byte[] value = ByteBuffer.allocate(16).putLong(300).putInt(random.nextInt()).array();
      puts.add(new Mutation.Put(EdgeKeys.getNameKey(zoneId, name.key()), Bytes.wrap(value)));
    }
    return new EdgeBatch(
        random.nextLong(),
        new DomainState(
            DnsName.parse(domain),
            new DomainVersion(version, random.nextLong()),
            random.nextLong(),
            version,
            EdgeKeys.FORMAT_VERSION,
            List.of(zoneId),
            List.of(),
            0,
            null,
            null),
        puts,
        List.of(
            new BuildRecord(
                zoneId, version, ScopeKind.NAMES, "record edit", version - 1, version, 1, 1, 1)));
  }
}
