package io.sablewire.builder;

import io.sablewire.changelog.ChangeLogProducer;
import io.sablewire.changelog.EventCodec;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.InvalidInputException;
import io.sablewire.core.model.Partitions;
import io.sablewire.runtime.DamagedBatches;
import io.sablewire.runtime.KafkaOptions;
import io.sablewire.runtime.KafkaTopics;
import io.sablewire.runtime.Node;
import io.sablewire.runtime.Timeouts;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the change log into the work queues. It never waits for a build, pauses only at a memory
 * bound, and commits an offset only when the store covers every event before it.
 */
final class ChangeConsumer implements Node.Task, ConsumerRebalanceListener {
  private static final Logger LOG = LoggerFactory.getLogger(ChangeConsumer.class);
  private static final Duration POLL_TIMEOUT = Timeouts.scaleMillis(100);
  private static final Duration COMMIT_INTERVAL = Timeouts.scaleMillis(250);
  private static final Duration LEAVE_TIMEOUT = Duration.ofSeconds(1);

  /** An event of this age shows that the consumer may be far behind. */
  private static final Duration BACKLOG_AGE = Duration.ofSeconds(1);

  /** So large a poll means that this thread is near its limit. */
  private static final int MIN_PARALLEL_RECORDS = 1000;

  private final KafkaConsumer<byte[], byte[]> consumer;
  private final KafkaOptions kafka;
  private final ChangeLogProducer producer;
  private final BuildScheduler scheduler;
  private final GroupMember member;
  private final BuilderMetrics metrics;
  private final long maxQueueBytes;
  private final RecordPoller poller = new RecordPoller();
  private final BacklogReader backlog;
  private final RecordCopier copier = new RecordCopier();
  private final PollPacer pacer = new PollPacer(System.nanoTime());
  // The offset after the last consumed record, by partition.
  private final Map<Integer, Long> consumedOffsets = new HashMap<>();
  // With the last consumed epoch, Kafka resumes where a log was truncated instead of at its start.
  private final Map<Integer, Integer> leaderEpochs = new HashMap<>();
  private final Map<Integer, Long> committedOffsets = new HashMap<>();
  private boolean hasReadOldEvent;
  private long skipAtNanos = System.nanoTime();
  private volatile Map<Integer, Long> lagByPartition = Map.of();

  ChangeConsumer(
      KafkaOptions kafka,
      String clientId,
      ChangeLogProducer producer,
      BuildScheduler scheduler,
      GroupMember member,
      BuilderMetrics metrics,
      long maxQueueBytes) {
    this.kafka = kafka;
    Properties properties = kafka.createConsumerProperties(clientId);
    properties.put(ConsumerConfig.GROUP_ID_CONFIG, ChangeLogProducer.CONSUMER_GROUP);
    properties.put(
        ConsumerConfig.PARTITION_ASSIGNMENT_STRATEGY_CONFIG, PartitionAssignor.class.getName());
    properties.put(PartitionAssignor.MEMBER_CONFIG, member);
    properties.put(ConsumerConfig.MAX_POLL_RECORDS_CONFIG, RecordPoller.MAX_POLL_RECORDS);
    this.consumer = new KafkaConsumer<>(properties);
    Properties backlogProperties = kafka.createConsumerProperties(clientId + "-backlog");
    backlogProperties.put(ConsumerConfig.MAX_POLL_RECORDS_CONFIG, RecordPoller.MAX_POLL_RECORDS);
    backlog = new BacklogReader(() -> new KafkaConsumer<>(backlogProperties));
    this.producer = producer;
    this.scheduler = scheduler;
    this.member = member;
    this.metrics = metrics;
    this.maxQueueBytes = maxQueueBytes;
    metrics.registerGauge(
        "sablewire_builder_partition_lag_events",
        "Events after the oldest unfinished one, for each owned partition.",
        gauge -> lagByPartition.forEach((partition, lag) -> gauge.call(lag, partition.toString())),
        "partition");
  }

  @Override
  public void run() throws InterruptedException {
    consumer.subscribe(List.of(KafkaTopics.CHANGES), this);
    long commitAtNanos = System.nanoTime();
    try {
      while (true) {
        try {
          if (copier.isFull() || scheduler.getSizeBytes() > maxQueueBytes) {
            consumer.pause(consumer.assignment());
          } else {
            consumer.resume(consumer.paused());
          }
          // A quarter of the queue is reserved for new events.
          boolean readsBacklog =
              backlog.hasUnreadEvents()
                  && !copier.isFull()
                  && scheduler.getSizeBytes() <= maxQueueBytes / 4 * 3;
          int recordCount =
              poller.pollRecords(
                  consumer, readsBacklog ? Duration.ZERO : POLL_TIMEOUT, this::queueLiveRecords);
          if (readsBacklog) {
            recordCount += backlog.pollRecords(records -> queueRecords(records, true));
          }
          skipBacklogIfBehind();
          if (member.recordPoll(recordCount)) {
            consumer.enforceRebalance("The builder's status or the partition map changed");
          }
          if (System.nanoTime() - commitAtNanos >= 0) {
            commitOffsets();
            if (member.isJoining()) {
              probeCoordinator();
            }
            commitAtNanos = System.nanoTime() + COMMIT_INTERVAL.toNanos();
          }
          Thread.sleep(
              pacer.computePause(recordCount, metrics.hints.getLongValue(), System.nanoTime()));
        } catch (InterruptException e) {
          return;
        } catch (KafkaException e) {
          LOG.warn("Cannot read the change log; retrying", e);
          if (DamagedBatches.tryMoveLeadership(kafka, e)) {
            consumer.unsubscribe();
            consumer.subscribe(List.of(KafkaTopics.CHANGES), this);
          }
          Thread.sleep(COMMIT_INTERVAL);
        }
      }
    } finally {
      // Leaving the group hands the partitions over without a session timeout.
      boolean _ = Thread.interrupted();
      backlog.close();
      consumer.close(CloseOptions.timeout(LEAVE_TIMEOUT));
    }
  }

  /** Has a change, or else the reason why the record is unreadable. */
  private record DecodedRecord(
      ConsumerRecord<byte[], byte[]> record, @Nullable Change change, String error) {
    static DecodedRecord decode(ConsumerRecord<byte[], byte[]> record) {
      try {
        return new DecodedRecord(record, EventCodec.decode(record.value()), "");
      } catch (InvalidInputException e) {
        return new DecodedRecord(record, null, String.valueOf(e.getMessage()));
      }
    }
  }

  private void skipBacklogIfBehind() {
    if (hasReadOldEvent && System.nanoTime() - skipAtNanos >= 0) {
      backlog.skipBacklog(consumer, consumedOffsets, Instant.now());
      skipAtNanos = System.nanoTime() + BACKLOG_AGE.toNanos();
    }
  }

  private void queueLiveRecords(List<ConsumerRecord<byte[], byte[]>> records) {
    for (ConsumerRecord<byte[], byte[]> record : records) {
      consumedOffsets.put(record.partition(), record.offset() + 1);
      record.leaderEpoch().ifPresent(epoch -> leaderEpochs.put(record.partition(), epoch));
      backlog.recordLiveOffset(record.partition(), record.offset());
    }
    hasReadOldEvent =
        records.size() >= BacklogReader.MIN_SKIPPED_EVENTS
            && System.currentTimeMillis() - records.getLast().timestamp() > BACKLOG_AGE.toMillis();
    queueRecords(records, false);
  }

  private void queueRecords(List<ConsumerRecord<byte[], byte[]>> records, boolean isBacklog) {
    List<BuildScheduler.Event> events = new ArrayList<>(records.size());
    for (DecodedRecord decoded :
        (records.size() < MIN_PARALLEL_RECORDS ? records.stream() : records.parallelStream())
            .map(DecodedRecord::decode)
            .toList()) {
      ConsumerRecord<byte[], byte[]> record = decoded.record();
      Change change = decoded.change();
      if (change == null) {
        LOG.warn(
            "Unreadable event at partition={} offset={}: {}",
            record.partition(),
            record.offset(),
            decoded.error());
        metrics.events.labelValues("unreadable").inc();
        copier.startCopy(record, () -> producer.publishDeadLetter(record, decoded.error()));
        continue;
      }
      int partition = Partitions.getIndex(change.domain(), scheduler.getPartitionCount());
      if (partition == record.partition()) {
        events.add(new BuildScheduler.Event(change, partition, record.offset(), isBacklog));
        metrics.changeLogStage.recordSinceEpochMillis(record.timestamp());
      } else {
        metrics.events.labelValues("forwarded").inc();
        copier.startCopy(record, () -> producer.publishChange(change, partition));
      }
    }
    scheduler.addEvents(events);
    metrics.events.labelValues("queued").inc(events.size());
  }

  /**
   * Kafka waits 15 s for the reply to a join, and sends no heartbeats meanwhile. This request
   * shares the connection and has the ordinary timeout, whose expiry makes the consumer find the
   * coordinator and join again (journal/builder-handover.md).
   */
  private void probeCoordinator() {
    try {
      consumer.committed(Set.of(new TopicPartition(KafkaTopics.CHANGES, 0)), Duration.ZERO);
    } catch (TimeoutException e) {
      // The request stays in flight, and the next call reuses it.
    }
  }

  private void commitOffsets() {
    Map<Integer, Long> finished = new HashMap<>(consumedOffsets);
    scheduler
        .findOldestOffsets()
        .forEach(
            (partition, oldest) ->
                finished.computeIfPresent(partition, (_, offset) -> Math.min(offset, oldest)));
    copier.limitOffsets(finished);
    backlog.limitOffsets(finished);

    Map<TopicPartition, OffsetAndMetadata> commits = new HashMap<>();
    Map<Integer, Long> lags = new HashMap<>();
    for (TopicPartition partition : consumer.assignment()) {
      Long offset = finished.get(partition.partition());
      long unfinishedCount =
          offset == null ? 0 : consumedOffsets.getOrDefault(partition.partition(), offset) - offset;
      lags.put(
          partition.partition(),
          unfinishedCount + (offset == null ? 0 : consumer.currentLag(partition).orElse(0)));
      if (offset != null && !offset.equals(committedOffsets.get(partition.partition()))) {
        commits.put(
            partition,
            new OffsetAndMetadata(
                offset, Optional.ofNullable(leaderEpochs.get(partition.partition())), ""));
      }
    }
    lagByPartition = lags;
    if (!commits.isEmpty()) {
      consumer.commitAsync(
          commits,
          (_, error) -> {
            if (error == null) {
              commits.forEach(
                  (partition, commit) ->
                      committedOffsets.put(partition.partition(), commit.offset()));
            }
          });
    }
  }

  @Override
  public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
    member.addPartitions(getIndexes(partitions));
    LOG.info("Owning partitions={}", new TreeSet<>(scheduler.getOwnedPartitions()));
  }

  /** The next owner repeats the events since the last commit, which writes nothing twice. */
  @Override
  public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
    Set<Integer> indexes = getIndexes(partitions);
    poller.removePartitions(indexes);
    backlog.removePartitions(indexes);
    consumedOffsets.keySet().removeAll(indexes);
    committedOffsets.keySet().removeAll(indexes);
    scheduler.removePartitions(indexes);
  }

  private static Set<Integer> getIndexes(Collection<TopicPartition> partitions) {
    return partitions.stream()
        .map(TopicPartition::partition)
        .collect(Collectors.toUnmodifiableSet());
  }
}
