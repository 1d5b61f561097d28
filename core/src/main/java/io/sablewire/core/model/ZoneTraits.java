package io.sablewire.core.model;

import org.xbill.DNS.Type;

/** Which kinds of record that affect other names a zone contains. False lets a query skip reads. */
public record ZoneTraits(boolean hasWildcard, boolean hasDelegation, boolean hasDname) {
  public static final ZoneTraits NONE = new ZoneTraits(false, false, false);
  public static final ZoneTraits ALL = new ZoneTraits(true, true, true);

  /** Returns the traits that one stored RRset gives its zone. Stored NS is never at the apex. */
  public static ZoneTraits of(NameKey name, int type) {
    return new ZoneTraits(name.hasWildcardLabel(), type == Type.NS, type == Type.DNAME);
  }

  /** Returns these traits together with those of {@code records}. */
  public ZoneTraits include(NameRecords records) {
    ZoneTraits traits = this;
    for (RRset rrset : records.rrsets()) {
      ZoneTraits added = of(records.name(), rrset.type());
      traits =
          new ZoneTraits(
              traits.hasWildcard || added.hasWildcard,
              traits.hasDelegation || added.hasDelegation,
              traits.hasDname || added.hasDname);
    }
    return traits;
  }
}
