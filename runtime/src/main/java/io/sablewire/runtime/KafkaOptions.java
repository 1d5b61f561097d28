package io.sablewire.runtime;

import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Properties;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/**
 * Kafka client configuration, with timeouts that leave a failed broker within about two seconds.
 * Keys and values are {@code byte[]}. Each method returns a new, mutable copy.
 */
public final class KafkaOptions {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaOptions.class);

  private static final Map<String, Object> COMMON_DEFAULTS =
      Map.of(
          CommonClientConfigs.REQUEST_TIMEOUT_MS_CONFIG,
          scaleMillis(2000),
          CommonClientConfigs.SOCKET_CONNECTION_SETUP_TIMEOUT_MS_CONFIG,
          scaleMillis(1000),
          CommonClientConfigs.SOCKET_CONNECTION_SETUP_TIMEOUT_MAX_MS_CONFIG,
          scaleMillis(3000),
          CommonClientConfigs.RECONNECT_BACKOFF_MS_CONFIG,
          scaleMillis(25),
          CommonClientConfigs.RECONNECT_BACKOFF_MAX_MS_CONFIG,
          scaleMillis(250),
          CommonClientConfigs.RETRY_BACKOFF_MS_CONFIG,
          scaleMillis(20),
          CommonClientConfigs.RETRY_BACKOFF_MAX_MS_CONFIG,
          scaleMillis(100),
          // A client that is reconnecting to a silent leader learns of its successor only this way.
          CommonClientConfigs.METADATA_MAX_AGE_CONFIG,
          scaleMillis(500),
          CommonClientConfigs.METRIC_REPORTER_CLASSES_CONFIG,
          "",
          CommonClientConfigs.ENABLE_METRICS_PUSH_CONFIG,
          "false");

  private static final Map<String, Object> PRODUCER_DEFAULTS =
      Map.of(
          ProducerConfig.LINGER_MS_CONFIG, "0",
          ProducerConfig.BATCH_SIZE_CONFIG, "131072",
          ProducerConfig.MAX_BLOCK_MS_CONFIG, "10000");

  /** Durability depends on these, so {@code --kafka-config} cannot override them. */
  private static final Map<String, Object> PRODUCER_REQUIREMENTS =
      Map.of(
          ProducerConfig.KEY_SERIALIZER_CLASS_CONFIG,
          ByteArraySerializer.class,
          ProducerConfig.VALUE_SERIALIZER_CLASS_CONFIG,
          ByteArraySerializer.class,
          ProducerConfig.ACKS_CONFIG,
          "all",
          // A new or restored cluster reuses producer ids, and then acknowledges a record as
          // another
          // producer's duplicate. All readers tolerate real duplicates.
          ProducerConfig.ENABLE_IDEMPOTENCE_CONFIG,
          "false",
          // Keeps retries in order. A broker serves one request of a connection at a time anyway.
          ProducerConfig.MAX_IN_FLIGHT_REQUESTS_PER_CONNECTION,
          "1",
          ProducerConfig.MAX_REQUEST_SIZE_CONFIG,
          KafkaTopics.MAX_RECORD_BYTES);

  private static final Map<String, Object> CONSUMER_REQUIREMENTS =
      Map.of(
          ConsumerConfig.KEY_DESERIALIZER_CLASS_CONFIG, ByteArrayDeserializer.class,
          ConsumerConfig.VALUE_DESERIALIZER_CLASS_CONFIG, ByteArrayDeserializer.class,
          ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, "false",
          ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, "false",
          ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "earliest");

  private static final Map<String, Object> CONSUMER_DEFAULTS =
      Map.of(
          ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG,
          scaleMillis(250),
          ConsumerConfig.MAX_POLL_RECORDS_CONFIG,
          "5000",
          // Also bounds a rebalance. The default is 5 minutes.
          ConsumerConfig.MAX_POLL_INTERVAL_MS_CONFIG,
          scaleMillis(10_000),
          // Brokers must allow this in group.min.session.timeout.ms.
          ConsumerConfig.SESSION_TIMEOUT_MS_CONFIG,
          scaleMillis(2000),
          ConsumerConfig.HEARTBEAT_INTERVAL_MS_CONFIG,
          scaleMillis(200));

  @Option(
      names = "--kafka-bootstrap",
      paramLabel = "HOST:PORT,...",
      description = "Kafka bootstrap servers.")
  @Nullable String bootstrapServers;

  @Option(
      names = "--kafka-config",
      paramLabel = "FILE",
      description = "Kafka client properties (TLS, SASL, timeouts) that override the defaults.")
  @Nullable Path configFile;

  @Option(
      names = "--change-partitions",
      paramLabel = "16|32|64|128|256",
      description =
          "Raises the change log's partition count, which bounds the number of working builders."
              + " It is never lowered. Default: ${DEFAULT-VALUE}.")
  int changePartitionCount = KafkaTopics.CHANGE_PARTITION_COUNT;

  // Ends a stall that otherwise lasts as long as a partition between nodes and a leader. Off by
  // default, because it reorders the replicas of every topic that the broker leads: turn it on for
  // a Kafka 4 cluster that serves only Sablewire, as the launcher does (journal/slow-brokers.md).
  @Option(
      names = "--kafka-move-leaders",
      description = "Move all leaderships away from a broker that this node cannot reach.")
  boolean movesLeaders;

  /** Returns options for callers that have no command line. */
  public static KafkaOptions of(String bootstrapServers, @Nullable Path configFile) {
    KafkaOptions options = new KafkaOptions();
    options.bootstrapServers = bootstrapServers;
    options.configFile = configFile;
    return options;
  }

  public static KafkaOptions of(String bootstrapServers) {
    return of(bootstrapServers, null);
  }

  public boolean isConfigured() {
    return bootstrapServers != null;
  }

  KafkaOptions withBootstrapServers(String servers) {
    return of(servers, configFile);
  }

  /** Starts to watch the links to the brokers, if {@code --kafka-move-leaders} is set. */
  public BrokerLinkMonitor startLinkMonitor(Node node) {
    BrokerLinkMonitor monitor = new BrokerLinkMonitor(this);
    if (movesLeaders) {
      node.startThread("broker-links", monitor::watchLinks);
      node.startThread("broker-disks", createDiskPoller()::runPolls);
    }
    node.watchBrokerCertificates(new BrokerCertificates(createAdminProperties("certificates")));
    return monitor;
  }

  /** Returns a poller of the brokers in {@code --kafka-bootstrap}. */
  public BrokerDisks createDiskPoller() {
    String servers =
        createAdminProperties("disks").getProperty(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG);
    return new BrokerDisks(
        Splitter.on(',')
            .trimResults()
            .omitEmptyStrings()
            .splitToStream(servers)
            .map(server -> HostAndPort.fromParts(Utils.getHost(server), Utils.getPort(server)))
            .toList());
  }

  /** Does nothing without {@code --kafka-move-leaders} and a declared {@link LocalSite}. */
  public void startLeaderPlacement(Node node, BooleanSupplier isWriterSite) {
    if (movesLeaders && LocalSite.CURRENT.isDeclared()) {
      node.startThread(
          "leader-placement",
          new LeaderPlacement(this, LocalSite.CURRENT, isWriterSite)::placeLeaders);
    }
  }

  public Properties createAdminProperties(String clientId) {
    Properties properties = createProperties(clientId, Map.of(), Map.of());
    putCallTimeout(properties, CommonClientConfigs.DEFAULT_API_TIMEOUT_MS_CONFIG, 10_000);
    return properties;
  }

  public Properties createProducerProperties(String clientId) {
    Properties properties = createProperties(clientId, PRODUCER_DEFAULTS, PRODUCER_REQUIREMENTS);
    putCallTimeout(properties, ProducerConfig.DELIVERY_TIMEOUT_MS_CONFIG, 20_000);
    return properties;
  }

  /** Group members add {@code group.id}; the session timeout is already set. */
  public Properties createConsumerProperties(String clientId) {
    return createProperties(clientId, CONSUMER_DEFAULTS, CONSUMER_REQUIREMENTS);
  }

  /**
   * Sets the timeout of a call with its retries, unless the file does. Kafka refuses one that is
   * shorter than the request timeout, which the file may have raised.
   */
  private static void putCallTimeout(Properties properties, String name, long minMillis) {
    String requestName = CommonClientConfigs.REQUEST_TIMEOUT_MS_CONFIG;
    int requestMillis =
        (Integer) ConfigDef.parseType(requestName, properties.get(requestName), ConfigDef.Type.INT);
    properties.putIfAbsent(
        name, Long.toString(Math.clamp(2L * requestMillis, minMillis, Integer.MAX_VALUE)));
  }

  private static String scaleMillis(long millis) {
    return Long.toString(Timeouts.scaleMillis(millis).toMillis());
  }

  private Properties createProperties(
      String clientId, Map<String, Object> defaults, Map<String, Object> requirements) {
    if (bootstrapServers == null) {
      throw new UsageException("--kafka-bootstrap is required");
    }
    Properties properties = new Properties();
    properties.putAll(COMMON_DEFAULTS);
    // Kafka's fixed buffers of 64 and 128 KiB cap the bytes per round trip; -1 lets Linux size
    // them.
    properties.put(CommonClientConfigs.RECEIVE_BUFFER_CONFIG, "-1");
    properties.put(CommonClientConfigs.SEND_BUFFER_CONFIG, "-1");
    properties.putAll(defaults);
    properties.put(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG, bootstrapServers);
    properties.put(CommonClientConfigs.CLIENT_ID_CONFIG, clientId);
    if (configFile != null) {
      try {
        properties.load(new StringReader(Files.readString(configFile).replace("\uFEFF", "")));
      } catch (IOException e) {
        throw new UsageException("Cannot read --kafka-config=%s: %s", configFile, e);
      }
    }
    requirements.forEach(
        (name, required) -> {
          Object configured = properties.put(name, required);
          if (configured != null && !configured.equals(required.toString())) {
            LOG.warn("Ignoring {}={} in --kafka-config; using {}", name, configured, required);
          }
        });
    return properties;
  }
}
