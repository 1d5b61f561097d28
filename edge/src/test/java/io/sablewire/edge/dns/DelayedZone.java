package io.sablewire.edge.dns;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import io.sablewire.core.build.BuildLimits;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.core.simulation.ScriptedDomain;
import java.util.List;
import java.util.Map;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

/**
 * A served zone that is too large for one batch. Its text is a list of "name:type:data", and a name
 * alone has no records.
 */
final class DelayedZone {
  final ScriptedDomain domain;
  final long zoneId;

  DelayedZone(String text) {
    this(text, 10);
  }

  DelayedZone(String text, int maxBatchNames) {
    domain = new ScriptedDomain(new BuildLimits(10, maxBatchNames, 2, 1 << 20, 1 << 20, 8));
    zoneId = domain.createZone(ZoneStatus.ACTIVE);
    importZone(text);
    while (domain.getState().hasOpenWork()) {
      domain.advanceSweep(zoneId);
    }
  }

  Change commitImport(String text) {
    return domain.importRecords(zoneId, parseNames(text).toArray(NameRecords[]::new));
  }

  Change importZone(String text) {
    Change change = commitImport(text);
    domain.applyBatch();
    return change;
  }

  Change commitEdit(String text) {
    return domain.editRecords(zoneId, Maps.uniqueIndex(parseNames(text), NameRecords::name));
  }

  Change editNames(String text) {
    Change change = commitEdit(text);
    domain.applyBatch();
    return change;
  }

  /** Sweeps one name in each batch, or advances the split build. */
  void applyBatches(int batchCount) {
    for (int i = 0; i < batchCount; i++) {
      if (domain.getState().findSweep(zoneId).isPresent()) {
        domain.advanceSweep(zoneId, 1);
      } else {
        domain.applyBatch();
      }
    }
  }

  /** Runs {@code observer} now and after each batch. */
  void completeBuild(Runnable observer) {
    for (observer.run(); domain.getState().hasOpenWork(); observer.run()) {
      applyBatches(1);
    }
  }

  static List<NameRecords> parseNames(String text) {
    return Splitter.on(' ').splitToStream(text).map(DelayedZone::parseName).toList();
  }

  private static NameRecords parseName(String text) {
    List<String> fields = Splitter.on(':').splitToList(text);
    if (fields.size() == 1) {
      return new NameRecords(DnsName.parse(text).key(), List.of());
    }
    int type = Type.value(fields.get(1));
    DnsName target =
        DnsName.parse(
            fields.get(2) + (type == Type.CNAME || type == Type.NS ? ".d0.test" : ".test"));
    RRset rrset = new RRset(type, 60, List.of(Bytes.wrap(target.toName().toWire())));
    return new NameRecords(DnsName.parse(fields.get(0)).key(), List.of(rrset));
  }

  /** Returns a copy of the edge store. */
  MemoryDnsStore copyStore() {
    MemoryDnsStore store = createStore(domain.getStoredKeys());
    store.state = domain.getState();
    return store;
  }

  /** Returns a full rebuild of the database. */
  MemoryDnsStore rebuildStore() {
    return createStore(domain.getExpectedKeys());
  }

  private static MemoryDnsStore createStore(Map<Bytes, Bytes> keys) {
    MemoryDnsStore store = new MemoryDnsStore();
    store.keys.putAll(keys);
    return store;
  }

  String queryName(String name) {
    return queryName(copyStore(), name, Type.TXT);
  }

  /**
   * Returns the first label of each RRset's data outside the additional section, followed by the
   * response code if the response is negative.
   */
  static String queryName(MemoryDnsStore store, String name, int type) {
    Query query = Query.decode(AnswerCase.createQuery(name + ".d0.test.", type).toWire());
    Response response = QueryResolver.resolveQuestion(store, query.question());
    List<String> labels =
        response.entries.stream()
            .filter(entry -> entry.section() != Section.ADDITIONAL)
            .map(
                entry ->
                    entry.rrset().type() == Type.SOA
                        ? Rcode.string(response.rcode)
                        : WireName.fromWire(entry.rrset().rdata().getFirst().array())
                            .name()
                            .toName()
                            .getLabelString(0))
            .toList();
    return labels.isEmpty() ? Rcode.string(response.rcode) : String.join(" ", labels);
  }
}
