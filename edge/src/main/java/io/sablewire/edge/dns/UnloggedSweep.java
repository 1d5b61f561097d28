package io.sablewire.edge.dns;

import io.sablewire.core.model.NameKey;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.Pass;
import io.sablewire.core.store.Sweep;
import io.sablewire.core.store.UndoLayer;
import io.sablewire.core.store.UndoLog;
import java.util.List;

/**
 * A sweep of an older builder, which saved no replaced value. Only the cursor tells the version of
 * a name, so an answer that depends on absent names must read them all on one side of it.
 */
record UnloggedSweep(ZoneReader zone, DomainState state, Sweep sweep) {
  /** Lists the versions that may answer a query, newest first. */
  List<ZoneVersion> listVersions(DnsSnapshot snapshot) {
    ZoneVersion stored = new MixedVersion(zone, (name, aliases, _) -> isOldMatch(name, aliases));
    Pass nextPass = sweep.nextPass();
    if (state.isSplit(sweep.zoneId())
        || (nextPass != null && nextPass.importVersion() != Pass.NO_IMPORT)) {
      return List.of(stored);
    }
    // The names below the cursor are current. No stored layer has id=0, so this one has no keys.
    UndoLayer swept = new UndoLayer(0, 0, Sweep.FIRST_KEY, sweep.cursor(), null);
    UndoLog log = new UndoLog(sweep.zoneId(), false, false, List.of(swept));
    return List.of(new LayerVersion(zone, new UndoReader(snapshot, log), 1), stored);
  }

  /** Returns whether the closest encloser of {@code name}, and its aliases, are still old. */
  private boolean isOldMatch(NameKey name, List<NameKey> aliases) {
    if (!isUnswept(name) || !aliases.stream().allMatch(this::isUnswept)) {
      return false;
    }
    NameKey ancestor = name;
    // After an edit, an ancestor may exist that the old zone lacks, and hide its wildcard.
    if (sweep.isInFirstPass()
        && state.version().number() == sweep.startVersion()
        && !state.isSplit(sweep.zoneId())) {
      while (isUnswept(ancestor.getParent())) {
        ancestor = ancestor.getParent();
      }
    }
    return zone.nameExists(ancestor);
  }

  private boolean isUnswept(NameKey name) {
    return name.bytes().compareTo(sweep.cursor()) >= 0;
  }
}
