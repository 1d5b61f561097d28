package io.sablewire.launcher.node;

import io.sablewire.runtime.UsageException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLContext;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.admin.QuorumInfo;
import org.apache.kafka.clients.admin.RaftVoterEndpoint;
import org.apache.kafka.common.KafkaException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a starting controller, whose disk may be old, from forming a majority that lacks committed
 * metadata. Of three controllers, the least current one starts only when the other two have a
 * quorum, so any two that run have every committed record (journal/bug-K2-old-controller-disk.md).
 */
final class ControllerBarrier {
  /** The operator's statement that this disk is current. It counts only for the running start. */
  private static final String CONFIRMATION_FILE = "disk-is-current";

  private static final Logger LOG = LoggerFactory.getLogger(ControllerBarrier.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final int POLLS_PER_WARNING = 50;

  private interface Condition {
    /** Returns the reason to start, as soon as there is one. */
    String waitForReason() throws InterruptedException;
  }

  private final NodeContext context;
  private final List<NodeSpec> peers;
  private final ControllerRank rank;
  private final String directoryProperties;
  private final FormerHosts formerHosts;
  private final CompletableFuture<String> reason = new CompletableFuture<>();

  ControllerBarrier(KafkaDriver driver) throws IOException {
    context = driver.context();
    peers = driver.findControllers().stream().filter(n -> !n.equals(context.node())).toList();
    rank = ControllerRank.read(driver.getMetadataDirectory(), context.node().number());
    formerHosts = FormerHosts.readForNode(context);
    directoryProperties =
        Files.readString(driver.getMetadataDirectory().resolve("meta.properties"));
  }

  boolean isVoter() {
    return rank.isVoter();
  }

  /** Removes a confirmation of an earlier start, which an old disk could bring back. */
  static void deleteConfirmation(NodeContext context) throws IOException {
    Files.deleteIfExists(context.resolveFile(CONFIRMATION_FILE));
  }

  /** Returns when Kafka may start. Like the wait for a quorum, this ends only with the peers. */
  void waitForPeers() throws IOException, InterruptedException, ExecutionException {
    startCondition(this::waitForQuorum);
    SSLContext tls =
        context.layout().tls()
            ? TlsClients.createContext(
                context.resolveFile(NodeContext.AUTHORITY_FILE),
                context.resolveFile(NodeContext.IDENTITY_FILE))
            : null;
    Path confirmation = context.resolveFile(CONFIRMATION_FILE);
    try (RankExchange exchange =
        new RankExchange(context.layout().clusterId(), getAddress(context.node()), tls, rank)) {
      peers.forEach(peer -> startCondition(() -> waitForLowerRank(exchange, peer)));
      for (int pollCount = 1; ; pollCount++) {
        if (Files.deleteIfExists(confirmation)) {
          reason.complete("the operator confirmed its disk");
        }
        try {
          String text = reason.get(POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
          LOG.info("Starting the controller with rank={}: {}", rank, text);
          return;
        } catch (TimeoutException e) {
          if (pollCount % POLLS_PER_WARNING == 0) {
            LOG.warn(
                "Waiting for both of controllers={}, because this disk could be an old copy. If it"
                    + " certainly is none, create file={}",
                ClusterLayout.joinAddresses(peers, "controller"),
                confirmation);
          }
        }
      }
    }
  }

  private void startCondition(Condition condition) {
    Thread thread =
        Thread.ofPlatform()
            .name("controller-barrier")
            .daemon()
            .start(
                () -> {
                  try {
                    reason.complete(condition.waitForReason());
                  } catch (InterruptedException | RuntimeException e) {
                    reason.completeExceptionally(e);
                  }
                });
    var _ = reason.whenComplete((_, _) -> thread.interrupt());
  }

  private String waitForLowerRank(RankExchange exchange, NodeSpec peer)
      throws InterruptedException {
    while (exchange.findRank(findCurrentAddress(peer)).filter(rank::isAbove).isEmpty()) {
      Thread.sleep(POLL_INTERVAL);
    }
    return "node=%s waits with a lower rank".formatted(peer.name());
  }

  /** The operator may replace the peer's machine during the wait. */
  private InetSocketAddress findCurrentAddress(NodeSpec peer) {
    try {
      return getAddress(ClusterLayout.read(context.clusterDirectory()).findNode(peer.name()));
    } catch (RuntimeException e) {
      LOG.debug("Cannot read the layout, which may be incomplete while it is copied", e);
      return getAddress(peer);
    }
  }

  private String waitForQuorum() throws InterruptedException {
    Properties properties =
        KafkaDriver.createClientOptions(context, peers).createAdminProperties("controller-barrier");
    KafkaDriver.putProbeTimeouts(
        properties, Duration.ofSeconds(2L * context.computeTimeoutFactor()));
    properties.remove(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG);
    properties.put(
        AdminClientConfig.BOOTSTRAP_CONTROLLERS_CONFIG,
        ClusterLayout.joinAddresses(peers, "controller"));
    while (true) {
      try {
        observeQuorum(properties);
        return "the other controllers have a quorum";
      } catch (ExecutionException | KafkaException e) {
        LOG.debug("The other controllers have no quorum: {}", e.toString());
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  /**
   * Returns when both peers hold a record that was appended after this start. One reply would not
   * do: a deposed leader gives it too. An idle leader appends a record every 500 ms.
   */
  private void observeQuorum(Properties properties)
      throws ExecutionException, InterruptedException {
    Admin admin = Admin.create(properties);
    try {
      long epoch = -1;
      long firstEndOffset = Long.MAX_VALUE;
      while (true) {
        QuorumInfo quorum = admin.describeMetadataQuorum().quorumInfo().get();
        if (quorum.leaderEpoch() != epoch) {
          epoch = quorum.leaderEpoch();
          firstEndOffset = findEndOffset(quorum, quorum.leaderId());
        }
        long minEndOffset =
            peers.stream().mapToLong(peer -> findEndOffset(quorum, peer.number())).min().orElse(-1);
        if (minEndOffset > firstEndOffset) {
          refuseReplacedMachine(quorum);
          return;
        }
        Thread.sleep(POLL_INTERVAL.dividedBy(4));
      }
    } finally {
      admin.close(Duration.ZERO);
    }
  }

  /** Kafka's automatic joining would give this node its successor's vote. */
  private void refuseReplacedMachine(QuorumInfo quorum)
      throws ExecutionException, InterruptedException {
    QuorumInfo.Node voter = quorum.nodes().get(rank.nodeId());
    if (voter == null || KafkaDriver.hasVoter(quorum, directoryProperties)) {
      return;
    }
    List<String> hosts = voter.endpoints().stream().map(RaftVoterEndpoint::host).toList();
    if (hosts.contains(context.node().host())) {
      return;
    }
    if (rank.isVoter() || !formerHosts.hosts().containsAll(hosts)) {
      throw new UsageException(
          "node=%s was replaced by endpoints=%s", context.node().name(), voter.endpoints());
    }
    BrokerGeneration.claimGeneration(context, peers, formerHosts);
  }

  private static long findEndOffset(QuorumInfo quorum, int nodeId) {
    return quorum.voters().stream()
        .filter(voter -> voter.replicaId() == nodeId)
        .mapToLong(QuorumInfo.ReplicaState::logEndOffset)
        .max()
        .orElse(-1);
  }

  private static InetSocketAddress getAddress(NodeSpec node) {
    return new InetSocketAddress(node.host(), node.findPort("controller"));
  }
}
