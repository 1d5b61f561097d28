package io.sablewire.api.overload;

import static io.sablewire.runtime.Counters.registerCounter;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Ticker;
import io.netty.channel.Channel;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.sablewire.core.model.Charge;
import io.sablewire.core.model.Labels;
import io.sablewire.core.queue.Weights;
import io.vertx.core.Context;
import io.vertx.core.Vertx;
import java.net.InetAddress;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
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

  private static final Cost QUEUE_CAPACITY = new Cost(150_000, MAX_WRITE_BYTES);
  private static final int MAX_CACHED_ZONES = 50_000;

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
  // The zones that the operator has written to recently.
  private final Cache<Long, String> accountsByZoneId =
      Caffeine.newBuilder().maximumSize(MAX_CACHED_ZONES).executor(Runnable::run).build();

  // Each shard admits separately, so that one that is down cannot fill the others' capacity.
  private final Map<Integer, AdmissionControl> admissionsByShard = new ConcurrentHashMap<>();
  private final Map<Integer, AdmissionControl> queueAdmissionsByShard = new ConcurrentHashMap<>();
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
        .name("sablewire_write_backlog_weight")
        .help(
            "Estimated keys, and units of 256 bytes, that this node has saved and no root has applied")
        .callback(callback -> callback.call(backlog.getWeight()))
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

  /**
   * Returns the account that pays for the writes of {@code flow}. For the operator, that is the
   * zone's account once this node has saved a change of the zone.
   */
  public String findPayingAccount(Flow flow) {
    return flow.account().equals(Flow.OPERATOR) && flow.target() instanceof Long zoneId
        ? Objects.requireNonNullElse(accountsByZoneId.getIfPresent(zoneId), Flow.OPERATOR)
        : flow.account();
  }

  /** Returns true if the edge store lags behind the saved changes and the account is a cause. */
  public boolean shouldRefuseChange(String payingAccount) {
    return countRefusal(Bottleneck.BUILDERS, !backlog.isAdmitted(payingAccount));
  }

  /**
   * Counts a saved change. It may stand for others as a sample, and always does if {@code
   * isSampled}. The caller then gets a completion, to report whether the edge store applied it.
   */
  public @Nullable Completion recordSavedChange(
      String payingAccount, long zoneId, Charge charge, boolean isSampled) {
    if (payingAccount.equals(Flow.OPERATOR)) {
      accountsByZoneId.put(zoneId, charge.account());
    }
    BacklogLimiter.Group group =
        backlog.recordSaved(payingAccount, Weights.weighCharge(charge), isSampled);
    return group == null ? null : isApplied -> backlog.releaseGroup(group, isApplied);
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
    return tryReserve(
        admission, MAX_WRITE_BYTES, new Flow(findPayingAccount(flow), flow.target()), cost);
  }

  /**
   * Like {@link #tryAdmitWrite}, for a write that waits in the {@link AccountWindows}. Such writes
   * leave half of the memory to the others.
   */
  public @Nullable Completion tryQueueWrite(int shardIndex, Flow payingFlow, Cost cost) {
    AdmissionControl admission =
        queueAdmissionsByShard.computeIfAbsent(
            shardIndex, _ -> new AdmissionControl(QUEUE_CAPACITY, ticker));
    return tryReserve(admission, MAX_WRITE_BYTES / 2, payingFlow, cost);
  }

  private @Nullable Completion tryReserve(
      AdmissionControl admission, long maxWriteBytes, Flow payingFlow, Cost cost) {
    if (countRefusal(
        Bottleneck.DATABASE,
        writeBytes.get() > maxWriteBytes || !admission.tryAcquire(payingFlow, cost))) {
      return null;
    }
    long startNanos = ticker.read();
    writeBytes.addAndGet(cost.byteCount());
    return isSaved -> {
      admission.release(payingFlow, cost, startNanos, isSaved);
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
