package io.sablewire.edge.alias;

import org.jspecify.annotations.Nullable;

/** A lookup gave no usable answer. Customers see the message, and only the operator the cause. */
final class LookupException extends Exception {
  LookupException(String message, @Nullable Exception cause) {
    super(message, cause, false, false);
  }
}
