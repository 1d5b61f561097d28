package io.sablewire.core.model;

/** Names one database state of a domain. The random token tells forked histories apart. */
public record DomainVersion(long number, long historyToken) {
  public static final DomainVersion INITIAL = new DomainVersion(0, 0);

  /** The low 32 bits of the token of a version for which {@link #followsSkip} is true. */
  private static final int SKIP_MARKER = 0x534B4951;

  /** Returns this version, marked as the first after numbers that lost commits may have had. */
  public DomainVersion markSkip() {
    return new DomainVersion(number, (historyToken >> Integer.SIZE << Integer.SIZE) | SKIP_MARKER);
  }

  /** Tells numbers that were skipped before this version from changes that have expired. */
  public boolean followsSkip() {
    return (int) historyToken == SKIP_MARKER;
  }
}
