package io.sablewire.checker.analysis;

import com.google.common.collect.Range;
import io.sablewire.checker.history.Event.DnsRead;
import io.sablewire.checker.history.Event.EdgeRead;
import io.sablewire.checker.history.Event.KeyRead;
import io.sablewire.checker.history.Event.OwnerRead;
import io.sablewire.checker.history.Event.SyncClaim;
import io.sablewire.checker.history.Operation.EditRecords;
import io.sablewire.checker.history.Operation.ImportZone;
import io.sablewire.checker.history.Operation.RebuildZone;
import io.sablewire.checker.history.Operation.RollBackZone;
import io.sablewire.checker.history.Promise;
import io.sablewire.checker.model.DomainModel;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/**
 * Checks reads against each other. A read is ordered only after those that ended before it started.
 * A read without a version gets the lowest one that explains it, which constrains later reads
 * least.
 */
final class OrderChecks {
  private final DomainEvents events;
  private final DomainModel model;
  private final KeyChecks keyChecks;
  private final Map<String, Watermark> nodeVersions = new HashMap<>();
  private final Map<List<String>, Watermark> nameVersions = new HashMap<>();
  private final Map<String, Watermark> claimedNameVersions = new HashMap<>();
  private final Map<Long, Long> maxDnsVersions = new HashMap<>();
  private final Watermark claimedZoneVersions = new Watermark();

  OrderChecks(DomainEvents events, DomainModel model) {
    this.events = events;
    this.model = model;
    keyChecks = new KeyChecks(events, model);
  }

  void checkReads() {
    List<EdgeRead> reads =
        events
            .selectEvents(EdgeRead.class)
            .map(this::resolveSerial)
            .sorted(Comparator.comparingLong(EdgeRead::start))
            .toList();
    checkSyncClaims(reads);
    reads.forEach(this::checkRead);
    checkSequences();
  }

  /** Replaces a serial by the lowest version that serves it, or by one that does not exist. */
  private EdgeRead resolveSerial(EdgeRead read) {
    if (!(read instanceof DnsRead dns) || dns.version() < 0) {
      return read;
    }
    Range<Long> versions =
        model.findSerialVersions(dns.version()).orElse(Range.singleton(model.getLastVersion() + 1));
    maxDnsVersions.put(versions.lowerEndpoint(), versions.upperEndpoint());
    return new DnsRead(
        dns.domain(),
        dns.node(),
        dns.start(),
        dns.end(),
        versions.lowerEndpoint(),
        dns.name(),
        dns.answer());
  }

  /** Returns the highest version that the node may have had. Other zones do not move a serial. */
  private long getMaxVersion(EdgeRead read) {
    return read instanceof DnsRead
        ? maxDnsVersions.getOrDefault(read.version(), read.version())
        : read.version();
  }

  private void checkRead(EdgeRead read) {
    if (read.version() > 0 && !wasSentBefore(read.version(), read.end())) {
      events.reportViolation(
          Promise.EXACT, "the database lacks the served version: " + describeRead(read));
      return;
    }
    Watermark served = nodeVersions.computeIfAbsent(read.node(), _ -> new Watermark());
    long minVersion = served.getValueBefore(read.start());
    if (read.version() >= 0 && getMaxVersion(read) < minVersion) {
      reportRegression(read, minVersion);
    }
    served.recordValue(read.end(), read.version());
    switch (read) {
      case OwnerRead owner -> keyChecks.checkOwner(owner);
      case KeyRead keys -> {
        String name = keys.name();
        if (model.isOversized() && name != null) {
          checkSweptName(
              read, name, version -> keys.keys().equals(model.computeKeys(version, name)));
        } else {
          keyChecks.checkExactKeys(keys);
        }
      }
      case DnsRead dns -> {
        LongPredicate matches =
            version -> dns.answer().equals(model.computeAnswer(version, dns.name()));
        if (model.isOversized() && !dns.name().isEmpty()) {
          checkSweptName(read, dns.name(), matches);
        } else if (dns.version() < 0) {
          findVersion(read, LongStream.iterate(minVersion, next -> next + 1), matches)
              .ifPresentOrElse(
                  version -> served.recordValue(read.end(), version),
                  () -> reportMismatch(read, minVersion, LongStream.range(0, minVersion), matches));
        } else if (!matches.test(dns.version())) {
          events.reportViolation(
              Promise.EXACT,
              "expected %s in %s".formatted(model.computeAnswer(dns.version(), dns.name()), dns));
        }
      }
    }
  }

  /** During a sweep a name may lag imports, but not edits, earlier reads or in_sync claims. */
  private void checkSweptName(EdgeRead read, String name, LongPredicate matches) {
    NavigableSet<Long> versions = model.listChangeVersions(name);
    Watermark served =
        nameVersions.computeIfAbsent(List.of(read.node(), name), _ -> new Watermark());
    long minVersion = served.getValueBefore(read.start());
    OptionalLong version = findVersion(read, streamVersionsFrom(versions, minVersion), matches);
    if (version.isEmpty()) {
      reportMismatch(
          read, minVersion, streamVersionsFrom(versions.headSet(minVersion, false), 0), matches);
      return;
    }
    served.recordValue(read.end(), version.getAsLong());
    long lastEdit =
        model.listEditVersions(name).headSet(Math.max(0, read.version()), true).getLast();
    if (findVersion(read, streamVersionsFrom(versions, lastEdit), matches).isEmpty()) {
      events.reportViolation(
          Promise.EXACT, "the edit of version=%d is missing in %s".formatted(lastEdit, read));
    }
    long claimed =
        Math.max(
            claimedZoneVersions.getValueBefore(read.start()),
            claimedNameVersions.getOrDefault(name, new Watermark()).getValueBefore(read.start()));
    if (findVersion(
            read, streamVersionsFrom(versions, versions.headSet(claimed, true).getLast()), matches)
        .isEmpty()) {
      events.reportViolation(
          Promise.IN_SYNC, "version=%d was in_sync before %s".formatted(claimed, read));
    }
  }

  private void checkSyncClaims(List<EdgeRead> reads) {
    // For each node, the lowest version that it reports in any read from each start time on.
    Map<String, NavigableMap<Long, Long>> lowestVersions = new HashMap<>();
    for (EdgeRead read : reads.reversed()) {
      NavigableMap<Long, Long> lowest =
          lowestVersions.computeIfAbsent(read.node(), _ -> new TreeMap<>());
      if (read.version() >= 0
          && (lowest.isEmpty() || getMaxVersion(read) <= lowest.sequencedValues().getFirst())) {
        lowest.putIfAbsent(read.start(), getMaxVersion(read));
      }
    }
    for (SyncClaim claim : events.selectEvents(SyncClaim.class).toList()) {
      List<String> staleNodes =
          lowestVersions.entrySet().stream()
              .filter(
                  node -> {
                    Map.Entry<Long, Long> lowest = node.getValue().higherEntry(claim.end());
                    return lowest != null && lowest.getValue() < claim.version();
                  })
              .map(Map.Entry::getKey)
              .toList();
      if (staleNodes.size() > claim.excludedCount()) {
        events.reportViolation(
            Promise.IN_SYNC, "nodes=%s were behind after %s".formatted(staleNodes, claim));
      }
      if (claim.excludedCount() == 0 && claim.version() <= model.getLastVersion()) {
        recordClaimedNames(claim);
      }
    }
  }

  private void recordClaimedNames(SyncClaim claim) {
    var operation = model.getWrite(claim.version()).operation();
    if (claim.wholeZone()
        || operation instanceof ImportZone
        || operation instanceof RollBackZone
        || operation instanceof RebuildZone) {
      claimedZoneVersions.recordValue(claim.end(), claim.version());
    } else if (operation instanceof EditRecords edit) {
      edit.rrsets()
          .forEach(
              rrset ->
                  claimedNameVersions
                      .computeIfAbsent(rrset.name(), _ -> new Watermark())
                      .recordValue(claim.end(), claim.version()));
    }
  }

  /** min_sequence protects a reader only if the version grows with the sequence on all nodes. */
  private void checkSequences() {
    Watermark versions = new Watermark();
    events
        .selectEvents(KeyRead.class)
        .forEach(read -> versions.recordValue(read.sequence(), read.version()));
    events
        .selectEvents(KeyRead.class)
        .filter(
            read ->
                read.sequence() < read.minSequence()
                    || read.version() < versions.getValueBefore(read.sequence() + 1))
        .forEach(
            read ->
                events.reportViolation(
                    Promise.MIN_SEQUENCE,
                    "%s, but minSequence=%d and that sequence implies version=%d"
                        .formatted(
                            describeRead(read),
                            read.minSequence(),
                            versions.getValueBefore(read.sequence() + 1))));
  }

  private OptionalLong findVersion(EdgeRead read, LongStream ascending, LongPredicate matches) {
    return ascending
        .takeWhile(version -> version == 0 || wasSentBefore(version, read.end()))
        .takeWhile(version -> read.version() < 0 || version <= read.version())
        .filter(matches)
        .findFirst();
  }

  private boolean wasSentBefore(long version, long time) {
    return version <= model.getLastVersion() && model.getWrite(version).start() <= time;
  }

  private void reportMismatch(
      EdgeRead read, long minVersion, LongStream older, LongPredicate matches) {
    if (older.anyMatch(matches)) {
      reportRegression(read, minVersion);
    } else {
      events.reportViolation(Promise.EXACT, "no version explains " + read);
    }
  }

  private void reportRegression(EdgeRead read, long minVersion) {
    boolean isDenial = read instanceof DnsRead dns && !dns.answer().startsWith("NOERROR");
    events.reportViolation(
        isDenial ? Promise.NO_EARLY_DENIAL : Promise.MONOTONIC,
        "the node served version=%d before %s".formatted(minVersion, describeRead(read)));
  }

  private static LongStream streamVersionsFrom(NavigableSet<Long> versions, long first) {
    return versions.stream().mapToLong(Long::longValue).dropWhile(version -> version < first);
  }

  private static String describeRead(EdgeRead read) {
    return read instanceof KeyRead keys ? KeyChecks.describeRead(keys) : read.toString();
  }
}
