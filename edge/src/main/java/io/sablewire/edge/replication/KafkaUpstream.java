package io.sablewire.edge.replication;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import io.sablewire.edge.replica.GuardedFrame;
import io.sablewire.edge.replica.LogCursor;
import io.sablewire.runtime.DamagedBatches;
import io.sablewire.runtime.KafkaOptions;
import io.sablewire.store.ClusterMonitor;
import io.sablewire.store.EdgeLogWriter;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The upstream of a root: the edge-log topic, and its peers for checkpoints. While Kafka delivers
 * records to a peer but not to this root, it reads them there (journal/partial-partitions.md).
 */
public final class KafkaUpstream extends RootUpstream {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaUpstream.class);
  private static final TopicPartition PARTITION = LogBounds.PARTITION;
  private static final int MAX_FETCH_BYTES = 4 << 20;

  private final KafkaConsumer<byte[], byte[]> consumer;
  private final KafkaOptions kafka;
  private final Metric connectionCount;
  // The cursor after the last returned frame; null if the consumer must seek.
  private @Nullable LogCursor deliveredCursor;
  // Consecutive polls without a frame. Unlike a timer, this does not count a slow apply or a pause.
  private long emptyPollCount;

  // Where the last records came from. The log can have lost records only if this changes.
  private @Nullable RecordSource lastSource;

  private record RecordSource(Object connectionCount, Optional<Integer> leaderEpoch) {}

  // Whether the last attempt to find the cursor in Kafka has timed out.
  private boolean isSeekFailing;

  // Runs while the frames come from peers.
  private final Stopwatch peerReadTime = Stopwatch.createUnstarted();

  public KafkaUpstream(
      KafkaOptions kafka,
      EdgeLogWriter writer,
      ClusterMonitor peers,
      List<HostAndPort> peerAddresses,
      NodeStatus status,
      EdgeMetrics metrics) {
    super(writer, peers, peerAddresses, status, metrics);
    this.kafka = kafka;
    Properties properties = kafka.createConsumerProperties(status.name);
    properties.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none");
    properties.putIfAbsent(ConsumerConfig.MAX_PARTITION_FETCH_BYTES_CONFIG, MAX_FETCH_BYTES);
    consumer = new KafkaConsumer<>(properties);
    consumer.assign(List.of(PARTITION));
    connectionCount =
        consumer.metrics().values().stream()
            .filter(metric -> metric.metricName().name().equals("connection-creation-total"))
            .findAny()
            .orElseThrow();
  }

  @Override
  public Poll poll(LogCursor cursor) throws InterruptedException {
    status.isCutOffFromKafka =
        isSeekFailing || peerReadTime.elapsed().compareTo(CUT_OFF_TIMEOUT) > 0;
    try {
      return super.poll(cursor);
    } catch (InterruptException e) {
      throw new InterruptedException();
    } catch (KafkaException e) {
      if (DamagedBatches.tryMoveLeadership(kafka, e)) {
        consumer.unsubscribe();
        consumer.assign(List.of(PARTITION));
      }
      return retryLater("Cannot read the edge log: " + e.getMessage());
    }
  }

  @Override
  Poll readLog(LogCursor cursor) throws InterruptedException {
    if (cursor.position() == 0) {
      // The replica may have been discarded during the peer reads.
      peerReadTime.reset();
    }
    if (isSeekFailing && !status.store.isReady() && isBehindPeers()) {
      return copyFromPeers(cursor);
    }
    if (peerReadTime.isRunning() || tryStartPeerReads(cursor)) {
      return pollPeers(cursor);
    }
    if (!cursor.equals(deliveredCursor)) {
      Poll outcome = seekToCursor(cursor);
      if (outcome != null) {
        return outcome;
      }
    }
    return readFrames(cursor);
  }

  @Override
  public boolean hasCaughtUpWithPeers() {
    return isSeekFailing && !isBehindPeers();
  }

  @Override
  LogBounds readBounds() {
    return LogBounds.read(consumer);
  }

  @Override
  List<RawRecord> readRecords(long offset) {
    consumer.seek(PARTITION, offset);
    return convertToRaw(consumer.poll(LogBounds.READ_TIMEOUT).records(PARTITION));
  }

  private static List<RawRecord> convertToRaw(List<ConsumerRecord<byte[], byte[]>> records) {
    return Lists.transform(records, record -> new RawRecord(record.offset(), record.value()));
  }

  @Override
  void forgetCursor() {
    deliveredCursor = null;
    peerReadTime.reset();
  }

  private boolean tryStartPeerReads(LogCursor cursor) {
    if (emptyPollCount++ < STALL_TIMEOUT.toMillis() / POLL_TIMEOUT.toMillis()
        || status.lagTracker.getLag(cursor.position()).compareTo(STALL_TIMEOUT) < 0
        || !status.store.isReady()
        || readPeerFrames(cursor).isEmpty()) {
      return false;
    }
    LOG.warn("Kafka delivers nothing after position={}; reading other roots", cursor.position());
    peerReadTime.start();
    seekToLastRecord(cursor);
    return true;
  }

  /** Reads a peer, and returns to Kafka as soon as the consumer gets any record. */
  private Poll pollPeers(LogCursor cursor) {
    List<byte[]> frames = readPeerFrames(cursor);
    if (!consumer.poll(frames.isEmpty() ? POLL_TIMEOUT : Duration.ZERO).isEmpty()) {
      LOG.info("Reading Kafka again after {}", peerReadTime);
      peerReadTime.reset();
      emptyPollCount = 0;
      isSeekFailing = false;
      seekToLastRecord(advanceCursor(cursor, frames));
    }
    return new Poll(frames, null);
  }

  private static LogCursor advanceCursor(LogCursor start, List<byte[]> frames) {
    LogCursor end = start;
    for (byte[] frame : frames) {
      end = end.advance(frame);
    }
    return end;
  }

  /** Unlike {@link #seekToCursor}, this does not wait for Kafka. */
  private void seekToLastRecord(LogCursor cursor) {
    consumer.seek(PARTITION, cursor.position() - 1);
    deliveredCursor = cursor;
  }

  /** Positions the consumer, or returns the outcome of the poll if the log cannot continue. */
  private @Nullable Poll seekToCursor(LogCursor cursor) throws InterruptedException {
    long position = cursor.position();
    LogBounds bounds;
    try {
      bounds = LogBounds.read(consumer);
    } catch (TimeoutException e) {
      LOG.warn("Cannot read the edge log: {}", e.getMessage());
      isSeekFailing = true;
      forgetCursor();
      return Poll.EMPTY;
    }
    isSeekFailing = false;
    long startOffset = bounds.startOffset();
    if (position > bounds.endOffset()) {
      return LogBounds.confirmLoss(writer, position)
          ? reportLoss(position)
          : retryLater(
              "A broker reports endOffset=%d, below position=%d"
                  .formatted(bounds.endOffset(), position));
    }
    Poll checkpoint = findCheckpointIfNeeded(position, bounds);
    if (checkpoint != null) {
      return checkpoint;
    }
    // Reading the last applied record again shows whether this is still the same log.
    consumer.seek(PARTITION, Math.max(startOffset, position - 1));
    deliveredCursor = cursor;
    return null;
  }

  private Poll readFrames(LogCursor cursor) {
    List<ConsumerRecord<byte[], byte[]>> records = consumer.poll(POLL_TIMEOUT).records(PARTITION);
    if (!records.isEmpty() && records.getLast().offset() >= cursor.position()) {
      RecordSource previousSource = lastSource;
      lastSource = new RecordSource(connectionCount.metricValue(), records.getLast().leaderEpoch());
      if (records.getFirst().offset() >= cursor.position()
          && previousSource != null
          && !lastSource.equals(previousSource)) {
        // The next poll reads the last applied record again.
        deliveredCursor = null;
        return Poll.EMPTY;
      }
    }
    Poll poll = convertRecords(cursor, convertToRaw(records));
    LogCursor end = advanceCursor(cursor, Lists.transform(poll.frames(), GuardedFrame::bytes));
    // The records may have been taken only up to a restart frame.
    deliveredCursor = records.isEmpty() || records.getLast().offset() < end.position() ? end : null;
    if (!poll.frames().isEmpty()) {
      emptyPollCount = 0;
      status.lagTracker.recordHead(end.position() + consumer.currentLag(PARTITION).orElse(0));
      records.stream()
          .filter(record -> record.offset() >= cursor.position())
          .forEach(record -> metrics.fetchTime.recordSinceEpochMillis(record.timestamp()));
    }
    return poll;
  }

  @Override
  public void close() {
    consumer.close(CloseOptions.timeout(Duration.ZERO));
  }
}
