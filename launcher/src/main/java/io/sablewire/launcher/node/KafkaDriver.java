package io.sablewire.launcher.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.sablewire.runtime.KafkaOptions;
import io.sablewire.runtime.KafkaTopics;
import io.sablewire.runtime.UsageException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import kafka.tools.StorageTool;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.QuorumInfo;
import org.apache.kafka.common.Uuid;

/** Runs a Kafka broker. Up to three brokers are also the controllers. */
public record KafkaDriver(NodeContext context) implements RoleDriver {
  private static final String LOGIN_MODULE =
      "org.apache.kafka.common.security.plain.PlainLoginModule required"
          + " username=\"sablewire\" password=\"%s\"";

  /** Returns the properties of a client of a TLS cluster. */
  public static Map<String, Object> createSecurityProperties(Path authority, String password) {
    return Map.of(
        "security.protocol", "SASL_SSL",
        "sasl.mechanism", "PLAIN",
        "sasl.jaas.config", LOGIN_MODULE.formatted(password) + ";",
        "ssl.truststore.type", "PEM",
        "ssl.truststore.location", authority);
  }

  static Path writeClientProperties(NodeContext context) throws IOException {
    Map<String, Object> properties = new LinkedHashMap<>();
    if (context.layout().tls()) {
      properties.putAll(
          createSecurityProperties(
              context.resolveFile(NodeContext.AUTHORITY_FILE),
              context.readSecret(Secret.KAFKA_PASSWORD)));
    }
    if (context.layout().hasSeveralHosts()) {
      properties.put("session.timeout.ms", 1200 * context.computeTimeoutFactor());
      // A client can wait twice for a silent leader: for its metadata, and then for an append.
      properties.put("request.timeout.ms", 1200 * context.computeTimeoutFactor());
    }
    return context.writeProperties("kafka-client.properties", properties.entrySet());
  }

  @Override
  public List<String> prepareCommand(boolean isBootstrap) throws Exception {
    writeClientProperties(context);
    ControllerBarrier.deleteConfirmation(context);
    Path configFile = context.writeProperties("server.properties", createProperties().entrySet());
    // An emptied controller gets a new directory id. It is then an observer, and replaces its
    // previous voter entry only after it has caught up (KIP-853).
    if (!Files.exists(getTopicDirectory().resolve("meta.properties"))
        || !Files.exists(getMetadataDirectory().resolve("meta.properties"))) {
      formatStorage(configFile, isBootstrap);
    }
    return Commands.concatenate(
        context.createJavaCommand(KafkaBroker.class.getName(), 1024),
        List.of(
            configFile.toString(),
            getTopicDirectory().toString(),
            context.clusterDirectory().toString(),
            context.node().name()));
  }

  @Override
  public boolean isReady() throws InterruptedException {
    if (!NodeContext.isListening(context.node(), "client")) {
      return false;
    }
    Admin admin = createAdmin();
    try {
      int nodeId = context.node().number();
      return admin.describeCluster().nodes().get().stream().anyMatch(node -> node.id() == nodeId)
          && (!isController() || isVoter(admin));
    } catch (ExecutionException | IOException e) {
      return false;
    } finally {
      admin.close(Duration.ZERO);
    }
  }

  private boolean isVoter(Admin admin)
      throws IOException, ExecutionException, InterruptedException {
    String metadata = Files.readString(getMetadataDirectory().resolve("meta.properties"));
    return hasVoter(admin.describeMetadataQuorum().quorumInfo().get(), metadata);
  }

  static boolean hasVoter(QuorumInfo quorum, String directoryProperties) {
    return quorum.voters().stream()
        .anyMatch(
            voter -> directoryProperties.contains("directory.id=" + voter.replicaDirectoryId()));
  }

  static KafkaOptions createClientOptions(NodeContext context, List<NodeSpec> brokers) {
    return KafkaOptions.of(
        ClusterLayout.joinAddresses(brokers, "client"),
        context.resolveFile("kafka-client.properties"));
  }

  private Admin createAdmin() {
    Properties properties =
        createClientOptions(context, List.of(context.node())).createAdminProperties("launcher");
    putProbeTimeouts(properties, context.computeProbeTimeout());
    return Admin.create(properties);
  }

  static void putProbeTimeouts(Properties properties, Duration timeout) {
    String timeoutMillis = Long.toString(timeout.toMillis());
    properties.put("request.timeout.ms", timeoutMillis);
    properties.put("default.api.timeout.ms", timeoutMillis);
    properties.put("socket.connection.setup.timeout.ms", timeoutMillis);
    properties.put("socket.connection.setup.timeout.max.ms", timeoutMillis);
  }

  private void formatStorage(Path configFile, boolean isBootstrap) {
    String initialControllers =
        findControllers().stream()
            .map(
                node ->
                    "%d@%s:%s"
                        .formatted(
                            node.number(),
                            node.formatAddress("controller"),
                            deriveInitialDirectoryId(node)))
            .collect(joining(","));
    // A single controller has no peer to copy from.
    boolean isInitialVoter = isController() && (isBootstrap || findControllers().size() == 1);
    String[] arguments = {
      "format",
      "--ignore-formatted",
      "--cluster-id=" + context.layout().clusterId(),
      "--config=" + configFile,
      isInitialVoter ? "--initial-controllers=" + initialControllers : "--no-initial-controllers"
    };
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    if (StorageTool.execute(arguments, new PrintStream(output, true, UTF_8)) != 0) {
      throw new UsageException("Cannot format %s: %s", configFile, output.toString(UTF_8));
    }
  }

  private Uuid deriveInitialDirectoryId(NodeSpec node) {
    UUID id = UUID.nameUUIDFromBytes((context.layout().clusterId() + node.name()).getBytes(UTF_8));
    return new Uuid(id.getMostSignificantBits(), id.getLeastSignificantBits());
  }

  private Map<String, Object> createProperties() throws IOException {
    NodeSpec node = context.node();
    int replicaCount = Math.min(3, context.layout().findNodes(Role.LOG).size());
    String listeners =
        "CLIENT://"
            + node.formatAddress("client")
            + (isController() ? ",CONTROLLER://" + node.formatAddress("controller") : "");
    String protocol = context.layout().tls() ? "SASL_SSL" : "PLAINTEXT";
    Map<String, Object> properties = new LinkedHashMap<>();
    properties.put("node.id", node.number());
    if (node.site() != null) {
      properties.put("broker.rack", node.site());
    }
    properties.put("process.roles", isController() ? "broker,controller" : "broker");
    properties.put("listeners", listeners);
    properties.put("advertised.listeners", listeners);
    properties.put(
        "listener.security.protocol.map", "CLIENT:%1$s,CONTROLLER:%1$s".formatted(protocol));
    properties.put("inter.broker.listener.name", "CLIENT");
    properties.put("controller.listener.names", "CONTROLLER");
    properties.put(
        "controller.quorum.bootstrap.servers",
        ClusterLayout.joinAddresses(findControllers(), "controller"));
    properties.put("controller.quorum.auto.join.enable", isController() && replicaCount > 1);
    properties.put("log.dirs", getTopicDirectory());
    properties.put("metadata.log.dir", getMetadataDirectory());
    properties.put("auto.create.topics.enable", false);
    properties.put("default.replication.factor", replicaCount);
    properties.put("min.insync.replicas", Math.min(2, replicaCount));
    properties.put("offsets.topic.replication.factor", replicaCount);
    properties.put("offsets.topic.num.partitions", 1);
    properties.put("replica.fetch.max.bytes", KafkaTopics.MAX_RECORD_BYTES);
    // Kafka's fixed buffers of 64 and 100 KiB cap the bytes per round trip; -1 lets Linux size
    // them.
    properties.put("socket.send.buffer.bytes", -1);
    properties.put("socket.receive.buffer.bytes", -1);
    properties.put("replica.socket.receive.buffer.bytes", -1);
    boolean needsFewThreads = context.layout().small() || context.isOversubscribed();
    properties.put("num.replica.fetchers", needsFewThreads ? 1 : 2);
    // Fewer threads wake less often (journal/steady-cpu.md).
    if (needsFewThreads || !context.layout().hasSeveralHosts()) {
      properties.put("num.network.threads", 1);
      properties.put("num.io.threads", 3);
      properties.put("group.coordinator.threads", 1);
    }
    properties.put("log.cleaner.dedupe.buffer.size", 8 << 20);
    // Per partition, so that all partitions together fill about a quarter of the disk. See also
    // ChangeLogRetention.
    long diskBytes =
        Files.getFileStore(
                Files.exists(context.getDataDirectory())
                    ? context.getDataDirectory()
                    : context.getDirectory())
            .getTotalSpace();
    properties.put(
        "log.retention.bytes", Math.max(256 << 20, diskBytes / 72 / context.countHostNodes()));
    properties.put("log.segment.bytes", 128 << 20);
    properties.put("log.retention.check.interval.ms", 10_000);
    // Leaves time for SegmentTruncator.
    properties.put("log.segment.delete.delay.ms", 20_000);
    addFailoverTimeouts(properties);
    if (context.layout().tls()) {
      addSecurity(properties);
    }
    properties.putAll(context.findSettings());
    return properties;
  }

  private void addFailoverTimeouts(Map<String, Object> properties) {
    // A single broker has no replacement, so fencing it quickly gains nothing.
    int factor = findControllers().size() == 1 ? 4 : context.computeTimeoutFactor();
    boolean isDistributed = context.layout().hasSeveralHosts();
    properties.put("broker.session.timeout.ms", (isDistributed ? 1000 : 1500) * factor);
    properties.put("broker.heartbeat.interval.ms", 200 * factor);
    // Bounds how long a follower with a slow disk or link delays a write.
    properties.put("replica.lag.time.max.ms", (isDistributed ? 700 : 2000) * factor);
    properties.put("replica.fetch.wait.max.ms", 250 * factor);
    properties.put("replica.fetch.backoff.ms", 50 * factor);
    properties.put("replica.socket.timeout.ms", 1500 * factor);
    // An idle controller holds a fetch for 500 ms.
    properties.put("controller.quorum.fetch.timeout.ms", (isDistributed ? 800 : 1000) * factor);
    // Requests to a silent or deposed controller otherwise wait for 30 s.
    properties.put("controller.socket.timeout.ms", (isDistributed ? 800 : 5000) * factor);
    properties.put("controller.quorum.request.timeout.ms", 1000 * factor);
    properties.put("controller.quorum.election.timeout.ms", 500 * factor);
    properties.put("controller.quorum.election.backoff.max.ms", 500);
    properties.put("socket.connection.setup.timeout.ms", 1000 * factor);
    properties.put("socket.connection.setup.timeout.max.ms", 2000 * factor);
    // Controllers that are started minutes apart must not exit while they wait for a quorum.
    properties.put("initial.broker.registration.timeout.ms", 3_600_000);
    // A builder's heartbeats queue behind its offset commit, which waits for a failed follower. The
    // commit must fail before the builder's session ends.
    properties.put("offsets.commit.timeout.ms", (isDistributed ? 700 : 5000) * factor);
    properties.put("group.min.session.timeout.ms", 500);
    properties.put("group.initial.rebalance.delay.ms", 0);
  }

  private void addSecurity(Map<String, Object> properties) {
    String password = context.readSecret(Secret.KAFKA_PASSWORD);
    String login = LOGIN_MODULE.formatted(password) + " user_sablewire=\"" + password + "\";";
    properties.put("sasl.enabled.mechanisms", "PLAIN");
    properties.put("sasl.mechanism.inter.broker.protocol", "PLAIN");
    properties.put("sasl.mechanism.controller.protocol", "PLAIN");
    properties.put("listener.name.client.plain.sasl.jaas.config", login);
    properties.put("listener.name.controller.plain.sasl.jaas.config", login);
    properties.put("ssl.keystore.type", "PEM");
    properties.put("ssl.keystore.location", context.resolveFile(NodeContext.IDENTITY_FILE));
    properties.put("ssl.truststore.type", "PEM");
    properties.put("ssl.truststore.location", context.resolveFile(NodeContext.AUTHORITY_FILE));
  }

  List<NodeSpec> findControllers() {
    return context.layout().findControllers();
  }

  boolean isController() {
    return findControllers().contains(context.node());
  }

  Path getMetadataDirectory() {
    return context.getDataDirectory().resolve("metadata");
  }

  private Path getTopicDirectory() {
    return context.getDataDirectory().resolve("topics");
  }
}
