package io.sablewire.api.zonefile;

import com.google.common.util.concurrent.Striped;
import io.sablewire.api.auth.Principal;
import io.sablewire.api.http.ApiException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Bounds the running transfers of one kind. One account gets at most half of the slots. */
public final class TransferSlots {
  private static final Duration QUEUE_TIMEOUT = Duration.ofSeconds(20);
  private static final int ACCOUNT_STRIPE_COUNT = 1 << 16;

  private final String kind;
  private final Semaphore slots;
  private final Striped<Semaphore> accountSlots;

  public TransferSlots(String kind, int slotCount) {
    this.kind = kind;
    slots = new Semaphore(slotCount, true);
    accountSlots = Striped.lazyWeakSemaphore(ACCOUNT_STRIPE_COUNT, Math.max(1, slotCount / 2));
  }

  /** Waits for a slot and runs {@code transfer}, or answers 429. */
  public <T> T runTransfer(Principal principal, Callable<T> transfer) throws Exception {
    String account = principal.account();
    return account == null
        ? callWithPermit(slots, transfer)
        : callWithPermit(accountSlots.get(account), () -> callWithPermit(slots, transfer));
  }

  private <T> T callWithPermit(Semaphore semaphore, Callable<T> task) throws Exception {
    if (!semaphore.tryAcquire(QUEUE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
      throw new ApiException(429, "Too many %ss are in progress; retry later".formatted(kind));
    }
    try {
      return task.call();
    } finally {
      semaphore.release();
    }
  }
}
