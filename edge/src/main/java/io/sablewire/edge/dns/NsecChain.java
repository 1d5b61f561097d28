package io.sablewire.edge.dns;

import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.RRset;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/** The proofs of RFC 4035 section 3.1.3. */
record NsecChain(ZoneReader zone, ChainSearch search) implements DenialChain, ChainSearch.Chain {
  @Override
  public int getType() {
    return Type.NSEC;
  }

  @Override
  public void proveTypes(NameKey name, Consumer<NameKey> owners) {
    addMember(name, owners);
  }

  @Override
  public void proveWildcardMatch(NameKey name, NameKey encloser, Consumer<NameKey> owners) {
    addMember(name, owners);
  }

  @Override
  public void proveAbsence(NameKey name, NameKey encloser, Consumer<NameKey> owners) {
    addMember(name, owners);
    addMember(encloser.resolve(NameKey.WILDCARD), owners);
  }

  private void addMember(NameKey name, Consumer<NameKey> owners) {
    NameKey member = search.findMember(this, name);
    if (member != null) {
      owners.accept(member);
    }
  }

  @Override
  public @Nullable NameKey findNext(NameKey name) {
    RRset nsec = ZoneReader.findRRset(zone.readRRsets(name), Type.NSEC);
    if (nsec == null) {
      return null;
    }
    DnsName next = DnsName.fromRdata(nsec.rdata().getFirst());
    return next.isWithin(zone.getDomain()) ? zone.getDomain().relativize(next) : NameKey.APEX;
  }

  /** Glue, and other names below a zone cut or a DNAME, have no NSEC. */
  @Override
  public NameKey skipNonMembers(NameKey name) {
    return zone.findVisibleAncestor(name);
  }

  @Override
  public NameKey getOrigin() {
    return NameKey.APEX;
  }

  @Override
  public NameKey getEnd() {
    return new NameKey(NameKey.UPPER_BOUND);
  }
}
