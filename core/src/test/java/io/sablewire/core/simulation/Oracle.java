package io.sablewire.core.simulation;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.core.simulation.DomainRevision.ZoneRevision;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.xbill.DNS.Name;

/**
 * A full rebuild written from the documented key format. It uses none of the compiler, the key
 * encoders or the setting declarations.
 */
final class Oracle {
  private static final String DEFAULT_NAMESERVER = "ns1.sablewire.example.";

  private Oracle() {}

  static NavigableMap<Bytes, Bytes> rebuildDomain(DnsName domain, Collection<ZoneRevision> zones) {
    NavigableMap<Bytes, Bytes> keys = new TreeMap<>();
    for (ZoneRevision zone : zones) {
      if (zone.status() == ZoneStatus.ACTIVE || zone.status() == ZoneStatus.SUSPENDED) {
        ByteArrayDataOutput value = ByteStreams.newDataOutput();
        value.writeLong(zone.id());
        value.writeBoolean(zone.status() == ZoneStatus.SUSPENDED);
        keys.put(Bytes.parseHex("01").concat(domain.key().bytes()), toBytes(value));
      }
      rebuildZone(domain, zone, keys);
    }
    return keys;
  }

  private static void rebuildZone(DnsName domain, ZoneRevision zone, Map<Bytes, Bytes> keys) {
    int flags = getSetting(zone, "flatten_cnames", false) ? 8 : 0;
    SortedMap<Integer, RRset> apex = new TreeMap<>();
    for (NameRecords name : zone.names().values()) {
      flags |= hasWildcardLabel(new DnsName(name.name()).toName()) ? 1 : 0;
      for (RRset rrset : name.rrsets()) {
        flags |= (rrset.type() == 2 ? 2 : 0) | (rrset.type() == 39 ? 4 : 0);
        if (name.name().isApex()) {
          apex.put(rrset.type(), rrset);
        }
      }
      keys.put(encodeKey(zone, 1).concat(name.name().bytes()), encodeRRsets(name.rrsets()));
    }

    ByteArrayDataOutput soa = ByteStreams.newDataOutput();
    soa.write(encodeName(getSetting(zone, "soa_mname", DEFAULT_NAMESERVER)).array());
    soa.write(encodeName(getSetting(zone, "soa_rname", "hostmaster.sablewire.example.")).array());
    int minimum = getSetting(zone, "soa_minimum", 300);
    soa.writeInt(0);
    soa.writeInt(getSetting(zone, "soa_refresh", 7200));
    soa.writeInt(getSetting(zone, "soa_retry", 3600));
    soa.writeInt(getSetting(zone, "soa_expire", 1_209_600));
    soa.writeInt(minimum);
    int soaTtl = getSetting(zone, "soa_ttl", 3600);
    List<String> nameservers =
        getSetting(zone, "nameservers", List.of(DEFAULT_NAMESERVER, "ns2.sablewire.example."));
    apex.put(6, new RRset(6, soaTtl, List.of(toBytes(soa))));
    apex.put(
        2,
        new RRset(
            2,
            getSetting(zone, "ns_ttl", 86_400),
            nameservers.stream().map(Oracle::encodeName).toList()));
    Object keySet = zone.settings().get("dnssec_keys");
    byte[] fingerprint = keySet == null ? new byte[0] : KeyOracle.addKeys(domain, keySet, apex);
    keys.put(encodeKey(zone, 1), encodeRRsets(apex.values()));

    ByteArrayDataOutput metadata = ByteStreams.newDataOutput();
    metadata.writeByte(
        flags
            | (keySet == null ? 0 : 16)
            | (getSetting(zone, "transfer_expired", false) ? 32 : 0)
            | (getSetting(zone, "presigned", false) ? 64 : 0));
    metadata.writeInt(getSetting(zone, "min_ttl", 0));
    metadata.writeInt(Math.min(soaTtl, minimum));
    metadata.write(fingerprint);
    metadata.write(soa.toByteArray());
    keys.put(encodeKey(zone, 0), toBytes(metadata));
  }

  @SuppressWarnings("unchecked") // The generator gives each setting the type of its default.
  private static <T> T getSetting(ZoneRevision zone, String name, T defaultValue) {
    return (T) zone.settings().getOrDefault(name, defaultValue);
  }

  private static Bytes encodeKey(ZoneRevision zone, int tag) {
    ByteArrayDataOutput key = ByteStreams.newDataOutput();
    key.writeByte(2);
    key.writeLong(zone.id());
    key.writeByte(tag);
    return toBytes(key);
  }

  private static Bytes encodeRRsets(Collection<RRset> rrsets) {
    ByteArrayDataOutput value = ByteStreams.newDataOutput();
    for (RRset rrset : rrsets) {
      value.writeShort(rrset.type());
      value.writeInt(rrset.ttl());
      value.writeShort(rrset.encodedRdata().length());
      value.write(rrset.encodedRdata().array());
    }
    return toBytes(value);
  }

  private static Bytes encodeName(String name) {
    return Bytes.wrap(Name.fromConstantString(name).toWire());
  }

  private static Bytes toBytes(ByteArrayDataOutput output) {
    return Bytes.wrap(output.toByteArray());
  }

  private static boolean hasWildcardLabel(Name name) {
    return IntStream.range(0, name.labels()).mapToObj(name::getLabelString).anyMatch("*"::equals);
  }
}
