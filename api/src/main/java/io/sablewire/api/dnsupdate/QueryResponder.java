package io.sablewire.api.dnsupdate;

import io.sablewire.core.build.ZoneSnapshot;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.RecordTypes;
import io.sablewire.core.model.SecondarySettings;
import io.sablewire.core.model.Zone;
import io.sablewire.zonedb.ConnectionShares;
import io.sablewire.zonedb.query.ZoneQueries;
import io.sablewire.zonedb.query.ZoneView;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.xbill.DNS.Flags;
import org.xbill.DNS.Message;
import org.xbill.DNS.Name;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Record;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

/**
 * Answers the queries that update clients send to find a zone and to read back records. It returns
 * what is stored at exactly the query name: no wildcard or query-time setting applies.
 */
final class QueryResponder {
  private final ZoneQueries zones;
  private final ZoneLocator locator;

  QueryResponder(ZoneQueries zones, ZoneLocator locator) {
    this.zones = zones;
    this.locator = locator;
  }

  /** Blocks on the database. Only a SOA query may be unsigned. */
  Message answerQuery(DnsRequest request) throws SQLException {
    // All unsigned queries have one share.
    String account = request.signer() == null ? "" : request.requireSigner().account();
    return ConnectionShares.callAsAccount(account, () -> readAnswer(request));
  }

  private Message readAnswer(DnsRequest request) throws SQLException {
    Record question = request.message().getQuestion();
    DnsName name = DnsName.fromName(question.getName());
    boolean isPublic = request.signer() == null && question.getType() == Type.SOA;
    Message denial = null;
    for (Zone zone :
        locator.listEnclosingZones(isPublic ? null : request.requireSigner().account(), name)) {
      if (!isPublic && !request.requireSigner().credential().getScope().allowsZone(zone.id())) {
        continue;
      }
      if (SecondarySettings.isExpired(zone.settings())) {
        throw new RcodeException(
            Rcode.SERVFAIL, "The secondary zone has no current data: " + zone.domain());
      }
      Message response;
      try (ZoneSnapshot snapshot = zones.openSnapshot(zone.domain())) {
        ZoneView view =
            ZoneView.findZone(snapshot, zone.domain(), zone.id())
                .orElseThrow(() -> createNotHostedError(name));
        response = createAnswer(request.message(), view, zone.domain().relativize(name));
      }
      // Clients find the zone to update by a SOA query, so that always names the closest zone.
      if (question.getType() == Type.SOA || !isDenial(response)) {
        return response;
      }
      if (denial == null
          || (denial.getRcode() == Rcode.NXDOMAIN && response.getRcode() == Rcode.NOERROR)) {
        denial = response;
      }
      // The parent serves a zone's DS records, and all its names while it does not own its domain.
      if (zone.status().isOwner()
          && !(question.getType() == Type.DS && name.equals(zone.domain()))) {
        break;
      }
    }
    if (denial == null) {
      throw createNotHostedError(name);
    }
    return denial;
  }

  private static boolean isDenial(Message response) {
    return response.getHeader().getFlag(Flags.AA) && response.getSection(Section.ANSWER).isEmpty();
  }

  private static RcodeException createNotHostedError(DnsName name) {
    return new RcodeException(Rcode.REFUSED, "No accessible zone contains " + name);
  }

  private static Message createAnswer(Message query, ZoneView view, NameKey name) {
    Record question = query.getQuestion();
    // RFC 1995 section 2: the SOA alone tells an IXFR client to retry over TCP.
    int type = question.getType() == Type.IXFR ? Type.SOA : question.getType();
    ApexRecords apex = ApexRecords.from(view.zone());
    List<RRset> rrsets = new ArrayList<>(view.readName(name).rrsets());
    if (name.isApex()) {
      rrsets.addAll(List.of(apex.soa(), apex.nameservers()));
    }
    Message response = Responses.createResponse(query);
    response.getHeader().setFlag(Flags.AA);
    // A type that may coexist with a CNAME, such as KEY, is answered without it.
    boolean hasType = rrsets.stream().anyMatch(rrset -> rrset.type() == type);
    for (RRset rrset : rrsets) {
      if (rrset.type() == RecordTypes.ALIAS) {
        continue;
      }
      if (type == Type.NS && rrset.type() == Type.NS && !name.isApex()) {
        // Clients read a delegation from a referral, as any authoritative server returns it.
        response.getHeader().unsetFlag(Flags.AA);
        addRRset(response, question.getName(), rrset, Section.AUTHORITY);
        return response;
      }
      if (type == Type.ANY || rrset.type() == type || (rrset.type() == Type.CNAME && !hasType)) {
        addRRset(response, question.getName(), rrset, Section.ANSWER);
      }
    }
    if (response.getSection(Section.ANSWER).isEmpty() || (type == Type.SOA && !name.isApex())) {
      addRRset(response, view.zone().domain().toName(), apex.soa(), Section.AUTHORITY);
    }
    if (rrsets.isEmpty() && !view.hasRecordsAtOrBelow(name)) {
      response.getHeader().setRcode(Rcode.NXDOMAIN);
    }
    return response;
  }

  private static void addRRset(Message response, Name owner, RRset rrset, int section) {
    Responses.createRecords(owner, rrset).forEach(record -> response.addRecord(record, section));
  }
}
