package io.sablewire.checker.workload;

import io.sablewire.checker.client.Clients;
import io.sablewire.checker.client.HttpCaller;
import io.sablewire.checker.history.Event.Count;
import io.sablewire.checker.history.History;
import io.sablewire.checker.history.Operation;
import io.sablewire.checker.history.Promise;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.random.RandomGenerator;

/**
 * Acts as a network that delivers requests late: copies of saved writes, and writes whose deadline
 * has passed. None is recorded as a write, so any effect is also a version that no write explains.
 */
final class LateRequests {
  private static final int SLOT_COUNT = 16;

  /** Exceeds any clock error of the database that a fault run injects. */
  private static final Duration DEADLINE_AGE = Duration.ofDays(1);

  record SavedWrite(Domain domain, Operation operation, UUID idempotencyKey, long version) {}

  private final Clients clients;
  private final AtomicReferenceArray<SavedWrite> savedWrites =
      new AtomicReferenceArray<>(SLOT_COUNT);

  LateRequests(Clients clients) {
    this.clients = clients;
  }

  /** Each slot is replaced half as often as the previous, so the copies are of all ages. */
  void sampleWrite(SavedWrite write) {
    int index = Integer.numberOfTrailingZeros(ThreadLocalRandom.current().nextInt());
    savedWrites.set(Math.min(index, SLOT_COUNT - 1), write);
  }

  void repeatRandomWrite(RandomGenerator random) throws InterruptedException {
    SavedWrite write = savedWrites.get(random.nextInt(SLOT_COUNT));
    if (write == null) {
      return;
    }
    try {
      checkCopy(
          write,
          clients
              .api()
              .sendOperation(write.domain().name, write.operation(), write.idempotencyKey()));
    } catch (IOException e) {
      // The API may be unavailable.
    }
  }

  /** {@code response} is the reply to a copy of {@code write}. */
  void checkCopy(SavedWrite write, HttpCaller.Response response) throws IOException {
    int status = response.statusCode();
    if (status >= 500 || status == 429 || status == 408) {
      return;
    }
    clients.history().appendEvent(new Count("request_copies", 1));
    if (status >= 300
        || History.JSON.readTree(response.body()).path("version").asLong() != write.version()) {
      clients
          .history()
          .appendViolation(
              Promise.IDEMPOTENT,
              "domain=%s: a copy of version=%d got %d %s, operation=%s"
                  .formatted(
                      write.domain().name,
                      write.version(),
                      status,
                      response.body(),
                      write.operation()));
    }
  }

  void sendExpiredWrite(Domain domain, Operation operation) throws InterruptedException {
    String deadline = Long.toString(Instant.now().minus(DEADLINE_AGE).toEpochMilli());
    try {
      HttpCaller.Response response =
          clients
              .api()
              .sendOperation(domain.name, operation, Map.of("Sablewire-Deadline", deadline));
      clients.history().appendEvent(new Count("expired_requests", 1));
      if (response.statusCode() < 300) {
        clients
            .history()
            .appendViolation(
                Promise.DEADLINE,
                "domain=%s: saved after deadline=%s: %s"
                    .formatted(domain.name, deadline, response.body()));
      }
    } catch (IOException e) {
      // The API may be unavailable.
    }
  }
}
