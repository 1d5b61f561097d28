package io.sablewire.store;

import org.jspecify.annotations.Nullable;

/** A read of the edge store or its log, or an append, has failed and may be repeated. */
public final class StoreUnavailableException extends RuntimeException {
  public StoreUnavailableException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
