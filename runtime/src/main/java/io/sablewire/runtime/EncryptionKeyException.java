package io.sablewire.runtime;

import com.google.errorprone.annotations.FormatMethod;

/** A stored secret needs an encryption key that this node lacks, or fails authentication. */
public final class EncryptionKeyException extends RuntimeException {
  @FormatMethod
  public EncryptionKeyException(String format, Object... arguments) {
    super(format.formatted(arguments));
  }
}
