package io.sablewire.api.write;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import io.sablewire.zonedb.job.EditPage;
import io.sablewire.zonedb.write.NameAddress;
import io.sablewire.zonedb.write.WorkingSet;
import java.util.Set;

/**
 * Stores with each edit which RRsets it addressed, for an import that must keep them. Every edit
 * does, so that none has to find out whether its zone has a job.
 */
final class AddressedRRsets {
  private AddressedRRsets() {}

  static void storeTypes(WorkingSet rows, Change change, SetMultimap<NameKey, Integer> types) {
    rows.putAddressedRRsets(change, EditPage.formatAddressedRRsets(change, types));
  }

  /** Returns the RRsets in which {@code result} differs from {@code rows}. */
  static SetMultimap<NameKey, Integer> listChangedTypes(WorkingSet rows, WriteResult result) {
    SetMultimap<NameKey, Integer> types = HashMultimap.create(result.records().size(), 1);
    for (NameRecords after : result.records()) {
      NameAddress address = new NameAddress(result.zone().generation(), after.name());
      Set<RRset> before = Set.copyOf(rows.copyRRsets(address).values());
      Sets.symmetricDifference(before, Set.copyOf(after.rrsets()))
          .forEach(rrset -> types.put(after.name(), rrset.type()));
    }
    return types;
  }
}
