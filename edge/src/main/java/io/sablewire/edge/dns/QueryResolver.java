package io.sablewire.edge.dns;

import static io.sablewire.edge.dns.ZoneReader.findRRset;

import com.google.common.collect.Lists;
import io.sablewire.core.dnssec.ApexKeys;
import io.sablewire.core.keys.DomainValue;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DnssecRules;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.RecordTypes;
import io.sablewire.edge.alias.TargetAnswer;
import io.sablewire.edge.dns.Response.Entry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.DClass;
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

  /** Whether the response will be signed, so needs DS records and a {@link Response.Denial}. */
  private final boolean isSigned;

  /** Null for a step of an ALIAS target, which ends at the next ALIAS record. */
  private final @Nullable AliasResolver aliasResolver;

  private final Response response = new Response();

  /** {@code value} is null if the store lacks the domain's build. */
  private record Owner(DnsName domain, @Nullable DomainValue value) {}

  private QueryResolver(
      DnsSnapshot snapshot,
      ZoneReader zone,
      WireName queryName,
      int queryType,
      boolean isSigned,
      @Nullable AliasResolver aliasResolver) {
    this.aliasResolver = aliasResolver;
    this.snapshot = snapshot;
    this.zone = zone;
    this.queryName = queryName;
    this.queryType = queryType;
    this.isSigned = isSigned;
  }

  static Response resolveQuestion(DnsSnapshot snapshot, Query.Question question) {
    return resolveQuestion(snapshot, question, null, null);
  }

  /** Like a query without the DO bit, but the answer section may end with an ALIAS record. */
  static Response resolveTargetStep(DnsSnapshot snapshot, DnsName name, int type) {
    return resolveQuestion(snapshot, new Query.Question(name.key().toWire(), type, DClass.IN));
  }

  /** {@code signer} gets the response if its zone is signed. It is null without the DO bit. */
  static Response resolveQuestion(
      DnsSnapshot snapshot,
      Query.Question question,
      @Nullable BiConsumer<Response, ZoneReader> signer,
      @Nullable AliasResolver aliasResolver) {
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
      if (zone.isIncomplete()) {
        return Response.createError(Rcode.SERVFAIL);
      }
      if (signer == null || !(zone.getMetadata().isSigned() || zone.getMetadata().isPresigned())) {
        return new QueryResolver(snapshot, zone, name, question.type(), false, aliasResolver)
            .followAliases();
      }
      if (question.type() == CompactDenial.NXNAME) {
        return Response.createError(Rcode.FORMERR);
      }
      Response response =
          new QueryResolver(snapshot, zone, name, question.type(), true, aliasResolver)
              .followAliases();
      signer.accept(response, zone);
      return response;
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
    ZoneReader.Match match = zone.matchName(zone.getDomain().relativize(name.name()), queryType);
    if (signsOnline() && queryType == Type.DS && isImplicitCut(name.name(), match)) {
      addNegativeAnswer(name, Rcode.NOERROR, List.of(Type.NS));
      return null;
    }
    switch (match) {
      case ZoneReader.Records records -> {
        RRset alias = findRRset(records.rrsets(), RecordTypes.ALIAS);
        List<RRset> rrsets =
            signsOnline() || alias != null
                ? records.rrsets().stream().filter(rrset -> !isHidden(rrset.type())).toList()
                : records.rrsets();
        RRset requested = selectRRset(rrsets);
        RRset cname = findRRset(rrsets, Type.CNAME);
        if (requested != null) {
          addAnswer(name, requested);
        } else if (alias != null) {
          addAliasAnswer(name, alias, rrsets);
        } else if (cname != null && !(signsOnline() && isReplacedBySigner(queryType))) {
          addRRset(Section.ANSWER, name.wire(), cname, true);
          return cname.rdata().getFirst().array();
        } else {
          addNegativeAnswer(name, Rcode.NOERROR, isSigned ? listTypes(rrsets) : List.of());
        }
      }
      case ZoneReader.Redirection redirection -> {
        return addRedirection(name, redirection);
      }
      case ZoneReader.Delegation delegation -> addReferral(name, delegation);
      case ZoneReader.Absent _ ->
          addNegativeAnswer(name, Rcode.NXDOMAIN, List.of(CompactDenial.NXNAME));
    }
    return null;
  }

  /**
   * Returns whether {@code name} is the apex of a hosted child for which the zone has no DS.
   * Validators accept the child's answers only if the parent proves a cut, even one without NS
   * rows.
   */
  private boolean isImplicitCut(DnsName name, ZoneReader.Match match) {
    boolean lacksDs =
        match instanceof ZoneReader.Records records
            ? findRRset(records.rrsets(), Type.DS) == null
            : match instanceof ZoneReader.Absent;
    return lacksDs
        && !name.equals(zone.getDomain())
        && snapshot.getValue(EdgeKeys.getDomainKey(name).array()) != null;
  }

  private boolean signsOnline() {
    return isSigned && !zone.getMetadata().isPresigned();
  }

  private boolean isHidden(int type) {
    return type == RecordTypes.ALIAS || (signsOnline() && isReplacedBySigner(type));
  }

  /** Answers a query for which a name with {@code alias} has none of its {@code otherRRsets}. */
  private void addAliasAnswer(WireName name, RRset alias, List<RRset> otherRRsets) {
    int type = queryType == Type.ANY ? Type.A : queryType;
    int maxNegativeTtl = Integer.MAX_VALUE;
    if (NameRecords.isAddressType(type)) {
      if (aliasResolver == null) {
        addRRset(Section.ANSWER, name.wire(), alias, true);
        return;
      }
      DnsName target = DnsName.fromRdata(alias.rdata().getFirst());
      TargetAnswer answer =
          aliasResolver
              .resolveTarget(snapshot, zone.getZoneId(), target, type)
              .limitTtl(alias.ttl());
      if (answer.state() == TargetAnswer.State.FAILED) {
        response.entries.clear();
        response.isAuthoritative = false;
        response.rcode = Rcode.SERVFAIL;
        response.hasFailedAlias = true;
        return;
      }
      if (answer.addresses() != null) {
        addAnswer(name, answer.addresses());
        return;
      }
      maxNegativeTtl = Math.max(answer.negativeTtl(), zone.getMetadata().minTtl());
    }
    // A resolver would use a bitmap without an address type to deny it (RFC 8198).
    List<Integer> types = listTypes(otherRRsets);
    types.addAll(List.of(Type.A, Type.AAAA));
    types.remove(Integer.valueOf(type));
    addNegativeAnswer(name, Rcode.NOERROR, types, maxNegativeTtl);
  }

  private static boolean isReplacedBySigner(int type) {
    return type == Type.RRSIG || type == Type.NSEC || type == ApexKeys.SIGNING_KEYS_TYPE;
  }

  /** Returns the types that a name with {@code rrsets} may answer for under its own name. */
  private List<Integer> listTypes(List<RRset> rrsets) {
    List<Integer> types = new ArrayList<>(Lists.transform(rrsets, RRset::type));
    if (zone.getMetadata().flattenCnames() && types.contains(Type.CNAME)) {
      types.addAll(List.of(Type.A, Type.AAAA));
    }
    return types;
  }

  /** ANY gets one RRset, which limits amplification (RFC 8482 section 4.1). */
  private @Nullable RRset selectRRset(List<RRset> rrsets) {
    if (queryType != Type.ANY || rrsets.isEmpty()) {
      return findRRset(rrsets, queryType);
    }
    return rrsets.stream()
        .filter(
            rrset ->
                !(zone.getMetadata().isPresigned() && DnssecRules.isSignerOutput(rrset.type())))
        .findFirst()
        .orElse(rrsets.getLast());
  }

  private void addAnswer(WireName name, RRset rrset) {
    List<Entry> entries = response.entries;
    if (rrset.type() == Type.SOA) {
      entries.add(new Entry(Section.ANSWER, name.wire(), zone.readSoa(), rrset.ttl(), true));
    } else if (rrset.type() == Type.NS) {
      // Only the apex answers with NS, and min_ttl does not apply to it.
      entries.add(new Entry(Section.ANSWER, name.wire(), rrset, rrset.ttl(), true));
      addGlue(rrset, null);
    } else if (ApexKeys.isKeyType(rrset.type())
        && zone.getMetadata().isSigned()
        && name.name().equals(zone.getDomain())) {
      // The waits of a rollover depend on this TTL, so min_ttl does not apply to it.
      entries.add(new Entry(Section.ANSWER, name.wire(), rrset, rrset.ttl(), true));
    } else if (zone.getMetadata().flattenCnames() && NameRecords.isAddressType(queryType)) {
      int lowestTtl = Math.min(getServedTtl(rrset), computeFlattenedTtl(entries));
      entries.clear();
      entries.add(new Entry(Section.ANSWER, queryName.wire(), rrset, lowestTtl, true));
    } else {
      addRRset(Section.ANSWER, name.wire(), rrset, true);
    }
  }

  /** Returns the lowest TTL of the chain in the answer section. */
  static int computeFlattenedTtl(List<Entry> entries) {
    int lowestTtl = Integer.MAX_VALUE;
    for (Entry entry : entries) {
      if (entry.section() == Section.ANSWER) {
        lowestTtl = Math.min(lowestTtl, entry.ttl());
      }
    }
    return lowestTtl;
  }

  /** After an alias, {@code rcode} describes the last name of the chain (RFC 6604). */
  private void addNegativeAnswer(WireName name, int rcode, List<Integer> types) {
    addNegativeAnswer(name, rcode, types, Integer.MAX_VALUE);
  }

  private void addNegativeAnswer(WireName name, int rcode, List<Integer> types, int maxTtl) {
    response.rcode = rcode;
    RRset soa = zone.readSoa();
    int ttl = Math.min(soa.ttl(), maxTtl);
    response.denial = isSigned ? new Response.Denial(name.wire(), types, ttl) : null;
    byte[] apex = name.getSuffix(zone.getDomain());
    response.entries.add(new Entry(Section.AUTHORITY, apex, soa, ttl, true));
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
    response.entries.add(createEntry(Section.ANSWER, name.wire(), cname, true).withoutAuthority());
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
    byte[] owner = name.getSuffix(cut);
    response.entries.add(
        createEntry(Section.AUTHORITY, owner, delegation.nameservers(), true).withoutAuthority());
    if (isSigned && delegation.ds() != null) {
      addRRset(Section.AUTHORITY, owner, delegation.ds(), true);
    } else if (isSigned) {
      response.denial =
          new Response.Denial(owner, List.of(Type.NS), zone.getMetadata().negativeTtl());
    }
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
      NameKey relative = zone.getDomain().relativize(server.name());
      boolean isAuthoritative =
          isSigned
              && index >= requiredCount
              && zone.matchName(relative, Type.A) instanceof ZoneReader.Records;
      for (RRset rrset : zone.readRRsets(relative)) {
        if (rrset.type() == Type.A || rrset.type() == Type.AAAA) {
          Entry entry =
              createEntry(Section.ADDITIONAL, server.wire(), rrset, index < requiredCount);
          response.entries.add(isAuthoritative ? entry : entry.withoutAuthority());
        }
      }
    }
  }

  private void addRRset(int section, byte[] owner, RRset rrset, boolean isRequired) {
    response.entries.add(createEntry(section, owner, rrset, isRequired));
  }

  private Entry createEntry(int section, byte[] owner, RRset rrset, boolean isRequired) {
    return new Entry(section, owner, rrset, getServedTtl(rrset), isRequired);
  }

  private int getServedTtl(RRset rrset) {
    return Math.max(rrset.ttl(), zone.getMetadata().minTtl());
  }
}
