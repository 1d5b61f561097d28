package io.sablewire.api.write;

import static io.sablewire.api.write.AliasPolicy.hasNotifyTargets;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import io.sablewire.api.write.WriteException.Reason;
import io.sablewire.api.write.WriteRequest.RRsetPatch;
import io.sablewire.core.dnssec.ForeignKeys;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.Change.Kind;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DnssecRules;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.model.InvalidInputException;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.RecordTypes;
import io.sablewire.core.model.SecondarySettings;
import io.sablewire.core.model.Setting;
import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.zonedb.write.NameAddress;
import io.sablewire.zonedb.write.WorkingSet;
import io.sablewire.zonedb.write.ZoneRow;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import org.xbill.DNS.Type;

/** Creates the next change of a locked zone, without modifying the working set. */
record ResultFactory(WorkingSet rows) {
  private static final SecureRandom SEEDS = new SecureRandom();
  private static final ThreadLocal<SplittableRandom> TOKENS =
      ThreadLocal.withInitial(() -> new SplittableRandom(SEEDS.nextLong()));

  /**
   * Returns the zone of {@code target}, if its account and its {@code If-Match} allow the write.
   */
  ZoneRow getZone(ZoneTarget target) {
    return getZone(target, false);
  }

  ZoneRow getDeletedZone(ZoneTarget target) {
    return getZone(target, true);
  }

  private ZoneRow getZone(ZoneTarget target, boolean isDeleted) {
    ZoneRow row = rows.findZone(target.zoneId());
    if (row == null || !target.matchesAccount(row) || row.isDeleted() != isDeleted) {
      throw new WriteException(
          Reason.NOT_FOUND, "Zone %d does not exist".formatted(target.zoneId()));
    }
    target.checkIfMatch(row.version(), rows.getVersion(row.zone().domain()).number());
    // A skip by another zone of the domain leaves this zone's version below the lost ones.
    Long ifMatchVersion = target.ifMatchVersion();
    if (ifMatchVersion != null
        && ifMatchVersion > row.version()
        && ifMatchVersion < rows.getSkipEndVersion(row.zone().domain())) {
      throw new WriteException(
          Reason.PRECONDITION_FAILED,
          "The database may have lost version %d; zone %d last changed at version %d"
              .formatted(ifMatchVersion, target.zoneId(), row.version()));
    }
    return row;
  }

  WriteResult updateZone(ZoneRow row, Kind kind, ZoneStatus status, ObjectNode given) {
    ObjectNode patch = KeyPolicy.resolvePatch(row.zone().domain(), row.zone().settings(), given);
    return createResult(
        row.withState(status, row.zone().settings().applyPatch(patch)),
        kind,
        List.of(),
        Set.of(),
        ImmutableList.copyOf(patch.fieldNames()));
  }

  WriteResult patchRRsets(ZoneRow row, List<RRsetPatch> patches) {
    Map<DnsName, SortedMap<Integer, RRset>> edited = new TreeMap<>();
    Set<Map.Entry<DnsName, Integer>> patchedRRsets = new HashSet<>();
    Set<Integer> types = new TreeSet<>();
    for (RRsetPatch patch : patches) {
      if (!patchedRRsets.add(Map.entry(patch.name(), patch.type()))) {
        throw new InvalidInputException(
            "The %s RRset at %s appears more than once"
                .formatted(RecordTypes.formatType(patch.type()), patch.name()));
      }
      SortedMap<Integer, RRset> rrsets =
          edited.computeIfAbsent(patch.name(), name -> copyRRsets(row.zone(), name));
      if (patch.rrset() != null) {
        rrsets.merge(patch.type(), patch.rrset(), patch::mergeRRsets);
      } else if (patch.name().equals(row.zone().domain())
          && (patch.type() == Type.SOA || patch.type() == Type.NS)) {
        throw new InvalidInputException(
            "The apex %s RRset of %s cannot be deleted: it comes from the zone's settings"
                .formatted(RecordTypes.formatType(patch.type()), patch.name()));
      } else {
        rrsets.remove(patch.type());
      }
      types.add(patch.type());
    }
    return createEditResult(row, edited, types);
  }

  SortedMap<Integer, RRset> copyRRsets(Zone zone, DnsName name) {
    return rows.copyRRsets(new NameAddress(zone.generation(), zone.domain().relativize(name)));
  }

  WriteResult createEditResult(
      ZoneRow row, Map<DnsName, SortedMap<Integer, RRset>> edited, Set<Integer> types) {
    DnsName domain = row.zone().domain();
    List<NameRecords> names = new ArrayList<>(edited.size());
    edited.forEach(
        (name, rrsets) -> {
          NameKey key = domain.relativize(name);
          names.add(new NameRecords(key, List.copyOf(rrsets.values())));
          if (SecondarySettings.isSecondary(row.zone().settings())
              || DnssecRules.isPresigned(row.zone().settings())) {
            // Only a transfer passes the policies of these zones, and it may bring signatures.
            names.getLast().validate(domain);
          } else {
            names
                .getLast()
                .validateEdit(
                    domain,
                    () -> new NameRecords(key, List.copyOf(copyRRsets(row.zone(), name).values())));
          }
          ForeignKeys.checkEdit(
              row.zone(), names.getLast(), () -> copyRRsets(row.zone(), name).get(Type.DNSKEY));
          if (types.contains(RecordTypes.ALIAS)
              && rrsets.containsKey(RecordTypes.ALIAS)
              && hasNotifyTargets(row.zone())) {
            throw new InvalidInputException(
                "Invalid ALIAS RRset at %s: the zone has notify_targets, and a zone with an ALIAS cannot be transferred"
                    .formatted(name));
          }
        });
    return createResult(row, Kind.EDIT_RECORDS, names, types, List.of());
  }

  WriteResult createResult(ZoneRow row, Kind kind) {
    return createResult(row, kind, List.of(), Set.of(), List.of());
  }

  private WriteResult createResult(
      ZoneRow row, Kind kind, List<NameRecords> names, Set<Integer> types, List<String> settings) {
    DomainVersion current = rows.getVersion(row.zone().domain());
    long skipCount = rows.getSkipCount(row.zone().domain());
    DomainVersion next = createVersion(current.number() + skipCount + 1);
    Change change =
        new Change(
            row.zone().domain(),
            skipCount > 0 ? next.markSkip() : next,
            current.historyToken(),
            row.zone().id(),
            kind,
            Lists.transform(names, NameRecords::name),
            List.copyOf(types),
            settings,
            kind == Kind.CREATE_ZONE || kind == Kind.UPDATE_STATUS ? row.zone().status() : null);
    checkNotifyTargets(row.zone(), change);
    long serial = SerialPolicy.computeSerial(rows, row.zone(), change);
    return new WriteResult(
        change, row.withVersion(change.version().number()).withSerial(serial), names);
  }

  /** Secondaries could not give the answers of a zone that is flattened. */
  private static void checkNotifyTargets(Zone zone, Change change) {
    if ((change.kind() == Kind.CREATE_ZONE
            || change.settingNames().contains(Setting.FLATTEN_CNAMES.toString())
            || change.settingNames().contains(Setting.NOTIFY_TARGETS.toString()))
        && hasNotifyTargets(zone)
        && zone.settings().getValue(Setting.FLATTEN_CNAMES, Setting.Input.QUERY).booleanValue()) {
      throw new InvalidInputException(
          "A zone with flatten_cnames cannot be transferred, so it cannot have notify_targets");
    }
  }

  /** Token 0 is reserved for version 0. */
  static DomainVersion createVersion(long number) {
    return new DomainVersion(number, requireNonNull(TOKENS.get()).nextLong(1, Long.MAX_VALUE));
  }
}
