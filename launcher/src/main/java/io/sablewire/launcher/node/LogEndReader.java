package io.sablewire.launcher.node;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Properties;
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
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * Asks a follower where its log ends. Kafka's protocol allows that, but its admin client asks only
 * leaders.
 */
final class LogEndReader implements AutoCloseable {
  private static final String CLIENT_ID = "log-end-reader";
  private static final int TIMEOUT_MILLIS = 10_000;

  /** Of two logs, the greater has every committed record of the other. */
  record LogEnd(int leaderEpoch, long offset) {
    static final Comparator<LogEnd> ORDER =
        Comparator.comparingInt(LogEnd::leaderEpoch).thenComparingLong(LogEnd::offset);
  }

  private final Metrics metrics = new Metrics();
  private final NetworkClient client;

  LogEndReader(Properties adminProperties) {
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

  LogEnd readLogEnd(Node broker, TopicPartition partition) throws IOException {
    // The reply for the end has the partition's current epoch, not that of the last record.
    return new LogEnd(
        listOffset(broker, partition, ListOffsetsRequest.MAX_TIMESTAMP).leaderEpoch(),
        listOffset(broker, partition, ListOffsetsRequest.LATEST_TIMESTAMP).offset());
  }

  private ListOffsetsPartitionResponse listOffset(
      Node broker, TopicPartition partition, long timestamp) throws IOException {
    if (!NetworkClientUtils.awaitReady(client, broker, Time.SYSTEM, TIMEOUT_MILLIS)) {
      throw new IOException("Cannot connect to broker=" + broker);
    }
    var target =
        new ListOffsetsPartition().setPartitionIndex(partition.partition()).setTimestamp(timestamp);
    var builder =
        ListOffsetsRequest.Builder.forReplica(
                ApiKeys.LIST_OFFSETS.latestVersion(), ListOffsetsRequest.DEBUGGING_REPLICA_ID)
            .setTargetTimes(
                List.of(
                    new ListOffsetsTopic()
                        .setName(partition.topic())
                        .setPartitions(List.of(target))));
    var request =
        client.newClientRequest(broker.idString(), builder, Time.SYSTEM.milliseconds(), true);
    var response =
        (ListOffsetsResponse)
            NetworkClientUtils.sendAndReceive(client, request, Time.SYSTEM).responseBody();
    ListOffsetsPartitionResponse result = response.topics().getFirst().partitions().getFirst();
    Errors.forCode(result.errorCode()).maybeThrow();
    return result;
  }

  @Override
  public void close() {
    client.close();
    metrics.close();
  }
}
