package io.sablewire.core.store;

import io.sablewire.core.keys.ImageFile;

/**
 * The image that, together with its overlay, holds a zone's names.
 *
 * @param remainingWrites the writes to the overlay after which it may be large enough to fold
 */
public record LiveImage(long id, ImageFile file, long nameCount, long remainingWrites) {
  public LiveImage withRemainingWrites(long count) {
    return new LiveImage(id, file, nameCount, Math.max(0, count));
  }
}
