package io.sablewire.edge.replication;

import com.google.common.base.Ticker;
import com.google.common.collect.Comparators;
import com.google.common.collect.Multiset;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.AtomicLongMap;
import io.sablewire.core.plan.ScopeKind;
import io.sablewire.edge.replica.EdgeStore;
import io.sablewire.runtime.SecretCipher;
import io.sablewire.runtime.Timeouts;
import io.sablewire.store.LagTracker;
import io.sablewire.store.proto.LogFormat.Digest;
import io.sablewire.store.proto.ReplicationRpc.Heartbeat;
import io.sablewire.store.proto.StoreRpc.Site;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** This node's identity, lag and path in the relay tree. Thread-safe. */
public final class NodeStatus {
  /** Children look for another parent when theirs receives frames this late, or has no upstream. */
  private static final Duration DEGRADED_TIMEOUT = Timeouts.scaleMillis(500);

  /** At this lag a node slows its uploads, and asks its parent for fewer messages. */
  private static final Duration LAGGING_THRESHOLD = Duration.ofMillis(100);

  private record Loss(long logId, long position) {}

  final String name;
  final EdgeStore store;
  final LagTracker lagTracker = new LagTracker(Ticker.systemTicker());
  final MajorityProgress majority = new MajorityProgress(Ticker.systemTicker());

  /** The latest digest that this node computed. */
  volatile Digest digest = Digest.getDefaultInstance();

  /** Whether this root has lost Kafka, so that it cannot append its descendants' barriers. */
  volatile boolean isCutOffFromKafka;

  /** A log id that clients have seen, and that a restart of the log must exceed. */
  volatile long minLogId;

  final HostAndPort address;
  private final boolean isRoot;
  private final DataAge dataAge;
  private final AtomicLongMap<String> buildsByScope = AtomicLongMap.create();
  private final LagTracker receiptTracker = new LagTracker(Ticker.systemTicker());
  private volatile @Nullable Heartbeat parentHeartbeat;
  private volatile int pathDelayMicros;
  private volatile BooleanSupplier isDrained = () -> false;
  private volatile List<Long> dnssecKeyIds = List.of();
  private volatile Loss loss = new Loss(0, 0);
  private volatile Duration queueDelay = Duration.ZERO;
  private volatile long heartbeatNanos = System.nanoTime();

  public NodeStatus(
      String name,
      HostAndPort address,
      boolean isRoot,
      EdgeStore store,
      CpuMeter cpuMeter,
      EdgeMetrics metrics) {
    this.name = name;
    this.address = address;
    this.isRoot = isRoot;
    this.store = store;
    dataAge = new DataAge(Ticker.systemTicker(), () -> isOutdated() ? -1 : getPosition());
    metrics.addGauge("position", "Edge-log records applied.", this::getPosition);
    metrics.addGauge(
        "lag_seconds",
        "Age of the oldest known record that is not applied, or time without a path to the log.",
        () -> getReportedLag().toMillis() / 1e3);
    metrics.addGauge(
        "path_delay_seconds",
        "Link and forwarding delays from the root.",
        () -> pathDelayMicros / 1e6);
    metrics.addGauge(
        "stale", "1 while the node is far behind most sites.", () -> isStale() ? 1 : 0);
    metrics.addGauge("tree_depth", "Number of ancestors.", () -> getAncestors().size());
    metrics.addGauge(
        "compaction_debt_bytes", "Pending compaction.", store::estimateCompactionDebtBytes);
    metrics.addGauge(
        "query_cpu_ratio", "Share of the cores that UDP queries use.", cpuMeter::measureRatio);
  }

  public void setDrainedSource(BooleanSupplier source) {
    isDrained = source;
  }

  /** Reports the key ids of {@code cipher}, so that API nodes encrypt under no other key. */
  public void setDnssecCipher(SecretCipher cipher) {
    dnssecKeyIds = cipher.getKeyIds().stream().map(HexFormat::fromHexDigitsToLong).toList();
  }

  List<Long> getDnssecKeyIds() {
    return dnssecKeyIds;
  }

  public DataAge getDataAge() {
    return dataAge;
  }

  /** A relay below a degraded parent gets heartbeats, but may not learn of new records. */
  private Duration getReportedLag() {
    Heartbeat heartbeat = parentHeartbeat;
    Duration lag = getLag(getPosition());
    return heartbeat != null && heartbeat.getIsDegraded() && heartbeat.hasLogEndPosition()
        ? Comparators.max(lag, dataAge.getAge())
        : lag;
  }

  boolean isRoot() {
    return isRoot;
  }

  long getPosition() {
    return store.getCursor().position();
  }

  /**
   * Records that a node has applied a record at {@code position} that the log {@code logId} lacks.
   */
  synchronized void recordLoss(long logId, long position) {
    if (logId >= loss.logId()) {
      loss = new Loss(logId, Math.max(position, getLostPosition(logId)));
    }
  }

  /** Returns the highest position of {@link #recordLoss} for {@code logId}; 0 if none. */
  long getLostPosition(long logId) {
    Loss current = loss;
    return current.logId() == logId ? current.position() : 0;
  }

  /**
   * Returns whether the node counts as serving, but its answers may lack records up to its
   * position.
   */
  boolean isOutdated() {
    return store.answersFromPreviousLog()
        || (store.isReady() && (!store.isFilled() || getLostPosition(store.getLogId()) > 0));
  }

  /**
   * Returns whether a node at {@code position} of the log {@code logId} can apply this node's
   * frames.
   */
  boolean sharesLog(long logId, long position) {
    return position == 0 || logId == store.getLogId();
  }

  void forgetPositions() {
    lagTracker.clear();
    receiptTracker.clear();
    dataAge.forgetPositions();
    majority.forgetPositions();
    digest = Digest.getDefaultInstance();
  }

  /** {@code newQueueDelay} is how long the heartbeat waited behind earlier frames. */
  void recordParentHeartbeat(Heartbeat heartbeat, int linkDelayMicros, Duration newQueueDelay) {
    pathDelayMicros = heartbeat.getPathDelayMicros() + linkDelayMicros + Candidate.HOP_DELAY_MICROS;
    queueDelay = newQueueDelay;
    heartbeatNanos = System.nanoTime();
    parentHeartbeat = heartbeat;
    lagTracker.recordHead(heartbeat.getHeadPosition());
    majority.recordPosition(heartbeat.getMajorityPosition());
    if (heartbeat.hasLogEndPosition()) {
      dataAge.recordLogEnd(
          heartbeat.getLogEndPosition(),
          newQueueDelay.plusNanos(heartbeat.getLogEndAgeNanos() + linkDelayMicros * 1000L));
    }
  }

  void recordReceivedPosition(long position) {
    receiptTracker.recordHead(position);
  }

  /** Returns zero if no link has delivered the frame at {@code position}. */
  Duration getTimeSinceReceipt(long position) {
    return receiptTracker.getLag(position - 1);
  }

  /** Returns how long the parent's last heartbeat waited on its way; zero without a parent. */
  Duration getQueueDelay() {
    return parentHeartbeat == null ? Duration.ZERO : queueDelay;
  }

  int getPathDelayMicros() {
    return pathDelayMicros;
  }

  void recordBuilds(Multiset<ScopeKind> scopes) {
    scopes.forEachEntry((scope, count) -> buildsByScope.addAndGet(scope.toString(), count));
  }

  void markDetached() {
    parentHeartbeat = null;
  }

  /** Returns whether the parent's messages arrive late. Either end of the link may be the cause. */
  boolean isReceivingLate() {
    return getReceiveDelay().compareTo(DEGRADED_TIMEOUT) > 0;
  }

  /** Returns how late the last heartbeat was, plus how long the next one is overdue. */
  private Duration getReceiveDelay() {
    long overdueNanos = System.nanoTime() - heartbeatNanos - Subtree.HEARTBEAT_PERIOD.toNanos();
    return isRoot ? Duration.ZERO : queueDelay.plusNanos(Math.max(0, overdueNanos));
  }

  private boolean isDegraded() {
    Heartbeat heartbeat = parentHeartbeat;
    return isCutOffFromKafka
        || (heartbeat != null && heartbeat.getIsDegraded())
        || getLag(getReceivedPosition()).compareTo(DEGRADED_TIMEOUT) > 0;
  }

  /** Returns whether the replica is noticeably behind the log. */
  public boolean isLagging() {
    return getLag(getPosition()).compareTo(LAGGING_THRESHOLD) > 0;
  }

  /** Returns the age of the oldest known record that is not applied, or how late the parent is. */
  public Duration getLag() {
    return getLag(getPosition());
  }

  /** Returns whether the node should get no queries, because most sites are far ahead of it. */
  public boolean isStale() {
    return store.isReady() && majority.checkStale(getPosition());
  }

  /** Returns whether the node {@code childName} may stream from this one without a cycle. */
  boolean isEligibleParent(String childName) {
    return store.isReady()
        && (isRoot || parentHeartbeat != null || isRootless(null))
        && !childName.equals(name)
        && !getAncestors().contains(childName);
  }

  /**
   * Returns whether this relay, or its highest ancestor, has had no parent for {@link
   * #DEGRADED_TIMEOUT}. Its subtree stays together during a shorter search.
   */
  private boolean isRootless(@Nullable Heartbeat heartbeat) {
    return !isRoot && (heartbeat == null ? isReceivingLate() : heartbeat.getIsRootless());
  }

  /** Returns whether this is a relay whose parent reports a working path to the log. */
  boolean hasHealthyParent() {
    Heartbeat heartbeat = parentHeartbeat;
    return heartbeat != null && !heartbeat.getIsDegraded();
  }

  /** Returns whether file transfers compete with frames. Without roots, none arrive. */
  public boolean needsCpuForFrames() {
    return !isRootless(parentHeartbeat) && isLagging();
  }

  private long getReceivedPosition() {
    return Math.max(getPosition(), receiptTracker.getHeadPosition());
  }

  private Duration getLag(long position) {
    return Comparators.max(lagTracker.getLag(position).plus(queueDelay), getReceiveDelay());
  }

  private List<String> getAncestors() {
    Heartbeat heartbeat = parentHeartbeat;
    return heartbeat == null ? List.of() : heartbeat.getPathList();
  }

  Heartbeat createHeartbeat() {
    boolean isRootless = isRootless(parentHeartbeat);
    return dataAge
        .addLogEnd(Heartbeat.newBuilder(), isRootless)
        .setIsRootless(isRootless)
        .setReceivedPosition(getReceivedPosition())
        .setHeadPosition(Math.max(lagTracker.getHeadPosition(), getPosition()))
        .setMajorityPosition(majority.getRecentPosition())
        .addAllPath(getAncestors())
        .addPath(name)
        .setSendNanos(System.nanoTime())
        .setIsDegraded(isRootless || isDegraded())
        .setPathDelayMicros(pathDelayMicros)
        .build();
  }

  Site createSite(boolean hasFreeSlot) {
    // Read before the position, so that a position of a previous log is never reported for a later
    // one.
    long logId = store.getLogId();
    long currentEpochMillis = System.currentTimeMillis() - dataAge.getAge().toMillis();
    long position = getPosition();
    return Site.newBuilder()
        .setName(name)
        .setAddress(address.toString())
        .setPosition(position)
        .setLagMillis(getLag(position).toMillis())
        .setApplyLagMillis(receiptTracker.getLag(position).toMillis())
        .setPathDelayMicros(pathDelayMicros)
        .setCurrentEpochMillis(currentEpochMillis)
        .setHasFreeSlot(hasFreeSlot)
        .setIsReachable(true)
        .setIsDrained(isDrained.getAsBoolean())
        .addAllDnssecKeyIds(dnssecKeyIds)
        .setLogId(logId)
        .setLostPosition(getLostPosition(logId))
        .setIsOutdated(isOutdated())
        .setIsServing(store.isReady())
        .setCompactionDebtBytes(store.estimateCompactionDebtBytes())
        .setDigest(digest)
        .putAllBuildsByScope(isRoot ? buildsByScope.asMap() : Map.of())
        .build();
  }
}
