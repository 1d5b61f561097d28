package io.sablewire.api.zonefile;

import com.google.common.util.concurrent.Striped;
import io.sablewire.api.auth.CredentialCheck;
import io.sablewire.api.auth.Principal;
import io.sablewire.api.http.ApiException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Bounds the running transfers of one kind. One account gets at most half of the slots. */
public final class TransferSlots {
  private static final Duration DEFAULT_QUEUE_TIMEOUT = Duration.ofSeconds(20);
  private static final int ACCOUNT_STRIPE_COUNT = 1 << 16;

  private final String kind;
  private final Duration queueTimeout;
  private final Semaphore slots;
  private final Striped<Semaphore> accountSlots;

  public TransferSlots(String kind, int slotCount) {
    this(kind, slotCount, DEFAULT_QUEUE_TIMEOUT);
  }

  public TransferSlots(String kind, int slotCount, Duration queueTimeout) {
    this.kind = kind;
    this.queueTimeout = queueTimeout;
    slots = new Semaphore(slotCount, true);
    accountSlots = Striped.lazyWeakSemaphore(ACCOUNT_STRIPE_COUNT, Math.max(1, slotCount / 2));
  }

  /** Waits for a slot and runs {@code transfer}, or answers 429. */
  public <T> T runTransfer(Principal principal, Callable<T> transfer) throws Exception {
    return runTransfer(principal.account(), principal.credential(), transfer);
  }

  /** Checks {@code credential} after the wait, during which it may have been revoked. */
  public <T> T runTransfer(
      @Nullable String account, CredentialCheck credential, Callable<T> transfer) throws Exception {
    try (Slot slot = createSlot(account)) {
      slot.acquire();
      credential.requireValidState();
      return transfer.call();
    }
  }

  /** Returns a slot that is not yet acquired. {@code account} is null for the operator. */
  Slot createSlot(@Nullable String account) {
    return new Slot(account == null ? List.of(slots) : List.of(accountSlots.get(account), slots));
  }

  /** A slot that its transfer can give up while it only waits. Not thread-safe. */
  final class Slot implements AutoCloseable {
    private final List<Semaphore> semaphores;
    private int acquiredCount;

    private Slot(List<Semaphore> semaphores) {
      this.semaphores = semaphores;
    }

    /** Waits for the slot unless it is held, or answers 429. */
    void acquire() throws InterruptedException {
      for (; acquiredCount < semaphores.size(); acquiredCount++) {
        Semaphore semaphore = semaphores.get(acquiredCount);
        if (!semaphore.tryAcquire(queueTimeout.toMillis(), TimeUnit.MILLISECONDS)) {
          throw new ApiException(429, "Too many %ss are in progress; retry later".formatted(kind));
        }
      }
    }

    void release() {
      while (acquiredCount > 0) {
        semaphores.get(--acquiredCount).release();
      }
    }

    @Override
    public void close() {
      release();
    }
  }
}
