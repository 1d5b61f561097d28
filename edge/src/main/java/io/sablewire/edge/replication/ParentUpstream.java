package io.sablewire.edge.replication;

import com.google.common.net.HostAndPort;
import io.grpc.Status;
import io.sablewire.edge.replica.LogCursor;
import io.sablewire.edge.rpc.Calls;
import io.sablewire.runtime.Backoff;
import io.sablewire.store.StoreTransport;
import io.sablewire.store.proto.ReplicationGrpc;
import io.sablewire.store.proto.ReplicationRpc.BarrierReply;
import io.sablewire.store.proto.ReplicationRpc.BarrierRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The upstream of a node below the roots. It replaces a parent that dies, freezes or lags. */
public final class ParentUpstream implements Upstream {
  private static final Logger LOG = LoggerFactory.getLogger(ParentUpstream.class);
  private static final Duration BARRIER_TIMEOUT = Duration.ofSeconds(10);

  private final ParentSelector selector;
  private final NodeStatus status;
  private final Subtree subtree;
  private final EdgeMetrics metrics;
  private final Backoff backoff = new Backoff(Duration.ofMillis(20), Duration.ofSeconds(1));
  private volatile @Nullable ParentLink link;
  // Runs in the background, so that a degraded parent keeps streaming until it is replaced.
  private @Nullable FutureTask<ParentSelector.@Nullable Candidate> selection;
  private long selectionPosition;
  private @Nullable HostAndPort failedParent;

  public ParentUpstream(
      List<HostAndPort> seeds,
      StoreTransport transport,
      NodeStatus status,
      Subtree subtree,
      EdgeMetrics metrics) {
    selector = new ParentSelector(seeds, transport);
    this.status = status;
    this.subtree = subtree;
    this.metrics = metrics;
  }

  @Override
  public Poll poll(LogCursor cursor) throws InterruptedException {
    if (selection == null && (link == null || status.isParentDegraded())) {
      startSelection(cursor);
    }
    ParentSelector.Candidate candidate = pollSelection();
    if (candidate != null) {
      if (link == null ? candidate.reply().getHasFrames() : candidate.isIdeal()) {
        disconnectParent("a parent that is not degraded is available");
        LOG.info(
            "Subscribing to parent={} at position={}",
            candidate.reply().getName(),
            cursor.position());
        link = new ParentLink(candidate, cursor, status, subtree);
        metrics.parentConnections.inc();
      } else {
        candidate.channel().shutdownNow();
        if (link == null && selectionPosition == cursor.position()) {
          return new Poll(List.of(), candidate.address());
        }
      }
    }
    return link == null ? Poll.EMPTY : receiveFrames(link, cursor);
  }

  private Poll receiveFrames(ParentLink current, LogCursor cursor) throws InterruptedException {
    try {
      List<byte[]> frames = current.receiveFrames(cursor);
      if (!frames.isEmpty() && !status.isParentDegraded()) {
        backoff.reset();
      }
      return new Poll(frames, null);
    } catch (IOException e) {
      failedParent = current.address;
      disconnectParent(String.valueOf(e.getMessage()));
      return Poll.EMPTY;
    }
  }

  private void startSelection(LogCursor cursor) {
    Duration delay = backoff.computeNextDelay();
    ParentLink current = link;
    HostAndPort excluded = current != null ? current.address : failedParent;
    failedParent = null;
    selectionPosition = cursor.position();
    selection =
        new FutureTask<>(
            () -> {
              Thread.sleep(delay);
              return selector.selectParent(ParentLink.createSubscription(status, cursor), excluded);
            });
    Thread.ofPlatform().name("parent-selection").daemon().start(selection);
  }

  private ParentSelector.@Nullable Candidate pollSelection() throws InterruptedException {
    if (selection == null || (link != null && !selection.isDone())) {
      return null;
    }
    try {
      ParentSelector.Candidate candidate =
          selection.get(POLL_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
      selection = null;
      return candidate;
    } catch (TimeoutException e) {
      return null;
    } catch (ExecutionException e) {
      LOG.warn("Cannot select a parent", e);
      selection = null;
      return null;
    }
  }

  private void disconnectParent(String reason) {
    ParentLink current = link;
    if (current != null) {
      LOG.info("Leaving parent address={}: {}", current.address, reason);
      link = null;
      current.close();
      status.markDetached();
    }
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
  public List<HostAndPort> listRootAddresses() {
    return selector.listRootAddresses();
  }

  @Override
  public void close() {
    if (selection != null) {
      selection.cancel(true);
    }
    disconnectParent("the node is stopping");
  }
}
