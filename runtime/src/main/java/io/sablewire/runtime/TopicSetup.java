package io.sablewire.runtime;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates topics, and corrects the partitions, replicas and settings of existing ones. Each attempt
 * starts from what Kafka reports, so any number of nodes may run it at once.
 */
final class TopicSetup {
  private static final Logger LOG = LoggerFactory.getLogger(TopicSetup.class);

  /** Kafka creates it, but does not move its replicas when brokers get racks later. */
  private static final String OFFSETS_TOPIC = "__consumer_offsets";

  /** Kafka repeats these until an operator acts. Their subclasses are not all permanent. */
  private static final Set<Class<?>> PERMANENT_ERRORS =
      Set.of(
          InvalidConfigurationException.class,
          InvalidRequestException.class,
          PolicyViolationException.class,
          UnsupportedVersionException.class);

  private final Admin admin;
  private final int bootstrapCount;

  /** The request in progress, for error messages. */
  private String action = "";

  private TopicSetup(Properties properties) {
    admin = Admin.create(properties);
    String servers = properties.getProperty(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG);
    bootstrapCount =
        Set.copyOf(Splitter.on(',').trimResults().omitEmptyStrings().splitToList(servers)).size();
  }

  static void ensureTopics(KafkaOptions options, List<TopicSpec> topics)
      throws InterruptedException {
    Backoff backoff = new Backoff(Duration.ofMillis(50), Duration.ofSeconds(2));
    TopicSetup setup = new TopicSetup(options.createAdminProperties("topic-setup"));
    try {
      while (!setup.tryEnsureTopics(topics)) {
        backoff.sleep();
      }
    } finally {
      setup.admin.close(Duration.ZERO);
    }
  }

  private boolean tryEnsureTopics(List<TopicSpec> topics) throws InterruptedException {
    try {
      action = "describe the cluster";
      var descriptions =
          admin.describeTopics(Lists.transform(topics, TopicSpec::name)).topicNameValues();
      var configs = admin.describeConfigs(Lists.transform(topics, TopicSetup::toResource)).values();
      Collection<Node> liveBrokers = listBrokers(false);
      boolean isComplete = true;
      for (TopicSpec topic : topics) {
        action = "describe topic=" + topic.name();
        Optional<TopicDescription> description =
            findDescription(requireNonNull(descriptions.get(topic.name())));
        if (description.isEmpty()) {
          // Only the next attempt's description shows which optional limits the brokers have.
          createTopic(topic, toSortedIds(liveBrokers));
        }
        isComplete &=
            description.isPresent()
                && correctLayout(topic, description.get(), liveBrokers)
                && correctConfig(
                    topic, description.get(), requireNonNull(configs.get(toResource(topic))).get());
      }
      action = "describe topic=" + OFFSETS_TOPIC;
      Optional<TopicDescription> offsets =
          ReplicaRacks.hasRacks(liveBrokers) && LocalSite.CURRENT.isDeclared()
              ? findDescription(
                  requireNonNull(
                      admin
                          .describeTopics(List.of(OFFSETS_TOPIC))
                          .topicNameValues()
                          .get(OFFSETS_TOPIC)))
              : Optional.empty();
      return isComplete && (offsets.isEmpty() || correctReplicas(offsets.get(), liveBrokers));
    } catch (ExecutionException e) {
      Throwable cause = requireNonNull(e.getCause());
      if (isRefusal(cause)) {
        throw new UsageException("Kafka refuses to %s: %s", action, cause);
      }
      LOG.warn("Cannot {}; retrying: {}", action, cause.toString());
      return false;
    }
  }

  private static Optional<TopicDescription> findDescription(KafkaFuture<TopicDescription> reply)
      throws ExecutionException, InterruptedException {
    try {
      return Optional.of(reply.get());
    } catch (ExecutionException e) {
      if (e.getCause() instanceof UnknownTopicOrPartitionException) {
        return Optional.empty();
      }
      throw e;
    }
  }

  private static List<Integer> toSortedIds(Collection<Node> brokers) {
    return brokers.stream().map(Node::id).sorted().toList();
  }

  private Collection<Node> listBrokers(boolean includesFenced)
      throws ExecutionException, InterruptedException {
    try {
      DescribeClusterOptions options =
          new DescribeClusterOptions().includeFencedBrokers(includesFenced);
      return admin.describeCluster(options).nodes().get();
    } catch (ExecutionException e) {
      // Brokers before 4.0 do not report fenced brokers.
      if (includesFenced && e.getCause() instanceof UnsupportedVersionException) {
        return listBrokers(false);
      }
      throw e;
    }
  }

  /** Does nothing while a starting cluster has too few brokers. */
  private void createTopic(TopicSpec topic, List<Integer> liveBrokerIds)
      throws ExecutionException, InterruptedException {
    action = "create topic=" + topic.name();
    Collection<Node> brokers = listBrokers(true);
    List<Integer> brokerIds = toSortedIds(brokers);
    int brokerFactor = liveBrokerIds.isEmpty() ? 1 : readBrokerFactor(liveBrokerIds.getFirst());
    if (brokerIds.size()
        < Math.min(TopicSpec.MAX_REPLICA_COUNT, Math.max(bootstrapCount, brokerFactor))) {
      LOG.warn(
          "Waiting to {}: only brokers={} have registered, but --kafka-bootstrap lists {} and the"
              + " brokers' default or offsets.topic.replication.factor is {}",
          action,
          brokerIds,
          bootstrapCount,
          brokerFactor);
      return;
    }
    if (!ReplicaRacks.canSpreadReplicas(brokers) && brokers.size() < bootstrapCount) {
      LOG.warn("Waiting to {}: brokers={} are in fewer than three racks", action, brokers);
      return;
    }
    admin.createTopics(List.of(topic.defineTopic(brokerIds))).all().get();
  }

  /** Returns the highest replication factor that a broker is configured for, or 1 if unreadable. */
  private int readBrokerFactor(int brokerId) throws ExecutionException, InterruptedException {
    ConfigResource broker = new ConfigResource(ConfigResource.Type.BROKER, "" + brokerId);
    try {
      Config config =
          requireNonNull(admin.describeConfigs(List.of(broker)).all().get().get(broker));
      Map<String, String> values = toValues(config);
      return Stream.of("default.replication.factor", "offsets.topic.replication.factor")
          .mapToInt(name -> Integer.parseInt(values.getOrDefault(name, "1")))
          .max()
          .orElseThrow();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof AuthorizationException) {
        return 1;
      }
      throw e;
    }
  }

  /** Adds missing partitions or replicas, and returns whether none were missing. */
  private boolean correctLayout(TopicSpec topic, TopicDescription actual, Collection<Node> brokers)
      throws ExecutionException, InterruptedException {
    if (actual.partitions().size() < topic.partitionCount()) {
      announceAction(
          "raise the partition count of topic=%s from %d to %d"
              .formatted(topic.name(), actual.partitions().size(), topic.partitionCount()));
      admin
          .createPartitions(Map.of(topic.name(), NewPartitions.increaseTo(topic.partitionCount())))
          .all()
          .get();
      return false;
    }
    return correctReplicas(actual, brokers);
  }

  /** Adds missing replicas, spreads them over racks, and returns whether none had to change. */
  private boolean correctReplicas(TopicDescription topic, Collection<Node> brokers)
      throws ExecutionException, InterruptedException {
    Map<TopicPartition, Optional<NewPartitionReassignment>> reassignments = new HashMap<>();
    for (TopicPartitionInfo partition : topic.partitions()) {
      ReplicaRacks.findBetterReplicas(partition, brokers)
          .ifPresent(
              replicas ->
                  reassignments.put(
                      new TopicPartition(topic.name(), partition.partition()),
                      Optional.of(new NewPartitionReassignment(replicas))));
    }
    if (!reassignments.isEmpty()) {
      announceAction(
          "raise the replication factor of topic=%s to %d, in different racks"
              .formatted(topic.name(), Math.min(TopicSpec.MAX_REPLICA_COUNT, brokers.size())));
      admin.alterPartitionReassignments(reassignments).all().get();
    }
    return reassignments.isEmpty();
  }

  /** Returns false while raising min.insync.replicas would stop the topic's producers. */
  private boolean correctConfig(TopicSpec topic, TopicDescription actual, Config config)
      throws ExecutionException, InterruptedException {
    int replicaCount =
        actual.partitions().stream().mapToInt(info -> info.replicas().size()).min().orElseThrow();
    Map<String, String> corrections = topic.findCorrections(toValues(config), replicaCount);
    if (corrections.isEmpty()) {
      return true;
    }
    int minInSyncCount = KafkaTopics.computeMinInSyncCount(replicaCount);
    if (corrections.containsKey(TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG)
        && actual.partitions().stream().anyMatch(info -> info.isr().size() < minInSyncCount)) {
      LOG.warn("Waiting for {} in-sync replicas of topic={}", minInSyncCount, topic.name());
      return false;
    }
    announceAction("set %s on topic=%s".formatted(corrections, topic.name()));
    List<AlterConfigOp> operations = new ArrayList<>();
    corrections.forEach(
        (name, value) ->
            operations.add(
                new AlterConfigOp(new ConfigEntry(name, value), AlterConfigOp.OpType.SET)));
    try {
      admin.incrementalAlterConfigs(Map.of(toResource(topic), operations)).all().get();
    } catch (ExecutionException e) {
      if (!isRefusal(requireNonNull(e.getCause())) || !TopicSpec.isOptional(corrections)) {
        throw e;
      }
      LOG.warn("Kafka refuses to {}; continuing without it: {}", action, e.getCause().toString());
    }
    return true;
  }

  private static boolean isRefusal(Throwable cause) {
    return cause instanceof AuthorizationException || PERMANENT_ERRORS.contains(cause.getClass());
  }

  private void announceAction(String correction) {
    action = correction;
    LOG.warn("Asking Kafka to {}", correction);
  }

  private static Map<String, String> toValues(Config config) {
    Map<String, String> values = new HashMap<>();
    config.entries().stream()
        .filter(entry -> entry.value() != null)
        .forEach(entry -> values.put(entry.name(), entry.value()));
    return values;
  }

  private static ConfigResource toResource(TopicSpec topic) {
    return new ConfigResource(ConfigResource.Type.TOPIC, topic.name());
  }
}
