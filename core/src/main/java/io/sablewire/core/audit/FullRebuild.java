package io.sablewire.core.audit;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.sablewire.core.build.KeyDiff;
import io.sablewire.core.build.ZoneSnapshot;
import io.sablewire.core.compile.Compiler;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.ImageKeys;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.keys.KeyValue;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.model.InvalidInputException;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneTraits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongPredicate;

/** Compiles expected edge keys from one snapshot, without the planner and in bounded memory. */
public final class FullRebuild {
  private static final int MAX_SMALL_ZONE_ROWS = 2048;
  private static final long MAX_READ_BYTES = 8 << 20;
  private static final KeyRange ALL_NAMES = new KeyRange(Bytes.EMPTY, NameKey.UPPER_BOUND);

  /**
   * The rebuild of some domains.
   *
   * @param largeZones the zones of which {@code ranges} holds only the metadata and the apex
   * @param invalidDomains why each domain whose rows cannot be compiled is left out
   */
  public record Result(
      List<ExpectedRange> ranges, List<Zone> largeZones, Map<DnsName, String> invalidDomains) {}

  /** A rebuilt first part of a range of names, and the names that remain. */
  public record Step(ExpectedRange range, KeyRange remainingNames) {}

  private FullRebuild() {}

  /**
   * Rebuilds the domain keys of {@code domains} and their zones that {@code zoneFilter} accepts.
   */
  public static Result rebuildDomains(
      ZoneSnapshot snapshot, List<DnsName> domains, LongPredicate zoneFilter) {
    Result result = new Result(new ArrayList<>(), new ArrayList<>(), new TreeMap<>());
    addDomains(snapshot, domains, zoneFilter, result);
    return result;
  }

  private static void addDomains(
      ZoneSnapshot snapshot, List<DnsName> domains, LongPredicate zoneFilter, Result result) {
    List<ExpectedRange> ranges = new ArrayList<>();
    try {
      result.largeZones().addAll(compileDomains(snapshot, domains, zoneFilter, ranges));
      result.ranges().addAll(ranges);
    } catch (InvalidInputException e) {
      if (domains.size() == 1) {
        result.invalidDomains().put(domains.getFirst(), String.valueOf(e.getMessage()));
        return;
      }
      for (List<DnsName> half : Lists.partition(domains, Math.ceilDiv(domains.size(), 2))) {
        addDomains(snapshot, half, zoneFilter, result);
      }
    }
  }

  /** Adds to {@code ranges} and returns the large zones. */
  private static List<Zone> compileDomains(
      ZoneSnapshot snapshot,
      List<DnsName> domains,
      LongPredicate zoneFilter,
      List<ExpectedRange> ranges) {
    Map<DnsName, DomainVersion> versions = new HashMap<>();
    List<Zone> zones = new ArrayList<>();
    for (ZoneSnapshot.DomainRow row :
        snapshot.readDomains(
            Lists.transform(domains, name -> new ZoneSnapshot.ChangeQuery(name, Long.MAX_VALUE)))) {
      ranges.add(ExpectedRange.ofDomainKey(row));
      versions.put(row.domain(), row.version());
      row.zones().stream().filter(zone -> zoneFilter.test(zone.id())).forEach(zones::add);
    }
    List<ZoneSnapshot.Page> pages =
        snapshot.readRanges(
            Lists.transform(
                zones,
                zone ->
                    new ZoneSnapshot.RangeQuery(zone.generation(), ALL_NAMES, MAX_SMALL_ZONE_ROWS)),
            MAX_READ_BYTES);
    List<Zone> largeZones = new ArrayList<>();
    for (int i = 0; i < zones.size(); i++) {
      Zone zone = zones.get(i);
      KeyRange keys = EdgeKeys.getZoneRange(zone.id());
      List<KeyValue> entries;
      if (pages.get(i).next().equals(ALL_NAMES.to())) {
        entries = KeyDiff.compileZone(zone, pages.get(i).names());
      } else {
        largeZones.add(zone);
        keys = new KeyRange(keys.from(), EdgeKeys.getNameRange(zone.id(), ImageKeys.NAMES).from());
        entries = compileMetadataAndApex(snapshot, zone);
      }
      ranges.add(
          new ExpectedRange(
              zone.domain(),
              requireNonNull(versions.get(zone.domain())),
              zone.id(),
              keys,
              entries));
    }
    return largeZones;
  }

  private static List<KeyValue> compileMetadataAndApex(ZoneSnapshot snapshot, Zone zone) {
    ZoneSnapshot.NameQuery apex =
        new ZoneSnapshot.NameQuery(zone.generation(), List.of(NameKey.APEX));
    List<KeyValue> entries =
        KeyDiff.compileZone(zone, snapshot.readNames(List.of(apex), MAX_READ_BYTES).getFirst());
    ZoneTraits traits = snapshot.probeTraits(List.of(zone.generation())).getFirst();
    return List.of(
        new KeyValue(EdgeKeys.getMetadataKey(zone.id()), Compiler.compileMetadata(zone, traits)),
        entries.getLast());
  }

  /** Rebuilds about {@code maxRows} RRsets from the start of {@code names}. */
  public static Step rebuildNames(
      ZoneSnapshot snapshot, DnsName domain, long zoneId, KeyRange names, int maxRows) {
    ZoneSnapshot.DomainRow row = snapshot.readDomain(domain);
    Zone zone = row.findZone(zoneId).orElse(null);
    if (zone == null) {
      return new Step(
          ExpectedRange.ofAbsentZone(row, zoneId), new KeyRange(names.to(), names.to()));
    }
    ZoneSnapshot.Page page =
        snapshot
            .readRanges(
                List.of(new ZoneSnapshot.RangeQuery(zone.generation(), names, maxRows)),
                MAX_READ_BYTES)
            .getFirst();
    KeyRange keys = EdgeKeys.getNameRange(zoneId, new KeyRange(names.from(), page.next()));
    if (page.next().equals(NameKey.UPPER_BOUND)) {
      keys = new KeyRange(keys.from(), EdgeKeys.getZoneRange(zoneId).to());
    }
    return new Step(
        new ExpectedRange(
            domain, row.version(), zoneId, keys, KeyDiff.compileNames(zone, page.names())),
        new KeyRange(page.next(), names.to()));
  }
}
