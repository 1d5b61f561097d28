package io.sablewire.core.model;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.DNSInput;
import org.xbill.DNS.Name;
import org.xbill.DNS.Type;
import org.xbill.DNS.WireParseException;

/** The rules for DNSSEC records that clients write, and for zones that are signed elsewhere. */
public final class DnssecRules {
  public static final String SIGNED_ZONE_REASON =
      "signed zones are valid only whole, with their own SOA and NS: import the file with ?apex=import (--apex)";

  /** BIND's limit. Validators treat a zone with more as unsigned or as bogus (RFC 9276). */
  private static final int MAX_NSEC3_ITERATION_COUNT = 150;

  private static final int NSEC3_SHA1 = 1;
  private static final int HASHED_OWNER_KEY_BYTES = 33;
  private static final int RRSIG_ORIGINAL_TTL_OFFSET = 4;
  private static final int RRSIG_EXPIRATION_OFFSET = 8;
  private static final int RRSIG_SIGNER_OFFSET = 18;
  private static final int DS_ALGORITHM_OFFSET = 2;
  private static final int KEY_ALGORITHM_OFFSET = 3;

  /** One label with a SHA-1 hash in base32hex (RFC 5155 section 3). */
  private static final Pattern HASHED_OWNER = Pattern.compile("[0-9a-v]{32}");

  /** The records that ask the parent to remove the DS RRset (RFC 8078 section 4), by type. */
  private static final ImmutableMap<Integer, Bytes> DELETION_RDATA =
      ImmutableMap.of(
          Type.CDS, Bytes.parseHex("0000000000"), Type.CDNSKEY, Bytes.parseHex("0000030000"));

  /** A CDS or CDNSKEY record that makes BIND refuse the zone. */
  public record Violation(int type, Bytes rdata, String reason) {}

  private DnssecRules() {}

  /** Returns whether edge nodes add the zone's stored signatures and proofs to its answers. */
  public static boolean isPresigned(ZoneSettings settings) {
    return settings.hasValue(Setting.PRESIGNED)
        && settings.getValue(Setting.PRESIGNED, Setting.Input.QUERY).booleanValue();
  }

  /** Returns whether {@code apex} makes its zone presigned, and refuses one that is too costly. */
  public static boolean checkSignedApex(NameRecords apex) {
    boolean isSigned =
        apex.listRdata(Type.RRSIG).stream().anyMatch(rdata -> readCoveredType(rdata) == Type.SOA);
    Bytes parameters = findNsec3Parameters(apex);
    if (isSigned
        && parameters != null
        && readIterationCount(parameters) > MAX_NSEC3_ITERATION_COUNT) {
      throw new InvalidInputException(
          "The NSEC3PARAM record has iterations=%d, and the limit is %d; RFC 9276 asks for 0"
              .formatted(readIterationCount(parameters), MAX_NSEC3_ITERATION_COUNT));
    }
    return isSigned;
  }

  /** Returns the NSEC3PARAM RDATA of the chain to serve, or null if that is the NSEC chain. */
  public static @Nullable Bytes findNsec3Parameters(NameRecords apex) {
    // RFC 5155 section 4.1.2: a record with flags is ignored.
    return apex.listRdata(Type.NSEC3PARAM).stream()
        .filter(rdata -> rdata.array()[0] == NSEC3_SHA1 && rdata.array()[1] == 0)
        .findFirst()
        .orElse(null);
  }

  public static int readIterationCount(Bytes nsec3Parameters) {
    return ByteBuffer.wrap(nsec3Parameters.array()).getChar(2);
  }

  public static int readCoveredType(Bytes rrsig) {
    return ByteBuffer.wrap(rrsig.array()).getChar(0);
  }

  /**
   * The field wraps around, so it means the time closest to {@code now} (RFC 4034 section 3.1.5).
   */
  public static Instant readExpiration(Bytes rrsig, Instant now) {
    int remainingSeconds =
        ByteBuffer.wrap(rrsig.array()).getInt(RRSIG_EXPIRATION_OFFSET) - (int) now.getEpochSecond();
    return Instant.ofEpochSecond(now.getEpochSecond() + remainingSeconds);
  }

  /** A name's RRSIG records share one stored TTL. Gives each that of the RRset that it covers. */
  public static List<RRset> splitSignatures(RRset rrset) {
    if (rrset.type() != Type.RRSIG) {
      return List.of(rrset);
    }
    return Lists.transform(
        rrset.rdata(),
        rdata ->
            new RRset(
                Type.RRSIG,
                Math.max(0, ByteBuffer.wrap(rdata.array()).getInt(RRSIG_ORIGINAL_TTL_OFFSET)),
                List.of(rdata)));
  }

  /** Returns whether the key of {@code name} is as long as that of a SHA-1 hash in base32hex. */
  public static boolean mayBeHashedOwner(NameKey name) {
    return name.bytes().length() == HASHED_OWNER_KEY_BYTES;
  }

  /** Returns whether the record is an RRSIG that the zone {@code domain} has made. */
  public static boolean isZoneSignature(DnsName domain, NameKey name, int type, Bytes rdata) {
    return type == Type.RRSIG
        && (name.isApex() || domain.equals(readName(rdata, RRSIG_SIGNER_OFFSET)));
  }

  /** Returns whether a signer generates the RRsets of {@code type}, apart from the keys. */
  public static boolean isSignerOutput(int type) {
    return type == Type.RRSIG || type == Type.NSEC || type == Type.NSEC3 || type == Type.NSEC3PARAM;
  }

  /** Returns whether the record is a signature of the zone or part of its NSEC or NSEC3 chain. */
  static boolean isSignedZoneRecord(DnsName domain, NameKey name, int type, Bytes rdata) {
    return switch (type) {
      case Type.NSEC -> {
        DnsName next = readName(rdata, 0);
        yield name.isApex() || (next != null && next.isWithin(domain));
      }
      case Type.NSEC3 -> HASHED_OWNER.matcher(name.toString()).matches();
      case Type.NSEC3PARAM -> name.isApex();
      default -> isZoneSignature(domain, name, type, rdata);
    };
  }

  /**
   * As BIND does, requires a DNSKEY for each algorithm of the apex CDS and CDNSKEY records. The key
   * itself may be absent, because a double-DS rollover announces it before it is published.
   */
  public static @Nullable Violation findCdsViolation(NameRecords records) {
    if (!records.name().isApex()) {
      return null;
    }
    Set<Integer> keyAlgorithms =
        records.listRdata(Type.DNSKEY).stream()
            .map(rdata -> readAlgorithm(Type.DNSKEY, rdata))
            .collect(Collectors.toSet());
    for (int type : DELETION_RDATA.keySet()) {
      List<Bytes> rrset = records.listRdata(type);
      for (Bytes rdata : rrset) {
        if (rdata.equals(DELETION_RDATA.get(type))) {
          if (rrset.size() > 1) {
            return new Violation(
                type, rdata, "the deletion record of RFC 8078 must be the only one");
          }
        } else if (!keyAlgorithms.contains(readAlgorithm(type, rdata))) {
          return new Violation(
              type,
              rdata,
              "no DNSKEY record at the apex has algorithm=%d"
                  .formatted(readAlgorithm(type, rdata)));
        }
      }
    }
    return null;
  }

  /** Returns -1 for truncated data, which earlier releases stored. */
  private static int readAlgorithm(int type, Bytes rdata) {
    int offset = type == Type.CDS ? DS_ALGORITHM_OFFSET : KEY_ALGORITHM_OFFSET;
    return offset < rdata.length() ? rdata.array()[offset] & 0xff : -1;
  }

  private static @Nullable DnsName readName(Bytes rdata, int offset) {
    try {
      DNSInput input = new DNSInput(rdata.array());
      input.readByteArray(offset);
      return DnsName.fromName(new Name(input));
    } catch (WireParseException _) {
      return null;
    }
  }
}
