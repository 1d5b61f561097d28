package io.sablewire.core.model;

/** Arithmetic of SOA serials (RFC 1982), which are held in a {@code long} from 0 to 2^32 - 1. */
public final class Serials {
  public static final long MAX_SERIAL = 0xFFFF_FFFFL;

  private Serials() {}

  /** Returns {@code number} modulo 2^32. */
  public static long wrapNumber(long number) {
    return number & MAX_SERIAL;
  }

  /** Returns whether a secondary that has {@code other} takes {@code serial} as newer. */
  public static boolean isNewer(long serial, long other) {
    return (int) (serial - other) > 0;
  }

  /**
   * Returns {@code candidate} if it is newer than {@code current}, and otherwise {@code current}.
   */
  public static long selectNewer(long current, long candidate) {
    return wrapNumber(isNewer(candidate, current) ? candidate : current);
  }
}
