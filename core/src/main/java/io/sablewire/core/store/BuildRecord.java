package io.sablewire.core.store;

import io.sablewire.core.plan.ScopeKind;

/** An entry of a zone's build history, identified by {@code zoneId} and {@code sequence}. */
public record BuildRecord(
    long zoneId,
    long sequence,
    ScopeKind scope,
    String reason,
    long fromVersion,
    long toVersion,
    long eventCount,
    long rowsRead,
    long keysWritten) {
  /** Returns this entry extended by one more batch. */
  public BuildRecord add(long newToVersion, long addedEvents, long addedRows, long addedKeys) {
    return new BuildRecord(
        zoneId,
        sequence,
        scope,
        reason,
        fromVersion,
        newToVersion,
        eventCount + addedEvents,
        rowsRead + addedRows,
        keysWritten + addedKeys);
  }
}
