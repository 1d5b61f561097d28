package io.sablewire.core.build;

/** A read would hold more bytes in memory than its caller allows. */
public final class ReadLimitException extends RuntimeException {
  public ReadLimitException(long maxBytes) {
    super("The read exceeds maxBytes=" + maxBytes);
  }
}
