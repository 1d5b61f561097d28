package io.sablewire.store;

import org.jspecify.annotations.Nullable;

/** No edge node answered a read before its timeout. */
public final class StoreUnavailableException extends RuntimeException {
  public StoreUnavailableException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
