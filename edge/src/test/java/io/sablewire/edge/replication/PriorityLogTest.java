package io.sablewire.edge.replication;

import static io.sablewire.store.TestBatches.createPuts;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.google.protobuf.InvalidProtocolBufferException;
import io.sablewire.store.TestBatches;
import io.sablewire.store.format.StoreCodec;
import io.sablewire.store.proto.LogFormat.Batch;
import io.sablewire.store.proto.LogFormat.LogRecord;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

final class PriorityLogTest {
  @Test
  void omitsEveryBatchOfADomainThatHasALargeOneAtThatPosition()
      throws InvalidProtocolBufferException {
    Batch small = createBatch("small.test", 1, 1);
    PriorityLog log = new PriorityLog(Ticker.systemTicker());
    log.recordBatches(1, List.of(createBatch("giant.test", 1, 1000)));
    log.recordBatches(
        2, List.of(createBatch("giant.test", 2, 1), small, createBatch("giant.test", 3, 1000)));

    Map.Entry<Long, byte[]> record = requireNonNull(log.findNextRecord(0));
    assertThat(record.getKey()).isEqualTo(2);
    assertThat(LogRecord.parseFrom(record.getValue()).getBatchesList()).containsExactly(small);
    assertThat(log.findNextRecord(2)).isNull();
  }

  @Test
  void omitsABatchThatPutsAnImagePointer() throws InvalidProtocolBufferException {
    byte[] record =
        StoreCodec.encodeRecord(
            TestBatches.createBatch(
                "giant.test", 2, List.of(TestBatches.createPointerPut("giant.test"))));
    PriorityLog log = new PriorityLog(Ticker.systemTicker());

    log.recordBatches(1, LogRecord.parseFrom(record).getBatchesList());

    assertThat(log.findNextRecord(0)).isNull();
  }

  @Test
  void recordsNothingWhileEditsExceedTheRate() throws InvalidProtocolBufferException {
    AtomicLong seconds = new AtomicLong();
    PriorityLog log =
        new PriorityLog(
            new Ticker() {
              @Override
              public long read() {
                return TimeUnit.SECONDS.toNanos(seconds.get());
              }
            });
    List<Batch> edit = List.of(createBatch("small.test", 2, 1));
    long position = 0;
    while (position <= PriorityLog.MAX_BATCHES_PER_SECOND) {
      log.recordBatches(++position, edit);
    }
    seconds.incrementAndGet();
    log.recordBatches(++position, edit);
    assertThat(log.findNextRecord(PriorityLog.MAX_BATCHES_PER_SECOND)).isNull();

    seconds.incrementAndGet();
    log.recordBatches(++position, edit);
    assertThat(requireNonNull(log.findNextRecord(PriorityLog.MAX_BATCHES_PER_SECOND)).getKey())
        .isEqualTo(position);
  }

  private static Batch createBatch(String domain, long batchId, int keyCount)
      throws InvalidProtocolBufferException {
    return LogRecord.parseFrom(
            StoreCodec.encodeRecord(
                TestBatches.createBatch(domain, batchId, createPuts(1, keyCount, 8))))
        .getBatches(0);
  }
}
