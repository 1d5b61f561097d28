package io.sablewire.core.build;

import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.store.StagedImage;
import java.util.Set;

/**
 * What a {@link ZoneStager} asks a build to do. The build checks it against fresh state and ignores
 * it if it is outdated, so a step may be late, lost or repeated.
 */
public sealed interface ZoneStep {
  long zoneId();

  /**
   * Stages an image in place of any other.
   *
   * @param lastVersion every snapshot of its scan is in the history of this version
   */
  record Announce(long zoneId, StagedImage image, DomainVersion lastVersion) implements ZoneStep {}

  /** Makes the staged image live or, if too many names have changed, writes some to its overlay. */
  record Switch(long zoneId, long imageId) implements ZoneStep {}

  /** Removes the staged image. */
  record Discard(long zoneId, long imageId) implements ZoneStep {}

  /**
   * Closes the open build {@code sequence} by writing the few {@code names} at which a scan found
   * the store to differ from the zone.
   *
   * @param firstVersion no read of that scan was older
   */
  record Reconcile(
      long zoneId,
      long sequence,
      long firstVersion,
      DomainVersion lastVersion,
      Set<NameKey> names,
      long rowsRead)
      implements ZoneStep {}

  /** Postpones the next count of the live image's overlay. */
  record PostponeFold(long zoneId, long imageId, long remainingWrites) implements ZoneStep {}
}
