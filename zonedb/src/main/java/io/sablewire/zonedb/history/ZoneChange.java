package io.sablewire.zonedb.history;

import java.time.Instant;

/**
 * One entry of a domain's history.
 *
 * @param version the domain's version after the write
 * @param time the start of the write's transaction on the database's clock, in whole milliseconds
 */
public record ZoneChange(long version, long zoneId, Instant time, ChangeDetails details) {
  static final int OVERHEAD_BYTES = 300;
}
