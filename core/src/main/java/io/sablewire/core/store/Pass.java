package io.sablewire.core.store;

import io.sablewire.core.model.Bytes;

/**
 * One ascending traversal of a sweep, over the name keys below {@code end}.
 *
 * @param firstVersion the oldest change that is unfinished until this pass is complete
 * @param importVersion the oldest import, or other change of any name, that is unfinished until
 *     then; 0 if its version is unknown, and {@link #NO_IMPORT} if there are only requested
 *     rebuilds and unknown settings
 */
public record Pass(long firstVersion, Bytes end, long importVersion) {
  public static final long NO_IMPORT = Long.MAX_VALUE;

  Pass withEnd(Bytes newEnd) {
    return new Pass(firstVersion, newEnd, importVersion);
  }
}
