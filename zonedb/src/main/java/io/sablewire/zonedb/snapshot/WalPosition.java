package io.sablewire.zonedb.snapshot;

/** A position in a shard's WAL. After a promotion, each timeline has its own record at one LSN. */
public record WalPosition(int timeline, String lsn) {}
