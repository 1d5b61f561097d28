package io.sablewire.core.model;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Sets;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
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

  /** Returns the records of {@code type}, which may be none. */
  public List<Bytes> listRdata(int type) {
    for (RRset rrset : rrsets) {
      if (rrset.type() == type) {
        return rrset.rdata();
      }
    }
    return List.of();
  }

  /**
   * RFC 4035 section 2.5 allows RRSIG, NSEC and KEY beside a CNAME, and RFC 2181 section 10.1 SIG.
   */
  public static boolean conflictsWithCname(int type) {
    return switch (type) {
      case Type.CNAME, Type.RRSIG, Type.NSEC, Type.KEY, Type.SIG -> false;
      default -> true;
    };
  }

  public static boolean isAddressType(int type) {
    return type == Type.A || type == Type.AAAA;
  }

  private static boolean isSingleton(int type) {
    return type == Type.CNAME || type == Type.DNAME || type == RecordTypes.ALIAS;
  }

  /** Checks the rules for a name of the zone {@code domain} that is written as a whole. */
  public void validate(DnsName domain) {
    validateStructure(domain);
    DnssecRules.Violation violation = DnssecRules.findCdsViolation(this);
    if (violation != null) {
      throw createError(domain, violation.type(), violation.reason());
    }
  }

  /**
   * Checks the result of an edit of {@code previous}. Records that break the {@link DnssecRules},
   * which earlier releases stored, can be kept and deleted but not added.
   */
  public void validateEdit(DnsName domain, Supplier<NameRecords> previous) {
    validateStructure(domain);
    for (RRset rrset : rrsets) {
      int type = rrset.type();
      if (DnssecRules.isSignerOutput(type)
          && findAddedRdata(type, previous.get()).stream()
              .anyMatch(rdata -> DnssecRules.isSignedZoneRecord(domain, name, type, rdata))) {
        throw createError(domain, type, DnssecRules.SIGNED_ZONE_REASON);
      }
    }
    DnssecRules.Violation violation = DnssecRules.findCdsViolation(this);
    if (violation != null
        && (DnssecRules.findCdsViolation(previous.get()) == null
            || !findAddedRdata(Type.CDS, previous.get()).isEmpty()
            || !findAddedRdata(Type.CDNSKEY, previous.get()).isEmpty())) {
      throw createError(domain, violation.type(), violation.reason());
    }
  }

  private Set<Bytes> findAddedRdata(int type, NameRecords previous) {
    return Sets.difference(Set.copyOf(listRdata(type)), Set.copyOf(previous.listRdata(type)));
  }

  private InvalidInputException createError(DnsName domain, int type, String reason) {
    return new InvalidInputException(
        "Invalid %s RRset at %s: %s"
            .formatted(RecordTypes.formatType(type), domain.resolve(name), reason));
  }

  private void validateStructure(DnsName domain) {
    for (RRset rrset : rrsets) {
      String violation = findViolation(domain, rrset);
      if (violation != null) {
        throw createError(domain, rrset.type(), violation);
      }
    }
    if (getRdataBytes() > MAX_RDATA_BYTES) {
      throw new InvalidInputException(
          "The RRsets at %s are too large: they hold %d bytes and the limit is %d"
              .formatted(domain.resolve(name), getRdataBytes(), MAX_RDATA_BYTES));
    }
  }

  private @Nullable String findViolation(DnsName domain, RRset rrset) {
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
    if (isSingleton(type) && rrset.rdata().size() > 1) {
      return "only one record of this type is allowed at a name";
    }
    if (type == RecordTypes.ALIAS) {
      if (rrsets.stream().anyMatch(other -> isAddressType(other.type()))) {
        return "an ALIAS cannot coexist with A or AAAA records, because it supplies both";
      }
      if (domain.resolve(name).equals(DnsName.fromRdata(rrset.rdata().getFirst()))) {
        return "the target is the owner itself";
      }
    }
    if (type == Type.CNAME) {
      if (name.isApex()) {
        return "a CNAME cannot coexist with other data (the apex SOA and NS); use A and AAAA records, or an ALIAS";
      }
      for (RRset other : rrsets) {
        if (conflictsWithCname(other.type())) {
          return "a CNAME cannot coexist with other data (%s)"
              .formatted(RecordTypes.formatType(other.type()));
        }
      }
    }
    return null;
  }
}
