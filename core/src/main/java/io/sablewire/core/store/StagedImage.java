package io.sablewire.core.store;

import io.sablewire.core.keys.ImageFile;

/**
 * An image that edge nodes fetch, and that no answer uses yet. It was read from many snapshots.
 *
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
    long rebuildVersion) {}
