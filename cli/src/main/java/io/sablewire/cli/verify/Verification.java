package io.sablewire.cli.verify;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import io.sablewire.builder.audit.DatabaseScan;
import io.sablewire.builder.audit.OrphanScanner;
import io.sablewire.core.audit.ExpectedRange;
import io.sablewire.core.audit.FullRebuild;
import io.sablewire.core.build.StoreReader;
import io.sablewire.core.build.ZoneSnapshot;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.InvalidInputException;
import io.sablewire.core.model.Zone;
import io.sablewire.core.store.DomainState;
import io.sablewire.runtime.UsageException;
import io.sablewire.store.StoreUnavailableException;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.snapshot.PostgresSnapshot;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One comparison of every edge node with a full rebuild. Each key is rebuilt once for all nodes.
 */
final class Verification {
  private static final int GROUP_DOMAINS = 512;
  private static final int STEP_ROWS = 16_384;
  private static final int TASK_ROWS = 16 * STEP_ROWS;
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

  private final DatabaseScan scan;
  private final Map<String, StoreReader> nodes;
  private final Set<String> unreadableNodes = ConcurrentHashMap.newKeySet();
  private final SetMultimap<DnsName, Long> deletedZoneIds =
      Multimaps.synchronizedSetMultimap(HashMultimap.create());
  private final TaskGroup tasks;
  private final @Nullable Long zoneId;
  private final Findings findings = new Findings();
  private final LongAdder domainCount = new LongAdder();
  private final LongAdder keyCount = new LongAdder();

  /** Compares only the zone {@code zoneId} and its domain key, unless that is null. */
  Verification(
      DatabaseScan scan, Map<String, StoreReader> nodes, TaskGroup tasks, @Nullable Long zoneId) {
    this.scan = scan;
    this.nodes = nodes;
    this.tasks = tasks;
    this.zoneId = zoneId;
  }

  /** Compares everything once, then the domains that were changing for {@code settleTimeout}. */
  VerifyReport run(Duration settleTimeout) throws InterruptedException {
    Stopwatch total = Stopwatch.createStarted();
    if (zoneId == null) {
      startAllDomains();
    } else {
      startZone(zoneId);
    }
    tasks.awaitTasks();
    long firstPassKeyCount = keyCount.sum();
    Stopwatch settling = Stopwatch.createStarted();
    while (findings.isWorthRetrying() && settling.elapsed().compareTo(settleTimeout) < 0) {
      Thread.sleep(RETRY_INTERVAL);
      findings.removeChangingDomains().stream()
          .collect(Collectors.groupingBy(scan.getDatabase()::getShard))
          .forEach(
              (shard, domains) ->
                  Lists.partition(domains, GROUP_DOMAINS)
                      .forEach(group -> tasks.startTask(() -> compareAgain(shard, group))));
      tasks.awaitTasks();
    }
    return findings.createReport(
        nodes.size(), domainCount.sum(), firstPassKeyCount, total.elapsed());
  }

  private void startAllDomains() {
    for (String name : nodes.keySet()) {
      tasks.startTask(() -> scanOrphans(name, OrphanScanner::scanDomainKeys));
      tasks.startTask(() -> scanOrphans(name, OrphanScanner::scanZoneKeys));
    }
    for (Shard shard : scan.getDatabase().getShards()) {
      tasks.startTask(() -> startShard(shard));
    }
  }

  private void startShard(Shard shard) {
    for (List<PostgresSnapshot.ListedDomain> page :
        scan.listDomains(
            shard,
            scan.getDatabase().getPartitionMap().listPartitions(shard.getIndex()),
            GROUP_DOMAINS)) {
      domainCount.add(page.size());
      List<DnsName> domains = Lists.transform(page, PostgresSnapshot.ListedDomain::name);
      tasks.startTask(() -> compareDomains(shard, domains));
    }
  }

  private void startZone(long id) {
    Shard shard = scan.getDatabase().getShard(id);
    DnsName domain =
        scan.readPrimary(shard, snapshot -> snapshot.findZoneDomains(List.of(id))).get(id);
    if (domain == null) {
      throw new UsageException("The database has no zone with id=%d", id);
    }
    compareAgain(shard, List.of(domain));
    domainCount.increment();
  }

  /** Compares domains, and the deleted zones of theirs that may have had keys on some node. */
  private void compareAgain(Shard shard, List<DnsName> domains) {
    compareDomains(shard, domains);
    for (DnsName domain : domains) {
      for (long id : zoneId == null ? deletedZoneIds.get(domain) : Set.of(zoneId)) {
        ZoneSnapshot.DomainRow row =
            scan.readPrimary(shard, snapshot -> snapshot.readDomain(domain));
        if (row.findZone(id).isEmpty()) {
          compareOnNodes(shard, List.of(ExpectedRange.ofAbsentZone(row, id)));
        }
      }
    }
  }

  private void compareDomains(Shard shard, List<DnsName> domains) {
    FullRebuild.Result rebuild =
        scan.readSnapshot(
            shard,
            snapshot ->
                FullRebuild.rebuildDomains(
                    snapshot, domains, id -> zoneId == null || id == zoneId));
    rebuild.invalidDomains().forEach(this::reportInvalidDomain);
    compareOnNodes(shard, rebuild.ranges());
    for (Zone zone : rebuild.largeZones()) {
      // A scan of a zone that is being swept would compare nothing.
      if (!findings.isChanging(zone.domain()) || !isDelayed(zone.domain())) {
        tasks.startTask(() -> splitZone(shard, zone));
      }
    }
  }

  private boolean isDelayed(DnsName domain) {
    AtomicBoolean hasSettledNode = new AtomicBoolean();
    for (String name : nodes.keySet()) {
      readNode(
          name,
          store -> {
            DomainState state =
                store.read(StoreReader.Query.ofDomains(0, List.of(domain))).states().getFirst();
            if (state.failure() != null || (state.batchId() != 0 && !state.hasOpenWork())) {
              hasSettledNode.set(true);
            }
          });
    }
    return !hasSettledNode.get();
  }

  private void splitZone(Shard shard, Zone zone) {
    KeyRange rest = FullRebuild.NAMES_BELOW_APEX;
    while (rest.contains(rest.from())) {
      KeyRange unsplit = rest;
      Bytes splitKey =
          scan.readSnapshot(
              shard, snapshot -> snapshot.findSplitKey(zone.generation(), unsplit, TASK_ROWS));
      tasks.startTask(() -> compareNames(shard, zone, new KeyRange(unsplit.from(), splitKey)));
      rest = new KeyRange(splitKey, rest.to());
    }
  }

  private void compareNames(Shard shard, Zone zone, KeyRange names) {
    try {
      scan.rebuildNames(zone, names, STEP_ROWS, range -> compareOnNodes(shard, List.of(range)));
    } catch (InvalidInputException e) {
      reportInvalidDomain(zone.domain(), String.valueOf(e.getMessage()));
    }
  }

  private void reportInvalidDomain(DnsName domain, String reason) {
    findings.addError("Cannot rebuild domain=%s: %s".formatted(domain, reason));
  }

  private void compareOnNodes(Shard shard, List<ExpectedRange> ranges) {
    ranges.forEach(range -> keyCount.add(range.entries().size()));
    for (String name : nodes.keySet()) {
      readNode(
          name,
          store ->
              scan.createComparer(shard, store, findings.createListener(name))
                  .compareRanges(ranges));
    }
  }

  private void scanOrphans(String name, BiConsumer<OrphanScanner, Executor> action) {
    readNode(
        name,
        store ->
            action.accept(
                new OrphanScanner(scan, store, findings.createListener(name), deletedZoneIds::put),
                task -> tasks.startTask(() -> readNode(name, _ -> task.run()))));
  }

  /**
   * Runs {@code action} unless the node has failed to answer. The other nodes are still compared.
   */
  private void readNode(String name, Consumer<StoreReader> action) {
    try {
      if (!unreadableNodes.contains(name)) {
        action.accept(requireNonNull(nodes.get(name)));
      }
    } catch (StoreUnavailableException e) {
      if (unreadableNodes.add(name)) {
        findings.addError("Cannot read node=%s: %s".formatted(name, e.getMessage()));
      }
    }
  }
}
