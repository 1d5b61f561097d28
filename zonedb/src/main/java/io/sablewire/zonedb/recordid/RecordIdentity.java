package io.sablewire.zonedb.recordid;

/**
 * What a record-level API keeps beside a record. It never reaches an edge key.
 *
 * @param attributes JSON text that only that API interprets
 */
public record RecordIdentity(String id, String attributes) {}
