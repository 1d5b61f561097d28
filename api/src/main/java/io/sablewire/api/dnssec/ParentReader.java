package io.sablewire.api.dnssec;

import com.google.common.net.HostAndPort;
import io.sablewire.core.dnssec.KeySet;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.Zone;
import io.sablewire.zonedb.query.ZoneQueries;
import io.sablewire.zonedb.query.ZoneRow;
import io.sablewire.zonedb.query.ZoneView;
import io.sablewire.zonedb.snapshot.PostgresSnapshot;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Message;
import org.xbill.DNS.Name;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Record;
import org.xbill.DNS.Section;
import org.xbill.DNS.SimpleResolver;
import org.xbill.DNS.Type;

/**
 * Reads the DS records of a zone through a resolver, or without one from its hosted parent. Blocks.
 */
final class ParentReader {
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(5);

  private final ZoneQueries zones;
  private final @Nullable HostAndPort resolverAddress;

  ParentReader(ZoneQueries zones, @Nullable HostAndPort resolverAddress) {
    this.zones = zones;
    this.resolverAddress = resolverAddress;
  }

  /** Returns the RDATA of the parent's DS records, or empty if this deployment cannot know them. */
  Optional<List<Bytes>> readDs(DnsName domain) throws SQLException, IOException {
    // A hosted parent may be an outdated copy of a zone that has moved to another provider.
    return resolverAddress == null
        ? readHostedDs(domain)
        : Optional.of(queryDs(resolverAddress, domain));
  }

  /**
   * Returns whether the resolver shows the DS records that {@code keys} await. A hosted parent
   * proves nothing, because resolvers may use another provider's copy of it.
   */
  boolean provesDs(DnsName domain, KeySet keys) throws IOException {
    return resolverAddress != null && keys.isSatisfiedBy(domain, queryDs(resolverAddress, domain));
  }

  /** The resolver overrides {@code statedRdata}. A hosted parent can only contradict it. */
  List<Bytes> resolveStatedDs(DnsName domain, @Nullable KeySet keys, List<Bytes> statedRdata)
      throws SQLException, IOException {
    return readDs(domain)
        .filter(ds -> resolverAddress != null || (keys != null && !keys.isSatisfiedBy(domain, ds)))
        .orElse(statedRdata);
  }

  private Optional<List<Bytes>> readHostedDs(DnsName domain) throws SQLException {
    List<DnsName> ancestors = new ArrayList<>();
    for (DnsName name = domain; !name.isRoot(); ancestors.add(name)) {
      name = name.getParent();
    }
    return zones.listZonesOfDomains(ancestors).stream()
        .map(ZoneRow::zone)
        .filter(zone -> zone.status().isOwner())
        .max(Comparator.comparing(Zone::domain))
        // Validators get no DS from an unsigned zone, but another provider may serve it signed.
        .filter(parent -> KeySet.find(parent.settings()) != null)
        .flatMap(parent -> readCut(parent, domain))
        // Without either type, the hosted zone need not be the parent that resolvers see.
        .filter(cut -> !cut.listRdata(Type.NS).isEmpty() || !cut.listRdata(Type.DS).isEmpty())
        .map(cut -> cut.listRdata(Type.DS));
  }

  private Optional<NameRecords> readCut(Zone parent, DnsName domain) {
    NameKey cut = parent.domain().relativize(domain);
    try (PostgresSnapshot snapshot = zones.openSnapshot(parent.domain())) {
      return ZoneView.findZone(snapshot, parent.domain(), parent.id())
          .filter(view -> !isOccluded(view, cut))
          .map(view -> view.readName(cut));
    }
  }

  /** Returns whether a zone cut or a DNAME above {@code name} hides its records. */
  private static boolean isOccluded(ZoneView view, NameKey name) {
    for (NameKey ancestor = name; !ancestor.isApex(); ) {
      ancestor = ancestor.getParent();
      // The apex NS RRset is a setting, so is not among these records.
      if (view.readName(ancestor).rrsets().stream()
          .anyMatch(rrset -> rrset.type() == Type.NS || rrset.type() == Type.DNAME)) {
        return true;
      }
    }
    return false;
  }

  /** Uses TCP, because a forged denial would end a switch-off early. */
  static List<Bytes> queryDs(HostAndPort address, DnsName domain) throws IOException {
    SimpleResolver resolver =
        new SimpleResolver(new InetSocketAddress(address.getHost(), address.getPort()));
    resolver.setTCP(true);
    resolver.setTimeout(QUERY_TIMEOUT);
    Name name = domain.toName();
    Message reply = resolver.send(Message.newQuery(Record.newRecord(name, Type.DS, DClass.IN)));
    List<Bytes> dsRdata =
        reply.getSection(Section.ANSWER).stream()
            .filter(record -> record.getType() == Type.DS && record.getName().equals(name))
            .map(record -> Bytes.wrap(record.rdataToWireCanonical()))
            .toList();
    // The zone's own servers deny its DS too, with its own SOA.
    boolean isDeniedByParent =
        reply.getSection(Section.AUTHORITY).stream()
            .filter(record -> record.getType() == Type.SOA)
            .anyMatch(soa -> name.subdomain(soa.getName()) && !name.equals(soa.getName()));
    if ((dsRdata.isEmpty() && !isDeniedByParent)
        || (reply.getRcode() != Rcode.NOERROR && reply.getRcode() != Rcode.NXDOMAIN)) {
      throw new IOException(
          "resolver=%s has no answer from the parent for the DS of domain=%s: rcode=%s"
              .formatted(address, domain, Rcode.string(reply.getRcode())));
    }
    return dsRdata;
  }
}
