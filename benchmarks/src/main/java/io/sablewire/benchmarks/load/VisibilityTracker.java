package io.sablewire.benchmarks.load;

import com.google.common.primitives.ImmutableLongArray;
import com.google.common.util.concurrent.Uninterruptibles;
import io.sablewire.benchmarks.load.Findings.Kind;
import io.sablewire.benchmarks.load.QuerySocket.Query;
import io.sablewire.benchmarks.load.QuerySocket.SentQuery;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import org.xbill.DNS.Message;
import org.xbill.DNS.Rcode;

/**
 * Polls DNS servers until each change is visible on every node that answers. A reported time is
 * never earlier than the true one. One thread owns all state.
 */
final class VisibilityTracker implements AutoCloseable {
  /** The poll interval grows to keep polling near this rate, however many changes are pending. */
  private static final long MAX_POLLS_PER_SECOND = 40_000;

  /**
   * The poll interval grows to this fraction of a change's age, which bounds the relative error.
   */
  static final int AGE_PER_INTERVAL = 32;

  /**
   * A node is not polled for a change again until it answers or this time passes. Otherwise polls
   * fill the socket buffer of a node that falls behind, and their wait counts as latency.
   */
  private static final long RESEND_NANOS = Duration.ofMillis(50).toNanos();

  /**
   * Requests to a probe become rarer with a change's age, or they would keep a slow site behind.
   */
  private static final int AGE_PER_REQUEST = 4;

  private static final long LOOP_PARK_NANOS = 50_000;
  private static final long IDLE_PARK_NANOS = 200_000;
  private static final int MAX_POLLS_PER_ITERATION = 32;

  /** A write that is awaited on {@code requiredNodeCount} nodes. */
  private static final class Watch {
    final RegisterHistory history;
    final int ordinal;
    final long startNanos;
    final int requiredNodeCount;
    final CompletableFuture<Visibility> visibility = new CompletableFuture<>();
    final Query query;
    final BitSet confirmedNodes = new BitSet();
    // The send time of the poll that each node has not answered.
    final Map<Integer, Long> unansweredPolls = new HashMap<>();
    final long[] nodeLatencyNanos;
    long nextPollNanos = System.nanoTime();
    int nextNodeIndex;
    int pollCount;
    long medianLatencyNanos;
    boolean isComplete;

    Watch(
        RegisterHistory history,
        int ordinal,
        long startNanos,
        int requiredNodeCount,
        int nodeCount) {
      this.history = history;
      this.ordinal = ordinal;
      this.startNanos = startNanos;
      this.requiredNodeCount = requiredNodeCount;
      query = Query.create(history.register);
      nodeLatencyNanos = new long[nodeCount];
      Arrays.fill(nodeLatencyNanos, Visibility.NOT_ANSWERING);
    }
  }

  private final ProbeSettings settings;
  private final Findings findings;
  private final QuerySocket<Watch> socket;
  private final NodeMonitor<Watch> monitor;
  private final int nodeCount;
  private final boolean hasRemoteNodes;
  // Bounded by the driver's limit on outstanding changes.
  private final Queue<Watch> newWatches = new ConcurrentLinkedQueue<>();
  private final PriorityQueue<Watch> pollQueue =
      new PriorityQueue<>(Comparator.comparingLong(watch -> watch.nextPollNanos));
  private final SplittableRandom random = new SplittableRandom(0);
  private final Thread thread;
  // By node index: the highest age of a change that it lacked and half of the nodes served.
  private final AtomicLongArray nodeLagNanos;
  private int pendingCount;
  private int lastConfirmingNodeIndex;
  private volatile boolean isExpired;
  private volatile boolean isClosed;

  VisibilityTracker(ProbeSettings settings, Findings findings) throws IOException {
    this.settings = settings;
    this.findings = findings;
    socket = new QuerySocket<>(settings.nodes(), settings.probePort());
    monitor = new NodeMonitor<>(settings, findings, socket);
    nodeCount = settings.nodes().size();
    nodeLagNanos = new AtomicLongArray(nodeCount);
    hasRemoteNodes =
        settings.probePort() != 0
            || settings.nodes().stream().anyMatch(node -> !node.getAddress().isLoopbackAddress());
    thread = Thread.ofPlatform().daemon().name("visibility-tracker").unstarted(this::runLoop);
    thread.start();
  }

  /**
   * Returns the latencies from {@code startNanos} once {@code requiredNodeCount} nodes, or all that
   * answer, serve {@code ordinal} or a later one, or after the visibility timeout. Cancelling the
   * future stops the polling. Thread-safe.
   */
  CompletableFuture<Visibility> watchChange(
      RegisterHistory history, int ordinal, long startNanos, int requiredNodeCount) {
    Watch watch = new Watch(history, ordinal, startNanos, requiredNodeCount, nodeCount);
    newWatches.add(watch);
    LockSupport.unpark(thread);
    return watch.visibility;
  }

  long getQueryCount() {
    return socket.getQueryCount();
  }

  /** Returns how far the node was behind half of the nodes since the last call. Thread-safe. */
  Duration takeNodeLag(int nodeIndex) {
    return Duration.ofNanos(nodeLagNanos.getAndSet(nodeIndex, 0));
  }

  /** Makes every present and future watch time out at once. Thread-safe. */
  void expireWatches() {
    isExpired = true;
  }

  boolean isRunning() {
    return thread.isAlive();
  }

  private void runLoop() {
    try (socket) {
      while (!isClosed) {
        socket.receiveResponses(this::handleResponse);
        for (Watch watch; (watch = newWatches.poll()) != null; ) {
          addWatch(watch);
        }
        long nowNanos = System.nanoTime();
        monitor.recheckNextNode(nowNanos);
        int pollCount = 0;
        while (pollCount < MAX_POLLS_PER_ITERATION
            && !pollQueue.isEmpty()
            && (isExpired || nowNanos - pollQueue.element().nextPollNanos >= 0)) {
          pollNodes(pollQueue.remove(), nowNanos);
          pollCount++;
        }
        if (pollCount < MAX_POLLS_PER_ITERATION) {
          LockSupport.parkNanos(pendingCount > 0 ? LOOP_PARK_NANOS : IDLE_PARK_NANOS);
        }
      }
    } catch (IOException | RuntimeException e) {
      findings.add(Kind.FAILED_CHECK, "DNS probing failed: " + e);
    }
  }

  private void addWatch(Watch watch) {
    if (watch.requiredNodeCount == nodeCount) {
      watch.history.startRegressionChecks(nodeCount);
    }
    watch.nextNodeIndex = random.nextInt(nodeCount);
    pendingCount++;
    pollQueue.add(watch);
    monitor.addRecheckCandidate(watch.query, watch);
  }

  private void pollNodes(Watch watch, long nowNanos) throws IOException {
    if (watch.isComplete || completeIfVisible(watch)) {
      return;
    }
    long ageNanos = nowNanos - watch.startNanos;
    if (isExpired
        || watch.visibility.isCancelled()
        || ageNanos > settings.visibilityTimeout().toNanos()) {
      for (int i = 0; i < nodeCount; i++) {
        if (isAwaited(watch, i)) {
          watch.nodeLatencyNanos[i] = LatencySeries.INFINITE;
        }
      }
      completeWatch(watch);
      return;
    }
    int queryCount = 1;
    if (watch.confirmedNodes.isEmpty() && (!hasRemoteNodes || watch.requiredNodeCount == 1)) {
      // While any one node lacks the change, so does the slowest: one query per interval suffices.
      watch.nextNodeIndex = monitor.findNextAnsweringNode(watch.nextNodeIndex);
      // If any node suffices, every second poll goes to one that is current, instead of the next.
      boolean prefersCurrentNode = watch.requiredNodeCount == 1 && watch.pollCount++ % 2 == 1;
      sendPoll(watch, prefersCurrentNode ? lastConfirmingNodeIndex : watch.nextNodeIndex);
    } else {
      recordLags(watch, ageNanos);
      queryCount = queryUnconfirmedNodes(watch);
    }
    if (settings.probePort() != 0) {
      watch.nextPollNanos =
          nowNanos + Math.max(SiteProbe.REQUEST_INTERVAL.toNanos(), ageNanos / AGE_PER_REQUEST);
      pollQueue.add(watch);
      return;
    }
    long budgetNanos = 1_000_000_000L * pendingCount * queryCount / MAX_POLLS_PER_SECOND;
    watch.nextPollNanos =
        nowNanos
            + Math.max(
                settings.pollInterval().toNanos(),
                Math.max(ageNanos / AGE_PER_INTERVAL, budgetNanos));
    pollQueue.add(watch);
  }

  private void recordLags(Watch watch, long ageNanos) {
    if (2 * watch.confirmedNodes.cardinality() < nodeCount) {
      return;
    }
    for (int i = 0; i < nodeCount; i++) {
      if (isAwaited(watch, i)) {
        nodeLagNanos.accumulateAndGet(i, ageNanos - watch.medianLatencyNanos, Math::max);
      }
    }
  }

  private boolean isAwaited(Watch watch, int nodeIndex) {
    return !watch.confirmedNodes.get(nodeIndex) && !monitor.isSilent(nodeIndex);
  }

  private int queryUnconfirmedNodes(Watch watch) throws IOException {
    int queryCount = 0;
    for (int i = 0; i < nodeCount; i++) {
      if (isAwaited(watch, i)) {
        sendPoll(watch, i);
        queryCount++;
      }
    }
    return queryCount;
  }

  private void sendPoll(Watch watch, int nodeIndex) throws IOException {
    long nowNanos = System.nanoTime();
    Long sentNanos = watch.unansweredPolls.get(nodeIndex);
    // A distant node needs several polls in flight to keep the interval.
    if (hasRemoteNodes || sentNanos == null || nowNanos - sentNanos > RESEND_NANOS) {
      watch.unansweredPolls.put(nodeIndex, nowNanos);
      socket.sendQuery(
          watch.query,
          nodeIndex,
          watch.history.getValue(watch.ordinal),
          nowNanos - watch.startNanos,
          watch);
    }
  }

  private void handleResponse(SentQuery<Watch> sent, Message response, long receivedNanos)
      throws IOException {
    if (response.getRcode() == Rcode.SERVFAIL) {
      return; // A node that is catching up does not count as answering.
    }
    int nodeIndex = sent.nodeIndex();
    Watch watch = sent.context();
    watch.unansweredPolls.remove(nodeIndex);
    int ordinal = monitor.checkAnswer(watch.history, sent, response, receivedNanos);
    if (watch.isComplete || ordinal < watch.ordinal || watch.confirmedNodes.get(nodeIndex)) {
      return;
    }
    long roundTripNanos = monitor.getMinRoundTripNanos(nodeIndex);
    // The node answered at least a one-way delay ago. The change took another to reach it.
    long delayNanos =
        settings.subtractsNetworkDelay() ? roundTripNanos : hasRemoteNodes ? roundTripNanos / 2 : 0;
    watch.nodeLatencyNanos[nodeIndex] = Math.max(0, receivedNanos - delayNanos - watch.startNanos);
    watch.confirmedNodes.set(nodeIndex);
    lastConfirmingNodeIndex = nodeIndex;
    if (watch.confirmedNodes.cardinality() == Math.ceilDiv(nodeCount, 2)) {
      watch.medianLatencyNanos = receivedNanos - watch.startNanos;
    }
    if (!completeIfVisible(watch) && !hasRemoteNodes && watch.confirmedNodes.cardinality() == 1) {
      queryUnconfirmedNodes(watch);
    }
  }

  private boolean completeIfVisible(Watch watch) {
    int confirmedCount = watch.confirmedNodes.cardinality();
    long excludedCount = monitor.countSilentNodesExcept(watch.confirmedNodes);
    if (confirmedCount == 0
        || confirmedCount < Math.min(watch.requiredNodeCount, nodeCount - excludedCount)) {
      return false;
    }
    completeWatch(watch);
    return true;
  }

  private void completeWatch(Watch watch) {
    watch.isComplete = true;
    pendingCount--;
    watch.visibility.complete(
        new Visibility(watch.startNanos, ImmutableLongArray.copyOf(watch.nodeLatencyNanos)));
  }

  @Override
  public void close() {
    isClosed = true;
    Uninterruptibles.joinUninterruptibly(thread);
  }
}
