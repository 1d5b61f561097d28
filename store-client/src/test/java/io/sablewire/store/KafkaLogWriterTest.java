package io.sablewire.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.sablewire.store.format.Frames;
import io.sablewire.store.format.StoreCodec;
import io.sablewire.store.proto.StoreRpc.LogEntry;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class KafkaLogWriterTest {
  private final Semaphore startedRequests = new Semaphore(0);
  private final Semaphore allowedRequests = new Semaphore(0);
  private final MockProducer<byte[], byte[]> producer =
      new MockProducer<>(false, null, new ByteArraySerializer(), new ByteArraySerializer()) {
        @Override
        @SuppressWarnings("UnsynchronizedOverridesSynchronized") // Blocks without the monitor.
        public void flush() {
          startedRequests.release();
          try {
            allowedRequests.acquire();
          } catch (InterruptedException e) {
            throw new InterruptException(e);
          }
          super.flush();
        }
      };
  private final EdgeLogWriter writer = new KafkaLogWriter(List.of(producer), Duration.ZERO);

  @BeforeEach
  void holdOneRequestInFlight() throws InterruptedException {
    var _ = writer.appendBarrier();
    startedRequests.acquire();
  }

  @AfterEach
  void closeWriter() {
    writer.close();
  }

  @Test
  void packsSmallBatchesIntoOneFrameAheadOfBulkFrames() {
    CompletableFuture<Long> bulk = appendBatch("giant.test", 1, 1200);
    CompletableFuture<Long> first = appendBatch("a.test", 1, 1);
    CompletableFuture<Long> second = appendBatch("b.test", 1, 1);
    allowedRequests.release(100);
    assertThat(List.of(first.join(), second.join(), bulk.join())).containsExactly(2L, 2L, 5L);
    assertThat(describeFrames())
        .containsExactly("", "a.test./1 b.test./1", "fragment", "fragment", "fragment");
  }

  @Test
  void sendsThreeFramesOfSmallBatchesInOneRequest() throws InterruptedException {
    for (int i = 0; i < 200; i++) {
      var _ = appendBatch("d" + i + ".test", 1, 10);
    }
    allowedRequests.release();
    startedRequests.acquire();

    assertThat(describeFrames()).hasSize(1 + 3);
  }

  @Test
  void keepsTheOrderOfOneDomainAcrossPayloadSizes() {
    var _ = appendBatch("a.test", 1, 1);
    var _ = appendBatch("a.test", 2, 100);
    CompletableFuture<Long> last = appendBatch("a.test", 3, 1);
    var _ = appendBatch("b.test", 1, 1);
    allowedRequests.release(100);
    assertThat(last.join()).isEqualTo(4);
    assertThat(describeFrames())
        .containsExactly("", "a.test./1 b.test./1", "a.test./2", "a.test./3");
  }

  @Test
  void sendsAnEditInOneRequestWithTheBulkFramesBeforeIt() throws InterruptedException {
    var _ = appendBatch("b.test", 1, 1);
    var _ = appendBatch("a.test", 1, 400);
    var _ = appendBatch("a.test", 2, 400);
    var _ = appendBatch("a.test", 3, 1);
    allowedRequests.release();
    startedRequests.acquire();

    assertThat(describeFrames()).endsWith("a.test./1", "a.test./2", "a.test./3");
  }

  @Test
  void failsOnlyTheAppendsOfAFailedRequest() throws InterruptedException {
    CompletableFuture<Long> failed = appendBatch("a.test", 1, 1);
    allowedRequests.release();
    startedRequests.acquire();
    CompletableFuture<Long> next = appendBatch("b.test", 1, 1);
    producer.errorNext(new KafkaException("no leader"));
    allowedRequests.release(100);
    assertThatThrownBy(failed::join).hasMessageContaining("no leader");
    assertThat(next.join()).isEqualTo(3);
  }

  @Test
  void failsQueuedAppendsWhenClosed() {
    CompletableFuture<Long> queued = appendBatch("a.test", 1, 1);
    writer.close();
    assertThat(queued).isCompletedExceptionally();
    assertThat(writer.appendBarrier()).isCompletedExceptionally();
  }

  @Test
  void discardsCancelledAppendsThatAreNotSent() {
    appendBatch("a.test", 1, 1).cancel(false);
    CompletableFuture<Long> next = appendBatch("b.test", 1, 1);
    allowedRequests.release(100);
    assertThat(next.join()).isEqualTo(2);
    assertThat(describeFrames()).containsExactly("", "b.test./1");
  }

  @Test
  void refusesAnOversizedEntryAndContinues() {
    LogEntry entry =
        LogEntry.newBuilder().setPayload(ByteString.copyFrom(new byte[1 << 20])).build();
    assertThat(writer.appendEntries(List.of(entry))).isCompletedExceptionally();
    assertThat(writer.appendEntries(List.of())).isCompletedExceptionally();
    allowedRequests.release(100);
    assertThat(appendBatch("a.test", 1, 1).join()).isEqualTo(2);
  }

  @Test
  void refusesAppendsWhileTheQueueIsFull() {
    List<LogEntry> entries =
        List.of(LogEntry.newBuilder().setFrame(ByteString.copyFrom(new byte[512 << 10])).build());
    CompletableFuture<Long> first = writer.appendEntries(entries);
    for (int i = 1; i < 192; i++) {
      assertThat(writer.appendEntries(entries)).isNotDone();
    }
    assertThat(writer.appendEntries(entries)).isCompletedExceptionally();
    first.cancel(false);
    assertThat(writer.appendEntries(entries)).isNotDone();
  }

  private CompletableFuture<Long> appendBatch(String domain, long batchId, int kilobytes) {
    return writer.append(
        List.of(
            TestBatches.createBatch(domain, batchId, TestBatches.createPuts(1, kilobytes, 1000))));
  }

  private List<String> describeFrames() {
    return producer.history().stream()
        .map(record -> Frames.decodeFrame(record.value()))
        .map(
            record ->
                record.hasFragment()
                    ? "fragment"
                    : record.getBatchesList().stream()
                        .map(StoreCodec::decodeBatch)
                        .map(batch -> batch.domain() + "/" + batch.batchId())
                        .collect(Collectors.joining(" ")))
        .toList();
  }
}
