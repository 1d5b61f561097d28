package io.sablewire.store;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ticker;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.MoreExecutors;
import io.grpc.ManagedChannel;
import io.grpc.stub.ClientCallStreamObserver;
import io.grpc.stub.ClientResponseObserver;
import io.sablewire.runtime.DistanceTracker;
import io.sablewire.runtime.LocalSite;
import io.sablewire.store.proto.StoreGrpc;
import io.sablewire.store.proto.StoreRpc.AppliedPosition;
import io.sablewire.store.proto.StoreRpc.ReadRequest;
import io.sablewire.store.proto.StoreRpc.Report;
import io.sablewire.store.proto.StoreRpc.Site;
import io.sablewire.store.proto.StoreRpc.WatchRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The channels to one root, and its latest report. All state is guarded by {@code lock}. */
final class RootConnection {
  private static final Logger LOG = LoggerFactory.getLogger(RootConnection.class);
  private static final Duration FIRST_REPORT_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);

  final HostAndPort address;
  final ManagedChannel channel;
  final ManagedChannel bulkChannel;
  final ManagedChannel appendChannel;

  /** The calls in progress. Needs no lock. */
  final AtomicInteger callCount = new AtomicInteger();

  /** Fed by {@link #probeDistance}. Reading it needs no lock. */
  final DistanceTracker distance;

  /** Null while disconnected. */
  @Nullable Report report;

  /** The last site list, which outlives the connection. */
  List<Site> sites = List.of();

  /** The serving count of the report that had {@link #sites}. */
  int listedServingCount;

  /** Whether the first connection attempt is still open. */
  boolean isStarting = true;

  private final @Nullable Site localRoot;
  private final Ticker ticker;
  private final Object lock;
  private final Runnable onMembershipChange;
  private final Runnable onChange;
  private @Nullable WatchStream stream;
  private long lastActivityNanos;
  private long requestedPosition;
  private int maxSitesPerSecond;

  /**
   * {@code onMembershipChange} runs with the lock when the sites or their count may have changed.
   * {@code onChange} runs without it after each report or disconnection.
   */
  RootConnection(
      HostAndPort address,
      StoreTransport transport,
      @Nullable Site localRoot,
      Ticker ticker,
      Object lock,
      Runnable onMembershipChange,
      Runnable onChange) {
    this.onMembershipChange = onMembershipChange;
    this.address = address;
    distance = new DistanceTracker(LocalSite.CURRENT, address);
    this.ticker = ticker;
    this.lock = lock;
    this.localRoot = localRoot;
    this.onChange = onChange;
    channel = transport.openChannel(address);
    bulkChannel = transport.openBulkChannel(address);
    appendChannel = transport.openChannel(address);
  }

  Duration getSilence() {
    return Duration.ofNanos(ticker.read() - lastActivityNanos);
  }

  /** Opens the watch stream if it is closed, and replaces the connections if they are silent. */
  void maintainStream(AppliedPosition head) {
    WatchStream current = stream;
    Duration timeout = report == null ? FIRST_REPORT_TIMEOUT : ClusterMonitor.UNREACHABLE_TIMEOUT;
    if (current != null && getSilence().compareTo(timeout) > 0) {
      markDisconnected("no report for " + timeout);
      current.cancelCall();
      channel.enterIdle();
      bulkChannel.enterIdle();
    }
    if (stream == null) {
      channel.resetConnectBackoff();
      bulkChannel.resetConnectBackoff();
      lastActivityNanos = ticker.read();
      stream = new WatchStream();
      var _ = StoreGrpc.newStub(channel).watch(stream);
      sendHead(head);
    }
  }

  /** Times an empty read. Does not block. */
  void probeDistance() {
    long startNanos = ticker.read();
    ListenableFuture<?> reply =
        StoreGrpc.newFutureStub(channel)
            .withDeadlineAfter(PROBE_TIMEOUT)
            .read(ReadRequest.getDefaultInstance());
    reply.addListener(
        () -> {
          if (reply.state() == Future.State.SUCCESS) {
            distance.recordProbe(startNanos, ticker.read());
          }
        },
        MoreExecutors.directExecutor());
  }

  /** Lets the root check that its log still has {@code head}. */
  void sendHead(AppliedPosition head) {
    sendRequest(WatchRequest.newBuilder().setHead(head));
  }

  /** Asks for prompt reports until the subtree has reached {@code position}. */
  void requestPosition(long position) {
    if (position > requestedPosition) {
      requestedPosition = position;
      sendRequest(WatchRequest.newBuilder());
    }
  }

  /** See {@link WatchRequest#getMaxSitesPerSecond}. */
  void limitSiteRate(int sitesPerSecond) {
    if (sitesPerSecond != maxSitesPerSecond) {
      maxSitesPerSecond = sitesPerSecond;
      sendRequest(WatchRequest.newBuilder());
    }
  }

  private void sendRequest(WatchRequest.Builder request) {
    if (stream != null && stream.requests != null) {
      request.setPosition(requestedPosition).setMaxSitesPerSecond(maxSitesPerSecond);
      if (localRoot != null) {
        request.setRoot(localRoot);
      }
      stream.requests.onNext(request.build());
    }
  }

  private void markDisconnected(String reason) {
    if (report != null || isStarting) {
      LOG.info("Root address={} is unreachable: {}", address, reason);
    }
    stream = null;
    report = null;
    isStarting = false;
    onMembershipChange.run();
  }

  void close() {
    stream = null;
    channel.shutdownNow();
    bulkChannel.shutdownNow();
    appendChannel.shutdownNow();
  }

  private final class WatchStream implements ClientResponseObserver<WatchRequest, Report> {
    @Nullable ClientCallStreamObserver<WatchRequest> requests;

    @Override
    public void beforeStart(ClientCallStreamObserver<WatchRequest> requestStream) {
      requests = requestStream;
    }

    void cancelCall() {
      requireNonNull(requests).cancel("The watch stream timed out", null);
    }

    @Override
    public void onNext(Report newReport) {
      updateIfCurrent(
          () -> {
            report = newReport;
            isStarting = false;
            lastActivityNanos = ticker.read();
            if (newReport.getSitesCount() > 0) {
              sites = newReport.getSitesList();
              listedServingCount = newReport.getServingCount();
              onMembershipChange.run();
            }
          });
    }

    @Override
    public void onError(Throwable error) {
      updateIfCurrent(() -> markDisconnected(String.valueOf(error.getMessage())));
    }

    @Override
    public void onCompleted() {
      updateIfCurrent(() -> markDisconnected("the stream ended"));
    }

    private void updateIfCurrent(Runnable update) {
      synchronized (lock) {
        if (!equals(stream)) {
          return;
        }
        update.run();
      }
      onChange.run();
    }
  }
}
