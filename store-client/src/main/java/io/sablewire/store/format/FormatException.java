package io.sablewire.store.format;

/** Bytes or a message that violate the edge-log format. */
public final class FormatException extends RuntimeException {
  public FormatException(String message) {
    super(message);
  }

  public FormatException(String message, Throwable cause) {
    super(message, cause);
  }
}
