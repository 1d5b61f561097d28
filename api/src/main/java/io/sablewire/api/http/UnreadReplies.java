package io.sablewire.api.http;

import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The large replies that have not left the node. An account without one gets memory for its next at
 * the expense of the slow readers of other accounts. Thread-safe.
 */
final class UnreadReplies {
  /** A younger reply is never dropped, because its client may be reading at full speed. */
  private static final Duration MIN_DROP_AGE = Duration.ofSeconds(5);

  /** One reply's part of the quota. */
  static final class Reservation {
    private final String account;
    private final long byteCount;
    private final Runnable dropReply;
    private final long startNanos = System.nanoTime();

    private Reservation(String account, long byteCount, Runnable dropReply) {
      this.account = account;
      this.byteCount = byteCount;
      this.dropReply = dropReply;
    }
  }

  private final SharedQuota quota;

  // Oldest first.
  private final Set<Reservation> reservations = new LinkedHashSet<>();

  UnreadReplies(SharedQuota quota) {
    this.quota = quota;
  }

  /** A reply above an account's share takes all of it. {@code dropReply} must not block. */
  synchronized @Nullable Reservation tryReserve(
      String account, long byteCount, Runnable dropReply) {
    long chargedBytes = Math.min(byteCount, quota.getAccountShare());
    while (!quota.tryAcquire(account, chargedBytes)) {
      Optional<Reservation> stalled =
          quota.getUsage(account) > 0 ? Optional.empty() : findStalled();
      if (stalled.isEmpty()) {
        return null;
      }
      release(stalled.get());
      stalled.get().dropReply.run();
    }
    Reservation reservation = new Reservation(account, chargedBytes, dropReply);
    reservations.add(reservation);
    return reservation;
  }

  /** Returns the oldest droppable reply of the account that holds most. */
  private Optional<Reservation> findStalled() {
    long nowNanos = System.nanoTime();
    return reservations.stream()
        .takeWhile(reply -> nowNanos - reply.startNanos >= MIN_DROP_AGE.toNanos())
        .max(Comparator.comparingLong(reply -> quota.getUsage(reply.account)));
  }

  /** Does nothing for a reply that was dropped. */
  synchronized void release(Reservation reservation) {
    if (reservations.remove(reservation)) {
      quota.release(reservation.account, reservation.byteCount);
    }
  }
}
