package io.sablewire.api.write;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import io.sablewire.api.write.WriteRequest.EditNames;
import io.sablewire.api.write.WriteRequest.PatchRRsets;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import io.sablewire.zonedb.job.EditPage;
import io.sablewire.zonedb.query.TokenScope;
import io.sablewire.zonedb.write.NameAddress;
import io.sablewire.zonedb.write.WorkingSet;
import java.util.Set;
import org.xbill.DNS.Type;

/**
 * Stores with each edit which RRsets it addressed, for an import that must keep them. Every edit
 * does, so that none has to find out whether its zone has a job.
 */
final class AddressedRRsets {
  private AddressedRRsets() {}

  /** {@code result} is not in {@code rows} yet. */
  static void recordRequest(WorkingSet rows, WriteRequest request, WriteResult result) {
    Change change = result.change();
    if (request instanceof PatchRRsets edit
        && edit.patches().size() < change.names().size() * change.types().size()) {
      SetMultimap<NameKey, Integer> types = HashMultimap.create(change.names().size(), 1);
      edit.patches()
          .forEach(patch -> types.put(change.domain().relativize(patch.name()), patch.type()));
      rows.putAddressedRRsets(change, EditPage.formatAddressedRRsets(change, types));
    } else if (request instanceof EditNames edit) {
      rows.putAddressedRRsets(
          change, EditPage.formatAddressedRRsets(change, listEditedTypes(rows, edit, result)));
    } else if (request instanceof WriteRequest.Revert) {
      rows.putAddressedRRsets(
          change, EditPage.formatAddressedRRsets(change, listChangedTypes(rows, result)));
    }
  }

  private static SetMultimap<NameKey, Integer> listChangedTypes(
      WorkingSet rows, WriteResult result) {
    SetMultimap<NameKey, Integer> types = HashMultimap.create(result.records().size(), 1);
    for (NameRecords after : result.records()) {
      NameAddress address = new NameAddress(result.zone().generation(), after.name());
      Set<RRset> before = Set.copyOf(rows.copyRRsets(address).values());
      Sets.symmetricDifference(before, Set.copyOf(after.rrsets()))
          .forEach(rrset -> types.put(after.name(), rrset.type()));
    }
    return types;
  }

  private static SetMultimap<NameKey, Integer> listEditedTypes(
      WorkingSet rows, EditNames edit, WriteResult result) {
    SetMultimap<NameKey, Integer> types = listChangedTypes(rows, result);
    // A credential that is limited to types must not keep an import from writing the others.
    TokenScope scope = edit.guard().credential().getScope();
    edit.editor()
        .forEachAddressedRRset(
            (name, type) -> {
              if (type != Type.ANY || scope.allowsType(Type.ANY)) {
                types.put(result.change().domain().relativize(name), type);
              }
            });
    return types;
  }
}
