package io.sablewire.api.write;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import io.sablewire.api.write.WriteRequest.PatchRRsets;
import io.sablewire.api.write.WriteRequest.RRsetPatch;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameKey;
import io.sablewire.zonedb.query.TokenScope;
import io.sablewire.zonedb.write.WorkingSet;
import java.util.Collection;

/** Replaces or deletes whole RRsets. */
final class PatchRRsetsOperation extends WriteOperation<PatchRRsets> {
  PatchRRsetsOperation(PatchRRsets request) {
    super(request);
  }

  @Override
  Collection<DnsName> listNames() {
    return Lists.transform(request.patches(), RRsetPatch::name);
  }

  @Override
  long countDataBytes() {
    long byteCount = 0;
    for (RRsetPatch patch : request.patches()) {
      byteCount += patch.rrset() == null ? 0 : patch.rrset().encodedRdata().length();
    }
    return byteCount;
  }

  @Override
  void checkScope(TokenScope scope) {
    request.patches().forEach(patch -> ScopeCheck.checkRRset(scope, patch.name(), patch.type()));
  }

  @Override
  WriteResult computeResult(WorkingSet rows) {
    ResultFactory results = new ResultFactory(rows);
    return results.patchRRsets(results.getZone(request.target()), request.patches());
  }

  @Override
  void applyEffects(WorkingSet rows, WriteResult result) {
    Change change = result.change();
    if (request.patches().size() < change.names().size() * change.types().size()) {
      SetMultimap<NameKey, Integer> types = HashMultimap.create(change.names().size(), 1);
      request
          .patches()
          .forEach(patch -> types.put(change.domain().relativize(patch.name()), patch.type()));
      AddressedRRsets.storeTypes(rows, change, types);
    }
  }
}
