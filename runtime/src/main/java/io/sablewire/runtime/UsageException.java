package io.sablewire.runtime;

import com.google.errorprone.annotations.FormatMethod;

/** An error that the user must correct. The command line prints it without a stack trace. */
public final class UsageException extends RuntimeException {
  @FormatMethod
  public UsageException(String format, Object... arguments) {
    super(format.formatted(arguments));
  }
}
