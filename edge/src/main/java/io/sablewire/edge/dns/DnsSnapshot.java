package io.sablewire.edge.dns;

import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.store.DomainState;
import org.jspecify.annotations.Nullable;

/**
 * One consistent view of the edge keys, used by one thread for one query. A read that fails throws
 * an unchecked exception, and the query gets SERVFAIL.
 */
public interface DnsSnapshot extends AutoCloseable {
  /** Returns the value of the edge key {@code key}, or null if it is absent. */
  byte @Nullable [] getValue(byte[] key);

  /** Returns whether any edge key starts with {@code prefix}. Many tombstones make this slow. */
  boolean containsKeyWithPrefix(byte[] prefix);

  /** Like {@link #containsKeyWithPrefix}, for the keys of {@code range}. */
  boolean containsKeyInRange(KeyRange range);

  /**
   * Returns the first edge key that starts with {@code prefix}, or null if there is none. If
   * finding out would be slow, it returns {@code prefix}, which is also a lower bound of those
   * keys.
   */
  byte @Nullable [] findLowerBound(byte[] prefix);

  /** Like {@link #findLowerBound}, for the keys of {@code range}. */
  byte @Nullable [] findLowerBoundInRange(KeyRange range);

  /** Returns the first edge key of {@code range}. Many tombstones or newer keys make this slow. */
  @Nullable Bytes findFirstKeyInRange(KeyRange range);

  /**
   * Returns the SOA serial of the zone that a domain serves, or 0 if it has no state.
   *
   * @param domainKey the domain's key, as built by {@code EdgeKeys}
   */
  long getSerial(byte[] domainKey);

  /** Returns whether a domain whose {@code domainKey} is absent may have a saved, active zone. */
  boolean isOwnerUnknown(byte[] domainKey);

  DomainState readDomainState(DnsName domain);

  @Override
  void close();
}
