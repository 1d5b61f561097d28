package io.sablewire.builder;

import com.google.common.base.Stopwatch;
import io.sablewire.changelog.EventCodec;
import io.sablewire.changelog.KafkaOffsetReader;
import io.sablewire.core.build.BuildMode;
import io.sablewire.core.build.BuildOutcome;
import io.sablewire.core.build.BuildRequest;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.plan.BuildPlanner;
import io.sablewire.core.plan.BuildScope;
import io.sablewire.runtime.KafkaOptions;
import io.sablewire.store.EdgeLogWriter;
import io.sablewire.store.format.StoreCodec;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.ZoneDatabase;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Properties;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds live edits and discards the batches, so that a new builder has loaded its classes and
 * opened its connections before a change waits for it. It is skipped unless other builders are
 * serving a steady load. See journal/recovery.md.
 */
record WarmUp(
    KafkaOptions kafka,
    String nodeName,
    ZoneDatabase database,
    BuildWorker.Pool pool,
    EdgeLogWriter log) {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
  private static final Duration MAX_DURATION = Duration.ofSeconds(8);
  private static final Duration IDLE_TIMEOUT = Duration.ofMillis(300);
  private static final int MAX_ROUND_COUNT = 250;
  private static final int MAX_IDLE_ROUND_COUNT = 5000;
  private static final Duration REPEAT_INTERVAL = Duration.ofSeconds(15);

  static Properties createConsumerProperties(KafkaOptions kafka, String nodeName) {
    Properties properties = kafka.createConsumerProperties(nodeName + "-warm-up");
    properties.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "latest");
    properties.put(ConsumerConfig.MAX_POLL_RECORDS_CONFIG, RecordPoller.MAX_POLL_RECORDS);
    return properties;
  }

  /** A builder far from every primary has no work until a failover gives it a whole shard. */
  void repeatWhileIdle(BuildScheduler scheduler) throws InterruptedException {
    for (int roundCount = 0; roundCount < MAX_IDLE_ROUND_COUNT; ) {
      Thread.sleep(REPEAT_INTERVAL);
      if (scheduler.getOwnedPartitions().isEmpty()) {
        roundCount += runRounds();
      }
    }
  }

  /** Returns the number of groups that it built. */
  int runRounds() throws InterruptedException {
    int roundCount = 0;
    Properties properties = createConsumerProperties(kafka, nodeName);
    try (KafkaOffsetReader offsets = new KafkaOffsetReader(kafka);
        KafkaConsumer<byte[], byte[]> consumer = new KafkaConsumer<>(properties)) {
      if (offsets.readOwners().values().stream().allMatch(nodeName::equals)) {
        return 0;
      }
      Stopwatch stopwatch = Stopwatch.createStarted();
      List<TopicPartition> partitions = offsets.listPartitions();
      consumer.assign(partitions);
      partitions.forEach(partition -> consumer.position(partition, MAX_DURATION));
      for (; roundCount < MAX_ROUND_COUNT; roundCount++) {
        ConsumerRecords<byte[], byte[]> records = consumer.poll(IDLE_TIMEOUT);
        if (records.isEmpty() || stopwatch.elapsed().compareTo(MAX_DURATION) > 0) {
          break;
        }
        buildAndDiscard(records);
      }
      LOG.info("Warmed up with round_count={} in {}", roundCount, stopwatch);
    } catch (InterruptException e) {
      throw new InterruptedException();
    } catch (ExecutionException | RuntimeException e) {
      LOG.info("Ending the warm-up: {}", e.toString());
    }
    return roundCount;
  }

  private void buildAndDiscard(ConsumerRecords<byte[], byte[]> records)
      throws ExecutionException, InterruptedException {
    Map<Shard, Map<DnsName, BuildRequest>> requestsByShard = new HashMap<>();
    for (ConsumerRecord<byte[], byte[]> record : records) {
      Change change = EventCodec.decode(record.value());
      if (change.kind() == Change.Kind.EDIT_RECORDS) {
        requestsByShard
            .computeIfAbsent(database.getShard(change.domain()), _ -> new HashMap<>())
            .put(change.domain(), createRequest(change));
      }
    }
    long position = log.appendBarrier().get();
    requestsByShard.forEach(
        (shard, requests) -> {
          try (WorkerSnapshot snapshot = new WorkerSnapshot()) {
            for (BuildOutcome outcome :
                pool.builder()
                    .buildDomains(
                        List.copyOf(requests.values()),
                        position,
                        () -> snapshot.openSnapshot(() -> pool.snapshots().openOnPrimary(shard)))) {
              if (outcome instanceof BuildOutcome.Built built) {
                var _ = StoreCodec.encodeRecord(built.batch());
              }
            }
          }
        });
  }

  /** The repair scope has the names compiled although their owner has already built them. */
  private static BuildRequest createRequest(Change change) {
    Map<Long, BuildScope> scopes =
        Map.of(change.zoneId(), BuildPlanner.TARGETED.classifyChange(change));
    long version = change.version().number();
    return new BuildRequest(
        change.domain(),
        version,
        change.version().historyToken(),
        OptionalLong.of(version - 1),
        scopes,
        scopes,
        Map.of(),
        List.of(),
        null,
        BuildMode.SHARED);
  }
}
