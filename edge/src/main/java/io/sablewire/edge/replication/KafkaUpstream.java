package io.sablewire.edge.replication;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.net.HostAndPort;
import io.sablewire.edge.replica.LogCursor;
import io.sablewire.runtime.KafkaOptions;
import io.sablewire.runtime.KafkaTopics;
import io.sablewire.runtime.Timeouts;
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

/**
 * The upstream of a root: the edge-log topic, and its peers for checkpoints. While Kafka delivers
 * records to a peer but not to this root, it reads them there (journal/partial-partitions.md).
 */
public final class KafkaUpstream implements Upstream {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaUpstream.class);
  private static final TopicPartition PARTITION = new TopicPartition(KafkaTopics.EDGE_LOG, 0);
  private static final byte[] EMPTY_FRAME = Frames.encodeFrame(new byte[0]);
  private static final int MAX_FETCH_BYTES = 4 << 20;
  private static final Duration OFFSET_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** A root reads a peer once that has been ahead, and Kafka silent, for this long. */
  private static final Duration STALL_TIMEOUT = Timeouts.scaleMillis(300);

  /** Children leave a root that has read its peers this long. A broker's failover is shorter. */
  private static final Duration CUT_OFF_TIMEOUT = Timeouts.scaleMillis(5000);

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
  // Consecutive polls without a frame. Unlike a timer, this does not count a slow apply or a pause.
  private long emptyPollCount;
  // Runs while the frames come from peers.
  private final Stopwatch peerReadTime = Stopwatch.createUnstarted();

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
    properties.putIfAbsent(ConsumerConfig.MAX_PARTITION_FETCH_BYTES_CONFIG, MAX_FETCH_BYTES);
    consumer = new KafkaConsumer<>(properties);
    consumer.assign(List.of(PARTITION));
  }

  @Override
  public Poll poll(LogCursor cursor) throws InterruptedException {
    status.lagTracker.recordHead(peers.getHeadPosition());
    status.isCutOffFromKafka = peerReadTime.elapsed().compareTo(CUT_OFF_TIMEOUT) > 0;
    try {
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
    } catch (InterruptException e) {
      throw new InterruptedException();
    } catch (KafkaException e) {
      return retryLater("Cannot read the edge log: " + e.getMessage());
    }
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
      LogCursor end = cursor;
      for (byte[] frame : frames) {
        end = end.advance(frame);
      }
      seekToLastRecord(end);
    }
    return new Poll(frames, null);
  }

  private List<byte[]> readPeerFrames(LogCursor cursor) {
    return peers
        .findHealthyChannel()
        .map(peer -> PeerFrames.readFrames(peer, cursor))
        .orElse(List.of());
  }

  /** Unlike {@link #seekToCursor}, this does not wait for Kafka. */
  private void seekToLastRecord(LogCursor cursor) {
    consumer.seek(PARTITION, cursor.position() - 1);
    deliveredCursor = cursor;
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
        return new Poll(List.of(), CheckpointPeer.withoutUploadLimit(source.get()));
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
      emptyPollCount = 0;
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
    peerReadTime.reset();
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
