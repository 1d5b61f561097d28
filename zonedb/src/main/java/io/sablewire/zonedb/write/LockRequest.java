package io.sablewire.zonedb.write;

import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/**
 * The rows that a transaction locks and reads. The caller fills the collections.
 *
 * @param zoneIds zones to read, whose domains are locked
 * @param statusZoneIds those of {@code zoneIds} whose domain's other zones are read too
 * @param names names to read in the same round trip, where that is possible
 * @param domains domains to create if missing, to lock, and whose zones are read; each element also
 *     allocates one zone id
 * @param generations importing generations to lock
 * @param rollbackPoints rollback points to lock
 * @param countedPoints those of {@code rollbackPoints} whose record ids are counted
 * @param jobs open import jobs to lock
 * @param signedUpdateIds ids to look for in {@link SignedUpdates}
 * @param requestIds ids to look for among the saved changes
 * @param recordIds ids whose rows of {@code record_ids} are read
 * @param accounts accounts whose usage on this shard is read
 * @param transactionIds transactions whose changes are read into {@link RecentChanges}
 * @param uncertainChanges changes whose COMMIT got no reply
 */
public record LockRequest(
    Set<Long> zoneIds,
    Set<Long> statusZoneIds,
    Set<ZoneName> names,
    List<DnsName> domains,
    Set<Long> generations,
    Set<ZoneVersion> rollbackPoints,
    Set<ZoneVersion> countedPoints,
    Set<ImportJobRows.Query> jobs,
    Set<UUID> signedUpdateIds,
    Set<UUID> requestIds,
    Set<String> recordIds,
    Set<String> accounts,
    List<RecentChanges.IdRange> transactionIds,
    List<Change> uncertainChanges) {
  /** An absolute name that a request to a zone reads. It may lie outside that zone. */
  public record ZoneName(long zoneId, DnsName name) {}

  /** A zone and a version of its domain. */
  public record ZoneVersion(long zoneId, long version) {}

  public LockRequest() {
    this(
        new HashSet<>(),
        new HashSet<>(),
        new HashSet<>(),
        new ArrayList<>(),
        new HashSet<>(),
        new HashSet<>(),
        new HashSet<>(),
        new HashSet<>(),
        new HashSet<>(),
        new HashSet<>(),
        new HashSet<>(),
        new HashSet<>(),
        new ArrayList<>(),
        new ArrayList<>());
  }
}
