package io.sablewire.launcher.node;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fences the replaced machine in a cluster of two brokers, whose quorum needs both. */
final class BrokerPair {
  private static final Logger LOG = LoggerFactory.getLogger(BrokerPair.class);

  private BrokerPair() {}

  /** Asks the other broker once, because without a successor that one waits for this node. */
  static void refuseReplacedMachine(KafkaDriver driver) throws IOException, InterruptedException {
    NodeContext context = driver.context();
    List<NodeSpec> peers =
        driver.findControllers().stream()
            .filter(node -> !node.equals(context.node()) && NodeContext.isListening(node, "client"))
            .toList();
    if (peers.isEmpty()) {
      return;
    }
    Properties properties =
        KafkaDriver.createClientOptions(context, peers).createAdminProperties("broker-pair");
    KafkaDriver.putProbeTimeouts(properties, context.computeProbeTimeout());
    Admin admin = Admin.create(properties);
    try {
      DescribeClusterOptions options = new DescribeClusterOptions().includeFencedBrokers(true);
      BrokerRegistration.checkHost(
          admin.describeCluster(options).nodes().get(),
          context.node(),
          FormerHosts.readForNode(context).hosts());
    } catch (ExecutionException e) {
      LOG.info("The other broker names no successor of this one: {}", e.toString());
    } finally {
      admin.close(Duration.ZERO);
    }
  }
}
