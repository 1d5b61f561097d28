package io.sablewire.cli.verify;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import io.sablewire.builder.audit.DatabaseScan;
import io.sablewire.builder.audit.OrphanScanner;
import io.sablewire.core.audit.ExpectedRange;
import io.sablewire.core.audit.FullRebuild;
import io.sablewire.core.audit.PartitionHashes;
import io.sablewire.core.build.StoreReader;
import io.sablewire.core.build.ZoneSnapshot;
import io.sablewire.core.keys.ImageKeys;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.InvalidInputException;
import io.sablewire.core.model.Partitions;
import io.sablewire.core.model.Zone;
import io.sablewire.core.store.DomainState;
import io.sablewire.runtime.UsageException;
import io.sablewire.store.StoreUnavailableException;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.snapshot.PostgresSnapshot;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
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

  private interface RangeConsumer {
    void acceptRanges(Shard shard, List<ExpectedRange> ranges);
  }

  private final DatabaseScan scan;
  private final Map<String, StoreReader> nodes;
  private final Consumer<String> progressListener;
  // The nodes that have failed to answer, or whose hashes equal the rebuild's.
  private final Set<String> excludedNodes = ConcurrentHashMap.newKeySet();
  private final SetMultimap<DnsName, Long> deletedZoneIds =
      Multimaps.synchronizedSetMultimap(HashMultimap.create());
  private final TaskGroup tasks;
  private final @Nullable Long zoneId;
  private final Findings findings = new Findings();
  private final LongAdder domainCount = new LongAdder();
  private final LongAdder keyCount = new LongAdder();

  /** Compares only the zone {@code zoneId} and its domain key, unless that is null. */
  Verification(
      DatabaseScan scan,
      Map<String, StoreReader> nodes,
      TaskGroup tasks,
      @Nullable Long zoneId,
      Consumer<String> progressListener) {
    this.scan = scan;
    this.nodes = nodes;
    this.tasks = tasks;
    this.zoneId = zoneId;
    this.progressListener = progressListener;
  }

  /**
   * Compares everything once, then the domains that were changing for {@code settleTimeout}.
   *
   * @param hashScans the running scan of every node, or empty to read all keys of all nodes
   */
  VerifyReport run(Duration settleTimeout, Map<String, NodeHashScan> hashScans)
      throws InterruptedException {
    Stopwatch total = Stopwatch.createStarted();
    PartitionHashes rebuiltHashes = new PartitionHashes();
    if (zoneId != null) {
      startZone(zoneId);
    } else if (hashScans.isEmpty()) {
      startOrphanScans();
      startDomains(Partitions.ALL, this::compareOnNodes);
    } else {
      startDomains(Partitions.ALL, (_, ranges) -> hashRanges(ranges, rebuiltHashes));
    }
    tasks.awaitTasks();
    long firstPassDomainCount = domainCount.sum();
    long firstPassKeyCount = keyCount.sum();
    compareHashes(rebuiltHashes, hashScans);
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
        nodes.size(), firstPassDomainCount, firstPassKeyCount, total.elapsed());
  }

  /** Thread-safe. The counts include repeated rebuilds. */
  String describeProgress() {
    return "rebuilt_domains=%d rebuilt_keys=%d".formatted(domainCount.sum(), keyCount.sum());
  }

  private void hashRanges(List<ExpectedRange> ranges, PartitionHashes total) {
    countKeys(ranges);
    PartitionHashes hashes = new PartitionHashes();
    ranges.forEach(hashes::addRange);
    synchronized (total) {
      total.addSums(hashes.listSums());
    }
  }

  /** Compares the keys of the nodes and partitions whose hashes differ from {@code expected}. */
  private void compareHashes(PartitionHashes expected, Map<String, NodeHashScan> hashScans)
      throws InterruptedException {
    Set<Integer> differingPartitions = new HashSet<>();
    for (Map.Entry<String, NodeHashScan> entry : hashScans.entrySet()) {
      try {
        List<Integer> partitions = entry.getValue().awaitHashes().listDifferingPartitions(expected);
        if (partitions.isEmpty()) {
          excludedNodes.add(entry.getKey());
        }
        differingPartitions.addAll(partitions);
      } catch (StoreUnavailableException e) {
        reportUnreadableNode(entry.getKey(), e);
      }
    }
    if (!differingPartitions.isEmpty()) {
      progressListener.accept(
          "hashes differ in %d partitions; reading the keys of nodes=%s"
              .formatted(
                  differingPartitions.size(), Sets.difference(nodes.keySet(), excludedNodes)));
      startOrphanScans();
      startDomains(differingPartitions, this::compareOnNodes);
      tasks.awaitTasks();
    }
  }

  private void startOrphanScans() {
    for (String name : nodes.keySet()) {
      tasks.startTask(() -> scanOrphans(name, OrphanScanner::scanDomainKeys));
      tasks.startTask(() -> scanOrphans(name, OrphanScanner::scanZoneKeys));
    }
  }

  private void startDomains(Collection<Integer> partitions, RangeConsumer consumer) {
    for (Shard shard : scan.getDatabase().getShards()) {
      List<Integer> shardPartitions =
          scan.getDatabase().getPartitionMap().listPartitions(shard.getIndex()).stream()
              .filter(partitions::contains)
              .toList();
      tasks.startTask(() -> startShard(shard, shardPartitions, consumer));
    }
  }

  private void startShard(Shard shard, List<Integer> partitions, RangeConsumer consumer) {
    for (List<PostgresSnapshot.ListedDomain> page :
        scan.listDomains(shard, partitions, GROUP_DOMAINS)) {
      domainCount.add(page.size());
      List<DnsName> domains = Lists.transform(page, PostgresSnapshot.ListedDomain::name);
      tasks.startTask(() -> rebuildDomains(shard, domains, consumer));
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
    rebuildDomains(shard, domains, this::compareOnNodes);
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

  private void rebuildDomains(Shard shard, List<DnsName> domains, RangeConsumer consumer) {
    FullRebuild.Result rebuild =
        scan.readSnapshot(
            shard,
            snapshot ->
                FullRebuild.rebuildDomains(
                    snapshot, domains, id -> zoneId == null || id == zoneId));
    rebuild.invalidDomains().forEach(this::reportInvalidDomain);
    consumer.acceptRanges(shard, rebuild.ranges());
    for (Zone zone : rebuild.largeZones()) {
      // A scan of a zone that is delayed would compare nothing.
      if (!findings.isChanging(zone.domain()) || !isDelayed(zone.domain())) {
        tasks.startTask(() -> splitZone(shard, zone, consumer));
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
            if (state.failure() != null || (state.batchId() != 0 && state.isSettled())) {
              hasSettledNode.set(true);
            }
          });
    }
    return !hasSettledNode.get();
  }

  private void splitZone(Shard shard, Zone zone, RangeConsumer consumer) {
    KeyRange rest = ImageKeys.NAMES;
    while (rest.contains(rest.from())) {
      KeyRange unsplit = rest;
      Bytes splitKey =
          scan.readSnapshot(
              shard, snapshot -> snapshot.findSplitKey(zone.generation(), unsplit, TASK_ROWS));
      tasks.startTask(
          () -> rebuildNames(shard, zone, new KeyRange(unsplit.from(), splitKey), consumer));
      rest = new KeyRange(splitKey, rest.to());
    }
  }

  private void rebuildNames(Shard shard, Zone zone, KeyRange names, RangeConsumer consumer) {
    try {
      scan.rebuildNames(
          zone, names, STEP_ROWS, range -> consumer.acceptRanges(shard, List.of(range)));
    } catch (InvalidInputException e) {
      reportInvalidDomain(zone.domain(), String.valueOf(e.getMessage()));
    }
  }

  private void reportInvalidDomain(DnsName domain, String reason) {
    findings.addError("Cannot rebuild domain=%s: %s".formatted(domain, reason));
  }

  private void countKeys(List<ExpectedRange> ranges) {
    ranges.forEach(range -> keyCount.add(range.entries().size()));
  }

  private void compareOnNodes(Shard shard, List<ExpectedRange> ranges) {
    countKeys(ranges);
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

  /** Runs {@code action} unless the node is excluded. The other nodes are still compared. */
  private void readNode(String name, Consumer<StoreReader> action) {
    try {
      if (!excludedNodes.contains(name)) {
        action.accept(requireNonNull(nodes.get(name)));
      }
    } catch (StoreUnavailableException e) {
      reportUnreadableNode(name, e);
    }
  }

  private void reportUnreadableNode(String name, StoreUnavailableException failure) {
    if (excludedNodes.add(name)) {
      findings.addError("Cannot read node=%s: %s".formatted(name, failure.getMessage()));
    }
  }
}
