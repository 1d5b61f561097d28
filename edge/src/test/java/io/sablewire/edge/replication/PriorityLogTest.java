package io.sablewire.edge.replication;

import static io.sablewire.store.TestBatches.createPuts;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import io.sablewire.store.TestBatches;
import io.sablewire.store.format.StoreCodec;
import io.sablewire.store.proto.LogFormat.Batch;
import io.sablewire.store.proto.LogFormat.LogRecord;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class PriorityLogTest {
  @Test
  void omitsEveryBatchOfADomainThatHasALargeOneAtThatPosition()
      throws InvalidProtocolBufferException {
    Batch small = createBatch("small.test", 1, 1);
    PriorityLog log = new PriorityLog();
    log.recordBatches(1, List.of(createBatch("giant.test", 1, 1000)));
    log.recordBatches(
        2, List.of(createBatch("giant.test", 2, 1), small, createBatch("giant.test", 3, 1000)));

    Map.Entry<Long, byte[]> record = requireNonNull(log.findNextRecord(0));
    assertThat(record.getKey()).isEqualTo(2);
    assertThat(LogRecord.parseFrom(record.getValue()).getBatchesList()).containsExactly(small);
    assertThat(log.findNextRecord(2)).isNull();
  }

  private static Batch createBatch(String domain, long batchId, int keyCount)
      throws InvalidProtocolBufferException {
    return LogRecord.parseFrom(
            StoreCodec.encodeRecord(
                TestBatches.createBatch(domain, batchId, createPuts(1, keyCount, 8))))
        .getBatches(0);
  }
}
