package io.sablewire.api.write;

import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.Zone;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.BiConsumer;

/** The modification step of a read-modify-write. It must not block, and may run more than once. */
@FunctionalInterface
public interface NameEditor {
  /**
   * Modifies the RRsets in place. An exception discards the modifications and fails the request.
   *
   * @param domainVersion the domain's version before this write
   * @param rrsetsByName for each requested name, a mutable map from type to RRset
   */
  void editNames(
      Zone zone, long domainVersion, Map<DnsName, SortedMap<Integer, RRset>> rrsetsByName);

  /**
   * Passes the name and type of each RRset that the edit writes or deletes, even if that changes
   * nothing, so that a running import keeps it. Type ANY stands for all. Changed RRsets are
   * implied.
   */
  default void forEachAddressedRRset(BiConsumer<DnsName, Integer> action) {}
}
