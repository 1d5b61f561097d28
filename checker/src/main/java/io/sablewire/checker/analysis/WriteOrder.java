package io.sablewire.checker.analysis;

import static io.sablewire.checker.history.Promise.DURABLE;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.sablewire.checker.history.Event.ChangeRow;
import io.sablewire.checker.history.Event.DatabaseRead;
import io.sablewire.checker.history.Event.EdgeRead;
import io.sablewire.checker.history.Event.Outcome;
import io.sablewire.checker.history.Event.Write;
import io.sablewire.checker.history.Operation.ImportZone;
import io.sablewire.checker.history.Promise;
import io.sablewire.checker.model.DomainModel;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;

/**
 * Assigns one write to each version of a domain. Replies name most versions. Each other version
 * must belong to a distinct attempt with an unknown outcome. The {@code changes} row suggests which
 * one; it need not be trusted, because every read must then agree with the resulting order.
 */
final class WriteOrder {
  private WriteOrder() {}

  /** Returns empty, after reporting a violation, if no order explains the replies. */
  static Optional<DomainModel> buildModel(DomainEvents events, DatabaseRead database) {
    Map<Long, Write> savedWrites = new HashMap<>();
    ListMultimap<String, Write> unknownWrites = ArrayListMultimap.create();
    for (Write write : events.selectEvents(Write.class).toList()) {
      if (write.outcome() == Outcome.UNKNOWN) {
        unknownWrites.put(write.operation().computeSignature(), write);
      } else if (write.outcome() == Outcome.SAVED) {
        Write duplicate = savedWrites.put(write.version(), write);
        if (duplicate != null || write.version() > database.version()) {
          events.reportViolation(
              DURABLE,
              "lost a saved write: databaseVersion=%d, write=%s, writeWithSameVersion=%s"
                  .formatted(database.version(), write, duplicate));
          return Optional.empty();
        }
      }
    }
    Map<Long, ChangeRow> rows = new HashMap<>();
    events.selectEvents(ChangeRow.class).forEach(row -> rows.put(row.version(), row));

    long[] observationTimes = findObservationTimes(events, (int) database.version());
    DomainModel model = new DomainModel(events.domain());
    long latestStart = 0;
    for (long version = 1; version <= database.version(); version++) {
      Write write = savedWrites.get(version);
      ChangeRow row = rows.get(version);
      if (write == null && row != null) {
        long deadline = observationTimes[(int) version];
        write = removeAttempt(unknownWrites.get(row.signature()), row, deadline).orElse(null);
      }
      if (write == null) {
        events.reportViolation(
            DURABLE,
            "no saved or unknown write explains version=%d, row=%s".formatted(version, row));
        return Optional.empty();
      }
      if (write.end() < latestStart) {
        events.reportViolation(DURABLE, "a lower version was sent after the reply to " + write);
      }
      latestStart = Math.max(latestStart, write.start());
      try {
        model.applyWrite(write);
      } catch (IllegalStateException e) {
        events.reportViolation(Promise.ZONE_ID, e.getMessage() + " in " + write);
        return Optional.empty();
      }
    }
    return Optional.of(model);
  }

  /** Returns, for each version, when a reply or a read first showed it or a later one. */
  private static long[] findObservationTimes(DomainEvents events, int lastVersion) {
    long[] times = new long[lastVersion + 1];
    Arrays.fill(times, Long.MAX_VALUE);
    BiConsumer<Long, Long> addObservation =
        (version, time) -> {
          int index = Math.clamp(version, 0, lastVersion);
          times[index] = Math.min(times[index], time);
        };
    events
        .selectEvents(Write.class)
        .forEach(write -> addObservation.accept(write.version(), write.end()));
    events
        .selectEvents(EdgeRead.class)
        .forEach(read -> addObservation.accept(read.version(), read.end()));
    for (int version = lastVersion - 1; version > 0; version--) {
      times[version] = Math.min(times[version], times[version + 1]);
    }
    return times;
  }

  /** Takes the last attempt before {@code deadline}. Recent ones of a signature are identical. */
  private static Optional<Write> removeAttempt(List<Write> attempts, ChangeRow row, long deadline) {
    Optional<Write> latest =
        attempts.stream()
            .filter(attempt -> attempt.start() < deadline)
            .max(Comparator.comparingLong(Write::start));
    latest.ifPresent(attempts::remove);
    long firstStart =
        attempts.stream()
            .filter(
                other ->
                    latest.filter(last -> last.operation().equals(other.operation())).isPresent())
            .mapToLong(Write::start)
            .min()
            .orElse(Long.MAX_VALUE);
    return latest.map(
        attempt ->
            new Write(
                attempt.domain(),
                Math.min(firstStart, attempt.start()),
                Long.MAX_VALUE,
                attempt.operation() instanceof ImportZone upload
                    ? upload.withStartVersion(row.startVersion())
                    : attempt.operation(),
                attempt.outcome(),
                row.version(),
                row.zoneId(),
                attempt.detail()));
  }
}
