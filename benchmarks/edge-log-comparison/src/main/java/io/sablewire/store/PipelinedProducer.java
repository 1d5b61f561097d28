package io.sablewire.store;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;

/** Runs the product's {@link EdgeLogWriter} on any log, with up to {@code depth} open requests. */
final class PipelinedProducer extends MockProducer<byte[], byte[]> {
  private final FrameLog log;
  private final Semaphore requestSlots;
  private final List<byte[]> frames = new ArrayList<>();
  private final List<Callback> callbacks = new ArrayList<>();

  PipelinedProducer(FrameLog log, int depth) {
    this.log = log;
    requestSlots = new Semaphore(depth - 1);
  }

  @Override
  public Future<RecordMetadata> send(ProducerRecord<byte[], byte[]> record, Callback callback) {
    frames.add(record.value());
    callbacks.add(callback);
    return null;
  }

  @Override
  public void flush() {
    List<CompletableFuture<Long>> indexes = log.appendFrames(List.copyOf(frames));
    for (int i = 0; i < indexes.size(); i++) {
      Callback callback = callbacks.get(i);
      indexes
          .get(i)
          .whenComplete(
              (index, error) ->
                  callback.onCompletion(
                      error == null ? new RecordMetadata(null, index, 0, 0, 0, 0) : null,
                      error == null ? null : new Exception(error)));
    }
    frames.clear();
    callbacks.clear();
    indexes.getLast().whenComplete((_, _) -> requestSlots.release());
    requestSlots.acquireUninterruptibly();
  }
}
