package io.sablewire.zonedb.write;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.Partitions;
import io.sablewire.core.model.RRset;
import io.sablewire.zonedb.bulk.UnpackedNames;
import io.sablewire.zonedb.recordid.RecordIdUpdates;
import io.sablewire.zonedb.recordid.RecordIdentity;
import io.sablewire.zonedb.recordid.RecordKey;
import io.sablewire.zonedb.usage.Usage;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The rows that one {@link WriteTransaction} has read, with its modifications applied in memory.
 * Each request of a group commit sees the effects of those before it. Does no I/O.
 */
public final class WorkingSet {
  record RetainedGeneration(ZoneRow previous, Change change, long undoneVersion) {
    String formatUndoSettings() {
      return previous.zone().settings().createUndoPatch(change.settingNames()).toString();
    }
  }

  /** A replaced generation, and the JSON patch that restores its imported settings. */
  public record RollbackPoint(long generation, long rrsetCount, String undoSettings) {}

  /** The change that a request with an id made, and that request's fingerprint. */
  public record SavedRequest(Change change, int fingerprint) {}

  // Holds exactly the locked domains.
  final Map<DnsName, DomainVersion> versions = new HashMap<>();
  // The ctid of each row, which an update uses in place of a second index lookup.
  final Map<DnsName, String> domainRowIds = new HashMap<>();
  final Map<Long, String> zoneRowIds = new HashMap<>();
  final Map<Long, ZoneRow> storedZones = new HashMap<>();
  final SetMultimap<DnsName, Long> zoneIdsByDomain = LinkedHashMultimap.create();
  final Map<NameAddress, StoredName> storedNames = new HashMap<>();
  // The stored names that are still in their segments, and so have no ctid.
  final List<UnpackedNames> unpackedNames = new ArrayList<>();
  final ListMultimap<Integer, Long> unusedZoneIdsByPartition = ArrayListMultimap.create();
  final Map<Long, Long> zoneIdsByImportingGeneration = new HashMap<>();
  final Map<Long, Long> loadedCountsByGeneration = new HashMap<>();
  final Set<DomainVersion> committedVersions = new HashSet<>();
  final Map<UUID, SavedRequest> savedRequests = new HashMap<>();
  final Map<LockRequest.ZoneVersion, RollbackPoint> rollbackPoints = new HashMap<>();
  final ImportJobRows importJobs = new ImportJobRows();
  final Map<LockRequest.ZoneVersion, Long> recordIdCounts = new HashMap<>();
  final Map<UUID, SignedUpdates.Outcome> updateOutcomes = new HashMap<>();
  final Set<DnsName> exclusiveOwnerLocks = new HashSet<>();
  final Set<DnsName> sharedOwnerLocks = new HashSet<>();
  final Set<DnsName> domainsWithIntents = new HashSet<>();
  final Map<DnsName, ZoneRow> ownersByAncestor = new HashMap<>();
  final Map<RecordKey, RecordIdentity> identities = new HashMap<>();
  final Map<DnsName, Long> storedFormerSerials = new HashMap<>();
  final Map<String, Usage> usageByAccount = new HashMap<>();
  final RecordCounts recordCounts = new RecordCounts();
  final VersionSkips versionSkips = new VersionSkips();
  final RecentChanges recentChanges = new RecentChanges();
  long lockEpochMillis;
  long transactionId;

  final List<Change> changes = new ArrayList<>();
  final Map<DomainVersion, RequestId> requestIdsByVersion = new HashMap<>();
  final Map<DomainVersion, String> addressedRRsetsByVersion = new HashMap<>();
  final Map<DnsName, Long> acceptedTokens = new HashMap<>();
  final Map<DnsName, Long> formerSerials = new HashMap<>();

  /** The numbers that a domain's changes skip, as a comma-separated list of SQL ranges. */
  final Map<DnsName, String> skippedVersions = new HashMap<>();

  final Map<Long, ZoneRow> modifiedZones = new LinkedHashMap<>();
  final Map<NameAddress, SortedMap<Integer, RRset>> modifiedNames = new LinkedHashMap<>();
  final RecordIdUpdates recordIds = new RecordIdUpdates();
  final List<Long> attachedGenerations = new ArrayList<>();
  final List<SignedUpdates.Signature> savedUpdates = new ArrayList<>();
  final Map<Long, Long> successorIdsByZoneId = new HashMap<>();
  final Set<Long> zoneIdsWithSkippedRecordIds = new HashSet<>();
  final Map<Long, Long> zoneIdsByRetiredGeneration = new LinkedHashMap<>();
  final List<RetainedGeneration> retainedGenerations = new ArrayList<>();

  private final HistoryRows history = new HistoryRows();
  private final BiMap<String, DnsName> domainsByText = HashBiMap.create();

  WorkingSet() {}

  DnsName parseDomain(String text) {
    return domainsByText.computeIfAbsent(text, DnsName::parse);
  }

  /** Returns the stored text of a domain that was read. */
  String getText(DnsName domain) {
    return requireNonNull(domainsByText.inverse().get(domain));
  }

  void storeLock(DnsName domain, DomainVersion version, String rowId) {
    versions.put(domain, version);
    domainRowIds.put(domain, rowId);
  }

  /** Reads {@code row_id} and the columns of {@code zones}. */
  ZoneRow storeZone(ResultSet row) throws SQLException {
    DnsName domain = parseDomain(row.getString("domain"));
    ZoneRow stored = ZoneRow.readRow(row, domain);
    storedZones.put(stored.zone().id(), stored);
    recordCounts.storeLiveCount(row);
    zoneRowIds.put(stored.zone().id(), row.getString("row_id"));
    zoneIdsByDomain.put(domain, stored.zone().id());
    return stored;
  }

  public boolean isLocked(DnsName domain) {
    return versions.containsKey(domain);
  }

  public DomainVersion getVersion(DnsName domain) {
    return requireNonNull(versions.get(domain), "The domain is not locked");
  }

  /**
   * Returns how many numbers the domain's next change skips, because lost commits may have had
   * them.
   */
  public long getSkipCount(DnsName domain) {
    return versionSkips.getPendingCount(domain);
  }

  /** Returns the first version after the domain's last skip, or 0 if it has made none. */
  public long getSkipEndVersion(DnsName domain) {
    return versionSkips.getEndVersion(domain);
  }

  /** Returns whether one of {@link LockRequest#uncertainChanges} is committed. */
  public boolean isCommitted(Change change) {
    return committedVersions.contains(change.version());
  }

  public @Nullable ZoneRow findZone(long zoneId) {
    return modifiedZones.getOrDefault(zoneId, storedZones.get(zoneId));
  }

  /** Returns the zones of {@code domain} that were read and are not deleted. */
  public List<ZoneRow> getLiveZones(DnsName domain) {
    return zoneIdsByDomain.get(domain).stream()
        .map(id -> requireNonNull(findZone(id)))
        .filter(row -> !row.isDeleted())
        .toList();
  }

  /** Returns a mutable copy of the RRsets of a name that was read, by type. */
  public SortedMap<Integer, RRset> copyRRsets(NameAddress address) {
    return new TreeMap<>(getRRsets(address));
  }

  /** Like {@link #copyRRsets}, but the caller must not modify the result. */
  public SortedMap<Integer, RRset> getRRsets(NameAddress address) {
    StoredName stored = requireNonNull(storedNames.get(address), "The name was not read");
    return modifiedNames.getOrDefault(address, stored.rrsets());
  }

  /** Returns whether the name was read. */
  public boolean hasName(NameAddress address) {
    return storedNames.containsKey(address);
  }

  public HistoryRows getHistory() {
    return history;
  }

  /** Returns the size of the RDATA that was read at {@code addresses}. */
  public long countStoredBytes(List<NameAddress> addresses) {
    return addresses.stream()
        .distinct()
        .map(storedNames::get)
        .filter(Objects::nonNull)
        .flatMap(name -> name.rrsets().values().stream())
        .mapToLong(rrset -> rrset.encodedRdata().length())
        .sum();
  }

  public long allocateZoneId(DnsName domain) {
    long zoneId = unusedZoneIdsByPartition.get(Partitions.getPartition(domain)).removeLast();
    recordCounts.storeNewZone(zoneId);
    return zoneId;
  }

  /** Returns false if an importing generation does not have exactly {@code rrsetCount} RRsets. */
  public boolean isLoaded(long generation, long rrsetCount) {
    return loadedCountsByGeneration.getOrDefault(generation, rrsetCount) == rrsetCount;
  }

  public boolean isImporting(long generation, long zoneId) {
    return Objects.equals(zoneIdsByImportingGeneration.get(generation), zoneId);
  }

  /** Makes an importing generation of the zone live. Returns false if there is no such one. */
  public boolean attachGeneration(long generation, long zoneId) {
    return zoneIdsByImportingGeneration.remove(generation, zoneId)
        && attachedGenerations.add(generation);
  }

  public void retireGeneration(long generation, long zoneId) {
    zoneIdsByRetiredGeneration.put(generation, zoneId);
  }

  /**
   * Keeps the generation of {@code previous}, which {@code change} replaces, as a rollback point.
   *
   * @param undoneVersion the version that {@code change} rolls back, or 0
   */
  public void retainGeneration(ZoneRow previous, Change change, long undoneVersion) {
    retainedGenerations.add(new RetainedGeneration(previous, change, undoneVersion));
  }

  /** Returns one of {@link LockRequest#rollbackPoints}, if it exists. */
  public @Nullable RollbackPoint findRollbackPoint(long zoneId, long version) {
    return rollbackPoints.get(new LockRequest.ZoneVersion(zoneId, version));
  }

  /**
   * Returns how many record ids one of {@link LockRequest#countedPoints} rewrites; 0 for others.
   */
  public long getRecordIdCount(long zoneId, long version) {
    return recordIdCounts.getOrDefault(new LockRequest.ZoneVersion(zoneId, version), 0L);
  }

  /** Makes the rollback that results in the zone {@code zoneId} restore no record ids. */
  public void skipRecordIds(long zoneId) {
    zoneIdsWithSkippedRecordIds.add(zoneId);
  }

  /** Makes the generation of {@code point} live, which consumes the point. */
  public void attachRollbackPoint(RollbackPoint point) {
    rollbackPoints.values().remove(point);
    attachedGenerations.add(point.generation());
  }

  public ImportJobRows getImportJobs() {
    return importJobs;
  }

  /** Sets the column {@code addressed_rrsets} of {@code change} to an array literal. */
  public void putAddressedRRsets(Change change, @Nullable String literal) {
    if (literal != null) {
      addressedRRsetsByVersion.put(change.version(), literal);
    }
  }

  /** Returns the recorded outcome of one of {@link LockRequest#signedUpdateIds}. */
  public SignedUpdates.@Nullable Outcome findUpdateOutcome(UUID requestId) {
    return updateOutcomes.get(requestId);
  }

  public void putSignedUpdate(Change change, SignedUpdates.Signature signature) {
    putRequestId(change, new RequestId(signature.requestId(), 0));
    savedUpdates.add(signature);
  }

  public void moveRecordIds(long deletedZoneId, long successorId) {
    successorIdsByZoneId.put(deletedZoneId, successorId);
  }

  /**
   * Returns whether {@link WriteTransaction#lockOwners} got the exclusive lock of {@code domain}.
   */
  public boolean canChangeOwner(DnsName domain) {
    return exclusiveOwnerLocks.contains(domain);
  }

  /** Returns whether another shard may still commit an activation below {@code domain}. */
  public boolean hasActivationIntent(DnsName domain) {
    return domainsWithIntents.contains(domain);
  }

  public boolean hasLockedAncestors(DnsName domain) {
    return sharedOwnerLocks.containsAll(OwnerLocks.listAncestors(domain));
  }

  /** Returns the nearest active or suspended zone above {@code domain}. */
  public Optional<ZoneRow> findOwnerAbove(DnsName domain) {
    checkState(hasLockedAncestors(domain), "The ancestors of domain=%s are not locked", domain);
    return OwnerLocks.listAncestors(domain).stream()
        .map(ownersByAncestor::get)
        .filter(Objects::nonNull)
        .findFirst();
  }

  /** Returns the serial of the present or last owner of a domain whose zones were all read. */
  public OptionalLong findOwnerSerial(DnsName domain) {
    Long serial = formerSerials.getOrDefault(domain, storedFormerSerials.get(domain));
    for (ZoneRow row : getLiveZones(domain)) {
      if (row.isOwner()) {
        serial = row.zone().serial();
      }
    }
    return serial == null ? OptionalLong.empty() : OptionalLong.of(serial);
  }

  public void putZone(ZoneRow row) {
    ZoneRow previous = findZone(row.zone().id());
    if (previous != null && previous.isOwner() && !row.isOwner()) {
      formerSerials.put(row.zone().domain(), previous.zone().serial());
    }
    modifiedZones.put(row.zone().id(), row);
    zoneIdsByDomain.put(row.zone().domain(), row.zone().id());
  }

  public void putRRsets(NameAddress address, SortedMap<Integer, RRset> rrsets) {
    recordCounts.addRecords(address.generation(), countAddedRecords(address, rrsets.values()));
    modifiedNames.put(address, rrsets);
  }

  private int countAddedRecords(NameAddress address, Collection<RRset> rrsets) {
    StoredName stored = requireNonNull(storedNames.get(address), "The name was not read");
    return RRset.countRecords(rrsets)
        - RRset.countRecords(modifiedNames.getOrDefault(address, stored.rrsets()).values());
  }

  /**
   * Returns how the account's usage changes if {@code row} and its edited {@code names} are put.
   */
  public Usage computeUsageChange(ZoneRow row, List<NameRecords> names) {
    long addedCount = 0;
    for (NameRecords name : names) {
      addedCount +=
          countAddedRecords(new NameAddress(row.zone().generation(), name.name()), name.rrsets());
    }
    return getZoneUsage(row)
        .add(new Usage(0, addedCount))
        .subtract(getZoneUsage(findZone(row.zone().id())));
  }

  private Usage getZoneUsage(@Nullable ZoneRow row) {
    return row == null || row.isDeleted()
        ? Usage.ZERO
        : new Usage(1, recordCounts.getCount(row).value());
  }

  /** Returns this shard's usage, before the transaction, of one of {@link LockRequest#accounts}. */
  public Usage getUsage(String account) {
    return requireNonNull(usageByAccount.get(account), "The usage was not read");
  }

  public void putAcceptedToken(DnsName domain, long token) {
    acceptedTokens.put(domain, token);
  }

  /** Appends {@code change} to its domain's history. */
  public void appendChange(Change change) {
    DomainVersion current = getVersion(change.domain());
    checkState(
        change.previousToken() == current.historyToken()
            && change.version().number() > current.number(),
        "change=%s does not follow version=%s",
        change,
        current);
    if (change.version().number() > current.number() + 1) {
      skippedVersions.merge(
          change.domain(),
          "(%d,%d)".formatted(current.number(), change.version().number()),
          (earlier, later) -> earlier + "," + later);
    }
    versionSkips.recordChange(change);
    versions.put(change.domain(), change.version());
    changes.add(change);
  }

  /** Returns this transaction's id, or 0 if it has locked nothing. */
  public long getTransactionId() {
    return transactionId;
  }

  public RecentChanges getRecentChanges() {
    return recentChanges;
  }

  /** Returns the database's time in the round trip that took the locks. */
  public long getLockEpochMillis() {
    return lockEpochMillis;
  }

  /** Returns the saved request with {@code requestId}, one of {@link LockRequest#requestIds}. */
  public @Nullable SavedRequest findSavedRequest(UUID requestId) {
    return savedRequests.get(requestId);
  }

  public void putRequestId(Change change, RequestId requestId) {
    requestIdsByVersion.put(change.version(), requestId);
    savedRequests.put(requestId.id(), new SavedRequest(change, requestId.getStoredFingerprint()));
  }

  public void updateRecordIds(RecordIdUpdates updates) {
    recordIds.addAll(updates);
    updates.applyTo(identities);
  }

  /**
   * Returns the zone's current rows with {@code ids}, which are among {@link
   * LockRequest#recordIds}.
   */
  public Map<RecordKey, RecordIdentity> findIdentities(long zoneId, Set<String> ids) {
    return new HashMap<>(
        Maps.filterEntries(
            identities,
            row -> row.getKey().zoneId() == zoneId && ids.contains(row.getValue().id())));
  }
}
