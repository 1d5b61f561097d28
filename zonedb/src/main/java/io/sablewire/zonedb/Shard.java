package io.sablewire.zonedb;

import io.sablewire.runtime.ReachabilityReports;
import io.sablewire.runtime.Timeouts;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTransientConnectionException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/**
 * One PostgreSQL cluster: a primary and its standbys, which are found by probing. When a server
 * stops or loses its role, calls on its connections fail at once. Connections start in auto-commit
 * mode, and closing one returns it to its pool. Thread-safe.
 */
public final class Shard implements AutoCloseable {
  private static final Duration CONNECTION_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(10);
  private static final Duration MAX_RESPONSIVE_SILENCE = Timeouts.scaleMillis(1000);

  private final int index;
  private final @Nullable String nodeRole;
  private final DatabaseUrl url;
  private final Runnable staleMapListener;
  private final List<Server> servers;
  private final AtomicInteger standbyCounter = new AtomicInteger();
  private final VersionWitness witness = new VersionWitness(this);

  // Guarded by this. Holds exactly the pools in primary and standbys.
  private final Map<Server, ServerPools> poolsByServer = new HashMap<>();
  private volatile @Nullable ServerPools primary;
  private volatile @Nullable Server lastPrimary;
  private volatile List<ServerPools> standbys = List.of();
  private volatile long backoffEndNanos = System.nanoTime();
  private volatile boolean isClosed;

  Shard(int index, DatabaseUrl url, @Nullable String nodeRole, Runnable staleMapListener) {
    this.nodeRole = nodeRole;
    this.staleMapListener = staleMapListener;
    this.index = index;
    this.url = url;
    servers =
        url.servers().stream()
            .map(
                host ->
                    new Server(url, host, this::updateRoles, this::isStable, this::formatReport))
            .toList();
    servers.forEach(Server::startProbing);
  }

  public int getIndex() {
    return index;
  }

  public VersionWitness getWitness() {
    return witness;
  }

  public DatabaseUrl getUrl() {
    return url;
  }

  /** Makes this node read this shard's partition map soon. Does not block. */
  void reportStaleMap() {
    staleMapListener.run();
  }

  /** Returns the number of standbys that answer. */
  public int getStandbyCount() {
    return standbys.size();
  }

  /** Returns whether the primary, or the last one during a failover, is in another site. */
  public boolean isPrimaryDistant() {
    Server server = lastPrimary;
    return server != null && server.isDistant();
  }

  public boolean hasNearPrimary() {
    return hasPrimary() && !isPrimaryDistant();
  }

  /** Returns whether fewer than half of the servers have answered within {@code maxSilence}. */
  public boolean isMinorityAnswering(Duration maxSilence) {
    return 2 * servers.stream().filter(it -> it.getSilence().compareTo(maxSilence) < 0).count()
        < servers.size();
  }

  /** Returns whether a read of the next standby may take much longer than one of the primary. */
  public boolean hasFartherStandby() {
    return !isPrimaryDistant()
        && standbys.stream().anyMatch(pools -> pools.getServer().isDistant());
  }

  /**
   * Returns whether a primary is known. One that is slow counts, and one that is cut off does not.
   */
  public boolean hasPrimary() {
    return primary != null;
  }

  /**
   * Returns whether the primary answers probes and no backoff is running. If not, the writers of
   * other shards do not call this shard.
   */
  public boolean isResponsive() {
    return hasPrimary()
        && getPrimarySilence().compareTo(MAX_RESPONSIVE_SILENCE) < 0
        && System.nanoTime() - backoffEndNanos >= 0;
  }

  /**
   * Makes {@link #isResponsive} false for as long as the failed call that began at {@code
   * callStartNanos} took. A primary without a standby answers probes, but confirms no read.
   */
  public synchronized void startBackoff(long callStartNanos) {
    long nowNanos = System.nanoTime();
    backoffEndNanos = nowNanos + Math.max(backoffEndNanos - nowNanos, nowNanos - callStartNanos);
  }

  /** Returns the time since a primary last answered a probe, or since this shard was opened. */
  public Duration getPrimarySilence() {
    return servers.stream().map(Server::getPrimarySilence).min(Duration::compareTo).orElseThrow();
  }

  /** Returns the result of each server's last probe. */
  public String describeServers() {
    return servers.toString();
  }

  public Connection getPrimaryConnection() throws SQLException {
    return getPrimaryConnection(SessionProfile.DEFAULT);
  }

  /**
   * Returns a connection whose statements return only after {@link PrimaryConnection#confirmReads}.
   * Waits up to 5 seconds.
   */
  public Connection getPrimaryConnection(SessionProfile profile) throws SQLException {
    return borrowConnection(() -> primary, pools -> pools.borrowConnection(profile));
  }

  /**
   * Returns a connection whose reads are not confirmed. Nothing that it reads may be used outside
   * its transaction before that has committed a modified row, or before {@link
   * PrimaryConnection#confirmReads}.
   */
  public PrimaryConnection getUnconfirmedConnection(SessionProfile profile) throws SQLException {
    return borrowConnection(
        () -> primary, pools -> pools.borrowPrimaryConnection(profile, ConfirmingProxy.Scope.NONE));
  }

  /** Adds a COMMIT that fails, with an unknown outcome, if a server setting can lose it. */
  public Pipeline addDurableCommit(Pipeline pipeline) {
    return addDurabilityCheck(pipeline.addCommand("COMMIT"));
  }

  /** Adds a statement that fails if a setting of the primary can lose an earlier commit. */
  public Pipeline addDurabilityCheck(Pipeline pipeline) {
    return DurabilityCheck.addCheck(pipeline, servers.getFirst().expectsStandby());
  }

  /**
   * Follows {@link #addDurableCommit}, and fails likewise. Without an agent, a reload can switch
   * off a standby's fsync, which no primary can tell.
   */
  public void checkStandbySettings() throws SQLException {
    if (servers.size() == 1 || servers.stream().anyMatch(Server::hasAgent)) {
      return;
    }
    List<Server> standbyServers = new ArrayList<>();
    for (Server server : servers) {
      Server.Role role = server.getRole();
      if (role != null && !role.isPrimary()) {
        standbyServers.add(server);
      }
    }
    ServerPools pools = primary;
    StandbyProbes.Target primaryServer =
        pools == null
            ? () -> CompletableFuture.completedFuture(StandbyProbes.NO_POSITION)
            : pools.getServer();
    StandbyProbes.awaitProbes(primaryServer, standbyServers, Server.PROBE_TIMEOUT);
    for (Server server : servers) {
      server.refuseUnsafeSetting();
    }
  }

  /** Returns a connection to the next standby in turn, or to the primary if no standby answers. */
  public Connection getStandbyConnection(SessionProfile profile) throws SQLException {
    return borrowConnection(
        () -> {
          List<ServerPools> candidates = standbys;
          return candidates.isEmpty()
              ? primary
              : candidates.get(Math.floorMod(standbyCounter.getAndIncrement(), candidates.size()));
        },
        pools -> pools.borrowConnection(profile));
  }

  DataSource createPrimaryDataSource(SessionProfile profile) throws SQLException {
    ServerPools pools = primary;
    if (pools == null) {
      throw createUnavailableException(null);
    }
    return pools.createDataSource(profile);
  }

  private interface Borrower<T> {
    T borrowConnection(ServerPools pools) throws SQLException;
  }

  private <T> T borrowConnection(Supplier<@Nullable ServerPools> selector, Borrower<T> borrower)
      throws SQLException {
    long deadline = System.nanoTime() + CONNECTION_TIMEOUT.toNanos();
    SQLException lastError = null;
    while (!isClosed && System.nanoTime() - deadline < 0) {
      ServerPools pools = selector.get();
      try {
        if (pools != null) {
          return borrower.borrowConnection(pools);
        }
      } catch (SQLException e) {
        lastError = e;
      }
      try {
        Thread.sleep(RETRY_INTERVAL);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        break;
      }
    }
    throw createUnavailableException(lastError);
  }

  private SQLException createUnavailableException(@Nullable SQLException cause) {
    return new SQLTransientConnectionException(
        "No connection to database shard=%d: %s".formatted(index, servers), "08001", cause);
  }

  private String formatReport() {
    return nodeRole == null
        ? ReachabilityReports.PREFIX.strip()
        : ReachabilityReports.formatReport(
            nodeRole,
            servers.stream().filter(Server::isUnreachable).map(Server::getAddress).toList());
  }

  private boolean isStable() {
    return servers.stream().anyMatch(Server::isResponsivePrimary);
  }

  private synchronized void updateRoles() {
    // A standby counts too: its acknowledgement is a commit's only other copy.
    boolean isUsable = !isClosed && servers.stream().noneMatch(Server::hasUnsafeSetting);
    Map<Server, Server.Role> roles = isUsable ? selectRoles() : Map.of();
    List<ServerPools> retiredPools = new ArrayList<>();
    for (Server server : servers) {
      ServerPools pools = poolsByServer.get(server);
      if (pools != null && !pools.getRole().equals(roles.get(server))) {
        poolsByServer.remove(server);
        retiredPools.add(pools);
      }
    }
    roles.forEach(
        (server, role) ->
            poolsByServer.computeIfAbsent(
                server, _ -> new ServerPools(server, role, this::checkStandbySettings)));
    List<ServerPools> nextStandbys = new ArrayList<>();
    ServerPools nextPrimary = null;
    for (ServerPools pools : poolsByServer.values()) {
      if (pools.getRole().isPrimary()) {
        nextPrimary = pools;
      } else {
        nextStandbys.add(pools);
      }
    }
    primary = nextPrimary;
    if (nextPrimary != null) {
      lastPrimary = nextPrimary.getServer();
    }
    standbys = List.copyOf(nextStandbys);
    // Last, so that the calls that this fails are repeated on the new servers.
    retiredPools.forEach(ServerPools::close);
  }

  /**
   * Returns the standbys that answer and the primary with the highest timeline. A primary that is
   * merely slow keeps its role until another one appears, so that load causes no false failover.
   * One that is cut off loses its connections, which would otherwise wait for TCP's retransmission
   * backoff after the network heals.
   */
  private Map<Server, Server.Role> selectRoles() {
    Map<Server, Server.Role> roles = new HashMap<>();
    Map.Entry<Server, Server.Role> answering = null;
    Map.Entry<Server, Server.Role> silent = null;
    for (Server server : servers) {
      Server.Role role = server.getRole();
      ServerPools pools = poolsByServer.get(server);
      if (role == null) {
        if (pools != null
            && pools.getRole().isPrimary()
            && !server.isUnreachable()
            && !server.refusesClients()) {
          silent = Map.entry(server, pools.getRole());
        }
      } else if (!role.isPrimary()) {
        roles.put(server, role);
      } else if (answering == null || role.timeline() > answering.getValue().timeline()) {
        answering = Map.entry(server, role);
      }
    }
    if (silent != null
        && (answering == null || silent.getValue().timeline() > answering.getValue().timeline())) {
      answering = silent;
    }
    if (answering != null) {
      roles.put(answering.getKey(), answering.getValue());
    }
    return roles;
  }

  @Override
  public void close() {
    isClosed = true;
    servers.forEach(Server::close);
    updateRoles();
  }
}
