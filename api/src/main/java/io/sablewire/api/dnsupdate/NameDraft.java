package io.sablewire.api.dnsupdate;

import com.google.common.collect.Sets;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Type;

/** The RRsets of one name while update records are applied (RFC 2136 section 3.4.2). */
final class NameDraft {
  // An RRset is decoded only when a record is added to it or deleted from it.
  private final Map<Integer, RRset> encodedRRsets;
  private final Map<Integer, Set<Bytes>> rdataByType = new HashMap<>();
  private final Map<Integer, Integer> ttlByType = new HashMap<>();
  private final boolean isApex;

  NameDraft(Map<Integer, RRset> rrsets, boolean isApex) {
    this.isApex = isApex;
    encodedRRsets = new HashMap<>(rrsets);
  }

  private void decodeRRset(int type) {
    RRset rrset = encodedRRsets.remove(type);
    if (rrset != null) {
      rdataByType.put(rrset.type(), new HashSet<>(rrset.rdata()));
      ttlByType.put(rrset.type(), rrset.ttl());
    }
  }

  /** Returns false if {@code update} is ignored because of a CNAME conflict. */
  boolean applyUpdate(UpdateRecord update) {
    if (update.dclass() == DClass.IN) {
      return addRecord(update);
    } else if (update.dclass() == DClass.NONE) {
      decodeRRset(update.type());
      rdataByType.computeIfPresent(
          update.type(),
          (_, rdata) -> rdata.remove(update.getRdata()) && rdata.isEmpty() ? null : rdata);
    } else if (update.type() == Type.ANY) {
      encodedRRsets.clear();
      rdataByType.clear();
    } else {
      encodedRRsets.remove(update.type());
      rdataByType.remove(update.type());
    }
    return true;
  }

  /** Replaces the content of {@code rrsets} with this draft. */
  void copyInto(Map<Integer, RRset> rrsets) {
    rrsets.clear();
    rrsets.putAll(encodedRRsets);
    rdataByType.forEach(
        (type, rdata) -> rrsets.put(type, new RRset(type, ttlByType.getOrDefault(type, 0), rdata)));
  }

  private boolean addRecord(UpdateRecord update) {
    int type = update.type();
    Set<Integer> types = Sets.union(encodedRRsets.keySet(), rdataByType.keySet());
    // Section 3.4.2.2: a record that would put a CNAME beside other data is ignored.
    boolean hasConflict =
        type == Type.CNAME
            ? isApex || types.stream().anyMatch(NameRecords::conflictsWithCname)
            : NameRecords.conflictsWithCname(type) && types.contains(Type.CNAME);
    if (hasConflict) {
      return false;
    }
    decodeRRset(type);
    if (type == Type.CNAME || type == Type.DNAME) {
      rdataByType.remove(type);
    }
    rdataByType.computeIfAbsent(type, _ -> new HashSet<>()).add(update.getRdata());
    // An RRset has one TTL (RFC 2181 section 5.2): that of the last added record.
    ttlByType.put(type, update.ttl());
    return true;
  }
}
