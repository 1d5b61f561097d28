package io.sablewire.checker.workload;

import com.fasterxml.jackson.databind.JsonNode;
import io.sablewire.checker.client.Clients;
import io.sablewire.checker.client.DatabaseClient;
import io.sablewire.checker.client.HttpCaller;
import io.sablewire.checker.client.Retries;
import io.sablewire.checker.history.Event.KeptEditCount;
import io.sablewire.checker.history.Event.Outcome;
import io.sablewire.checker.history.Event.Write;
import io.sablewire.checker.history.History;
import io.sablewire.checker.history.Operation;
import io.sablewire.checker.history.Operation.CreateZone;
import io.sablewire.checker.history.Operation.DeleteZone;
import io.sablewire.checker.history.Operation.ImportZone;
import io.sablewire.checker.history.Operation.RollBackZone;
import io.sablewire.checker.history.Operation.Route;
import io.sablewire.checker.history.Operation.UpdateSettings;
import io.sablewire.checker.workload.LateRequests.SavedWrite;
import java.io.IOException;
import java.net.ConnectException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.hc.client5.http.ConnectTimeoutException;
import org.jspecify.annotations.Nullable;

/** A client that repeats each write until its outcome is known, and records every attempt. */
final class Writer {
  private static final int MAX_SQL_CONNECTIONS = 4;
  private static final String SQL_STATE_NO_ZONE = "P0002";

  /** {@code isFinal} is false if the write should be repeated. */
  private record Reply(
      Outcome outcome,
      boolean isFinal,
      long version,
      long zoneId,
      String detail,
      @Nullable Long startVersion) {
    static Reply createFailure(Outcome outcome, boolean isFinal, Object detail) {
      return new Reply(outcome, isFinal, 0, 0, detail.toString(), null);
    }
  }

  private record Attempt(long start, long end, boolean hasKey, Reply reply) {}

  private final Clients clients;
  private final Semaphore sqlConnections = new Semaphore(MAX_SQL_CONNECTIONS);
  private final AtomicLong lastUnknownTime;
  private final LateRequests lateRequests;

  /** {@code lastUnknownTime} receives the end of each attempt whose outcome is unknown. */
  Writer(Clients clients, AtomicLong lastUnknownTime, LateRequests lateRequests) {
    this.lateRequests = lateRequests;
    this.lastUnknownTime = lastUnknownTime;
    this.clients = clients;
  }

  /**
   * Returns the saved version, or empty if the write was refused or skipped.
   *
   * @throws IOException if the cluster did not recover in time
   */
  OptionalLong submitWrite(Domain domain, Operation operation)
      throws IOException, InterruptedException {
    return submitWrite(domain, operation, UUID.randomUUID(), Long.MAX_VALUE);
  }

  /** Sends a copy of {@code edit} at the same time. Its zone must never be deleted. */
  void submitEditTwice(Domain domain, Operation edit) throws IOException, InterruptedException {
    UUID idempotencyKey = UUID.randomUUID();
    long start = History.readClock();
    FutureTask<HttpCaller.Response> copy =
        new FutureTask<>(() -> clients.api().sendOperation(domain.name, edit, idempotencyKey));
    Thread.startVirtualThread(copy);
    long version = submitWrite(domain, edit, idempotencyKey, start).orElseThrow();
    try {
      lateRequests.checkCopy(new SavedWrite(domain, edit, idempotencyKey, version), copy.get());
    } catch (ExecutionException e) {
      // The API may be unavailable.
    }
  }

  /** {@code copyStart} is when another sender began to use the key, or {@code Long.MAX_VALUE}. */
  private OptionalLong submitWrite(
      Domain domain, Operation operation, UUID idempotencyKey, long copyStart)
      throws IOException, InterruptedException {
    if (!domain.tryReserve(operation, History.readClock())) {
      return OptionalLong.empty();
    }

    List<Attempt> attempts = new ArrayList<>();
    Reply reply;
    try {
      reply =
          Retries.callUntilSuccess(
              () -> {
                attempts.add(sendAttempt(domain, operation, idempotencyKey));
                Reply attempt = attempts.getLast().reply();
                if (!attempt.isFinal()) {
                  throw new IOException(operation + ": " + attempt.detail());
                }
                return attempt;
              });
    } finally {
      recordAttempts(domain, operation, attempts, copyStart);
    }
    if (reply.outcome() == Outcome.SAVED
        && (operation instanceof ImportZone || operation instanceof RollBackZone)) {
      domain.lastImportVersion = reply.version();
      domain.lastImport = operation instanceof ImportZone upload ? upload : null;
    }
    if (reply.outcome() == Outcome.SAVED && attempts.getLast().hasKey()) {
      lateRequests.sampleWrite(new SavedWrite(domain, operation, idempotencyKey, reply.version()));
    }
    domain.releaseReservation(
        operation,
        History.readClock(),
        attempts.stream()
            .anyMatch(
                attempt ->
                    attempt.reply().outcome() == Outcome.UNKNOWN
                        && !(attempt.hasKey() && isKeySaved(attempts))));
    if (operation instanceof DeleteZone delete) {
      domain.zoneIds.remove(delete.zoneId());
    } else if (operation instanceof CreateZone && reply.outcome() == Outcome.SAVED) {
      domain.zoneIds.add(reply.zoneId());
    } else if (operation instanceof CreateZone) {
      Retries.callUntilSuccess(() -> clients.api().listZones(domain.name))
          .forEach(zone -> domain.zoneIds.add(zone.required("id").asLong()));
    }
    return reply.outcome() == Outcome.SAVED
        ? OptionalLong.of(reply.version())
        : OptionalLong.empty();
  }

  private Attempt sendAttempt(Domain domain, Operation operation, UUID idempotencyKey)
      throws InterruptedException {
    long start = History.readClock();
    boolean hasKey = false;
    Reply reply;
    if (operation instanceof UpdateSettings update
        && update.route() != Route.HTTP
        && sqlConnections.tryAcquire()) {
      try {
        reply = sendSql(domain, update);
      } finally {
        sqlConnections.release();
      }
    } else {
      hasKey = true;
      reply = sendHttp(domain, operation, idempotencyKey);
    }
    if (reply.outcome() == Outcome.SAVED) {
      domain.savedVersions.add(reply.version());
    } else if (reply.outcome() == Outcome.UNKNOWN) {
      lastUnknownTime.set(History.readClock());
    }
    return new Attempt(start, History.readClock(), hasKey, reply);
  }

  /**
   * Records the attempts that share a saved write's key as that one write, which began with the
   * first of them. A second effect of theirs is then a version that no write explains.
   */
  private void recordAttempts(
      Domain domain, Operation operation, List<Attempt> attempts, long copyStart) {
    boolean isKeySaved = isKeySaved(attempts);
    long firstStart = copyStart;
    for (Attempt attempt : attempts) {
      Reply reply = attempt.reply();
      Outcome outcome = reply.outcome();
      if (isKeySaved && attempt.hasKey() && outcome == Outcome.UNKNOWN) {
        firstStart = Math.min(firstStart, attempt.start());
        outcome = Outcome.REFUSED;
      }
      clients
          .history()
          .appendEvent(
              new Write(
                  domain.name,
                  outcome == Outcome.SAVED
                      ? Math.min(firstStart, attempt.start())
                      : attempt.start(),
                  attempt.end(),
                  operation instanceof ImportZone upload
                      ? upload.withStartVersion(reply.startVersion())
                      : operation,
                  outcome,
                  reply.version(),
                  reply.zoneId(),
                  reply.detail()));
    }
  }

  private static boolean isKeySaved(List<Attempt> attempts) {
    return attempts.stream()
        .anyMatch(attempt -> attempt.hasKey() && attempt.reply().outcome() == Outcome.SAVED);
  }

  private Reply sendHttp(Domain domain, Operation operation, UUID idempotencyKey)
      throws InterruptedException {
    try {
      HttpCaller.Response response =
          clients.api().sendOperation(domain.name, operation, idempotencyKey);
      int status = response.statusCode();
      if (status < 300) {
        JsonNode body = History.JSON.readTree(response.body());
        if (operation instanceof ImportZone) {
          clients
              .history()
              .appendEvent(
                  new KeptEditCount(
                      domain.name,
                      body.required("version").asLong(),
                      body.required("kept_edit_count").asLong()));
        }
        return new Reply(
            Outcome.SAVED,
            true,
            body.required("version").asLong(),
            body.path("id").asLong(),
            "",
            body.has("start_version") ? body.get("start_version").asLong() : null);
      }
      if (status < 500 && status != 404 && status != 409 && status != 429 && status != 408) {
        throw new IllegalStateException(operation + " is valid, but got " + response.body());
      }
      return Reply.createFailure(
          status < 500 ? Outcome.REFUSED : Outcome.UNKNOWN,
          status == 404 || status == 409,
          response.body());
    } catch (ConnectException | ConnectTimeoutException e) {
      return Reply.createFailure(Outcome.REFUSED, false, e);
    } catch (IOException e) {
      return Reply.createFailure(Outcome.UNKNOWN, false, e);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The outbox must deliver an event that is lost.
  private Reply sendSql(Domain domain, UpdateSettings update) {
    try {
      String patch = History.JSON.writeValueAsString(update.settings());
      String event = clients.database().updateSettings(update.zoneId(), patch);
      if (update.route() == Route.SQL_AND_KAFKA) {
        clients.log().publishEvent(domain.name, event);
      }
      return new Reply(
          Outcome.SAVED,
          true,
          History.JSON.readTree(event).required("version").asLong(),
          0,
          "sql",
          null);
    } catch (SQLException e) {
      boolean isMissing = SQL_STATE_NO_ZONE.equals(e.getSQLState());
      boolean isRefused =
          isMissing || DatabaseClient.SQL_STATE_PARTITION_MOVED.equals(e.getSQLState());
      return Reply.createFailure(isRefused ? Outcome.REFUSED : Outcome.UNKNOWN, isMissing, e);
    } catch (IOException e) {
      return Reply.createFailure(Outcome.UNKNOWN, false, e);
    }
  }
}
