package io.sablewire.api.cloudflare;

import io.sablewire.api.http.ApiException;
import io.sablewire.api.write.NameEditor;
import io.sablewire.api.write.WriteRequest;
import io.sablewire.api.write.ZoneTarget;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.Zone;
import io.sablewire.core.rdata.RecordTypes;
import io.sablewire.zonedb.recordid.RecordIdUpdates;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;

/** Removes and then adds single records, as one write that also moves their ids. */
record RecordEdits(List<DnsRecord> removed, List<DnsRecord> added) implements NameEditor {
  /** A record changed between the read of its id and the write. Nothing was written. */
  static final class StaleRecordException extends RuntimeException {
    StaleRecordException() {
      super("A record changed concurrently", null, false, false);
    }
  }

  WriteRequest createRequest(ZoneTarget target) {
    RecordIdUpdates ids = new RecordIdUpdates();
    Set<DnsName> names = new HashSet<>();
    int requestBytes = 0;
    for (DnsRecord record : removed) {
      names.add(record.getOwner());
      ids.removeIdentity(record.getKey());
    }
    for (DnsRecord record : added) {
      names.add(record.getOwner());
      ids.putIdentity(record.getKey(), record.getIdentity());
      requestBytes += record.rdata().length() + record.getIdentity().attributes().length();
    }
    return new WriteRequest.EditNames(target, names, requestBytes, this, ids);
  }

  @Override
  public void editNames(
      Zone zone, long version, Map<DnsName, SortedMap<Integer, RRset>> rrsetsByName) {
    for (DnsRecord record : removed) {
      Map<Integer, RRset> rrsets = Objects.requireNonNull(rrsetsByName.get(record.getOwner()));
      RRset current = rrsets.remove(record.type());
      List<Bytes> rdata = new ArrayList<>(current == null ? List.of() : current.rdata());
      if (current == null || !rdata.remove(record.rdata())) {
        throw new StaleRecordException();
      }
      if (!rdata.isEmpty()) {
        rrsets.put(record.type(), new RRset(record.type(), current.ttl(), rdata));
      }
    }
    for (DnsRecord record : added) {
      Map<Integer, RRset> rrsets = Objects.requireNonNull(rrsetsByName.get(record.getOwner()));
      if (addRecords(rrsets, new RRset(record.type(), record.ttl(), List.of(record.rdata())))
          == 0) {
        throw new ApiException(
            409,
            "%s (%s %s)"
                .formatted(
                    Envelope.DUPLICATE_RECORD,
                    record.getOwner(),
                    RecordTypes.formatType(record.type())));
      }
    }
  }

  /** Returns how many records were new. If any was, the whole RRset gets the new TTL. */
  static int addRecords(Map<Integer, RRset> rrsets, RRset additions) {
    RRset current = rrsets.get(additions.type());
    Set<Bytes> rdata = new HashSet<>(current == null ? List.of() : current.rdata());
    int previousCount = rdata.size();
    if (rdata.addAll(additions.rdata())) {
      rrsets.put(additions.type(), new RRset(additions.type(), additions.ttl(), rdata));
    }
    return rdata.size() - previousCount;
  }
}
