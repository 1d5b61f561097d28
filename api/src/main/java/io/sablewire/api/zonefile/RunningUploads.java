package io.sablewire.api.zonefile;

import io.sablewire.api.http.ApiException;
import io.sablewire.api.write.ZoneTarget;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/**
 * This node's import requests. An aborted upload ends its job asynchronously, so the zone's next
 * upload waits for that instead of being refused. Thread-safe.
 */
final class RunningUploads {
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  private final Set<Registration> registrations = ConcurrentHashMap.newKeySet();

  /** Is closed once its request has left the job. */
  final class Registration implements AutoCloseable {
    private final ZoneTarget target;
    private final CountDownLatch closed = new CountDownLatch(1);

    private Registration(ZoneTarget target) {
      this.target = target;
    }

    /** Waits for the zone's abandoned uploads, and throws if this one is abandoned. */
    void awaitAbandonedUploads() throws InterruptedException {
      long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
      for (Registration other : registrations) {
        checkNotAbandoned(target);
        if (other != this
            && other.target.zoneId() == target.zoneId()
            && other.target.isAbandoned().getAsBoolean()) {
          var _ = other.closed.await(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        }
      }
    }

    @Override
    public void close() {
      registrations.remove(this);
      closed.countDown();
    }
  }

  Registration registerUpload(ZoneTarget target) {
    Registration registration = new Registration(target);
    registrations.add(registration);
    return registration;
  }

  static void checkNotAbandoned(ZoneTarget target) {
    if (target.isAbandoned().getAsBoolean()) {
      throw new ApiException(400, "The client closed the connection during the import");
    }
  }
}
