package io.sablewire.edge.dns;

import io.sablewire.core.model.RRset;
import io.sablewire.edge.dns.Response.Entry;
import java.util.List;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

/**
 * The stage between the resolver and the encoder for a query with the DO bit to a signed zone. It
 * adds the proof that the resolver has asked for, and signs every authoritative RRset as an exact
 * match, so a wildcard's or any other synthesized answer needs no proof (RFC 9824). Thread-safe.
 */
final class ResponseSigner {
  private final RRsetSigner signer;
  private final ChainSearch.Hints chainHints = new ChainSearch.Hints();
  private volatile boolean isProviderLoaded;

  ResponseSigner(RRsetSigner signer) {
    this.signer = signer;
  }

  /**
   * Throws {@link SlowReadException} instead of loading the provider, unless it {@code mayBlock}.
   * Throws {@link SigningLimitException} only if {@code isOverloaded}.
   */
  void signResponse(
      Query query, Response response, ZoneReader zone, boolean mayBlock, boolean isOverloaded) {
    if (zone.getMetadata().isPresigned()) {
      response.isSigned = true;
      new StoredProofs(zone, chainHints, mayBlock).completeResponse(response);
      return;
    }
    if (!isProviderLoaded) {
      if (!mayBlock) {
        throw new SlowReadException();
      }
      SigningKey.loadProvider();
      isProviderLoaded = true;
    }
    response.isSigned = true;
    if (response.denial != null) {
      addProof(query, response, zone, response.denial, isOverloaded);
    }
    response.entries.replaceAll(
        entry ->
            entry.isAuthoritative()
                ? entry.withSignatures(signEntry(zone, entry, isOverloaded))
                : entry);
  }

  private RRset signEntry(ZoneReader zone, Entry entry, boolean isOverloaded) {
    return signer.signRRset(
        zone, WireName.toLowerCase(entry.owner()), entry.rrset(), entry.ttl(), isOverloaded);
  }

  private void addProof(
      Query query,
      Response response,
      ZoneReader zone,
      Response.Denial denial,
      boolean isOverloaded) {
    int ttl = denial.ttl();
    RRset nsec =
        CompactDenial.createNsec(
            WireName.toLowerCase(denial.owner()),
            zone.getDomain().key().toWire().length,
            denial.types(),
            ttl);
    if (!query.acceptsCompactNxdomain()) {
      response.rcode = Rcode.NOERROR;
    }
    List<Entry> entries = response.entries;
    int index = entries.size();
    while (entries.get(index - 1).section() == Section.ADDITIONAL) {
      index--;
    }
    int queryType = query.question() == null ? 0 : query.question().type();
    boolean isNodata =
        response.rcode == Rcode.NOERROR && entries.get(index - 1).rrset().type() == Type.SOA;
    // The bitmap lists both of these types, so it could not deny them.
    if (isNodata && queryType == Type.NSEC) {
      entries.set(index - 1, new Entry(Section.ANSWER, denial.owner(), nsec, ttl, true));
    } else if (isNodata && queryType == Type.RRSIG) {
      RRset rrsig =
          signer.signRRset(zone, WireName.toLowerCase(denial.owner()), nsec, ttl, isOverloaded);
      entries.set(
          index - 1,
          new Entry(Section.ANSWER, denial.owner(), rrsig, ttl, true).withoutAuthority());
    } else {
      entries.add(index, new Entry(Section.AUTHORITY, denial.owner(), nsec, ttl, true));
    }
  }
}
