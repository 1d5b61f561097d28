package io.sablewire.edge.dns;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sablewire.core.compile.Compiler;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneSettings;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.core.model.ZoneTraits;
import io.sablewire.core.store.DomainState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.xbill.DNS.NSRecord;
import org.xbill.DNS.Record;
import org.xbill.DNS.SOARecord;

/** Holds the edge keys that the compiler produces for zone files, and counts reads. */
final class MemoryDnsStore implements DnsStore, DnsSnapshot {
  final NavigableMap<Bytes, Bytes> keys = new TreeMap<>();
  final Map<Bytes, Long> domainVersions = new HashMap<>();
  DomainState state = DomainState.createEmpty(DnsName.ROOT);
  private long lastZoneId;
  boolean isReady = true;
  boolean hasSlowReads;
  boolean isLowerBoundExact = true;
  boolean canSeekBackward = true;
  int getCount;
  int seekCount;
  int openSnapshotCount;

  /** Compiles a zone at domain version {@code version}. Its apex SOA and NS become settings. */
  void addZone(String origin, ZoneStatus status, long version, String settingsJson, String text)
      throws IOException {
    DnsName domain = DnsName.parse(origin);
    ObjectNode apexSettings = JsonNodeFactory.instance.objectNode();
    Map<NameKey, List<Record>> recordsByName = new HashMap<>();
    recordsByName.put(NameKey.APEX, new ArrayList<>());
    for (Record record : AnswerCase.parseRecords(text, domain.toName())) {
      NameKey name = domain.relativize(DnsName.fromName(record.getName()));
      if (record instanceof SOARecord soa) {
        apexSettings
            .put("soa_mname", soa.getHost().toString())
            .put("soa_rname", soa.getAdmin().toString())
            .put("soa_ttl", soa.getTTL())
            .put("soa_refresh", soa.getRefresh())
            .put("soa_retry", soa.getRetry())
            .put("soa_expire", soa.getExpire())
            .put("soa_minimum", soa.getMinimum());
      } else if (record instanceof NSRecord ns && name.isApex()) {
        apexSettings
            .put("ns_ttl", ns.getTTL())
            .withArray("nameservers")
            .add(ns.getTarget().toString());
      } else {
        recordsByName.computeIfAbsent(name, _ -> new ArrayList<>()).add(record);
      }
    }
    ZoneSettings settings = ZoneSettings.parse(settingsJson).applyPatch(apexSettings);
    Zone zone = new Zone(++lastZoneId, domain, status, settings, 1, 0);
    ZoneTraits traits = ZoneTraits.NONE;
    for (Map.Entry<NameKey, List<Record>> entry : recordsByName.entrySet()) {
      NameRecords records = new NameRecords(entry.getKey(), groupRecords(entry.getValue()));
      records.validate(domain);
      traits = traits.include(records);
      keys.put(
          EdgeKeys.getNameKey(zone.id(), entry.getKey()), Compiler.compileOwner(zone, records));
    }
    keys.put(EdgeKeys.getMetadataKey(zone.id()), Compiler.compileMetadata(zone, traits));
    keys.compute(EdgeKeys.getDomainKey(domain), (_, _) -> Compiler.compileDomain(List.of(zone)));
    domainVersions.put(EdgeKeys.getDomainKey(domain), version);
  }

  private static List<RRset> groupRecords(List<Record> records) {
    return records.stream().collect(Collectors.groupingBy(Record::getType)).values().stream()
        .map(
            group ->
                new RRset(
                    group.getFirst().getType(),
                    (int) group.getFirst().getTTL(),
                    group.stream()
                        .map(record -> Bytes.wrap(record.rdataToWireCanonical()))
                        .toList()))
        .toList();
  }

  @Override
  public boolean isFilled() {
    return true;
  }

  @Override
  public boolean isReady() {
    return isReady;
  }

  @Override
  public DnsSnapshot openQuerySnapshot() {
    openSnapshotCount++;
    return this;
  }

  @Override
  public DnsSnapshot openBoundedSnapshot() {
    if (hasSlowReads) {
      throw new SlowReadException();
    }
    return openQuerySnapshot();
  }

  @Override
  public byte[] getValue(byte[] key) {
    getCount++;
    Bytes value = keys.get(Bytes.wrap(key));
    return value == null ? null : value.array();
  }

  @Override
  public boolean containsKeyWithPrefix(byte[] prefix) {
    return findFirstKey(prefix) != null;
  }

  @Override
  public DnsSnapshot openPinnedView(long zoneId) {
    return null;
  }

  @Override
  public DomainState readDomainState(DnsName domain) {
    return state;
  }

  @Override
  public byte[] findLowerBound(byte[] prefix) {
    return isLowerBoundExact ? findFirstKey(prefix) : prefix;
  }

  @Override
  public NameKey findPreviousName(long zoneId, NameKey name) {
    seekCount++;
    return canSeekBackward
        ? EdgeKeys.decodeName(keys.lowerKey(EdgeKeys.getNameKey(zoneId, name)))
        : null;
  }

  private byte[] findFirstKey(byte[] prefix) {
    seekCount++;
    Bytes key = keys.ceilingKey(Bytes.wrap(prefix));
    return key != null && key.startsWith(Bytes.wrap(prefix)) ? key.array() : null;
  }

  @Override
  public long getSerial(byte[] domainKey) {
    getCount++;
    return domainVersions.getOrDefault(Bytes.wrap(domainKey), 0L);
  }

  @Override
  public boolean isOwnerUnknown(byte[] domainKey) {
    return false;
  }

  @Override
  public void close() {
    openSnapshotCount--;
  }
}
