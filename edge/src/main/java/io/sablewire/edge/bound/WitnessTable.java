package io.sablewire.edge.bound;

import com.google.common.base.Ticker;
import io.sablewire.store.proto.StoreRpc.AppliedPosition;
import io.sablewire.store.proto.WitnessRpc.WitnessReply;
import io.sablewire.store.proto.WitnessRpc.WitnessRequest;
import io.sablewire.store.proto.WitnessRpc.WitnessTicket;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The bounds that this process holds as a witness of other nodes. They are never stored, because an
 * old disk would bring back a revoked one. Thread-safe.
 */
final class WitnessTable {
  /** A bound expires this long after its ticket was issued. A reboot must take less. */
  static final Duration LEASE_DURATION = Duration.ofMinutes(5);

  static final int MAX_KEY_COUNT = 50_000;

  /** {@code bound} is null after a revocation. Only a ticket after {@code nanos} replaces it. */
  private record Entry(@Nullable AppliedPosition bound, long nanos) {}

  private final long processId;
  private final Ticker ticker;
  private final Map<String, Entry> entries = new HashMap<>();
  private Entry absentEntry;
  private long lastNanos;

  /** {@code processId} must differ for each start of the process. */
  WitnessTable(long processId, Ticker ticker) {
    this.processId = processId;
    this.ticker = ticker;
    lastNanos = ticker.read();
    absentEntry = new Entry(null, lastNanos);
  }

  synchronized WitnessReply handleRequest(WitnessRequest request) {
    if (entries.size() >= MAX_KEY_COUNT) {
      // This is equivalent to a restart.
      entries.clear();
      absentEntry = new Entry(null, advanceClock());
    }
    String key = request.getKey();
    WitnessTicket ticket = request.getTicket();
    if (request.getRevokes()) {
      entries.put(key, new Entry(null, advanceClock()));
    } else if (request.hasBound()
        && ticket.getProcessId() == processId
        && ticket.getNanos() - entries.getOrDefault(key, absentEntry).nanos() > 0) {
      entries.put(key, new Entry(request.getBound(), ticket.getNanos()));
    }
    long nowNanos = advanceClock();
    WitnessReply.Builder reply =
        WitnessReply.newBuilder()
            .setTicket(WitnessTicket.newBuilder().setProcessId(processId).setNanos(nowNanos));
    Entry entry = entries.getOrDefault(key, absentEntry);
    if (entry.bound() != null && nowNanos - entry.nanos() < LEASE_DURATION.toNanos()) {
      reply.setBound(entry.bound());
    }
    return reply.build();
  }

  /** Returns the current time, made strictly increasing. */
  private long advanceClock() {
    lastNanos += Math.max(1, ticker.read() - lastNanos);
    return lastNanos;
  }
}
