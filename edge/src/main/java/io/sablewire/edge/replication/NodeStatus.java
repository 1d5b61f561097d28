package io.sablewire.edge.replication;

import com.google.common.base.Ticker;
import com.google.common.collect.Comparators;
import com.google.common.collect.Multiset;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.AtomicLongMap;
import io.sablewire.core.plan.ScopeKind;
import io.sablewire.edge.replica.EdgeStore;
import io.sablewire.store.LagTracker;
import io.sablewire.store.proto.LogFormat.Digest;
import io.sablewire.store.proto.ReplicationRpc.Heartbeat;
import io.sablewire.store.proto.StoreRpc.Site;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** This node's identity, lag and path in the relay tree. Thread-safe. */
public final class NodeStatus {
  /** Children look for another parent when theirs receives frames this late, or has no upstream. */
  private static final Duration DEGRADED_TIMEOUT = Duration.ofMillis(600);

  /** A node asks for priority batches at this lag. */
  private static final Duration LAGGING_THRESHOLD = Duration.ofMillis(100);

  final String name;
  final EdgeStore store;
  final LagTracker lagTracker = new LagTracker(Ticker.systemTicker());

  /** The latest digest that this node computed. */
  volatile Digest digest = Digest.getDefaultInstance();

  private final HostAndPort address;
  private final boolean isRoot;
  private final AtomicLongMap<String> buildsByScope = AtomicLongMap.create();
  private final LagTracker receiptTracker = new LagTracker(Ticker.systemTicker());
  private volatile @Nullable Heartbeat parentHeartbeat;
  private volatile int pathDelayMicros;
  private volatile Duration queueDelay = Duration.ZERO;
  private volatile long detachNanos = System.nanoTime();

  public NodeStatus(
      String name, HostAndPort address, boolean isRoot, EdgeStore store, EdgeMetrics metrics) {
    this.name = name;
    this.address = address;
    this.isRoot = isRoot;
    this.store = store;
    metrics.addGauge("position", "Edge-log records applied.", this::getPosition);
    metrics.addGauge(
        "lag_seconds",
        "Age of the oldest known record that is not applied, or time without a parent.",
        () -> getLag(getPosition()).toMillis() / 1e3);
    metrics.addGauge(
        "path_delay_seconds",
        "Link and forwarding delays from the root.",
        () -> pathDelayMicros / 1e6);
    metrics.addGauge("tree_depth", "Number of ancestors.", () -> getAncestors().size());
    metrics.addGauge(
        "compaction_debt_bytes", "Pending compaction.", store::estimateCompactionDebtBytes);
  }

  boolean isRoot() {
    return isRoot;
  }

  long getPosition() {
    return store.getCursor().position();
  }

  /** {@code newQueueDelay} is how long the heartbeat waited behind earlier frames. */
  void recordParentHeartbeat(Heartbeat heartbeat, int linkDelayMicros, Duration newQueueDelay) {
    pathDelayMicros = heartbeat.getPathDelayMicros() + linkDelayMicros + Candidate.HOP_DELAY_MICROS;
    queueDelay = newQueueDelay;
    parentHeartbeat = heartbeat;
    lagTracker.recordHead(heartbeat.getHeadPosition());
  }

  void recordReceivedPosition(long position) {
    receiptTracker.recordHead(position);
  }

  int getPathDelayMicros() {
    return pathDelayMicros;
  }

  void recordBuilds(Multiset<ScopeKind> scopes) {
    scopes.forEachEntry((scope, count) -> buildsByScope.addAndGet(scope.toString(), count));
  }

  void markDetached() {
    if (parentHeartbeat != null) {
      detachNanos = System.nanoTime();
      parentHeartbeat = null;
    }
  }

  private boolean isDegraded() {
    Heartbeat heartbeat = parentHeartbeat;
    long forwardedPosition = Math.max(getPosition(), receiptTracker.getHeadPosition());
    return (heartbeat != null && heartbeat.getIsDegraded())
        || getLag(forwardedPosition).compareTo(DEGRADED_TIMEOUT) > 0;
  }

  /** Returns whether the replica is noticeably behind the log. */
  public boolean isLagging() {
    return getLag(getPosition()).compareTo(LAGGING_THRESHOLD) > 0;
  }

  /** Returns whether the node {@code childName} may stream from this one without a cycle. */
  boolean isEligibleParent(String childName) {
    return store.isReady()
        && hasUpstream()
        && !childName.equals(name)
        && !getAncestors().contains(childName);
  }

  private boolean hasUpstream() {
    return isRoot || parentHeartbeat != null;
  }

  private Duration getLag(long position) {
    Duration lag = lagTracker.getLag(position);
    return hasUpstream()
        ? lag.plus(queueDelay)
        : Comparators.max(lag, Duration.ofNanos(System.nanoTime() - detachNanos));
  }

  private List<String> getAncestors() {
    Heartbeat heartbeat = parentHeartbeat;
    return heartbeat == null ? List.of() : heartbeat.getPathList();
  }

  Heartbeat createHeartbeat() {
    return Heartbeat.newBuilder()
        .setHeadPosition(Math.max(lagTracker.getHeadPosition(), getPosition()))
        .addAllPath(getAncestors())
        .addPath(name)
        .setSendNanos(System.nanoTime())
        .setIsDegraded(isDegraded())
        .setPathDelayMicros(pathDelayMicros)
        .build();
  }

  Site createSite(boolean hasFreeSlot) {
    long position = getPosition();
    return Site.newBuilder()
        .setName(name)
        .setAddress(address.toString())
        .setPosition(position)
        .setLagMillis(getLag(position).toMillis())
        .setApplyLagMillis(receiptTracker.getLag(position).toMillis())
        .setPathDelayMicros(pathDelayMicros)
        .setHasFreeSlot(hasFreeSlot)
        .setIsReachable(true)
        .setIsServing(store.isReady())
        .setCompactionDebtBytes(store.estimateCompactionDebtBytes())
        .setDigest(digest)
        .putAllBuildsByScope(isRoot ? buildsByScope.asMap() : Map.of())
        .build();
  }
}
