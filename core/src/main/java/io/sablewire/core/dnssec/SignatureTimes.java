package io.sablewire.core.dnssec;

import java.time.Duration;

/** The validity of the signatures that edge nodes make, on which a ZSK rollover depends. */
public final class SignatureTimes {
  /** A validator whose clock is behind by less accepts a new signature. */
  public static final Duration BACKDATING = Duration.ofHours(25);

  /** From signing to expiration. No validator keeps an RRset for longer, whatever its TTL. */
  public static final Duration MAX_LIFETIME = Duration.ofDays(4);

  /** A signature is served for between half of this time and all of it. */
  public static final Duration MAX_REUSE = Duration.ofDays(1);

  private SignatureTimes() {}
}
