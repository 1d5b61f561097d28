package io.sablewire.edge.dns;

import io.sablewire.core.build.MissingImageException;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameKey;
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

  /**
   * Returns the first edge key that starts with {@code prefix}, or null if there is none. If
   * finding out would be slow, it returns {@code prefix}, which is also a lower bound of those
   * keys.
   */
  byte @Nullable [] findLowerBound(byte[] prefix);

  /**
   * Returns a name of the zone before {@code name}, which is not the apex, such that no name
   * between them has records. The result itself may have none. Returns null if finding out would be
   * slow.
   */
  @Nullable NameKey findPreviousName(long zoneId, NameKey name);

  /**
   * Returns the SOA serial of the zone that a domain serves, or 0 if it has no state.
   *
   * @param domainKey the domain's key, as built by {@code EdgeKeys}
   */
  long getSerial(byte[] domainKey);

  /** Returns whether a domain whose {@code domainKey} is absent may have a saved, active zone. */
  boolean isOwnerUnknown(byte[] domainKey);

  DomainState readDomainState(DnsName domain);

  /**
   * Returns null if this view can answer from the owner {@code zoneId}. While the node lacks that
   * zone's image, returns the other view that answers for it, which the caller closes.
   *
   * @throws MissingImageException if there is no such view
   */
  @Nullable DnsSnapshot openPinnedView(long zoneId);

  @Override
  void close();
}
