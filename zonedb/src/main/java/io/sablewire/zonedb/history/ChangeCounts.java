package io.sablewire.zonedb.history;

import java.util.Collection;

/** How many RRsets a write has added, changed and removed. */
public record ChangeCounts(long added, long changed, long removed) {
  public static ChangeCounts countChanges(Collection<RRsetChange> changes) {
    long added = changes.stream().filter(change -> change.before() == null).count();
    long removed = changes.stream().filter(change -> change.after() == null).count();
    return new ChangeCounts(added, changes.size() - added - removed, removed);
  }
}
