package io.sablewire.core.store;

import io.sablewire.core.model.Change;
import java.util.List;
import java.util.Optional;

/**
 * A targeted build of several batches. The names that some zones changed in versions ({@code
 * afterVersion}, {@code toVersion}] are not all written yet.
 *
 * @param doneNames how many names of the change after {@code afterVersion} are written
 * @param zones the zones that have such names, by ascending id; empty if any zone may have them
 */
public record SplitBuild(long afterVersion, long toVersion, int doneNames, List<ZoneRange> zones) {
  /** The changes of one zone, with inclusive bounds, whose names the split build writes. */
  public record ZoneRange(long zoneId, long firstVersion, long lastVersion) {}

  public SplitBuild {
    zones = List.copyOf(zones);
  }

  /** Returns the versions in which the zone may still have unwritten names. */
  public Optional<ZoneRange> findRange(long zoneId) {
    if (zones.isEmpty()) {
      return Optional.of(new ZoneRange(zoneId, afterVersion + 1, toVersion));
    }
    return zones.stream()
        .filter(zone -> zone.zoneId() == zoneId && zone.lastVersion() > afterVersion)
        .map(
            zone ->
                new ZoneRange(
                    zoneId, Math.max(zone.firstVersion(), afterVersion + 1), zone.lastVersion()))
        .findAny();
  }

  public boolean defersChange(Change change) {
    long number = change.version().number();
    return findRange(change.zoneId())
        .filter(range -> range.firstVersion() <= number && number <= range.lastVersion())
        .isPresent();
  }
}
