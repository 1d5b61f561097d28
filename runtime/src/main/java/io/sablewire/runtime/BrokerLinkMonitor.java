package io.sablewire.runtime;

import static java.util.stream.Collectors.joining;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves leaderships away from a broker that this node cannot reach while it reaches others. Kafka
 * itself replaces only a leader that its controller cannot reach (journal/slow-brokers.md).
 */
public final class BrokerLinkMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(BrokerLinkMonitor.class);
  private static final Duration PROBE_INTERVAL = Timeouts.scaleMillis(500);
  private static final Duration CONNECT_TIMEOUT = Timeouts.scaleMillis(400);

  /** In a row, so that a lost packet moves nothing. */
  private static final int FAILED_PROBE_COUNT = 3;

  private static final int PROBES_PER_BROKER_LIST = 120;

  private final KafkaOptions kafka;
  private volatile boolean isAnyReachable = true;
  private volatile boolean isMajorityReachable = true;

  BrokerLinkMonitor(KafkaOptions kafka) {
    this.kafka = kafka;
  }

  /** Returns false while this node is known to be cut off from all brokers. */
  public boolean isAnyReachable() {
    return isAnyReachable;
  }

  /** Returns false while this node is known to be cut off from half of the brokers or more. */
  public boolean isMajorityReachable() {
    return isMajorityReachable;
  }

  /** Runs until the thread is interrupted. */
  void watchLinks() throws InterruptedException {
    List<Node> brokers = List.of();
    for (long round = 0; ; round++) {
      if (brokers.isEmpty() || (isAnyReachable && round % PROBES_PER_BROKER_LIST == 0)) {
        brokers = listBrokers(brokers);
      }
      List<Node> reachable = findReachable(brokers);
      isAnyReachable = brokers.isEmpty() || !reachable.isEmpty();
      isMajorityReachable = brokers.isEmpty() || 2 * reachable.size() > brokers.size();
      // If nodes are cut off from different brokers, a fixed order could alternate between two.
      Collections.shuffle(reachable);
      for (Node broker : brokers) {
        if (!reachable.isEmpty() && !reachable.contains(broker)) {
          new LeaderHandover(
                  kafka.withBootstrapServers(formatAddresses(reachable)),
                  broker.id(),
                  reachable.stream().map(Node::id).toList(),
                  "this node cannot reach it")
              .moveLeaderships(() -> isCutOff(broker));
        }
      }
      Thread.sleep(PROBE_INTERVAL);
    }
  }

  /** Returns {@code previous} if Kafka does not answer. */
  private List<Node> listBrokers(List<Node> previous) throws InterruptedException {
    try {
      Admin admin = Admin.create(kafka.createAdminProperties("broker-links"));
      try {
        DescribeClusterOptions options = new DescribeClusterOptions().includeFencedBrokers(true);
        return List.copyOf(admin.describeCluster(options).nodes().get());
      } finally {
        admin.close(Duration.ZERO);
      }
    } catch (ExecutionException | KafkaException e) {
      LOG.info("Cannot list the brokers: {}", e.toString());
      return previous;
    }
  }

  private static List<Node> findReachable(List<Node> brokers) throws InterruptedException {
    Set<Node> reachable = ConcurrentHashMap.newKeySet();
    List<Thread> probes = new ArrayList<>();
    for (Node broker : brokers) {
      probes.add(
          Thread.startVirtualThread(
              () -> {
                if (!isCutOff(broker)) {
                  reachable.add(broker);
                }
              }));
    }
    for (Thread probe : probes) {
      probe.join();
    }
    return new ArrayList<>(reachable);
  }

  private static boolean isCutOff(Node broker) {
    for (int attempt = 0; attempt < FAILED_PROBE_COUNT; attempt++) {
      try (Socket socket = new Socket()) {
        socket.connect(
            new InetSocketAddress(broker.host(), broker.port()), (int) CONNECT_TIMEOUT.toMillis());
        return false;
      } catch (ConnectException e) {
        // The host is reachable and the broker has stopped, which Kafka handles.
        return false;
      } catch (IOException e) {
        LOG.debug("Cannot connect to broker={}", broker, e);
      }
    }
    return true;
  }

  private static String formatAddresses(List<Node> brokers) {
    return brokers.stream()
        .map(broker -> HostAndPort.fromParts(broker.host(), broker.port()).toString())
        .collect(joining(","));
  }
}
