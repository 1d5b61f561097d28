package io.sablewire.edge.dns;

import static io.sablewire.edge.dns.ZoneReader.findRRset;

import io.sablewire.core.keys.DomainValue;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.RRset;
import io.sablewire.edge.dns.Response.Entry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

/** Computes the response to one question from one snapshot. */
final class QueryResolver {
  /** The client continues a longer chain from the last alias in the answer. */
  static final int MAX_ALIAS_COUNT = 32;

  private static final int MAX_GLUE_NAMES = 64;

  private final DnsSnapshot snapshot;
  private final ZoneReader zone;
  private final WireName queryName;
  private final int queryType;
  private final Response response = new Response();

  /** {@code value} is null if the store lacks the domain's build. */
  private record Owner(DnsName domain, @Nullable DomainValue value) {}

  private QueryResolver(DnsSnapshot snapshot, ZoneReader zone, WireName queryName, int queryType) {
    this.snapshot = snapshot;
    this.zone = zone;
    this.queryName = queryName;
    this.queryType = queryType;
  }

  static Response resolveQuestion(DnsSnapshot snapshot, Query.Question question) {
    WireName name = WireName.fromWire(question.name());
    Owner owner = selectOwner(snapshot, name.name(), question.type());
    if (owner == null || (owner.value() != null && owner.value().isSuspended())) {
      return Response.createError(Rcode.REFUSED);
    }
    if (owner.value() == null) {
      return Response.createError(Rcode.SERVFAIL);
    }
    long zoneId = owner.value().zoneId();
    try (DnsSnapshot pinned = snapshot.openPinnedView(zoneId)) {
      ZoneReader zone = new ZoneReader(pinned == null ? snapshot : pinned, owner.domain(), zoneId);
      return zone.isIncomplete()
          ? Response.createError(Rcode.SERVFAIL)
          : new QueryResolver(snapshot, zone, name, question.type()).followAliases();
    }
  }

  /** Returns the zone that answers. A hosted parent answers a DS query for an apex. */
  private static @Nullable Owner selectOwner(DnsSnapshot snapshot, DnsName name, int type) {
    Owner parent =
        type == Type.DS && !name.isRoot() ? findLongestMatch(snapshot, name.getParent()) : null;
    return parent != null ? parent : findLongestMatch(snapshot, name);
  }

  private static @Nullable Owner findLongestMatch(DnsSnapshot snapshot, DnsName name) {
    for (DnsName domain = name; ; domain = domain.getParent()) {
      byte[] key = EdgeKeys.getDomainKey(domain).array();
      byte[] value = snapshot.getValue(key);
      if (value != null) {
        return new Owner(domain, DomainValue.decode(Bytes.wrap(value)));
      }
      if (snapshot.isOwnerUnknown(key)) {
        return new Owner(domain, null);
      }
      if (domain.isRoot()) {
        return null;
      }
    }
  }

  private Response followAliases() {
    response.isAuthoritative = true;
    List<DnsName> aliases = new ArrayList<>();
    WireName name = queryName;
    while (true) {
      byte[] target = answerName(name);
      if (target == null || queryType == Type.CNAME || queryType == Type.ANY) {
        return response;
      }
      aliases.add(name.name());
      name = WireName.fromWire(target);
      if (aliases.size() > MAX_ALIAS_COUNT
          || aliases.contains(name.name())
          || !isAnsweredByZone(name.name())) {
        return response;
      }
    }
  }

  /** A name below the apex may belong to a hosted child zone, which this zone cannot speak for. */
  private boolean isAnsweredByZone(DnsName name) {
    Owner owner = name.isWithin(zone.getDomain()) ? selectOwner(snapshot, name, queryType) : null;
    return owner != null && owner.domain().equals(zone.getDomain());
  }

  /** Adds the records for {@code name} and returns its target if it is an alias. */
  private byte @Nullable [] answerName(WireName name) {
    switch (zone.matchName(zone.getDomain().relativize(name.name()), queryType)) {
      case ZoneReader.Records records -> {
        RRset requested = selectRRset(records.rrsets());
        RRset cname = findRRset(records.rrsets(), Type.CNAME);
        if (requested != null) {
          addAnswer(name, requested);
        } else if (cname != null) {
          addRRset(Section.ANSWER, name.wire(), cname, true);
          return cname.rdata().getFirst().array();
        } else {
          addNegativeAnswer(name, Rcode.NOERROR);
        }
      }
      case ZoneReader.Redirection redirection -> {
        return addRedirection(name, redirection);
      }
      case ZoneReader.Delegation delegation -> addReferral(name, delegation);
      case ZoneReader.Absent _ -> addNegativeAnswer(name, Rcode.NXDOMAIN);
    }
    return null;
  }

  /** ANY gets one RRset, which limits amplification (RFC 8482 section 4.1). */
  private @Nullable RRset selectRRset(List<RRset> rrsets) {
    return queryType == Type.ANY && !rrsets.isEmpty()
        ? rrsets.getFirst()
        : findRRset(rrsets, queryType);
  }

  private void addAnswer(WireName name, RRset rrset) {
    List<Entry> entries = response.entries;
    if (rrset.type() == Type.SOA) {
      entries.add(new Entry(Section.ANSWER, name.wire(), zone.readSoa(), rrset.ttl(), true));
    } else if (rrset.type() == Type.NS) {
      // Only the apex answers with NS, and min_ttl does not apply to it.
      entries.add(new Entry(Section.ANSWER, name.wire(), rrset, rrset.ttl(), true));
      addGlue(rrset, null);
    } else if (zone.getMetadata().flattenCnames()
        && (queryType == Type.A || queryType == Type.AAAA)) {
      int lowestTtl = getServedTtl(rrset);
      for (Entry alias : entries) {
        lowestTtl = Math.min(lowestTtl, alias.ttl());
      }
      entries.clear();
      entries.add(new Entry(Section.ANSWER, queryName.wire(), rrset, lowestTtl, true));
    } else {
      addRRset(Section.ANSWER, name.wire(), rrset, true);
    }
  }

  /** After an alias, {@code rcode} describes the last name of the chain (RFC 6604). */
  private void addNegativeAnswer(WireName name, int rcode) {
    response.rcode = rcode;
    RRset soa = zone.readSoa();
    byte[] apex = name.getSuffix(zone.getDomain());
    response.entries.add(new Entry(Section.AUTHORITY, apex, soa, soa.ttl(), true));
  }

  /** Adds the DNAME and the synthesized CNAME, and returns the target (RFC 6672 section 3.2). */
  private byte @Nullable [] addRedirection(WireName name, ZoneReader.Redirection redirection) {
    RRset dname = redirection.dname();
    DnsName owner = zone.getDomain().resolve(redirection.owner());
    byte[] ownerWire = name.getSuffix(owner);
    if (response.entries.stream()
        .noneMatch(entry -> entry.rrset().equals(dname) && hasOwner(entry, owner))) {
      addRRset(Section.ANSWER, ownerWire, dname, true);
    }
    byte[] prefix = Arrays.copyOf(name.wire(), name.wire().length - ownerWire.length);
    Bytes target = Bytes.wrap(prefix).concat(dname.rdata().getFirst());
    if (target.length() > Query.MAX_NAME_BYTES) {
      response.rcode = Rcode.YXDOMAIN;
      return null;
    }
    RRset cname = new RRset(Type.CNAME, dname.ttl(), List.of(target));
    addRRset(Section.ANSWER, name.wire(), cname, true);
    // A DNAME query that is redirected to the DNAME's own owner already has its answer.
    boolean isAnswered =
        queryType == Type.DNAME && WireName.fromWire(target.array()).name().equals(owner);
    return isAnswered ? null : target.array();
  }

  private static boolean hasOwner(Entry entry, DnsName owner) {
    return WireName.fromWire(entry.owner()).name().equals(owner);
  }

  private void addReferral(WireName name, ZoneReader.Delegation delegation) {
    // AA describes the first name of the answer, so it stays set after an alias.
    response.isAuthoritative = !response.entries.isEmpty();
    DnsName cut = zone.getDomain().resolve(delegation.owner());
    addRRset(Section.AUTHORITY, name.getSuffix(cut), delegation.nameservers(), true);
    addGlue(delegation.nameservers(), cut);
  }

  /**
   * Adds in-zone server addresses. Those below {@code cut} are required (RFC 9471), so go first.
   */
  private void addGlue(RRset nameservers, @Nullable DnsName cut) {
    List<WireName> servers = new ArrayList<>();
    int requiredCount = 0;
    for (Bytes rdata : nameservers.rdata()) {
      WireName server = WireName.fromWire(rdata.array());
      if (cut != null && server.name().isWithin(cut)) {
        servers.add(requiredCount++, server);
      } else if (server.name().isWithin(zone.getDomain())) {
        servers.add(server);
      }
    }
    for (int index = 0; index < Math.min(servers.size(), MAX_GLUE_NAMES); index++) {
      WireName server = servers.get(index);
      for (RRset rrset : zone.readRRsets(zone.getDomain().relativize(server.name()))) {
        if (rrset.type() == Type.A || rrset.type() == Type.AAAA) {
          addRRset(Section.ADDITIONAL, server.wire(), rrset, index < requiredCount);
        }
      }
    }
  }

  private void addRRset(int section, byte[] owner, RRset rrset, boolean isRequired) {
    response.entries.add(new Entry(section, owner, rrset, getServedTtl(rrset), isRequired));
  }

  private int getServedTtl(RRset rrset) {
    return Math.max(rrset.ttl(), zone.getMetadata().minTtl());
  }
}
