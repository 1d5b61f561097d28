package io.sablewire.api.secondary;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import io.sablewire.api.write.NameEditor;
import io.sablewire.api.write.WriteRequest;
import io.sablewire.api.write.ZoneTarget;
import io.sablewire.api.zonefile.TransferImporter;
import io.sablewire.core.compile.ApexSettings;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.InvalidInputException;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.RecordTypes;
import io.sablewire.core.model.Zone;
import io.sablewire.core.rdata.AnswerReader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/** The differences of a complete IXFR response, as one edit of the zone that requested it. */
final class IxfrEditor implements NameEditor {
  /** A larger IXFR becomes an AXFR. As for any edit, one transaction and one batch hold it. */
  static final int MAX_NAME_COUNT = 10_000;

  static final int MAX_RECORD_COUNT = 100_000;
  static final int MAX_BYTES = 4 << 20;

  private record Step(boolean isAddition, int ttl, Bytes rdata) {}

  private final DnsName domain;
  private final Table<DnsName, Integer, List<Step>> stepsByRRset = HashBasedTable.create();
  private final ObjectNode settings = JsonNodeFactory.instance.objectNode();
  private int byteCount;

  /** {@link TransferFraming} has accepted {@code messages} as incremental from {@code zone}. */
  IxfrEditor(Zone zone, Iterable<byte[]> messages) {
    domain = zone.domain();
    int soaCount = 0;
    for (byte[] message : messages) {
      for (AnswerReader record = new AnswerReader(message); record.readRecord(); ) {
        if (record.getType() != Type.SOA) {
          // After the first SOA, deletions and additions alternate.
          addStep(record, /* isAddition= */ soaCount % 2 == 1);
        } else if (++soaCount == 1) {
          addApexSettings(new RRset(Type.SOA, record.getTtl(), List.of(record.readRdata())));
        }
      }
    }
    List<Step> nameserverSteps = stepsByRRset.remove(domain, Type.NS);
    if (nameserverSteps != null) {
      RRset nameservers =
          applySteps(
              domain, Type.NS, ApexSettings.from(zone.settings()).nameservers(), nameserverSteps);
      if (nameservers == null) {
        throw new TransferException("The IXFR deletes all NS records of the apex");
      }
      addApexSettings(nameservers);
    }
  }

  private void addApexSettings(RRset rrset) {
    settings.setAll(TransferImporter.convertApexRRset(rrset));
  }

  /** Skips the records that an AXFR does not store either. */
  private void addStep(AnswerReader record, boolean isAddition) {
    DnsName owner = record.readOwner();
    int type = record.getType();
    if (!owner.isWithin(domain) || (type == Type.DS && owner.equals(domain))) {
      return;
    }
    Step step = new Step(isAddition, record.getTtl(), record.readRdata());
    stepsByRRset.row(owner).computeIfAbsent(type, _ -> new ArrayList<>(2)).add(step);
    byteCount += step.rdata().length();
    if (stepsByRRset.rowMap().size() > MAX_NAME_COUNT || byteCount > MAX_BYTES) {
      throw new TransferException(
          "The IXFR changes more than %d names or %d bytes".formatted(MAX_NAME_COUNT, MAX_BYTES));
    }
  }

  WriteRequest createRequest(ZoneTarget target) {
    return new WriteRequest.ApplyIxfr(
        target, domain, Set.copyOf(stepsByRRset.rowKeySet()), byteCount, this, settings);
  }

  @Override
  public void editNames(
      Zone zone, long domainVersion, Map<DnsName, SortedMap<Integer, RRset>> rrsetsByName) {
    rrsetsByName.forEach(
        (name, rrsets) ->
            stepsByRRset
                .row(name)
                .forEach(
                    (type, steps) ->
                        rrsets.compute(
                            type, (_, stored) -> applySteps(name, type, stored, steps))));
  }

  /** As in an import, an RRset has the lowest TTL of its records. */
  private static @Nullable RRset applySteps(
      DnsName name, int type, @Nullable RRset stored, List<Step> steps) {
    Map<Bytes, Integer> ttlsByRdata = new HashMap<>();
    if (stored != null) {
      stored.rdata().forEach(rdata -> ttlsByRdata.put(rdata, stored.ttl()));
    }
    for (Step step : steps) {
      if (step.isAddition()) {
        ttlsByRdata.put(step.rdata(), step.ttl());
      } else if (ttlsByRdata.remove(step.rdata()) == null) {
        throw new InvalidInputException(
            "The IXFR deletes a %s record at %s that the zone lacks"
                .formatted(RecordTypes.formatType(type), name));
      }
    }
    return ttlsByRdata.isEmpty()
        ? null
        : new RRset(type, Collections.min(ttlsByRdata.values()), ttlsByRdata.keySet());
  }
}
