package io.sablewire.core.model;

/** Names one database state of a domain. The random token tells forked histories apart. */
public record DomainVersion(long number, long historyToken) {
  public static final DomainVersion INITIAL = new DomainVersion(0, 0);
}
