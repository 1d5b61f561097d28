package io.sablewire.store.image;

/** The bytes of an image file are not those that were written. Another copy may be intact. */
public final class DamagedImageException extends RuntimeException {
  public DamagedImageException(String message) {
    super(message);
  }

  DamagedImageException(String message, Throwable cause) {
    super(message, cause);
  }
}
