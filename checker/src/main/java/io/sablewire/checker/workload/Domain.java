package io.sablewire.checker.workload;

import io.sablewire.checker.history.Operation;
import io.sablewire.checker.history.Operation.EditRecords;
import io.sablewire.checker.history.Operation.ImportZone;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** What the clients believe about a domain. It guides the workload, not the analysis. */
final class Domain {
  /** After this time, an attempt with an unknown outcome is assumed not to take effect anymore. */
  private static final long AMBIGUITY_MICROS = 60_000_000;

  final String name;

  /** The names that are read. Edits write all of them, except in the giant. */
  final List<String> ownerNames;

  final Set<Long> zoneIds = ConcurrentHashMap.newKeySet();

  final Set<Long> savedVersions = ConcurrentHashMap.newKeySet();

  /** The highest sequence that the reader which moves between nodes has seen. */
  final AtomicLong readSequence = new AtomicLong();

  volatile long firstZoneId;

  /** The version of the last saved import or rollback; 0 if there is none. */
  volatile long lastImportVersion;

  /** The last saved import; null if there is none, or a rollback followed it. */
  volatile @Nullable ImportZone lastImport;

  // The changes table cannot tell apart two unknown writes with one signature, so a signature is
  // reserved while its write runs, and for a while after an unknown outcome.
  private final Map<String, Long> reservationEnds = new ConcurrentHashMap<>();

  Domain(String name, List<String> ownerNames) {
    this.name = name;
    this.ownerNames = ownerNames;
  }

  synchronized boolean tryReserve(Operation operation, long now) {
    if (operation instanceof EditRecords) {
      return true;
    }
    reservationEnds.values().removeIf(end -> end <= now);
    return reservationEnds.putIfAbsent(operation.computeSignature(), Long.MAX_VALUE) == null;
  }

  void releaseReservation(Operation operation, long now, boolean hadUnknownOutcome) {
    reservationEnds.replace(
        operation.computeSignature(), hadUnknownOutcome ? now + AMBIGUITY_MICROS : now);
  }
}
