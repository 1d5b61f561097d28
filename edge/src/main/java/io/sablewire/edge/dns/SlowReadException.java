package io.sablewire.edge.dns;

/**
 * A read of {@link DnsStore#openBoundedSnapshot}, or the loading of the signature library, would
 * delay the other queries of its thread.
 */
public class SlowReadException extends RuntimeException {
  public SlowReadException() {
    super("The query needs a thread that may block", null, false, false);
  }
}
