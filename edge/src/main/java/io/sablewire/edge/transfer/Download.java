package io.sablewire.edge.transfer;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.common.net.HostAndPort;
import io.grpc.Status;
import io.grpc.stub.ClientCallStreamObserver;
import io.grpc.stub.ClientResponseObserver;
import io.sablewire.runtime.Timeouts;
import io.sablewire.store.proto.TransferGrpc;
import io.sablewire.store.proto.TransferRpc.ExchangeReply;
import io.sablewire.store.proto.TransferRpc.ExchangeRequest;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Runs a {@link Swarm} over gRPC, on the calling thread. */
final class Download implements PeerCall.Connector {
  private static final Logger LOG = LoggerFactory.getLogger(Download.class);
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final Duration MIN_LOGGED_DURATION = Duration.ofSeconds(1);
  private static final Duration PROGRESS_TIMEOUT = Timeouts.scaleMillis(10_000);
  private static final int MAX_QUEUED_REPLIES = 64;

  /** A reply, or else the end of the call. */
  private record Event(Call call, @Nullable ExchangeReply reply, Status status) {}

  private final PartialFile partial;
  private final PeerChannels channels;
  private final IntConsumer receivedBytesListener;
  private final Swarm swarm;
  // Flow control bounds the events of each call.
  private final BlockingQueue<Event> events = new LinkedBlockingQueue<>();

  Download(
      PartialFile partial,
      Topology topology,
      PeerChannels channels,
      IntConsumer receivedBytesListener) {
    this.partial = partial;
    this.channels = channels;
    this.receivedBytesListener = receivedBytesListener;
    swarm = new Swarm(partial, topology, this, Ticker.systemTicker(), new SplittableRandom());
  }

  /**
   * Completes the file, and logs what limited the download.
   *
   * @throws NoSourceException if no peer sends a missing piece for {@link #PROGRESS_TIMEOUT}, or
   *     {@code isCancelled} becomes true
   */
  void fetchPieces(BooleanSupplier isCancelled) throws IOException, InterruptedException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    long startCpuNanos = THREADS.getCurrentThreadCpuTime();
    long idleNanos = 0;
    long timerDueNanos = System.nanoTime();
    try {
      while (!partial.isComplete()) {
        if (isCancelled.getAsBoolean()
            || swarm.getTimeSinceProgress().compareTo(PROGRESS_TIMEOUT) > 0) {
          throw new NoSourceException(swarm.describeStall());
        }
        List<Event> batch = new ArrayList<>();
        long pollNanos = System.nanoTime();
        Optional.ofNullable(events.poll(timerDueNanos - pollNanos, TimeUnit.NANOSECONDS))
            .ifPresent(batch::add);
        long drainNanos = System.nanoTime();
        idleNanos += drainNanos - pollNanos;
        events.drainTo(batch);
        for (Event event : batch) {
          handleEvent(event);
        }
        if (drainNanos - timerDueNanos >= 0) {
          timerDueNanos = drainNanos + Swarm.TIMER_INTERVAL.toNanos();
          swarm.runTimers(drainNanos);
        }
      }
    } finally {
      swarm.cancelCalls();
    }
    LOG.atLevel(stopwatch.elapsed().compareTo(MIN_LOGGED_DURATION) < 0 ? Level.DEBUG : Level.INFO)
        .log(
            "Downloaded hash={}: elapsedMs={} {} idleMs={} cpuMs={}",
            partial.file.hash(),
            stopwatch.elapsed().toMillis(),
            swarm.statistics,
            idleNanos / 1_000_000,
            (THREADS.getCurrentThreadCpuTime() - startCpuNanos) / 1_000_000);
  }

  private void handleEvent(Event event) throws IOException {
    ExchangeReply reply = event.reply();
    if (reply == null) {
      swarm.handleEnd(
          event.call(), event.status().getCode() + ": " + event.status().getDescription());
    } else {
      event.call().requests.request(1);
      swarm.handleReply(event.call(), reply);
      receivedBytesListener.accept(reply.getSlice().size());
    }
  }

  @Override
  public PeerCall openCall(HostAndPort address) {
    return new Call(address);
  }

  @Override
  public void discardConnection(HostAndPort address) {
    channels.discardChannel(address);
  }

  /** Its callbacks run on an event loop. */
  private final class Call
      implements PeerCall, ClientResponseObserver<ExchangeRequest, ExchangeReply> {
    private final HostAndPort address;
    private final ClientCallStreamObserver<ExchangeRequest> requests;

    Call(HostAndPort address) {
      this.address = address;
      requests =
          (ClientCallStreamObserver<ExchangeRequest>)
              TransferGrpc.newStub(channels.getChannel(address)).exchange(this);
    }

    @Override
    public HostAndPort getAddress() {
      return address;
    }

    @Override
    public void sendRequest(ExchangeRequest request) {
      requests.onNext(request);
    }

    @Override
    public void cancelCall() {
      requests.cancel("The download no longer needs this peer", null);
    }

    @Override
    public void beforeStart(ClientCallStreamObserver<ExchangeRequest> stream) {
      stream.disableAutoRequestWithInitial(MAX_QUEUED_REPLIES);
    }

    @Override
    public void onNext(ExchangeReply reply) {
      events.add(new Event(this, reply, Status.OK));
    }

    @Override
    public void onError(Throwable error) {
      events.add(new Event(this, null, Status.fromThrowable(error)));
    }

    @Override
    public void onCompleted() {
      events.add(new Event(this, null, Status.OK));
    }
  }

  /** The download has ended without a source. Its pieces remain valid. */
  static final class NoSourceException extends IOException {
    NoSourceException(String message) {
      super(message);
    }
  }
}
