package io.sablewire.api.write;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.sablewire.api.write.WriteRequest.ApplyIxfr;
import io.sablewire.core.compile.ApexSettings;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DnssecRules;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.Setting;
import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneSettings;
import io.sablewire.zonedb.history.ChangeDetails;
import io.sablewire.zonedb.write.WorkingSet;
import io.sablewire.zonedb.write.ZoneRow;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.xbill.DNS.Type;

/** Changes a secondary zone's records, apex and serial in one version. */
final class ApplyIxfrOperation extends WriteOperation<ApplyIxfr> {
  ApplyIxfrOperation(ApplyIxfr request) {
    super(request);
  }

  @Override
  Collection<DnsName> listNames() {
    return Sets.union(request.names(), Set.of(request.domain()));
  }

  @Override
  long countDataBytes() {
    return request.requestBytes();
  }

  @Override
  WriteResult computeResult(WorkingSet rows) {
    ResultFactory results = new ResultFactory(rows);
    ZoneRow row = results.getZone(request.target());
    Zone zone = row.zone();
    Map<DnsName, SortedMap<Integer, RRset>> edited =
        new TreeMap<>(Maps.toMap(request.names(), name -> results.copyRRsets(zone, name)));
    request.editor().editNames(zone, rows.getVersion(zone.domain()).number(), edited);
    Set<Integer> types = new TreeSet<>();
    edited.forEach(
        (name, after) -> {
          types.addAll(after.keySet());
          types.addAll(results.copyRRsets(zone, name).keySet());
        });
    ZoneSettings settings = zone.settings().applyPatch(request.settings());
    SortedMap<Integer, RRset> apex = edited.get(zone.domain());
    boolean wasPresigned = DnssecRules.isPresigned(settings);
    boolean switchesSigning =
        apex != null
            && wasPresigned
                != DnssecRules.checkSignedApex(
                    new NameRecords(NameKey.APEX, List.copyOf(apex.values())));
    if (switchesSigning) {
      settings =
          settings.applyPatch(
              JsonNodeFactory.instance
                  .objectNode()
                  .put(Setting.PRESIGNED.toString(), wasPresigned ? null : Boolean.TRUE));
    }
    if (switchesSigning
        || !ApexSettings.from(settings).equals(ApexSettings.from(zone.settings()))) {
      // The scope of an NS edit at the apex has every key that the apex settings reach.
      edited.computeIfAbsent(zone.domain(), name -> results.copyRRsets(zone, name));
      types.add(Type.NS);
    }
    // An IXFR may change only the serial, or add and delete the same record.
    WriteResult result =
        results.createEditResult(
            row.withState(zone.status(), settings), types.isEmpty() ? Map.of() : edited, types);
    Change change = result.change();
    return new WriteResult(
        new Change(
            change.domain(),
            change.version(),
            change.previousToken(),
            change.zoneId(),
            change.kind(),
            change.names(),
            change.types(),
            List.copyOf(ChangeDetails.compareSettings(zone.settings(), settings).keySet())),
        result.row(),
        result.records());
  }
}
