package io.sablewire.core.model;

import com.google.common.collect.ImmutableList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/** All RRsets stored at one name, in type order. The apex SOA and NS are settings, not records. */
public record NameRecords(NameKey name, List<RRset> rrsets) {
  public static final int MAX_RDATA_BYTES = 256 * 1024;

  public NameRecords {
    rrsets =
        rrsets.size() < 2
            ? List.copyOf(rrsets)
            : ImmutableList.sortedCopyOf(Comparator.comparingInt(RRset::type), rrsets);
  }

  public int getRdataBytes() {
    int total = 0;
    for (RRset rrset : rrsets) {
      total += rrset.encodedRdata().length();
    }
    return total;
  }

  /** Checks the rules that every write must keep at a name of the zone {@code domain}. */
  public void validate(DnsName domain) {
    for (RRset rrset : rrsets) {
      String violation = findViolation(rrset);
      if (violation != null) {
        throw new InvalidInputException(
            "Invalid %s RRset at %s: %s"
                .formatted(Type.string(rrset.type()), domain.resolve(name), violation));
      }
    }
    if (getRdataBytes() > MAX_RDATA_BYTES) {
      throw new InvalidInputException(
          "The RRsets at %s are too large: they hold %d bytes and the limit is %d"
              .formatted(domain.resolve(name), getRdataBytes(), MAX_RDATA_BYTES));
    }
  }

  private @Nullable String findViolation(RRset rrset) {
    int type = rrset.type();
    if (type == Type.SOA) {
      return "the only SOA record is at the apex and is set through the soa_* settings";
    }
    if (type == Type.NS && name.isApex()) {
      return "the apex NS records are set through the nameservers setting";
    }
    if (type == Type.DS && name.isApex()) {
      return "DS records of the apex belong in the parent zone";
    }
    if ((type == Type.CNAME || type == Type.DNAME) && rrset.rdata().size() > 1) {
      return "only one record of this type is allowed at a name";
    }
    if (type == Type.CNAME) {
      if (name.isApex()) {
        return "a CNAME cannot coexist with other data (the apex SOA and NS); use A and AAAA records";
      }
      for (RRset other : rrsets) {
        // RFC 4035 section 2.5 allows RRSIG and NSEC beside a CNAME.
        if (other.type() != Type.CNAME && other.type() != Type.RRSIG && other.type() != Type.NSEC) {
          return "a CNAME cannot coexist with other data (%s)".formatted(Type.string(other.type()));
        }
      }
    }
    return null;
  }
}
