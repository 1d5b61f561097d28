package io.sablewire.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import org.apache.kafka.clients.consumer.internals.Fetch;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.CloseableIterator;

/**
 * Keeps Kafka's consumer, which has no setting for it, from decompressing a record above {@link
 * KafkaTopics#MAX_RECORD_BYTES}. That record and the rest of its batch become one record at the
 * batch's last offset, whose value describes them. Public for the patched class.
 */
public final class BoundedRecords implements CloseableIterator<Record> {
  private final RecordBatch batch;
  private final CloseableIterator<Record> records;
  private long nextOffset;
  private boolean isTruncated;

  private BoundedRecords(RecordBatch batch, BufferSupplier buffers) {
    this.batch = batch;
    records = batch.streamingIterator(buffers, KafkaTopics.MAX_RECORD_BYTES);
    nextOffset = batch.baseOffset();
  }

  /** Replaces {@link RecordBatch#streamingIterator(BufferSupplier)}. */
  public static CloseableIterator<Record> openBatch(RecordBatch batch, BufferSupplier buffers) {
    return batch.isCompressed()
        ? new BoundedRecords(batch, buffers)
        : batch.streamingIterator(buffers);
  }

  /** Affects all consumers of this process. It fails if one has fetched before. */
  static void installLimit() throws IOException, IllegalAccessException {
    KafkaClasses.patchClass(Fetch.class, "CompletedFetch", BoundedRecords::replaceIteratorCall);
  }

  private static void replaceIteratorCall(CodeBuilder code, CodeElement element) {
    if (element instanceof InvokeInstruction call
        && call.name().equalsString("streamingIterator")) {
      code.invokestatic(
          ClassDesc.of(BoundedRecords.class.getName()),
          "openBatch",
          call.typeSymbol().insertParameterTypes(0, call.owner().asSymbol()));
    } else {
      code.with(element);
    }
  }

  @Override
  public boolean hasNext() {
    return !isTruncated && records.hasNext();
  }

  @Override
  public Record next() {
    try {
      Record record = records.next();
      nextOffset = record.offset() + 1;
      return record;
    } catch (InvalidRecordException e) {
      isTruncated = true;
      String description =
          "Skipped the compressed records from offset=%d to offset=%d: %s"
              .formatted(nextOffset, batch.lastOffset(), e.getMessage());
      SimpleRecord replacement =
          new SimpleRecord(batch.maxTimestamp(), description.getBytes(UTF_8));
      return MemoryRecords.withRecords(batch.lastOffset(), Compression.NONE, replacement)
          .records()
          .iterator()
          .next();
    }
  }

  @Override
  public void close() {
    records.close();
  }
}
