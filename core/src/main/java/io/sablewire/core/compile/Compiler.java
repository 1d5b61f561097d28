package io.sablewire.core.compile;

import static com.google.common.base.Preconditions.checkState;

import io.sablewire.core.dnssec.ApexKeys;
import io.sablewire.core.dnssec.KeySet;
import io.sablewire.core.keys.DomainValue;
import io.sablewire.core.keys.NameValue;
import io.sablewire.core.keys.ZoneMetadata;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.core.model.ZoneTraits;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/**
 * One pure function for each kind of edge key. Each takes only the input that its key may depend
 * on, and every kind of build calls the same functions. A null result means that the key is absent.
 */
public final class Compiler {
  private Compiler() {}

  /** Compiles a name other than the apex. */
  public static @Nullable Bytes compileName(NameRecords records) {
    return records.rrsets().isEmpty() ? null : NameValue.encode(records);
  }

  public static Bytes compileApex(NameRecords records, ApexSettings settings) {
    List<RRset> rrsets = new ArrayList<>(records.rrsets());
    rrsets.removeIf(rrset -> rrset.type() == Type.NS || rrset.type() == Type.SOA);
    rrsets.add(settings.nameservers());
    rrsets.add(settings.soa());
    return NameValue.encode(new NameRecords(NameKey.APEX, rrsets));
  }

  /** Compiles any name of {@code zone}, choosing between the two functions above. */
  public static @Nullable Bytes compileOwner(Zone zone, NameRecords records) {
    if (!records.name().isApex()) {
      return compileName(records);
    }
    KeySet keys = KeySet.find(zone.settings());
    return compileApex(
        keys == null ? records : ApexKeys.addKeys(zone.domain(), records, keys),
        ApexSettings.from(zone.settings()));
  }

  public static Bytes compileMetadata(
      QuerySettings query, ApexSettings apex, @Nullable KeySet keys, ZoneTraits traits) {
    return new ZoneMetadata(
            traits,
            query.flattenCnames(),
            query.isExpired(),
            query.isPresigned(),
            query.minTtl(),
            apex.negativeTtl(),
            keys == null ? ZoneMetadata.UNSIGNED : ApexKeys.computeFingerprint(keys),
            apex.soa().rdata().getFirst())
        .encode();
  }

  public static Bytes compileMetadata(Zone zone, ZoneTraits traits) {
    return compileMetadata(
        QuerySettings.from(zone.settings()),
        ApexSettings.from(zone.settings()),
        KeySet.find(zone.settings()),
        traits);
  }

  /** Compiles the domain key from all zones of one domain. */
  public static @Nullable Bytes compileDomain(Collection<Zone> zones) {
    List<Zone> owners = zones.stream().filter(zone -> zone.status().isOwner()).toList();
    checkState(owners.size() <= 1, "A domain has several owners: %s", owners);
    return owners.isEmpty()
        ? null
        : new DomainValue(
                owners.getFirst().id(), owners.getFirst().status() == ZoneStatus.SUSPENDED)
            .encode();
  }
}
