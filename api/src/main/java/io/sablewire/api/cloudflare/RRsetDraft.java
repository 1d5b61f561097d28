package io.sablewire.api.cloudflare;

import io.sablewire.api.http.ApiException;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.RecordTypes;
import io.sablewire.zonedb.recordid.RecordKey;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/** An RRset during one write. It is decoded and encoded once, however many records change. */
final class RRsetDraft {
  private final Map<Integer, RRset> rrsetsByType;
  private final int type;
  private final Set<Bytes> records = new HashSet<>();
  private final Map<RecordKey, Bytes> recordsByKey = new HashMap<>();

  /** The stored TTL, or the last one that an operation wrote. */
  private int ttl;

  /** The records that came from other RRsets without a written TTL, and the TTL of the last one. */
  private int movedRecordCount;

  private int movedRecordTtl;

  RRsetDraft(Map<Integer, RRset> rrsetsByType, int type) {
    this.rrsetsByType = rrsetsByType;
    this.type = type;
    RRset stored = rrsetsByType.get(type);
    if (stored != null) {
      records.addAll(stored.rdata());
      ttl = stored.ttl();
    }
  }

  boolean hasRecord(Bytes rdata) {
    return records.contains(rdata);
  }

  /** Finds a stored record. Must precede the modifications. */
  @Nullable Bytes findRecord(RecordKey key) {
    if (recordsByKey.isEmpty()) {
      records.forEach(
          rdata ->
              recordsByKey.put(RecordKey.create(key.zoneId(), key.name(), type, rdata), rdata));
    }
    return recordsByKey.get(key);
  }

  void removeRecord(Bytes rdata) {
    records.remove(rdata);
  }

  /** Returns false if the RRset already has the record. */
  boolean addRecord(Bytes rdata) {
    return records.add(rdata);
  }

  void setTtl(int newTtl) {
    ttl = newTtl;
  }

  /**
   * Notes that an added record came from {@code source}, whose TTL applies unless the RRset has its
   * own.
   */
  void inheritTtl(RRsetDraft source) {
    if (!source.equals(this)) {
      movedRecordCount++;
      movedRecordTtl = source.ttl;
    }
  }

  int getTtl() {
    return movedRecordCount == records.size() ? movedRecordTtl : ttl;
  }

  /** Refuses this RRset, which has new records and is stored, if it conflicts with a CNAME. */
  void checkCnameConflict(DnsName owner) {
    if (type == Type.CNAME) {
      for (int otherType : rrsetsByType.keySet()) {
        if (otherType == type ? records.size() > 1 : NameRecords.conflictsWithCname(otherType)) {
          throw createConflict(Envelope.CNAME_BESIDE_RECORD, owner, otherType);
        }
      }
    } else if (type == RecordTypes.ALIAS && !rrsetsByType.containsKey(Type.CNAME)) {
      for (int otherType : rrsetsByType.keySet()) {
        if (otherType == type ? records.size() > 1 : NameRecords.isAddressType(otherType)) {
          throw createConflict(Envelope.CNAME_BESIDE_RECORD, owner, otherType);
        }
      }
    } else if ((NameRecords.conflictsWithCname(type) && rrsetsByType.containsKey(Type.CNAME))
        || (NameRecords.isAddressType(type) && rrsetsByType.containsKey(RecordTypes.ALIAS))) {
      throw createConflict(Envelope.RECORD_BESIDE_CNAME, owner, type);
    }
  }

  private static ApiException createConflict(String message, DnsName owner, int otherType) {
    return new ApiException(
        409,
        "%s (At %s, a CNAME cannot coexist with other data (%s).)"
            .formatted(message, owner, RecordTypes.formatType(otherType)));
  }

  void storeRRset() {
    if (records.isEmpty()) {
      rrsetsByType.remove(type);
    } else {
      rrsetsByType.put(type, new RRset(type, getTtl(), records));
    }
  }
}
