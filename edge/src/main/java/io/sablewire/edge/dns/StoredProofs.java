package io.sablewire.edge.dns;

import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnssecRules;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import io.sablewire.edge.dns.Response.Entry;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

/**
 * Adds the signatures and the denial records of a presigned zone to one response (RFC 4035 section
 * 3.1). What the zone lacks, as while its primary is signing it, is omitted.
 */
final class StoredProofs {
  private final ZoneReader zone;
  private final ChainSearch search;
  private final Set<NameKey> proofOwners = new LinkedHashSet<>();
  private @Nullable DenialChain chain;

  StoredProofs(ZoneReader zone, ChainSearch.Hints hints, boolean mayBlock) {
    this.zone = zone;
    search = new ChainSearch(zone, hints, mayBlock);
  }

  void completeResponse(Response response) {
    List<Entry> entries = response.entries;
    entries.replaceAll(entry -> entry.isAuthoritative() ? signEntry(entry) : entry);
    if (response.denial != null) {
      NameKey name = relativize(response.denial.owner());
      NameKey encloser = zone.findClosestEncloser(name);
      if (encloser.equals(name)) {
        getChain().proveTypes(name, proofOwners::add);
      } else {
        getChain().proveAbsence(name, encloser, proofOwners::add);
      }
    }
    int index = entries.size();
    while (index > 0 && entries.get(index - 1).section() == Section.ADDITIONAL) {
      index--;
    }
    entries.addAll(index, listProofEntries());
  }

  private Entry signEntry(Entry entry) {
    NameKey name = relativize(entry.owner());
    List<RRset> rrsets = zone.readRRsets(name);
    if (rrsets.isEmpty() || zone.isHashedOwner(name)) {
      NameKey encloser = zone.findClosestEncloser(name);
      rrsets = zone.readRRsets(encloser.resolve(NameKey.WILDCARD));
      getChain().proveWildcardMatch(name, encloser, proofOwners::add);
    }
    return addSignatures(entry, rrsets);
  }

  private List<Entry> listProofEntries() {
    List<Entry> entries = new ArrayList<>();
    for (NameKey owner : proofOwners) {
      List<RRset> rrsets = zone.readRRsets(owner);
      RRset proof = ZoneReader.findRRset(rrsets, getChain().getType());
      if (proof != null) {
        byte[] wire = zone.getDomain().resolve(owner).key().toWire();
        entries.add(
            addSignatures(new Entry(Section.AUTHORITY, wire, proof, proof.ttl(), true), rrsets));
      }
    }
    return entries;
  }

  private static Entry addSignatures(Entry entry, List<RRset> rrsets) {
    RRset stored = ZoneReader.findRRset(rrsets, Type.RRSIG);
    List<Bytes> signatures = stored == null ? new ArrayList<>() : stored.rdata();
    signatures.removeIf(rdata -> DnssecRules.readCoveredType(rdata) != entry.rrset().type());
    return signatures.isEmpty()
        ? entry
        : entry.withSignatures(new RRset(Type.RRSIG, entry.ttl(), signatures));
  }

  private DenialChain getChain() {
    if (chain == null) {
      NameRecords apex = new NameRecords(NameKey.APEX, zone.readRRsets(NameKey.APEX));
      Bytes parameters = DnssecRules.findNsec3Parameters(apex);
      chain =
          parameters == null
              ? new NsecChain(zone, search)
              : new Nsec3Chain(zone, search, parameters);
    }
    return chain;
  }

  private NameKey relativize(byte[] owner) {
    return zone.getDomain().relativize(WireName.fromWire(owner).name());
  }
}
