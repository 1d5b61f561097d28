package io.sablewire.api.zonefile;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import io.sablewire.core.dnssec.ForeignKeys;
import io.sablewire.core.keys.NameList;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DnssecRules;
import io.sablewire.core.model.InvalidInputException;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.RecordTypes;
import io.sablewire.core.rdata.RdataCodec;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/** Groups sorted records into validated names. An error names the last line that contributes. */
final class NameAssembler extends AbstractIterator<NameRecords> {
  private static final int LIST_BYTES = 32 << 10;
  private static final int MAX_UNCHECKED_RECORD_BYTES = 4 << 10;

  private final DnsName domain;
  private final RunMerger records;
  private final ImportReport report;
  private final Table<Integer, Bytes, Long> apexLinesByTypeAndRdata = HashBasedTable.create();

  /** The next record. It is taken from {@code records}, which thus shows the one after it. */
  private @Nullable ParsedRecord head;

  private long lastLine;
  private long recordCount;

  NameAssembler(DnsName domain, RunMerger records, ImportReport report) {
    this.domain = domain;
    this.records = records;
    this.report = report;
    advanceHead();
  }

  /** Returns the number of distinct records so far, the apex SOA and NS included. */
  long getRecordCount() {
    return recordCount;
  }

  /**
   * Replaces the content of {@code names} with the next names, and returns whether there are any.
   * Do not also use this object as an iterator.
   */
  boolean readNames(NameList names) {
    names.clearNames();
    while (names.getByteCount() < LIST_BYTES && head != null) {
      if (isValidAlone(head, records.peekRecord())) {
        readRecord().addAsName(names);
        recordCount++;
      } else {
        names.addName(readValidName());
      }
    }
    return !names.isEmpty();
  }

  /** Returns whether {@code record} is the only one of its name, and needs no validation. */
  private static boolean isValidAlone(ParsedRecord record, @Nullable ParsedRecord next) {
    return (next == null || !record.hasSameName(next))
        && !record.isAtApex()
        && record.getLength() < MAX_UNCHECKED_RECORD_BYTES
        && switch (record.getType()) {
          case Type.A, Type.AAAA, Type.NS, Type.CNAME, Type.PTR, Type.MX, Type.SRV, Type.TXT ->
              true;
          default -> false;
        };
  }

  @Override
  protected @Nullable NameRecords computeNext() {
    while (head != null) {
      NameRecords name = readValidName();
      if (!name.rrsets().isEmpty()) {
        return name;
      }
    }
    return endOfData();
  }

  private NameRecords readValidName() {
    try {
      return readName(peekRecord().getName());
    } catch (InvalidInputException e) {
      throw ZoneFileException.addLine(lastLine, e);
    }
  }

  private NameRecords readName(NameKey name) {
    List<RRset> rrsets = new ArrayList<>(2);
    int rdataBytes = 0;
    lastLine = 0;
    // Past the size limit, validate fails.
    while (hasNextAt(name) && rdataBytes <= NameRecords.MAX_RDATA_BYTES) {
      RRset rrset = readRRset(name);
      if (!ImportReport.isUnstored(name, rrset.type())) {
        rrsets.add(rrset);
        rdataBytes += rrset.encodedRdata().length();
      }
    }
    if (!report.keepsSignatures()) {
      removeSignerOutput(name, rrsets);
    }
    if (name.isApex() && report.isCloudflareFile()) {
      convertApexCname(rrsets);
    }
    NameRecords result = new NameRecords(name, rrsets);
    DnssecRules.Violation violation = DnssecRules.findCdsViolation(result);
    if (violation != null) {
      lastLine = requireNonNull(apexLinesByTypeAndRdata.get(violation.type(), violation.rdata()));
    }
    result.validate(domain);
    if (!result.listRdata(RecordTypes.ALIAS).isEmpty()) {
      if (report.isSignedFile()) {
        throw new InvalidInputException(
            "A zone that is signed elsewhere cannot have an ALIAS, whose addresses would have no signature");
      }
      report.markAlias();
    }
    if (name.isApex()) {
      report.addSignedApex(result);
    }
    if (name.isApex() && !report.isSignedFile()) {
      reportUnpublishedKeys(result.listRdata(Type.DNSKEY));
    }
    return result;
  }

  /** Cloudflare flattens a CNAME at the apex, which is what an ALIAS does. */
  private void convertApexCname(List<RRset> rrsets) {
    if (rrsets.stream().anyMatch(rrset -> rrset.type() == RecordTypes.ALIAS)) {
      return;
    }
    rrsets.replaceAll(
        rrset -> {
          if (rrset.type() != Type.CNAME) {
            return rrset;
          }
          Bytes target = rrset.rdata().getFirst();
          RdataCodec.parse(RecordTypes.ALIAS, RdataCodec.format(Type.CNAME, target));
          report.addWarning(
              WarningCause.PROVIDER_ALIAS,
              requireNonNull(apexLinesByTypeAndRdata.get(Type.CNAME, target)),
              () -> "the CNAME at the apex was read as an ALIAS");
          return new RRset(RecordTypes.ALIAS, rrset.ttl(), rrset.encodedRdata());
        });
  }

  private void reportUnpublishedKeys(List<Bytes> dnskeys) {
    int validCount = 0;
    for (Bytes rdata : dnskeys) {
      String formatError = ForeignKeys.findFormatError(rdata);
      if (formatError != null || ++validCount > ForeignKeys.MAX_KEY_COUNT) {
        report.addWarning(
            WarningCause.UNPUBLISHED_KEY,
            requireNonNull(apexLinesByTypeAndRdata.get(Type.DNSKEY, rdata)),
            () ->
                "With dnssec=true, this DNSKEY record is not published: "
                    + Objects.requireNonNullElse(formatError, ForeignKeys.COUNT_ERROR));
      }
    }
  }

  /**
   * Leaves a signed name unsigned. The parser has refused its signatures unless loss is allowed.
   */
  private void removeSignerOutput(NameKey name, List<RRset> rrsets) {
    if (hasZoneSignature(name, rrsets)) {
      for (Iterator<RRset> iterator = rrsets.iterator(); iterator.hasNext(); ) {
        RRset rrset = iterator.next();
        if (DnssecRules.isSignerOutput(rrset.type())) {
          recordCount -= rrset.rdata().size();
          iterator.remove();
        }
      }
    }
  }

  private boolean hasZoneSignature(NameKey name, List<RRset> rrsets) {
    for (RRset rrset : rrsets) {
      if (rrset.type() == Type.RRSIG) {
        return rrset.rdata().stream()
            .anyMatch(rdata -> DnssecRules.isZoneSignature(domain, name, Type.RRSIG, rdata));
      }
    }
    return false;
  }

  private RRset readRRset(NameKey name) {
    ParsedRecord first = readRecord();
    int type = first.getType();
    int ttl = first.getTtl();
    long lastStoredLine = lastLine;
    lastLine = Math.max(lastLine, first.getLine());
    if (!hasNextAt(name, type) && !name.isApex()) {
      recordCount++;
      return new RRset(type, ttl, List.of(first.getRdata()));
    }
    Map<Bytes, ParsedRecord> distinct = new LinkedHashMap<>();
    distinct.put(first.getRdata(), first);
    // Past the size limit, the RRset constructor fails.
    for (int rdataBytes = 0; hasNextAt(name, type) && rdataBytes <= RRset.MAX_WIRE_BYTES; ) {
      ParsedRecord record = readRecord().copy();
      Bytes rdata = record.getRdata();
      if (distinct.putIfAbsent(rdata, record) == null) {
        rdataBytes += rdata.length();
        lastLine = Math.max(lastLine, record.getLine());
      }
      // RFC 2181 section 5.2. A presigned zone serves each RRSIG with the TTL of what it covers.
      ttl = Math.min(ttl, record.getTtl());
      if (record.getTtl() != first.getTtl() && !(type == Type.RRSIG && report.isSignedFile())) {
        report.addWarning(
            WarningCause.DIFFERENT_TTLS,
            record.getLine(),
            () ->
                "TTL %d differs from TTL %d on line %d in the same RRset; the lowest is used"
                    .formatted(record.getTtl(), first.getTtl(), first.getLine()));
      }
    }
    RRset rrset = new RRset(type, ttl, distinct.keySet());
    recordCount += distinct.size();
    if (name.isApex()) {
      distinct.forEach(
          (rdata, record) -> apexLinesByTypeAndRdata.put(type, rdata, record.getLine()));
    }
    if (ImportReport.isUnstored(name, type)) {
      report.addApexRRset(rrset, List.copyOf(distinct.values()));
      lastLine = lastStoredLine;
    }
    return rrset;
  }

  private ParsedRecord peekRecord() {
    return requireNonNull(head);
  }

  private ParsedRecord readRecord() {
    ParsedRecord record = peekRecord();
    advanceHead();
    return record;
  }

  private void advanceHead() {
    head = records.peekRecord();
    if (head != null) {
      records.skipRecord();
    }
  }

  private boolean hasNextAt(NameKey name) {
    return head != null && head.hasName(name);
  }

  private boolean hasNextAt(NameKey name, int type) {
    return hasNextAt(name) && peekRecord().getType() == type;
  }
}
