package io.sablewire.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.store.EdgeBatch;
import io.sablewire.core.store.Mutation;
import io.sablewire.store.format.Frames;
import io.sablewire.store.format.StoreCodec;
import io.sablewire.store.proto.LogFormat.Fragment;
import io.sablewire.store.proto.LogFormat.LogRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Several connections whose requests overtake each other. */
@Timeout(60)
final class KafkaLogWriterOrderTest {
  private final List<byte[]> log = new ArrayList<>();
  private final AtomicInteger openRequestCount = new AtomicInteger();
  private final AtomicInteger maxOpenRequestCount = new AtomicInteger();
  private final AtomicInteger requestCount = new AtomicInteger();

  private Producer<byte[], byte[]> createProducer(Duration delay) {
    return new MockProducer<>(false, null, new ByteArraySerializer(), new ByteArraySerializer()) {
      @Override
      public synchronized void flush() {
        requestCount.incrementAndGet();
        maxOpenRequestCount.accumulateAndGet(openRequestCount.incrementAndGet(), Math::max);
        LockSupport.parkNanos(delay.toNanos());
        synchronized (log) {
          history().forEach(record -> log.add(record.value()));
        }
        openRequestCount.decrementAndGet();
        super.flush();
        clear();
      }
    };
  }

  private KafkaLogWriter createWriter(Duration interval) {
    return new KafkaLogWriter(
        List.of(
            createProducer(Duration.ofMillis(20)),
            createProducer(Duration.ofMillis(3)),
            createProducer(Duration.ZERO)),
        interval);
  }

  @Test
  void givesOnlyTheFramesOfABatchWithAnImagePointerTheirOwnVersion() {
    Mutation pointer = TestBatches.createPointerPut("giant.test");
    List<Mutation> fragmented = new ArrayList<>(TestBatches.createPuts(1, 600, 1000));
    fragmented.add(pointer);
    List<List<Mutation>> batches =
        List.of(
            TestBatches.createPuts(1, 1, 8),
            List.of(pointer),
            TestBatches.createPuts(1, 100, 1000),
            fragmented);
    try (KafkaLogWriter writer = createWriter(Duration.ZERO)) {
      for (List<Mutation> mutations : batches) {
        writer.append(List.of(TestBatches.createBatch("giant.test", 1, mutations))).join();
      }
    }

    assertThat(log).extracting(Frames::getFormatVersion).containsExactly(1, 3, 1, 3, 3);
    assertThat(Frames.decodeFrame(log.get(1)).getBatchesList()).hasSize(1);
  }

  @Test
  void keepsTheOrderOfEachDomainAndOfFragments() {
    Random random = new Random(1);
    Map<DnsName, Long> lastSentIds = new HashMap<>();
    List<CompletableFuture<Long>> positions = new ArrayList<>();
    try (KafkaLogWriter writer = createWriter(Duration.ZERO)) {
      for (int i = 0; i < 1000; i++) {
        String domain = "d" + random.nextInt(1 + random.nextInt(20)) + ".test";
        int kilobytes = i % 200 == 0 ? 2000 : random.nextInt(10) == 0 ? 20 : 1;
        long batchId = lastSentIds.merge(DnsName.parse(domain), 1L, Long::sum);
        positions.add(
            writer.append(
                List.of(
                    TestBatches.createBatch(
                        domain, batchId, TestBatches.createPuts(1, kilobytes, 1000)))));
        LockSupport.parkNanos(100_000);
      }
      positions.forEach(CompletableFuture::join);
    }

    Map<DnsName, Long> lastLoggedIds = new HashMap<>();
    for (EdgeBatch batch : decodeLog()) {
      assertThat(batch.batchId()).isEqualTo(lastLoggedIds.merge(batch.domain(), 1L, Long::sum));
    }
    assertThat(lastLoggedIds).isEqualTo(lastSentIds);
    assertThat(maxOpenRequestCount).hasValueGreaterThan(1);
  }

  @Test
  void keepsTheIntervalBetweenRequests() {
    Duration interval = Duration.ofMillis(50);
    long startNanos = System.nanoTime();
    try (KafkaLogWriter writer = createWriter(interval)) {
      List<CompletableFuture<Long>> positions = new ArrayList<>();
      for (int i = 0; i < 200; i++) {
        positions.add(writer.appendBarrier());
        LockSupport.parkNanos(1_000_000);
      }
      positions.forEach(CompletableFuture::join);
    }
    long intervalCount = (System.nanoTime() - startNanos) / interval.toNanos();
    assertThat(requestCount).hasValueLessThanOrEqualTo((int) intervalCount + 1);
  }

  private List<EdgeBatch> decodeLog() {
    List<EdgeBatch> batches = new ArrayList<>();
    Map<Long, List<ByteString>> transfers = new HashMap<>();
    for (byte[] frame : log) {
      LogRecord record = Frames.decodeFrame(frame);
      if (record.hasFragment()) {
        Fragment fragment = record.getFragment();
        List<ByteString> parts =
            transfers.computeIfAbsent(fragment.getTransferId(), _ -> new ArrayList<>());
        assertThat(fragment.getIndex()).isEqualTo(parts.size());
        parts.add(fragment.getData());
        record = fragment.getIsLast() ? Frames.parseRecord(ByteString.copyFrom(parts)) : record;
      }
      record.getBatchesList().forEach(batch -> batches.add(StoreCodec.decodeBatch(batch)));
    }
    return batches;
  }
}
