package io.sablewire.api;

import io.sablewire.api.http.ApiServer;
import io.sablewire.runtime.BrokerLinkMonitor;
import io.sablewire.runtime.Node;
import io.sablewire.runtime.Timeouts;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.ZoneDatabase;
import java.time.Duration;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns clients away while this node is cut off from a primary or from Kafka and another API node
 * is cut off from nothing. Otherwise their writes would wait here for the whole write timeout. In
 * an outage that all nodes share, waiting is better, and no node leaves (journal/partitions.md).
 */
final class ConnectivityMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectivityMonitor.class);
  private static final String PATH = "/connected";
  private static final Duration CHECK_INTERVAL = Timeouts.scaleMillis(200);

  /** Nodes notice a shared outage up to a probe interval apart, so these two limits differ. */
  private static final Duration MAX_CONNECTED_SILENCE = Timeouts.scaleMillis(700);

  private static final Duration MIN_CUT_OFF_SILENCE = Timeouts.scaleMillis(1500);
  private static final Duration MAX_SERVER_SILENCE = Timeouts.scaleMillis(1000);

  private final ZoneDatabase database;
  private final BrokerLinkMonitor brokers;
  private final ApiServer server;

  ConnectivityMonitor(ZoneDatabase database, BrokerLinkMonitor brokers, ApiServer server) {
    this.database = database;
    this.brokers = brokers;
    this.server = server;
  }

  void start(Node node, PeerProbe peers) {
    node.getAdminRouter()
        .get(PATH)
        .handler(
            context ->
                context
                    .response()
                    .setStatusCode(isConnected() && !node.isStopping() ? 200 : 503)
                    .end());
    node.addReadinessCheck("connected", () -> !server.isRefusing());
    if (peers.hasPeers()) {
      node.startThread("connectivity", () -> watchConnectivity(peers));
    }
  }

  private void watchConnectivity(PeerProbe peers) throws InterruptedException {
    // Two checks in a row, because a peer may just be first to find a new primary.
    for (boolean wasCutOff = false; ; ) {
      Thread.sleep(CHECK_INTERVAL);
      boolean isIsolated = isIsolated();
      Optional<String> missing =
          isIsolated
              ? Optional.of("a majority of the brokers and database nodes")
              : findMissingDependency();
      boolean isCutOff = missing.isPresent() && (isIsolated || peers.isAnyOk(PATH));
      if (isCutOff && wasCutOff && !server.isRefusing()) {
        String reason = "This API node cannot reach %s; use another one".formatted(missing.get());
        LOG.warn("Refusing clients: {}", reason);
        server.refuseClients(reason);
      } else if (!isCutOff && server.isRefusing()) {
        LOG.info("Accepting clients again");
        server.acceptClients();
      }
      wasCutOff = isCutOff;
    }
  }

  private boolean isConnected() {
    return brokers.isAnyReachable()
        && !isIsolated()
        && database.getShards().stream()
            .allMatch(
                shard ->
                    shard.hasPrimary()
                        && shard.getPrimarySilence().compareTo(MAX_CONNECTED_SILENCE) < 0);
  }

  /**
   * A node in a site that is cut off still reaches the servers there, perhaps a former primary, but
   * no peer that it could ask. Load cannot cause this, because a busy broker accepts connections.
   * The other sites may have lost half of the brokers too, but not most of a shard's servers.
   */
  private boolean isIsolated() {
    if (!brokers.isAnyReachable() && database.getShards().stream().noneMatch(Shard::hasPrimary)) {
      return true;
    }
    return !brokers.isMajorityReachable()
        && database.getShards().stream()
            .allMatch(shard -> shard.isMinorityAnswering(MAX_SERVER_SILENCE));
  }

  /** A primary that is merely slow does not count, so that load turns no client away. */
  private Optional<String> findMissingDependency() {
    for (Shard shard : database.getShards()) {
      if (!shard.hasPrimary() && shard.getPrimarySilence().compareTo(MIN_CUT_OFF_SILENCE) > 0) {
        return Optional.of("the primary of shard=" + shard.getIndex());
      }
    }
    return brokers.isAnyReachable() ? Optional.empty() : Optional.of("Kafka");
  }
}
