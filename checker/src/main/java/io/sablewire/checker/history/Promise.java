package io.sablewire.checker.history;

/** What the checker checks. docs/guarantees.md states each promise with its limits. */
public enum Promise {
  /** Every saved change is in the database and reaches every edge node. No refused one does. */
  DURABLE,
  /** Once input is quiet, edge keys equal a full rebuild of the database, byte for byte. */
  FINAL_BYTES,
  /** Keys and answers are those of the reported version or, in a held zone, of an earlier one. */
  EXACT,
  /** The names of one change appear together, whatever its size. */
  ATOMIC,
  /**
   * An import keeps the RRsets and settings that were edited after its job began, and no others.
   */
  KEPT_EDITS,
  /** A zone has one import job at a time. Once loaded, it commits unless it is cancelled. */
  IMPORT_JOB,
  /** No node serves a name or a serial at an older version than it has served. */
  MONOTONIC,
  /** A reader that passes min_sequence never reads backward across nodes. */
  MIN_SEQUENCE,
  /** A domain resolves to its owner's zone id, and has keys only of its existing zones. */
  ZONE_ID,
  /** A change is in_sync only once every reachable node serves it. */
  IN_SYNC,
  /** A starting node never denies a domain or name that it has served and that still exists. */
  NO_EARLY_DENIAL,
  /** A signed update is saved at most once, however often it is sent. */
  NO_REPLAY,
  /** Copies of a request with one idempotency key are saved once, and report one version. */
  IDEMPOTENT,
  /** A request that arrives after its deadline changes nothing. */
  DEADLINE,
  /** No digest and no audit finds a wrong key. */
  NO_DRIFT,
  /** Zones on the partition of a rebuilding oversized zone propagate within 10 s at p99. */
  ISOLATION,
  /** Nodes return after a fault, and every request of a retrying client completes. */
  RECOVERY,
  /** Without a fault, no database primary, log leader or builder is replaced. */
  NO_FALSE_FAILOVER
}
