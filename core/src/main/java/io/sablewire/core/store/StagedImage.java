package io.sablewire.core.store;

import io.sablewire.core.keys.ImageFile;
import io.sablewire.core.model.Zone;

/**
 * An image that edge nodes fetch, and that no answer uses yet. It was read from many snapshots.
 *
 * @param generation an import job's, or {@link #LIVE_GENERATION}
 * @param writtenVersion the file or the overlay has the current rows of {@code generation} for each
 *     name that no later change lists
 * @param rebuildVersion the first change up to {@code writtenVersion} that asks for a rebuild and
 *     that the file's scan may have missed; 0 if none
 */
public record StagedImage(
    long id,
    ImageFile file,
    long nameCount,
    long generation,
    long writtenVersion,
    long rebuildVersion) {
  /**
   * Stands for the zone's generation at each version. An import that lists its names replaces the
   * generation, and must not restart a scan: such imports may follow each other faster than a scan.
   */
  public static final long LIVE_GENERATION = 0;

  public boolean followsLiveGeneration() {
    return generation == LIVE_GENERATION;
  }

  /** Returns whether this is an image of the current rows of {@code zone}, and not of a job's. */
  public boolean isImageOf(Zone zone) {
    return followsLiveGeneration() || generation == zone.generation();
  }
}
