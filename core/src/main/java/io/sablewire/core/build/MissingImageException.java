package io.sablewire.core.build;

/** A range read of the store reached a zone whose live image no root that was asked has. */
public final class MissingImageException extends RuntimeException {
  public MissingImageException(String message) {
    super(message);
  }
}
