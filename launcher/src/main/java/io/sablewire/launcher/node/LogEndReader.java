package io.sablewire.launcher.node;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.BootstrapConfiguration;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.MetadataRecoveryStrategy;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.NetworkClientUtils;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * Asks a broker where its replicas end. Kafka's wire protocol allows that, but its public clients
 * ask only leaders, so this uses the protocol classes of the broker's own Kafka version.
 */
final class LogEndReader implements AutoCloseable {
  private static final String CLIENT_ID = "log-end-reader";
  private static final int TIMEOUT_MILLIS = 10_000;

  /** The last version of Fetch that names topics, and the first that has epochs. */
  private static final short FETCH_VERSION = 12;

  private final Node broker;
  private final Metrics metrics = new Metrics();
  private final NetworkClient client;

  LogEndReader(Properties adminProperties, Node broker) {
    this.broker = broker;
    LogContext logContext = new LogContext();
    var channels =
        ClientUtils.createChannelBuilder(
            new AdminClientConfig(adminProperties), Time.SYSTEM, logContext);
    client =
        new NetworkClient(
            new Selector(TIMEOUT_MILLIS, metrics, Time.SYSTEM, CLIENT_ID, channels, logContext),
            new ManualMetadataUpdater(),
            CLIENT_ID,
            /* maxInFlightRequestsPerConnection= */ 1,
            /* reconnectBackoffMs= */ 0,
            /* reconnectBackoffMax= */ 0,
            Selector.USE_DEFAULT_BUFFER_SIZE,
            Selector.USE_DEFAULT_BUFFER_SIZE,
            TIMEOUT_MILLIS,
            TIMEOUT_MILLIS,
            TIMEOUT_MILLIS,
            Time.SYSTEM,
            /* discoverBrokerVersions= */ true,
            new ApiVersions(),
            logContext,
            MetadataRecoveryStrategy.NONE,
            BootstrapConfiguration.DISABLED,
            false);
  }

  /** The partitions must have no leader, so that their logs do not change. */
  Map<TopicPartition, LogEnd> readLogEnds(Set<TopicPartition> partitions) throws IOException {
    var startOffsets = readOffsets(partitions, ListOffsetsRequest.EARLIEST_TIMESTAMP);
    Map<TopicPartition, LogEnd> ends = new HashMap<>();
    readOffsets(partitions, ListOffsetsRequest.LATEST_TIMESTAMP)
        .forEach(
            (partition, offset) -> {
              boolean isEmpty = offset.equals(startOffsets.get(partition));
              ends.put(partition, new LogEnd(isEmpty ? LogEnd.NO_EPOCH : 0, offset));
            });
    // A binary search for the last record's epoch in all partitions at once.
    for (int step = 1 << 30; step > 0; step /= 2) {
      raiseEpochs(ends, step);
    }
    return ends;
  }

  private Map<TopicPartition, Long> readOffsets(Set<TopicPartition> partitions, long timestamp)
      throws IOException {
    var targets =
        Maps.toMap(
            partitions,
            partition ->
                new ListOffsetsPartition()
                    .setPartitionIndex(partition.partition())
                    .setTimestamp(timestamp));
    var request =
        ListOffsetsRequest.Builder.forReplica(
                ApiKeys.LIST_OFFSETS.latestVersion(), ListOffsetsRequest.DEBUGGING_REPLICA_ID)
            .setTargetTimes(ListOffsetsRequest.toListOffsetsTopics(targets));
    Map<TopicPartition, Long> offsets = new HashMap<>();
    for (var topic : ((ListOffsetsResponse) sendRequest(request)).topics()) {
      for (var result : topic.partitions()) {
        Errors.forCode(result.errorCode()).maybeThrow();
        offsets.put(new TopicPartition(topic.name(), result.partitionIndex()), result.offset());
      }
    }
    return offsets;
  }

  /**
   * Adds {@code step} to each epoch whose log has records of the sum or a later epoch. A fetch
   * beyond the end of {@code lastFetchedEpoch} is told that end (KIP-595). An epoch without records
   * does not count: a starting broker opens one from the metadata, even on an old disk.
   */
  private void raiseEpochs(Map<TopicPartition, LogEnd> ends, int step) throws IOException {
    var targets =
        Maps.transformValues(
            Maps.filterValues(ends, end -> end.leaderEpoch() != LogEnd.NO_EPOCH),
            end ->
                new FetchRequest.PartitionData(
                    Uuid.ZERO_UUID,
                    /* fetchOffset= */ Long.MAX_VALUE,
                    FetchRequest.INVALID_LOG_START_OFFSET,
                    /* maxBytes= */ 0,
                    /* currentLeaderEpoch= */ Optional.empty(),
                    /* lastFetchedEpoch= */ Optional.of(end.leaderEpoch() + step - 1)));
    var request =
        FetchRequest.Builder.forConsumer(
            FETCH_VERSION, /* maxWait= */ 0, /* minBytes= */ 0, targets);
    FetchResponse response = (FetchResponse) sendRequest(request);
    response.error().maybeThrow();
    for (var topic : response.data().responses()) {
      for (var result : topic.partitions()) {
        Errors error = Errors.forCode(result.errorCode());
        if (error != Errors.OFFSET_OUT_OF_RANGE) {
          error.maybeThrow();
          ends.computeIfPresent(
              new TopicPartition(topic.topic(), result.partitionIndex()),
              (_, end) ->
                  result.divergingEpoch().endOffset() < end.offset()
                      ? new LogEnd(end.leaderEpoch() + step, end.offset())
                      : end);
        }
      }
    }
  }

  private AbstractResponse sendRequest(AbstractRequest.Builder<?> builder) throws IOException {
    if (!NetworkClientUtils.awaitReady(client, broker, Time.SYSTEM, TIMEOUT_MILLIS)) {
      throw new IOException("Cannot connect to broker=" + broker);
    }
    var request =
        client.newClientRequest(broker.idString(), builder, Time.SYSTEM.milliseconds(), true);
    return NetworkClientUtils.sendAndReceive(client, request, Time.SYSTEM).responseBody();
  }

  @Override
  public void close() {
    client.close();
    metrics.close();
  }
}
