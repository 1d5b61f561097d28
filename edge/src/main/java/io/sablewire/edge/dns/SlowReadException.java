package io.sablewire.edge.dns;

/** A read of {@link DnsStore#openBoundedSnapshot} would delay the other queries of its thread. */
public final class SlowReadException extends RuntimeException {
  public SlowReadException() {
    super("The key range starts with too many tombstones", null, false, false);
  }
}
