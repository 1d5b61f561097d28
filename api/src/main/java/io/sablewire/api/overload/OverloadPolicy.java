package io.sablewire.api.overload;

import static io.sablewire.runtime.Counters.registerCounter;

import com.google.common.base.Ticker;
import io.netty.channel.Channel;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.sablewire.core.model.Labels;
import io.vertx.core.Context;
import io.vertx.core.Vertx;
import java.net.InetAddress;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Decides what an overloaded API node refuses. The rule is the same at each {@link Bottleneck}: a
 * delay is overload only if it outlasts a burst or a failover, and then the heaviest senders are
 * refused first. Callers ask and report progress, and hold no such rule themselves. Thread-safe.
 * See journal/overload.md.
 */
public final class OverloadPolicy {
  /** The memory of the admitted writes of all shards. */
  public static final long MAX_WRITE_BYTES = Runtime.getRuntime().maxMemory() / 3;

  /** The receive queue of a one-second burst drains sooner. */
  private static final long DATAGRAM_OVERLOAD_NANOS = Duration.ofMillis(1500).toNanos();

  /** The queues on a change's path, in order. Each is invisible to the checks after it. */
  private enum Bottleneck {
    HANDSHAKES,
    REQUESTS,
    DATAGRAMS,
    BUILDERS,
    DATABASE
  }

  /** Receives the outcome of admitted work, exactly once. */
  @FunctionalInterface
  public interface Completion {
    void reportOutcome(boolean isSuccess);
  }

  private final Ticker ticker;
  private final Counter refusals;
  private final HandshakeShedder handshakes;
  private final BacklogLimiter backlog;

  // Each shard admits separately, so that one that is down cannot fill the others' capacity.
  private final Map<Integer, AdmissionControl> admissionsByShard = new ConcurrentHashMap<>();
  private final AtomicLong writeBytes = new AtomicLong();

  @SuppressWarnings("ThreadLocalUsage") // Each policy has its own state on each event loop.
  private final ThreadLocal<LoadShedder> requestShedders =
      ThreadLocal.withInitial(this::createRequestShedder);

  @SuppressWarnings("ThreadLocalUsage") // Each policy has its own state for each socket's thread.
  private final ThreadLocal<SenderFilter<InetAddress>> datagramFilters;

  public OverloadPolicy(Ticker ticker, PrometheusRegistry metrics) {
    this.ticker = ticker;
    handshakes = new HandshakeShedder(ticker, () -> countRefusal(Bottleneck.HANDSHAKES, true));
    backlog = new BacklogLimiter(ticker);
    datagramFilters = ThreadLocal.withInitial(() -> new SenderFilter<>(ticker.read()));
    refusals =
        registerCounter(
            metrics,
            "sablewire_overload_refusals_total",
            "Connections, requests and writes that were refused, by the overloaded stage",
            "bottleneck");
    for (Bottleneck bottleneck : Bottleneck.values()) {
      refusals.initLabelValues(Labels.getLabel(bottleneck));
    }
    GaugeWithCallback.builder()
        .name("sablewire_write_pending_bytes")
        .help("Memory of admitted writes")
        .callback(callback -> callback.call(writeBytes.doubleValue()))
        .register(metrics);
    GaugeWithCallback.builder()
        .name("sablewire_write_backlog_events")
        .help("Estimated events that this node has saved and no root edge node has applied")
        .callback(callback -> callback.call(backlog.getEventCount()))
        .register(metrics);
  }

  /** Decides before the TLS handshake. Must be called on the event loop of {@code channel}. */
  public boolean shouldRefuseConnection(Channel channel) {
    return countRefusal(Bottleneck.HANDSHAKES, handshakes.shouldRefuse(channel));
  }

  /** Decides before the body is parsed. Must be called on the request's event loop. */
  public boolean shouldRefuseRequest(@Nullable String account) {
    return countRefusal(
        Bottleneck.REQUESTS,
        requestShedders.get().shouldRefuse(account == null ? Flow.OPERATOR : account));
  }

  /**
   * Decides before parsing, on the socket's thread, whose queue has lagged for {@code lagNanos}.
   */
  public boolean shouldRefuseDatagram(InetAddress source, long lagNanos) {
    SenderFilter<InetAddress> filter = datagramFilters.get();
    long nowNanos = ticker.read();
    if (lagNanos > DATAGRAM_OVERLOAD_NANOS) {
      filter.recordOverload(nowNanos);
    }
    return countRefusal(Bottleneck.DATAGRAMS, filter.shouldRefuse(source, lagNanos, nowNanos));
  }

  /** Returns true if the edge store lags behind the saved changes and {@code flow} is a cause. */
  public boolean shouldRefuseChange(Flow flow) {
    return countRefusal(Bottleneck.BUILDERS, !backlog.isAdmitted(flow.account()));
  }

  public void recordSavedChange(Flow flow, int eventCount) {
    backlog.recordSaved(flow.account(), eventCount);
  }

  /**
   * Lets one sampled change stand for those that were saved since the last sample. The caller
   * reports whether the edge store applied it.
   */
  public Completion startBacklogSample() {
    BacklogLimiter.Group group = backlog.closeGroup();
    return isApplied -> backlog.releaseGroup(group, isApplied);
  }

  /**
   * Reserves {@code cost} until the caller reports whether the write was saved. Returns null if
   * {@code flow} has used its share.
   *
   * @param capacity the shard's limit, which is the same in every call
   */
  public @Nullable Completion tryAdmitWrite(int shardIndex, Cost capacity, Flow flow, Cost cost) {
    AdmissionControl admission =
        admissionsByShard.computeIfAbsent(shardIndex, _ -> new AdmissionControl(capacity, ticker));
    if (countRefusal(
        Bottleneck.DATABASE,
        writeBytes.get() > MAX_WRITE_BYTES || !admission.tryAcquire(flow, cost))) {
      return null;
    }
    long startNanos = ticker.read();
    writeBytes.addAndGet(cost.byteCount());
    return isSaved -> {
      admission.release(flow, cost, startNanos, isSaved);
      writeBytes.addAndGet(-cost.byteCount());
    };
  }

  public boolean hasWritesInProgress() {
    return writeBytes.get() > 0;
  }

  private boolean countRefusal(Bottleneck bottleneck, boolean isRefused) {
    if (isRefused) {
      refusals.labelValues(Labels.getLabel(bottleneck)).inc();
    }
    return isRefused;
  }

  private LoadShedder createRequestShedder() {
    Context eventLoop = Vertx.currentContext();
    return new LoadShedder(task -> eventLoop.runOnContext(_ -> task.run()), ticker);
  }
}
