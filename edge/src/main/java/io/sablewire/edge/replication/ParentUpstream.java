package io.sablewire.edge.replication;

import static java.util.stream.Collectors.toSet;

import com.google.common.net.HostAndPort;
import io.grpc.Status;
import io.sablewire.edge.replica.FrameCache;
import io.sablewire.edge.replica.LogCursor;
import io.sablewire.edge.replica.ReplicaException;
import io.sablewire.edge.replication.ParentSelector.Selection;
import io.sablewire.edge.rpc.Calls;
import io.sablewire.edge.transfer.CheckpointPeer;
import io.sablewire.runtime.Backoff;
import io.sablewire.runtime.Timeouts;
import io.sablewire.store.StoreTransport;
import io.sablewire.store.proto.ReplicationGrpc;
import io.sablewire.store.proto.ReplicationRpc.BarrierReply;
import io.sablewire.store.proto.ReplicationRpc.BarrierRequest;
import io.sablewire.store.proto.ReplicationRpc.ProbeRequest;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The upstream of a node below the roots. It replaces a parent that fails, freezes, lags or needs
 * the slot, and moves when another parent is nearer to the roots.
 */
public final class ParentUpstream implements Upstream {
  private static final Logger LOG = LoggerFactory.getLogger(ParentUpstream.class);
  private static final Duration BARRIER_TIMEOUT = Duration.ofSeconds(10);

  /** A move keeps both links this long, so that the roots never miss the node's status. */
  private static final Duration LINK_OVERLAP = Duration.ofMillis(500);

  /** A new connection starts slowly. An optional move is cancelled if it is behind this long. */
  private static final Duration MAX_LINK_OVERLAP = Duration.ofSeconds(5);

  /** Messages are also late if this node's own link is slow, and then no move helps. */
  private static final Duration MIN_LATE_MOVE_INTERVAL = Duration.ofMinutes(1);

  /** A parent that is cut off from the log sends heartbeats, but not even the digests' frames. */
  private static final Duration STALL_REVIEW_INTERVAL = Duration.ofSeconds(15);

  /** An orphan waits this long for a slot below a root before it takes a parent without one. */
  private static final Duration ROOTLESS_DELAY = Timeouts.scaleMillis(1000);

  /** An orphan asks this many known peers for images. */
  private static final int ORPHAN_SOURCE_COUNT = 4;

  private record Search(FutureTask<Selection> task, boolean isUrgent, long position) {}

  private final KnownPeers knownPeers;
  private final ParentProber prober;
  private final ParentSelector selector;
  private final FrameInbox inbox;
  private final BackupFeed backupFeed;
  private final NodeStatus status;
  private final Subtree subtree;
  private final EdgeMetrics metrics;
  private final Backoff retryBackoff = new Backoff(Duration.ofMillis(20), Duration.ofSeconds(1));
  private final Backoff replacementBackoff =
      new Backoff(Duration.ofMillis(20), Duration.ofSeconds(10));
  private final Backoff reviewBackoff = new Backoff(Duration.ofSeconds(4), Duration.ofMinutes(10));
  private volatile @Nullable ParentLink link;
  // The link that will replace link. It is null whenever link is.
  private @Nullable ParentLink nextLink;
  // Runs in the background, so that the parent keeps streaming until it is replaced.
  private @Nullable Search search;
  private @Nullable Candidate failedParent;
  private long reviewDueNanos;
  private long lastReviewNanos = System.nanoTime();
  private long nextLateMoveNanos = System.nanoTime();
  private int reviewedPathDelayMicros;
  private long detachedNanos = System.nanoTime();
  // Whether the last search, which began without a parent, found no node to stream from.
  private boolean hasFoundNoSource;
  // From a move of the replica's cursor until the next search has ended.
  private boolean isReattaching;

  public ParentUpstream(
      List<HostAndPort> seeds,
      KnownPeers knownPeers,
      StoreTransport transport,
      FrameCache frameCache,
      NodeStatus status,
      Subtree subtree,
      EdgeMetrics metrics) {
    prober = new ParentProber(transport);
    selector = new ParentSelector(seeds, knownPeers, prober);
    this.knownPeers = knownPeers;
    inbox = new FrameInbox(frameCache);
    backupFeed = new BackupFeed(inbox, status, metrics, prober::readFrames, System::nanoTime);
    this.status = status;
    this.subtree = subtree;
    this.metrics = metrics;
  }

  @Override
  public Poll poll(LogCursor cursor) throws InterruptedException {
    if (inbox.resetIfMoved(cursor)) {
      hasFoundNoSource = false;
      isReattaching = true;
      closeLinks("the replica moved to position=" + cursor.position());
    }
    maintainLinks();
    if (search != null && search.task().isDone()) {
      CheckpointPeer checkpointSource = finishSearch(search, cursor);
      prober.retainChannels(selector.listFallbackAddresses());
      if (checkpointSource != null) {
        return new Poll(List.of(), checkpointSource);
      }
    }
    startSearchIfDue();
    return inbox.poll(maintainBackupFeed());
  }

  /** Returns the time until it must be called again. */
  private Duration maintainBackupFeed() {
    // After a failed write, more frames would fail too. The replicator would then back off without
    // a parent, and changes would be in_sync while this node counts as unreachable.
    if (isReattaching) {
      return POLL_TIMEOUT;
    }
    ParentLink current = link;
    long remainingNanos = current == null ? 0 : current.getNanosUntilStall();
    if (remainingNanos > 0) {
      backupFeed.resetSource();
      return Duration.ofNanos(Math.min(remainingNanos, POLL_TIMEOUT.toNanos()));
    }
    if (status.store.isReady()) {
      backupFeed.ensureReading(
          Stream.concat(selector.listFallbackAddresses().stream(), listRootAddresses().stream())
              .filter(address -> current == null || !address.equals(current.parent.address()))
              .distinct()
              .toList());
    }
    return ParentLink.STALL_MARGIN;
  }

  private void maintainLinks() {
    String failure = nextLink == null ? null : nextLink.findFailure();
    if (nextLink != null && failure != null) {
      nextLink.close(failure);
      nextLink = null;
    }
    ParentLink current = link;
    failure = current == null ? null : current.findFailure();
    if (current != null && failure != null) {
      // After a refusal, the node that won the slot is a safe parent.
      failedParent = current.isRefused() ? null : current.parent;
      replaceLink(failure);
    } else if (current != null && nextLink != null && nextLink.hasStreamedFor(LINK_OVERLAP)) {
      boolean hasTimedOut = nextLink.hasStreamedFor(MAX_LINK_OVERLAP);
      if (nextLink.hasCaughtUp() || (hasTimedOut && current.needsReplacement())) {
        replaceLink("moving to parent=" + nextLink.parent.reply().getName());
      } else if (hasTimedOut) {
        nextLink.close("it is still behind the current parent after " + MAX_LINK_OVERLAP);
        nextLink = null;
      }
    }
  }

  private boolean shouldLeaveLateParent(ParentLink current) {
    return current.hasStreamedFor(Duration.ZERO)
        && status.isReceivingLate()
        && System.nanoTime() - nextLateMoveNanos > 0;
  }

  /** Closes the link, and continues with the next link if there is one. */
  private void replaceLink(String reason) {
    ParentLink current = link;
    if (current != null) {
      current.close(reason);
    }
    link = nextLink;
    if (nextLink == null) {
      status.markDetached();
      detachedNanos = System.nanoTime();
    } else {
      nextLink.makePrimary();
      reviewedPathDelayMicros = nextLink.parent.getPathDelayMicros();
      failedParent = null;
      reviewBackoff.reset();
      scheduleReview();
    }
    nextLink = null;
  }

  private void closeLinks(String reason) {
    while (link != null) {
      replaceLink(reason);
    }
  }

  private void scheduleReview() {
    lastReviewNanos = System.nanoTime();
    reviewDueNanos = lastReviewNanos + reviewBackoff.computeNextDelay().toNanos();
  }

  private void startSearchIfDue() {
    ParentLink current = link;
    if (nextLink != null) {
      return;
    }
    if (current == null || current.needsReplacement() || shouldLeaveLateParent(current)) {
      if (search == null || !search.isUrgent() || (current == null && failedParent != null)) {
        Backoff backoff = current == null ? retryBackoff : replacementBackoff;
        startSearch(true, backoff.computeNextDelay());
      }
    } else if (current.hasStreamedFor(LINK_OVERLAP)) {
      retryBackoff.reset();
      replacementBackoff.reset();
      if (status.getPathDelayMicros()
          > reviewedPathDelayMicros + 2 * ParentSelector.MIN_GAIN_MICROS) {
        // An ancestor has moved.
        reviewedPathDelayMicros = status.getPathDelayMicros();
        reviewBackoff.reset();
        scheduleReview();
      }
      if (search == null && (status.store.isReady() || current.isIdle()) && isReviewDue(current)) {
        startSearch(false, Duration.ZERO);
      }
    }
  }

  private boolean isReviewDue(ParentLink current) {
    long nowNanos = System.nanoTime();
    return nowNanos - reviewDueNanos > 0
        || (current.isIdleFor(STALL_REVIEW_INTERVAL)
            && nowNanos - lastReviewNanos > STALL_REVIEW_INTERVAL.toNanos());
  }

  private void startSearch(boolean isUrgent, Duration delay) {
    cancelSearch();
    ParentLink current = link;
    Candidate parent = current != null ? current.parent : failedParent;
    failedParent = null;
    LogCursor end = inbox.getEnd();
    long position = end.position();
    boolean isServing = status.store.isReady();
    ProbeRequest request =
        ProbeRequest.newBuilder()
            .setName(status.name)
            .setPosition(position)
            .setFrameChecksum(end.frameChecksum())
            .setLogId(status.store.getLogId())
            .setAddress(status.address.toString())
            .setIsServing(isServing)
            .setAcceptsRootless(
                !isServing
                    || (current == null
                        && System.nanoTime() - detachedNanos > ROOTLESS_DELAY.toNanos()))
            .build();
    Set<HostAndPort> descendants =
        subtree.listSites().stream()
            .map(site -> HostAndPort.fromString(site.getAddress()))
            .collect(toSet());
    FutureTask<Selection> task =
        new FutureTask<>(
            () -> {
              Thread.sleep(delay);
              return selector.selectParent(request, parent, isUrgent, descendants);
            });
    search = new Search(task, isUrgent, position);
    Thread.ofPlatform()
        .name("parent-selection")
        .daemon()
        .start(
            () -> {
              task.run();
              inbox.wakeReader();
            });
  }

  private void cancelSearch() {
    if (search != null) {
      search.task().cancel(true);
      search = null;
    }
  }

  /** Subscribes to the selected node if that is a gain, or returns a source for a checkpoint. */
  private @Nullable CheckpointPeer finishSearch(Search finished, LogCursor cursor) {
    search = null;
    hasFoundNoSource = false;
    isReattaching = false;
    scheduleReview();
    if (finished.task().state() == Future.State.FAILED) {
      handleSearchFailure(finished.task().exceptionNow());
      return null;
    }
    Selection selection = finished.task().resultNow();
    Candidate best = selection.best();
    ParentLink current = link;
    Candidate probedParent = selection.parent();
    if (current != null
        && probedParent != null
        && probedParent.address().equals(current.parent.address())) {
      current.updateLinkDelay(probedParent);
    }
    if (best == null) {
      hasFoundNoSource = current == null;
      return null;
    }
    status.majority.recordPosition(best.reply().getMajorityPosition());
    if (!best.reply().getHasFrames()) {
      if (finished.position() == cursor.position() && (current == null || current.isIdle())) {
        closeLinks("the node needs a checkpoint");
        return new CheckpointPeer(best.address(), best.linkDelayMicros());
      }
    } else if (current == null) {
      subscribe(best);
      replaceLink("the node has no parent");
    } else if (best.isIdeal()) {
      long detourMicros = best.getCostMicros() - status.getPathDelayMicros();
      current.setDetourMicros(detourMicros);
      // A root that is cut off from Kafka and its peers does not know that it is behind.
      boolean hasStalled =
          current.isIdle()
              && selection.parent() != null
              && selection.parent().reply().getHasNoLaterFrame()
              && !best.reply().getHasNoLaterFrame();
      if (hasStalled
          || current.needsReplacement()
          || detourMicros < -ParentSelector.MIN_GAIN_MICROS) {
        subscribe(best);
      } else if (shouldLeaveLateParent(current)
          && !best.dependsOn(current.parent.reply().getName())) {
        nextLateMoveNanos = System.nanoTime() + MIN_LATE_MOVE_INTERVAL.toNanos();
        subscribe(best);
      }
    } else if (current.needsReplacement()
        && current.isExhaustedAt(cursor.position())
        && best.reply().getReceivedPosition() > cursor.position()
        && !best.dependsOn(current.parent.reply().getName())) {
      // Both are cut off from the log, and the other has got further.
      subscribe(best);
    }
    return null;
  }

  /** Status counts nodes by name, so a node with the name of another must not answer. */
  private void handleSearchFailure(Throwable failure) {
    if (!(failure instanceof ParentSelector.NameConflictException)) {
      LOG.warn("Cannot select a parent", failure);
      return;
    }
    String message = String.valueOf(failure.getMessage());
    closeLinks(message);
    if (status.store.isReady()) {
      throw new ReplicaException(ReplicaException.Kind.OTHER, message);
    }
    LOG.error("{}", message);
  }

  private void subscribe(Candidate parent) {
    LOG.info(
        "Subscribing to parent={} at position={}: pathDelayMicros={}",
        parent.reply().getName(),
        inbox.getEnd().position(),
        parent.getPathDelayMicros());
    nextLink = new ParentLink(parent, prober.takeChannel(parent.address()), inbox, status, subtree);
    metrics.parentConnections.inc();
  }

  @Override
  public CompletableFuture<Long> appendBarrier() {
    ParentLink current = link;
    if (current == null) {
      return CompletableFuture.failedFuture(
          Status.UNAVAILABLE.withDescription("The node has no parent").asRuntimeException());
    }
    return Calls.toCompletableFuture(
            ReplicationGrpc.newFutureStub(current.channel)
                .withDeadlineAfter(BARRIER_TIMEOUT)
                .appendBarrier(BarrierRequest.getDefaultInstance()))
        .thenApply(BarrierReply::getPosition);
  }

  @Override
  public boolean hasCaughtUpWithPeers() {
    ParentLink current = link;
    return current == null
        ? hasFoundNoSource
        : nextLink == null && current.isExhaustedAt(status.getPosition());
  }

  @Override
  public void rememberPeer(String address) {
    knownPeers.addPeer(address);
  }

  @Override
  public List<HostAndPort> listRootAddresses() {
    return selector.listRootAddresses();
  }

  @Override
  public List<HostAndPort> listSourceAddresses() {
    ParentLink current = link;
    return current == null
        ? knownPeers.listPeers().stream().limit(ORPHAN_SOURCE_COUNT).toList()
        : List.of(current.parent.address());
  }

  @Override
  public void close() {
    cancelSearch();
    closeLinks("the node is stopping");
    prober.retainChannels(List.of());
  }
}
