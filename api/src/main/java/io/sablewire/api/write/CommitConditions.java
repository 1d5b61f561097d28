package io.sablewire.api.write;

import com.google.common.util.concurrent.Uninterruptibles;
import io.sablewire.api.auth.CredentialCheck;
import io.sablewire.api.write.WriteException.Reason;
import io.sablewire.zonedb.write.WorkingSet;
import java.sql.SQLException;
import java.sql.SQLTransientException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The credentials and deadlines that must still hold when a write commits. */
final class CommitConditions {
  private static final long MAX_LOOKUP_WAIT_NANOS = Duration.ofMillis(500).toNanos();

  /** A write this close to its deadline is refused, so that it cannot abort its whole batch. */
  private static final long DEADLINE_MARGIN_MILLIS = 250;

  private CommitConditions() {}

  /** Fails the writes whose credential has become invalid, and returns those without a result. */
  static Set<PendingWrite> enforceCredentials(List<PendingWrite> writes) {
    Set<PendingWrite> unverified = new HashSet<>();
    for (PendingWrite write : writes) {
      switch (write.request.guard().credential().getState()) {
        case VALID -> {}
        case INVALID ->
            write.refuse(Reason.UNAUTHENTICATED, "The credential has expired or been revoked");
        case SUSPENDED -> write.refuse(Reason.FORBIDDEN, "The account is suspended");
        case UNKNOWN -> unverified.add(write);
      }
    }
    return unverified;
  }

  /**
   * Aborts a slow transaction unless its credentials are still valid. Its retry then refuses them.
   */
  static void recheckCredentials(List<PendingWrite> writes) throws SQLException {
    long startNanos = System.nanoTime();
    for (PendingWrite write : writes) {
      CredentialCheck credential = write.request.guard().credential();
      for (CredentialCheck.State state = credential.getState();
          state != CredentialCheck.State.VALID;
          state = credential.getState()) {
        if (state != CredentialCheck.State.UNKNOWN
            || System.nanoTime() - startNanos > MAX_LOOKUP_WAIT_NANOS) {
          throw new SQLTransientException(
              "A credential has state=" + state + " after the validation");
        }
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(2));
      }
    }
  }

  /**
   * Fails the writes whose deadline is too close, and returns the earliest deadline of the others.
   * This node's clock is read after the database's, so a pause shortens a deadline.
   */
  static long enforceDeadlines(
      List<PendingWrite> writes, WorkingSet rows, Duration requestTimeout) {
    long nowNanos = System.nanoTime();
    long earliestDeadline = rows.getLockEpochMillis() + requestTimeout.toMillis();
    for (PendingWrite write : writes) {
      long remainingMillis = requestTimeout.minusNanos(nowNanos - write.arrivalNanos).toMillis();
      long deadline =
          Math.min(
              rows.getLockEpochMillis() + remainingMillis,
              write.request.guard().deadlineEpochMillis());
      if (deadline - rows.getLockEpochMillis() < DEADLINE_MARGIN_MILLIS) {
        write.refuse(
            Reason.UNAVAILABLE,
            "The write could not commit before deadline=%s; the database's time is %s"
                .formatted(
                    Instant.ofEpochMilli(deadline),
                    Instant.ofEpochMilli(rows.getLockEpochMillis())));
      } else {
        earliestDeadline = Math.min(earliestDeadline, deadline);
      }
    }
    return earliestDeadline;
  }
}
