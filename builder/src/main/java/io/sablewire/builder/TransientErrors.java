package io.sablewire.builder;

import com.google.common.base.Throwables;
import io.sablewire.core.build.MissingImageException;
import io.sablewire.store.StoreUnavailableException;
import io.sablewire.zonedb.snapshot.SnapshotException;

/**
 * Tells faults of the infrastructure, which are retried forever, from faults of a domain's data.
 */
public final class TransientErrors {
  private TransientErrors() {}

  public static boolean isTransient(Throwable error) {
    return Throwables.getCausalChain(error).stream()
        .anyMatch(
            cause ->
                cause instanceof StoreUnavailableException
                    || cause instanceof MissingImageException
                    || (cause instanceof SnapshotException snapshot && snapshot.isTransient()));
  }
}
