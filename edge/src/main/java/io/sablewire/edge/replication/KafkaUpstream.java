package io.sablewire.edge.replication;

import static java.util.Objects.requireNonNull;

import com.google.common.net.HostAndPort;
import io.sablewire.edge.replica.LogCursor;
import io.sablewire.runtime.KafkaOptions;
import io.sablewire.runtime.KafkaTopics;
import io.sablewire.store.ClusterMonitor;
import io.sablewire.store.EdgeLogWriter;
import io.sablewire.store.format.Frames;
import io.sablewire.store.proto.StoreRpc.Site;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The upstream of a root: the edge-log topic, and its peers for checkpoints. */
public final class KafkaUpstream implements Upstream {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaUpstream.class);
  private static final TopicPartition PARTITION = new TopicPartition(KafkaTopics.EDGE_LOG, 0);
  private static final byte[] EMPTY_FRAME = Frames.encodeFrame(new byte[0]);
  private static final Duration OFFSET_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** An empty node prefers a checkpoint to replaying more records than this. */
  static final long MAX_REPLAY_RECORDS = 20_000;

  private final KafkaConsumer<byte[], byte[]> consumer;
  private final EdgeLogWriter writer;
  private final ClusterMonitor peers;
  private final List<HostAndPort> peerAddresses;
  private final NodeStatus status;
  private final EdgeMetrics metrics;
  // The cursor after the last returned frame; null if the consumer must seek.
  private @Nullable LogCursor deliveredCursor;

  public KafkaUpstream(
      KafkaOptions kafka,
      EdgeLogWriter writer,
      ClusterMonitor peers,
      List<HostAndPort> peerAddresses,
      NodeStatus status,
      EdgeMetrics metrics) {
    this.writer = writer;
    this.peers = peers;
    this.peerAddresses = List.copyOf(peerAddresses);
    this.status = status;
    this.metrics = metrics;
    Properties properties = kafka.createConsumerProperties(status.name);
    properties.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none");
    consumer = new KafkaConsumer<>(properties);
    consumer.assign(List.of(PARTITION));
  }

  @Override
  public Poll poll(LogCursor cursor) throws InterruptedException {
    status.lagTracker.recordHead(peers.getHeadPosition());
    try {
      if (!cursor.equals(deliveredCursor)) {
        Poll outcome = seekToCursor(cursor);
        if (outcome != null) {
          return outcome;
        }
      }
      return readFrames(cursor);
    } catch (InterruptException e) {
      throw new InterruptedException();
    } catch (KafkaException e) {
      return retryLater("Cannot read the edge log: " + e.getMessage());
    }
  }

  /** Positions the consumer, or returns the outcome of the poll if the log cannot continue. */
  private @Nullable Poll seekToCursor(LogCursor cursor) throws InterruptedException {
    long position = cursor.position();
    long startOffset =
        requireNonNull(
            consumer.beginningOffsets(List.of(PARTITION), OFFSET_TIMEOUT).get(PARTITION));
    long endOffset =
        requireNonNull(consumer.endOffsets(List.of(PARTITION), OFFSET_TIMEOUT).get(PARTITION));
    if (position > endOffset) {
      return reportFork("ends at position=" + endOffset, position);
    }
    if (position < startOffset || (position == 0 && endOffset > MAX_REPLAY_RECORDS)) {
      Optional<HostAndPort> source = findCheckpointSource(Math.max(startOffset, 1));
      if (source.isPresent()) {
        deliveredCursor = null;
        return new Poll(List.of(), source.get());
      }
    }
    if (position < startOffset) {
      return retryLater(
          ("The replica has position=%d, the edge log starts at position=%d, and no node below"
                  + " --peers can provide a checkpoint")
              .formatted(position, startOffset));
    }
    // Reading the last applied record again shows whether this is still the same log.
    consumer.seek(PARTITION, Math.max(startOffset, position - 1));
    deliveredCursor = cursor;
    return null;
  }

  private Optional<HostAndPort> findCheckpointSource(long minPosition) {
    List<Site> sites = new ArrayList<>(peers.listSites());
    Collections.shuffle(sites);
    return sites.stream()
        .filter(site -> ClusterMonitor.isAnswering(site) && site.getPosition() >= minPosition)
        .min(Comparator.comparing(site -> !site.getParent().isEmpty()))
        .map(site -> HostAndPort.fromString(site.getAddress()));
  }

  private Poll readFrames(LogCursor start) throws InterruptedException {
    List<byte[]> frames = new ArrayList<>();
    LogCursor cursor = start;
    for (ConsumerRecord<byte[], byte[]> record : consumer.poll(POLL_TIMEOUT)) {
      byte[] frame = record.value();
      if (frame == null || !Frames.isIntact(frame)) {
        LOG.warn("The record at offset={} is not a frame; skipping it", record.offset());
        metrics.batches.labelValues("malformed").inc();
        frame = EMPTY_FRAME;
      }
      if (record.offset() < cursor.position()) {
        if (Frames.getChecksum(frame) != cursor.frameChecksum()) {
          return reportFork("has a different record", cursor.position());
        }
        continue;
      }
      metrics.fetchTime.recordSinceEpochMillis(record.timestamp());
      // Transaction markers of a foreign producer leave gaps in the offsets.
      while (cursor.position() <= record.offset()) {
        frames.add(cursor.position() == record.offset() ? frame : EMPTY_FRAME);
        cursor = cursor.advance(frames.getLast());
      }
    }
    deliveredCursor = cursor;
    if (!frames.isEmpty()) {
      status.lagTracker.recordHead(cursor.position() + consumer.currentLag(PARTITION).orElse(0));
    }
    return new Poll(frames, null);
  }

  private Poll reportFork(String finding, long position) throws InterruptedException {
    return retryLater(
        ("The replica has position=%d, but the edge log %s. If the log was lost, empty the data"
                + " directories of all edge nodes and restart the builders, which fill the store again")
            .formatted(position, finding));
  }

  private Poll retryLater(String problem) throws InterruptedException {
    LOG.warn("{}", problem);
    deliveredCursor = null;
    Thread.sleep(RETRY_DELAY);
    return Poll.EMPTY;
  }

  @Override
  public CompletableFuture<Long> appendBarrier() {
    return writer.appendBarrier();
  }

  @Override
  public List<HostAndPort> listRootAddresses() {
    return peerAddresses;
  }

  @Override
  public void close() {
    consumer.close(CloseOptions.timeout(Duration.ZERO));
  }
}
