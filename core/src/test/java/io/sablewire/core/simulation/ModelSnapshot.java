package io.sablewire.core.simulation;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.sablewire.core.build.KeyDiff;
import io.sablewire.core.build.ReadLimitException;
import io.sablewire.core.build.ZoneSnapshot;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.InvalidInputException;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneSettings;
import io.sablewire.core.model.ZoneTraits;
import io.sablewire.core.plan.BuildScope;
import io.sablewire.core.simulation.DomainRevision.ZoneRevision;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.Set;

/** A snapshot of the model database that uses every freedom of the port's contract. */
final class ModelSnapshot implements ZoneSnapshot {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private final Map<DnsName, DomainRevision> revisions = new HashMap<>();
  private final Map<Long, NavigableMap<NameKey, NameRecords>> generations = new HashMap<>();
  private final Set<Long> failingGenerations = new HashSet<>();
  private final Map<DnsName, Long> droppedVersions;
  private final boolean isPrimary;
  private final Random random;
  private final Runnable beforeRead;
  Runnable confirmation = () -> {};

  /** The snapshot lags by up to {@code maxLag} commits of each domain. */
  ModelSnapshot(
      ModelDatabase database, boolean isPrimary, int maxLag, Random random, Runnable beforeRead) {
    this.isPrimary = isPrimary;
    this.random = random;
    this.beforeRead = beforeRead;
    droppedVersions = Map.copyOf(database.droppedVersions);
    // Any other generation that is not live reads as if it had been deleted.
    if (isPrimary) {
      database.jobs.values().forEach(job -> generations.put(job.generation, job.names));
    }
    for (DomainRevision head : database.heads.values()) {
      int lag = maxLag == 0 || random.nextBoolean() ? 0 : random.nextInt(maxLag + 1);
      DomainRevision revision = ModelDatabase.findAncestor(head, lag);
      revisions.put(revision.domain, revision);
      for (ZoneRevision zone : revision.zones.values()) {
        generations.put(zone.generation(), zone.names());
        if (database.failingDomains.contains(revision.domain)) {
          failingGenerations.add(zone.generation());
        }
      }
    }
  }

  @Override
  public boolean isPrimary() {
    return isPrimary;
  }

  @Override
  public void confirmReads() {
    confirmation.run();
  }

  @Override
  public List<DomainRow> readDomains(
      List<ChangeQuery> queries, Map<Long, BuildScope> expectedScopes) {
    beforeRead.run();
    List<DomainRow> rows = new ArrayList<>();
    for (ChangeQuery query : queries) {
      DomainRevision revision = revisions.get(query.domain());
      List<Zone> zones =
          revision.zones.values().stream().map(zone -> toZone(revision, zone)).toList();
      List<Change> changes = listChanges(query, 0);
      boolean hasAllChanges =
          !changes.isEmpty() && changes.getLast().version().equals(revision.version);
      rows.add(
          new DomainRow(
              revision.domain,
              revision.version,
              revision.acceptedToken,
              zones,
              changes,
              hasAllChanges));
    }
    return rows;
  }

  private static Zone toZone(DomainRevision revision, ZoneRevision zone) {
    ZoneSettings settings = ZoneSettings.DEFAULTS.applyPatch(MAPPER.valueToTree(zone.settings()));
    return new Zone(
        zone.id(),
        revision.domain,
        zone.status(),
        settings,
        zone.generation(),
        revision.version.number());
  }

  @Override
  public Map<Long, DnsName> findZoneDomains(Collection<Long> zoneIds) {
    Map<Long, DnsName> domains = new HashMap<>();
    for (DomainRevision head : revisions.values()) {
      for (DomainRevision revision : head.listHistory()) {
        zoneIds.stream()
            .filter(revision.zones.keySet()::contains)
            .forEach(id -> domains.put(id, revision.domain));
      }
    }
    return domains;
  }

  @Override
  public List<Change> readChanges(ChangeQuery query) {
    beforeRead.run();
    return listChanges(query, 1);
  }

  private List<Change> listChanges(ChangeQuery query, int minPageSize) {
    long afterVersion =
        Math.max(query.afterVersion(), droppedVersions.getOrDefault(query.domain(), 0L));
    return revisions.get(query.domain()).listHistory().stream()
        .filter(revision -> revision.version.number() > afterVersion)
        .map(revision -> revision.change)
        .limit(random.nextInt(minPageSize, 6))
        .toList();
  }

  @Override
  public List<List<NameRecords>> readNames(List<NameQuery> queries, long maxBytes) {
    beforeRead.run();
    List<List<NameRecords>> results =
        queries.stream()
            .map(
                query ->
                    query.names().stream()
                        .map(getNames(query.generation())::get)
                        .filter(Objects::nonNull)
                        .toList())
            .toList();
    if (results.stream().flatMap(List::stream).mapToLong(NameRecords::getRdataBytes).sum()
        > maxBytes) {
      throw new ReadLimitException(maxBytes);
    }
    return results;
  }

  @Override
  public List<Page> readRanges(List<RangeQuery> queries, long maxBytes) {
    beforeRead.run();
    List<Page> pages = new ArrayList<>();
    long byteCount = 0;
    for (RangeQuery query : queries) {
      List<NameRecords> names = new ArrayList<>();
      Bytes next = query.range().to();
      for (NameRecords name : listNames(query.generation(), query.range())) {
        if (byteCount >= maxBytes) {
          next = name.name().bytes();
          break;
        }
        names.add(name);
        byteCount += name.getRdataBytes();
        if (KeyDiff.countRows(names) >= query.maxRows()) {
          next = name.name().bytes().getSuccessor();
          break;
        }
      }
      pages.add(new Page(names, next));
    }
    return pages;
  }

  @Override
  public List<ZoneTraits> probeTraits(List<Long> probed) {
    beforeRead.run();
    List<ZoneTraits> results = new ArrayList<>();
    for (long generation : probed) {
      ZoneTraits traits = ZoneTraits.NONE;
      for (NameRecords name : getNames(generation).values()) {
        traits = traits.include(name);
      }
      results.add(traits);
    }
    return results;
  }

  @Override
  public Bytes findSplitKey(long generation, KeyRange range, int rowCount) {
    return listNames(generation, range).stream()
        .skip(rowCount)
        .map(name -> name.name().bytes())
        .findFirst()
        .orElse(range.to());
  }

  @Override
  public long estimateRowCount(long generation) {
    return random.nextBoolean() ? 0 : getNames(generation).size();
  }

  private Collection<NameRecords> listNames(long generation, KeyRange range) {
    return getNames(generation).subMap(new NameKey(range.from()), new NameKey(range.to())).values();
  }

  private NavigableMap<NameKey, NameRecords> getNames(long generation) {
    if (failingGenerations.contains(generation)) {
      throw new InvalidInputException("Injected malformed row in generation=" + generation);
    }
    return generations.getOrDefault(generation, Collections.emptyNavigableMap());
  }

  @Override
  public void close() {}
}
