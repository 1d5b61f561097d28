package io.sablewire.edge.replication;

import com.google.common.base.Stopwatch;
import com.google.common.net.HostAndPort;
import io.sablewire.edge.replica.LogCursor;
import io.sablewire.edge.transfer.CheckpointPeer;
import io.sablewire.runtime.DamagedBatches;
import io.sablewire.runtime.KafkaOptions;
import io.sablewire.runtime.Timeouts;
import io.sablewire.store.ClusterMonitor;
import io.sablewire.store.EdgeLogWriter;
import io.sablewire.store.format.Frames;
import io.sablewire.store.format.UnfilledPartitions;
import io.sablewire.store.proto.StoreRpc.Site;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Metric;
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
  private static final TopicPartition PARTITION = LogBounds.PARTITION;
  private static final byte[] EMPTY_FRAME = Frames.encodeFrame(new byte[0]);
  private static final int MAX_FETCH_BYTES = 4 << 20;

  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** A root reads a peer once that has been ahead, and Kafka silent, for this long. */
  private static final Duration STALL_TIMEOUT = Timeouts.scaleMillis(300);

  /** Children leave a root that has read its peers this long. A broker's failover is shorter. */
  private static final Duration CUT_OFF_TIMEOUT = Timeouts.scaleMillis(5000);

  /** An empty node prefers a checkpoint to replaying more records than this. */
  static final long MAX_REPLAY_RECORDS = 20_000;

  private final KafkaConsumer<byte[], byte[]> consumer;
  private final KafkaOptions kafka;
  private final EdgeLogWriter writer;
  private final ClusterMonitor peers;
  private final List<HostAndPort> peerAddresses;
  private final NodeStatus status;
  private final EdgeMetrics metrics;
  private final Metric connectionCount;
  // The cursor after the last returned frame; null if the consumer must seek.
  private @Nullable LogCursor deliveredCursor;
  // Consecutive polls without a frame. Unlike a timer, this does not count a slow apply or a pause.
  private long emptyPollCount;
  // Set from the detection of a loss until the replica follows a later log.
  private @Nullable LogRestarter restarter;

  // Where the last records came from. The log can have lost records only if this changes.
  private @Nullable RecordSource lastSource;

  private record RecordSource(Object connectionCount, Optional<Integer> leaderEpoch) {}

  // Runs while the frames come from peers.
  private final Stopwatch peerReadTime = Stopwatch.createUnstarted();

  public KafkaUpstream(
      KafkaOptions kafka,
      EdgeLogWriter writer,
      ClusterMonitor peers,
      List<HostAndPort> peerAddresses,
      NodeStatus status,
      EdgeMetrics metrics) {
    this.kafka = kafka;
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
    connectionCount =
        consumer.metrics().values().stream()
            .filter(metric -> metric.metricName().name().equals("connection-creation-total"))
            .findAny()
            .orElseThrow();
  }

  @Override
  public Poll poll(LogCursor cursor) throws InterruptedException {
    long logId = status.store.getLogId();
    long peerLogId = peers.getLogId();
    long peerPosition = peers.getHeadPosition();
    if (peerLogId == logId && cursor.position() > 0) {
      status.lagTracker.recordHead(peerPosition);
    } else if (peerLogId > logId && cursor.position() >= peerPosition) {
      // This replica has passed the beginning of the later log without reading it.
      status.recordLoss(logId, cursor.position());
    }
    status.isCutOffFromKafka = peerReadTime.elapsed().compareTo(CUT_OFF_TIMEOUT) > 0;
    try {
      if (status.getLostPosition(logId) > 0) {
        return leaveLostLog(cursor, logId);
      }
      restarter = null;
      if (cursor.position() == 0) {
        // The replica may have been discarded during the peer reads.
        peerReadTime.reset();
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

  /** Takes the checkpoint of a node that follows a later log, or else restarts the log. */
  private Poll leaveLostLog(LogCursor cursor, long logId) throws InterruptedException {
    deliveredCursor = null;
    peerReadTime.reset();
    Optional<Poll> checkpoint = findCheckpoint(site -> site.getLogId() > logId);
    if (checkpoint.isPresent()) {
      restarter = null;
      return checkpoint.get();
    }
    if (restarter == null) {
      restarter =
          new LogRestarter(
              consumer,
              writer,
              logId,
              cursor.position(),
              Math.max(status.getLostPosition(logId), status.lagTracker.getHeadPosition()));
    }
    return restarter.runStep(Math.max(peers.getLogId(), status.minLogId));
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
    LogBounds bounds = LogBounds.read(consumer);
    long startOffset = bounds.startOffset();
    if (position > bounds.endOffset()) {
      return LogBounds.confirmLoss(writer, position)
          ? reportLoss(position)
          : retryLater(
              "A broker reports endOffset=%d, below position=%d"
                  .formatted(bounds.endOffset(), position));
    }
    if (position < startOffset || (position == 0 && bounds.endOffset() > MAX_REPLAY_RECORDS)) {
      Optional<Poll> checkpoint =
          findCheckpoint(
              site ->
                  site.getLogId() >= status.store.getLogId()
                      && site.getPosition() >= Math.max(startOffset, 1));
      if (checkpoint.isPresent()) {
        deliveredCursor = null;
        return checkpoint.get();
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

  private Optional<Poll> findCheckpoint(Predicate<Site> isSuitable) {
    List<Site> sites = new ArrayList<>(peers.listSites());
    Collections.shuffle(sites);
    return sites.stream()
        .filter(site -> ClusterMonitor.isAnswering(site) && isSuitable.test(site))
        .min(Comparator.comparing(site -> !site.getParent().isEmpty()))
        .map(site -> HostAndPort.fromString(site.getAddress()))
        .map(address -> new Poll(List.of(), new CheckpointPeer(address, 0)));
  }

  private Poll readFrames(LogCursor start) throws InterruptedException {
    List<byte[]> frames = new ArrayList<>();
    LogCursor cursor = start;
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
    for (ConsumerRecord<byte[], byte[]> record : records) {

      byte[] frame = record.value();
      if (frame == null || !Frames.isIntact(frame)) {
        LOG.warn("The record at offset={} is not a frame; skipping it", record.offset());
        metrics.batches.labelValues("malformed").inc();
        frame = EMPTY_FRAME;
      }
      if (record.offset() == 0
          && cursor.position() == 0
          && !UnfilledPartitions.isValidFirstFrame(frame)) {
        return reportLoss(1);
      }
      long restartLogId = Frames.getRestartLogId(frame);
      if (restartLogId != 0) {
        // Only roots read restart frames. One that begins no later log has no effect.
        frame = Frames.encodePaddingFrame(restartLogId);
      }
      if (record.offset() < cursor.position()) {
        if (Frames.getChecksum(frame) != cursor.frameChecksum()) {
          return reportLoss(cursor.position());
        }
        continue;
      }
      if (restartLogId > status.store.getLogId()) {
        // The preceding frames are applied first, because the first of a log sets its id.
        deliveredCursor = null;
        return frames.isEmpty()
            ? Poll.createRestart(restartLogId, record.offset() + 1)
            : new Poll(frames, null);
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

  private Poll reportLoss(long position) {
    status.recordLoss(status.store.getLogId(), position);
    return Poll.EMPTY;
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
    return new RootAnnouncer(status, writer).appendAnnouncement();
  }

  @Override
  public List<HostAndPort> listRootAddresses() {
    return peerAddresses;
  }

  @Override
  public List<Site> listPeerSites() {
    return peers.listSites();
  }

  @Override
  public void close() {
    consumer.close(CloseOptions.timeout(Duration.ZERO));
  }
}
