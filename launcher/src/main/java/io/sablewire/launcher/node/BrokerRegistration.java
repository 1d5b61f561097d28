package io.sablewire.launcher.node;

import io.sablewire.runtime.UsageException;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fences the replaced machine of a broker that is no controller. Kafka would give it the broker id
 * as soon as its successor restarts.
 */
final class BrokerRegistration {
  private static final Logger LOG = LoggerFactory.getLogger(BrokerRegistration.class);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

  private BrokerRegistration() {}

  /** Waits for one of the controllers' brokers, without which this one could not start either. */
  static void refuseReplacedMachine(KafkaDriver driver) throws IOException, InterruptedException {
    NodeContext context = driver.context();
    Properties properties =
        KafkaDriver.createClientOptions(context, driver.findControllers())
            .createAdminProperties("broker-registration");
    KafkaDriver.putProbeTimeouts(properties, context.computeProbeTimeout());
    FormerHosts formerHosts = FormerHosts.readForNode(context);
    DescribeClusterOptions options = new DescribeClusterOptions().includeFencedBrokers(true);
    while (true) {
      try (Admin admin = Admin.create(properties)) {
        Collection<Node> brokers = admin.describeCluster(options).nodes().get();
        if (checkHost(brokers, context.node(), formerHosts.hosts())) {
          BrokerGeneration.claimGeneration(context, driver.findControllers(), formerHosts);
        }
        return;
      } catch (ExecutionException | KafkaException e) {
        LOG.warn("Waiting for one of the first three brokers: {}", e.toString());
        Thread.sleep(RETRY_INTERVAL);
      }
    }
  }

  /** Returns whether one of {@code formerHosts} has the id, and throws if an unknown host has. */
  static boolean checkHost(Collection<Node> brokers, NodeSpec own, List<String> formerHosts) {
    for (Node broker : brokers) {
      if (broker.id() == own.number() && !broker.host().equals(own.host())) {
        if (!formerHosts.contains(broker.host())) {
          throw new UsageException("node=%s was replaced by host=%s", own.name(), broker.host());
        }
        return true;
      }
    }
    return false;
  }
}
