package io.sablewire.store;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.grpc.ClientInterceptor;
import io.grpc.stub.ClientCallStreamObserver;
import io.grpc.stub.ClientResponseObserver;
import io.sablewire.core.store.EdgeBatch;
import io.sablewire.runtime.Timeouts;
import io.sablewire.runtime.Token;
import io.sablewire.store.AppendQueue.Append;
import io.sablewire.store.AppendQueue.Entry;
import io.sablewire.store.format.Frames;
import io.sablewire.store.proto.EdgeLogGrpc;
import io.sablewire.store.proto.StoreRpc.AppendReply;
import io.sablewire.store.proto.StoreRpc.AppendRequest;
import io.sablewire.store.proto.StoreRpc.AppliedPosition;
import io.sablewire.store.proto.StoreRpc.LogEntry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A builder's writer: it streams entries to a root, which appends them to the log.
 *
 * <p>The builders of a site prefer the same root, so that they share requests, but any number of
 * roots may append at once. When a root fails, the unacknowledged entries go to another one in
 * their order. They may then be in the log twice, and the guard rejects the second copy.
 */
public final class RemoteLogWriter extends EdgeLogWriter {
  private static final Logger LOG = LoggerFactory.getLogger(RemoteLogWriter.class);
  private static final Duration CHECK_PERIOD = Timeouts.scaleMillis(50);

  /**
   * After this time without an acknowledgement, either Kafka has stalled or the root is cut off
   * from it. A barrier through each other root tells them apart.
   */
  private static final Duration PROBE_DELAY = Timeouts.scaleMillis(500);

  private static final long PROBE_REQUEST_ID = 0;

  /** After a failure, the writer stays with its new root for this long. */
  private static final Duration RETURN_DELAY = Duration.ofSeconds(10);

  private static final int MAX_UNACKNOWLEDGED_BYTES = 32 << 20;

  /** Further small batches wait here, so that a stalled log does not fill the root's queue. */
  private static final int SMALL_WINDOW_BYTES = 2 << 20;

  /** Further bulk payload waits here, where small batches can pass it. */
  private static final int BULK_WINDOW_BYTES = 4 << 20;

  /**
   * Limits the small or the bulk payloads that were sent and that the root has not acknowledged.
   */
  private static final class Window {
    final int maxBytes;
    long openBytes;

    Window(int maxBytes) {
      this.maxBytes = maxBytes;
    }

    boolean hasRoom() {
      return openBytes < maxBytes;
    }
  }

  private record Request(List<Entry> entries, Window window, int windowBytes, int heapBytes) {}

  private final ClusterMonitor monitor;
  private final ClientInterceptor authorization;
  private final Duration appendTimeout;
  private final Predicate<AppliedPosition> appliedListener;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("edge-log-failover").daemon().factory());
  // The fields below are guarded by this.
  private final AppendQueue queue = new AppendQueue();
  private final SequencedMap<Long, Request> openRequests = new LinkedHashMap<>();
  private final Map<RootConnection, AppendStream> probes = new HashMap<>();
  private long nextRequestId = PROBE_REQUEST_ID + 1;
  private final Window smallWindow = new Window(SMALL_WINDOW_BYTES);
  private final Window bulkWindow = new Window(BULK_WINDOW_BYTES);
  private long openHeapBytes;
  private @Nullable AppendStream stream;
  private @Nullable RootConnection failedRoot;
  private String lastFailure = "no root is reachable";
  private long failureNanos = System.nanoTime() - RETURN_DELAY.toNanos();
  private long progressNanos;
  // Set while new requests wait for the open ones, so that the writer can leave a distant root.
  private boolean isDraining;
  private boolean isClosed;

  /**
   * @param appliedListener receives the position of each verdict before its caller, and returns
   *     false if that is of a previous log
   */
  RemoteLogWriter(
      ClusterMonitor monitor,
      Token appendToken,
      Duration appendTimeout,
      Predicate<AppliedPosition> appliedListener) {
    this.appliedListener = appliedListener;
    authorization = StoreTransport.attachAppendToken(appendToken);
    this.monitor = monitor;
    this.appendTimeout = appendTimeout;
    var _ =
        timer.scheduleWithFixedDelay(
            new PeriodicTask(this::maintainStream),
            0,
            CHECK_PERIOD.toMillis(),
            TimeUnit.MILLISECONDS);
  }

  /** Like {@link #append}, for at least one batch, with the guard's verdict. */
  public CompletableFuture<AppendVerdict> appendForVerdict(List<EdgeBatch> batches) {
    checkArgument(!batches.isEmpty(), "batches must not be empty");
    return queueEntries(encodeBatches(batches))
        .thenCompose(append -> append.position.thenApply(_ -> append.getVerdict()));
  }

  @Override
  public CompletableFuture<Long> appendEntries(List<LogEntry> entries) {
    return queueEntries(entries).thenCompose(append -> append.position);
  }

  /** Returns a completed future. */
  private synchronized CompletableFuture<Append> queueEntries(List<LogEntry> entries) {
    try {
      while (queue.getHeapBytes() + openHeapBytes >= MAX_UNACKNOWLEDGED_BYTES && !isClosed) {
        wait();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return CompletableFuture.failedFuture(new StoreUnavailableException("Cannot append", e));
    }
    if (isClosed) {
      return CompletableFuture.failedFuture(createClosedException());
    }
    Append append = queue.addEntries(entries);
    sendQueuedEntries();
    return CompletableFuture.completedFuture(append);
  }

  private void sendQueuedEntries() {
    if (isDraining) {
      return;
    }
    while (smallWindow.hasRoom()
        && tryAddRequest(
            smallWindow,
            queue.removeSmallEntries(Frames.MAX_PAYLOAD_BYTES, _ -> false),
            Entry::estimateHeapBytes)) {}
    while (bulkWindow.hasRoom()
        && tryAddRequest(
            bulkWindow, queue.removeBulkEntries(0, _ -> false), Entry::getPayloadBytes)) {}
  }

  private boolean tryAddRequest(Window window, List<Entry> entries, ToIntFunction<Entry> size) {
    if (entries.isEmpty()) {
      return false;
    }
    if (openRequests.isEmpty()) {
      progressNanos = System.nanoTime();
    }
    Request request =
        new Request(
            entries,
            window,
            entries.stream().mapToInt(size).sum(),
            entries.stream().mapToInt(Entry::estimateHeapBytes).sum());
    long requestId = nextRequestId++;
    openRequests.put(requestId, request);
    window.openBytes += request.windowBytes();
    openHeapBytes += request.heapBytes();
    if (stream != null) {
      stream.sendRequest(requestId, request);
    }
    return true;
  }

  private List<Entry> removeRequest(long requestId) {
    Request request = openRequests.remove(requestId);
    if (request == null) {
      return List.of();
    }
    request.window().openBytes -= request.windowBytes();
    openHeapBytes -= request.heapBytes();
    notifyAll();
    return request.entries();
  }

  private AppendStream openStream(RootConnection root) {
    AppendStream opened = new AppendStream(root);
    var _ = EdgeLogGrpc.newStub(root.appendChannel).withInterceptors(authorization).append(opened);
    return opened;
  }

  private void switchToStream(AppendStream next) {
    stream = next;
    probes.remove(next.root, next);
    recordProgress();
    openRequests.forEach(next::sendRequest);
  }

  private void recordProgress() {
    progressNanos = System.nanoTime();
    List<AppendStream> obsoleteProbes = List.copyOf(probes.values());
    probes.clear();
    obsoleteProbes.forEach(AppendStream::cancelCall);
  }

  private void closeStream() {
    AppendStream current = stream;
    stream = null;
    if (current != null) {
      current.cancelCall();
    }
  }

  private void abandonStream(RootConnection root, String reason) {
    if (!reason.equals(lastFailure) || hasElapsed(failureNanos, RETURN_DELAY)) {
      LOG.warn("Moving appends away from root address={}: {}", root.address, reason);
    }
    failedRoot = root;
    lastFailure = reason;
    failureNanos = System.nanoTime();
    closeStream();
    // The connection may hold unacknowledged data, and wait for TCP's retransmission backoff.
    root.appendChannel.enterIdle();
  }

  private void maintainStream() {
    List<Entry> expiredEntries = new ArrayList<>();
    String reason;
    synchronized (this) {
      if (isClosed) {
        return;
      }
      while (!openRequests.isEmpty() && isExpired(openRequests.firstEntry().getValue())) {
        expiredEntries.addAll(removeRequest(openRequests.firstEntry().getKey()));
      }
      checkStream();
      sendQueuedEntries();
      reason = lastFailure;
    }
    if (!expiredEntries.isEmpty()) {
      AppendQueue.failEntries(
          expiredEntries,
          new StoreUnavailableException(
              "No root appended to the edge log within timeout=%s; last failure: %s"
                  .formatted(appendTimeout, reason),
              null));
    }
  }

  private boolean isExpired(Request request) {
    return hasElapsed(request.entries().getFirst().append().startNanos, appendTimeout);
  }

  private void checkStream() {
    List<RootConnection> candidates = new ArrayList<>(monitor.getSelector().listAppendRoots());
    probes.values().removeIf(probe -> probe.isEnded);
    isDraining = false;
    if (stream != null && (stream.isEnded || !candidates.contains(stream.root))) {
      abandonStream(stream.root, stream.isEnded ? stream.failure : "it is silent or disconnected");
    }
    if (candidates.isEmpty()) {
      return;
    }
    boolean hasRecentFailure = !hasElapsed(failureNanos, RETURN_DELAY);
    if (hasRecentFailure) {
      Collections.rotate(candidates, -candidates.indexOf(failedRoot) - 1);
    }
    RootConnection preferredRoot = candidates.getFirst();
    // Over a long link, a request is nearly always open.
    isDraining =
        stream != null
            && stream.root.distance.isDistant()
            && !preferredRoot.distance.isDistant()
            && !hasRecentFailure
            && !openRequests.isEmpty();
    if (stream == null
        || (!stream.root.equals(preferredRoot) && openRequests.isEmpty() && !hasRecentFailure)) {
      closeStream();
      switchToStream(openStream(preferredRoot));
    } else if (!openRequests.isEmpty() && hasElapsed(progressNanos, PROBE_DELAY)) {
      candidates.remove(stream.root);
      candidates.removeAll(probes.keySet());
      candidates.forEach(this::startProbe);
    }
  }

  private void startProbe(RootConnection root) {
    AppendStream probe = openStream(root);
    probes.put(root, probe);
    probe.sendEntries(PROBE_REQUEST_ID, List.of(createBarrierEntry()));
  }

  private static boolean hasElapsed(long startNanos, Duration duration) {
    return System.nanoTime() - startNanos >= duration.toNanos();
  }

  private static IllegalStateException createClosedException() {
    return new IllegalStateException("The edge-log writer was closed");
  }

  @Override
  public void close() {
    timer.shutdownNow();
    List<Entry> entries;
    synchronized (this) {
      isClosed = true;
      entries = queue.removeAllEntries();
      openRequests.values().forEach(request -> entries.addAll(request.entries()));
      closeStream();
      recordProgress();
      notifyAll();
    }
    AppendQueue.failEntries(entries, createClosedException());
  }

  private final class AppendStream implements ClientResponseObserver<AppendRequest, AppendReply> {
    final RootConnection root;
    private @Nullable ClientCallStreamObserver<AppendRequest> requests;
    boolean isEnded;
    String failure = "";

    AppendStream(RootConnection root) {
      this.root = root;
    }

    @Override
    public void beforeStart(ClientCallStreamObserver<AppendRequest> requestStream) {
      requests = requestStream;
    }

    void sendRequest(long requestId, Request request) {
      sendEntries(requestId, Lists.transform(request.entries(), Entry::content));
    }

    void sendEntries(long requestId, List<LogEntry> entries) {
      if (!isEnded) {
        requireNonNull(requests)
            .onNext(
                AppendRequest.newBuilder()
                    .setRequestId(requestId)
                    .addAllEntries(entries)
                    .setNeedsVerdict(entries.stream().anyMatch(entry -> entry.getOrderKey() != 0))
                    .build());
      }
    }

    void cancelCall() {
      isEnded = true;
      requireNonNull(requests).cancel("The writer has left this stream", null);
    }

    @Override
    public void onNext(AppendReply reply) {
      List<Entry> entries;
      synchronized (RemoteLogWriter.this) {
        if (isEnded) {
          return;
        }
        if (reply.getRequestId() == PROBE_REQUEST_ID) {
          if (stream != null) {
            abandonStream(stream.root, "another root appended sooner");
          }
          switchToStream(this);
        }
        recordProgress();
        entries = removeRequest(reply.getRequestId());
        if (isDraining && openRequests.isEmpty()) {
          checkStream();
        }
        sendQueuedEntries();
      }
      boolean isAccepted =
          reply.getIsAccepted()
              && appliedListener.test(
                  AppliedPosition.newBuilder()
                      .setLogId(reply.getLogId())
                      .setPosition(reply.getPosition())
                      .build());
      entries.forEach(entry -> entry.append().recordVerdict(isAccepted, reply.getApplyMicros()));
      AppendQueue.acknowledgeEntries(entries, reply.getPosition());
    }

    /** The next check replaces the stream, so that failing roots cause no busy loop. */
    @Override
    public void onError(Throwable error) {
      synchronized (RemoteLogWriter.this) {
        isEnded = true;
        failure = String.valueOf(error.getMessage());
      }
    }

    @Override
    public void onCompleted() {
      onError(new IllegalStateException("the stream ended"));
    }
  }
}
