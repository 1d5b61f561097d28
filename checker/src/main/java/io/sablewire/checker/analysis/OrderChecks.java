package io.sablewire.checker.analysis;

import com.google.common.base.Suppliers;
import com.google.common.collect.Range;
import io.sablewire.checker.history.Event.Count;
import io.sablewire.checker.history.Event.DnsRead;
import io.sablewire.checker.history.Event.EdgeRead;
import io.sablewire.checker.history.Event.KeyRead;
import io.sablewire.checker.history.Event.KeyScan;
import io.sablewire.checker.history.Event.OwnerRead;
import io.sablewire.checker.history.Event.SyncClaim;
import io.sablewire.checker.history.Promise;
import io.sablewire.checker.model.DomainModel;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * Checks reads against the model and each other. A read is ordered only after those that ended
 * before it started. The lowest version that explains a read constrains the later reads of all
 * names, and the highest one must satisfy earlier claims.
 */
final class OrderChecks {
  /** The lowest and the highest version that explain {@code read}. */
  private record Match(EdgeRead read, long minVersion, long maxVersion) {}

  /** What one node has shown. A held zone's served version is below the reported one. */
  private static final class NodeVersions {
    final Watermark reported = new Watermark();
    final Watermark served = new Watermark();
    final Map<String, Watermark> servedByName = new HashMap<>();

    Watermark getNameVersions(EdgeRead read) {
      String name =
          switch (read) {
            case DnsRead dns -> dns.name();
            case KeyRead keys -> Objects.requireNonNullElse(keys.name(), "");
            case KeyScan _, OwnerRead _ -> "";
          };
      return name.isEmpty() ? served : servedByName.computeIfAbsent(name, _ -> new Watermark());
    }
  }

  private final DomainEvents events;
  private final DomainModel model;
  private final Supplier<DomainModel> modelWithoutKeptEdits;
  private final KeyChecks keyChecks;
  private final Map<String, NodeVersions> versionsByNode = new HashMap<>();
  // In the order of the reads' starts.
  private final List<Match> matches = new ArrayList<>();
  private long heldReadCount;

  OrderChecks(DomainEvents events, DomainModel model) {
    this.events = events;
    this.model = model;
    modelWithoutKeptEdits = Suppliers.memoize(model::createModelWithoutKeptEdits);
    keyChecks = new KeyChecks(events, model);
  }

  /** Returns the counts that show what the reads reached. */
  List<Count> checkReads() {
    events
        .selectEvents(EdgeRead.class)
        .sorted(Comparator.comparingLong(EdgeRead::start))
        .forEachOrdered(this::checkRead);
    checkSyncClaims();
    checkSequences();
    return heldReadCount == 0 ? List.of() : List.of(new Count("held_zone_reads", heldReadCount));
  }

  private void checkRead(EdgeRead read) {
    NodeVersions node = versionsByNode.computeIfAbsent(read.node(), _ -> new NodeVersions());
    long reported = node.reported.getValueBefore(read.start());
    long served = node.served.getValueBefore(read.start());
    Range<Long> stated = findStatedVersions(read);
    if (!wasSentBefore(stated.lowerEndpoint(), read.end())) {
      events.reportViolation(
          Promise.EXACT, "the database lacks the served version: " + describeRead(read));
      return;
    }
    node.reported.recordValue(read.end(), stated.lowerEndpoint());
    if (!(read instanceof DnsRead) && read.version() < reported) {
      reportRegression(read, reported);
      served = 0;
    }
    if (read instanceof OwnerRead owner) {
      keyChecks.checkOwner(owner);
      matches.add(new Match(read, 0, read.version()));
      return;
    }
    long minReported = read instanceof DnsRead ? reported : read.version();
    LongSummaryStatistics versions =
        streamCandidates(read, served)
            .filter(version -> model.mayServeVersion(version, minReported))
            .filter(version -> explainsRead(model, version, read))
            .summaryStatistics();
    if (versions.getCount() == 0) {
      reportMismatch(read, node, minReported);
      return;
    }
    node.reported.recordValue(read.end(), versions.getMin());
    node.served.recordValue(read.end(), versions.getMin());
    node.getNameVersions(read).recordValue(read.end(), versions.getMin());
    matches.add(new Match(read, versions.getMin(), versions.getMax()));
    heldReadCount += versions.getMax() < minReported ? 1 : 0;
  }

  /** Returns the versions that the reply itself names. Other zones do not move a serial. */
  private Range<Long> findStatedVersions(EdgeRead read) {
    if (!(read instanceof DnsRead)) {
      return Range.singleton(read.version());
    }
    return read.version() < 0
        ? Range.closed(0L, model.getLastVersion())
        : model
            .findSerialVersions(read.version())
            .orElse(Range.singleton(model.getLastVersion() + 1));
  }

  /** Returns the versions from {@code first} on that existed, and that the reply may have. */
  private LongStream streamCandidates(EdgeRead read, long first) {
    Range<Long> stated = findStatedVersions(read);
    return LongStream.rangeClosed(
            read instanceof DnsRead ? Math.max(first, stated.lowerEndpoint()) : first,
            stated.upperEndpoint())
        .takeWhile(version -> wasSentBefore(version, read.end()));
  }

  private static boolean explainsRead(DomainModel model, long version, EdgeRead read) {
    return switch (read) {
      case DnsRead dns -> dns.answer().equals(model.computeAnswer(version, dns.name()));
      case KeyRead keys -> keys.keys().equals(model.computeKeys(version, keys.name()));
      case KeyScan scan -> scan.hash() == model.computeKeyHash(version);
      case OwnerRead _ -> throw new IllegalArgumentException("read=" + read + " has no records");
    };
  }

  /** Chooses the promise that {@code read} breaks, which no allowed version explains. */
  private void reportMismatch(EdgeRead read, NodeVersions node, long minReported) {
    long served = node.served.getValueBefore(read.start());
    boolean losesKeptEdit =
        streamCandidates(read, served)
            .filter(version -> model.mayServeVersion(version, minReported))
            .anyMatch(version -> explainsRead(modelWithoutKeptEdits.get(), version, read));
    if (losesKeptEdit) {
      events.reportViolation(
          Promise.KEPT_EDITS, "an import replaced a later edit in " + describeRead(read));
      return;
    }
    OptionalLong older =
        streamCandidates(read, 0)
            .filter(
                version -> read instanceof DnsRead || model.mayServeVersion(version, minReported))
            .filter(version -> explainsRead(model, version, read))
            .max();
    if (older.isPresent()) {
      long minVersion = Math.max(served, minReported);
      long importVersion = model.getImportVersion(served);
      matches.add(new Match(read, 0, older.getAsLong()));
      if (older.getAsLong() < importVersion
          && node.getNameVersions(read).getValueBefore(read.start()) <= older.getAsLong()) {
        events.reportViolation(
            Promise.ATOMIC,
            "the node served other names of the import with version=%d before %s"
                .formatted(importVersion, describeRead(read)));
      } else {
        reportRegression(read, minVersion);
      }
    } else if (read instanceof KeyRead keys) {
      keyChecks.reportWrongKeys(keys);
    } else {
      events.reportViolation(
          read instanceof KeyScan ? Promise.ATOMIC : Promise.EXACT, "no version explains " + read);
    }
  }

  private void checkSyncClaims() {
    // For each node, the lowest version that it serves in any read from each start time on.
    Map<String, NavigableMap<Long, Long>> lowestVersions = new HashMap<>();
    for (Match match : matches.reversed()) {
      NavigableMap<Long, Long> lowest =
          lowestVersions.computeIfAbsent(match.read().node(), _ -> new TreeMap<>());
      if (lowest.isEmpty() || match.maxVersion() <= lowest.sequencedValues().getFirst()) {
        lowest.put(match.read().start(), match.maxVersion());
      }
    }
    for (SyncClaim claim : events.selectEvents(SyncClaim.class).toList()) {
      Map<String, Map.Entry<Long, Long>> staleReads = new TreeMap<>();
      lowestVersions.forEach(
          (node, versions) -> {
            Map.Entry<Long, Long> lowest = versions.higherEntry(claim.end());
            if (lowest != null && lowest.getValue() < claim.version()) {
              staleReads.put(node, lowest);
            }
          });
      if (staleReads.size() > claim.excludedCount()) {
        events.reportViolation(
            Promise.IN_SYNC,
            "nodes were behind after %s; by node, start=version: %s".formatted(claim, staleReads));
      }
    }
  }

  /** min_sequence protects a reader only if the version grows with the sequence on all nodes. */
  private void checkSequences() {
    Watermark reported = new Watermark();
    Watermark served = new Watermark();
    IdentityHashMap<KeyRead, Long> maxVersions = new IdentityHashMap<>();
    for (Match match : matches) {
      if (match.read() instanceof KeyRead read) {
        served.recordValue(read.sequence(), match.minVersion());
        maxVersions.put(read, match.maxVersion());
      }
    }
    List<KeyRead> reads = events.selectEvents(KeyRead.class).toList();
    reads.forEach(read -> reported.recordValue(read.sequence(), read.version()));
    for (KeyRead read : reads) {
      long minReported = reported.getValueBefore(read.sequence() + 1);
      long minServed = served.getValueBefore(read.sequence() + 1);
      if (read.sequence() < read.minSequence()
          || read.version() < minReported
          || maxVersions.getOrDefault(read, Long.MAX_VALUE) < minServed) {
        events.reportViolation(
            Promise.MIN_SEQUENCE,
            "%s, but minSequence=%d and that sequence implies version=%d, servedVersion=%d"
                .formatted(describeRead(read), read.minSequence(), minReported, minServed));
      }
    }
  }

  private boolean wasSentBefore(long version, long time) {
    return version == 0
        || (version <= model.getLastVersion() && model.getWrite(version).start() <= time);
  }

  private void reportRegression(EdgeRead read, long minVersion) {
    boolean isDenial = read instanceof DnsRead dns && !dns.answer().startsWith("NOERROR");
    events.reportViolation(
        isDenial ? Promise.NO_EARLY_DENIAL : Promise.MONOTONIC,
        "the node served version=%d before %s".formatted(minVersion, describeRead(read)));
  }

  private static String describeRead(EdgeRead read) {
    return read instanceof KeyRead keys ? KeyChecks.describeRead(keys) : read.toString();
  }
}
