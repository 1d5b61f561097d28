package io.sablewire.edge.alias;

import io.sablewire.edge.alias.TargetAnswer.State;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * What is known of one target. It follows RFC 8767.
 *
 * @param resolution the last good answer
 * @param failure the outcome of the lookups since then
 */
record TargetEntry(@Nullable Resolution resolution, @Nullable Failure failure) {
  static final TargetEntry EMPTY = new TargetEntry(null, null);
  static final Duration MAX_STALE_AGE = Duration.ofDays(7);

  private static final int MAX_STALE_TTL = 30;
  private static final int REFRESH_PERCENT_OF_TTL = 80;
  private static final long MAX_RETRY_DELAY_MILLIS = 8000;
  private static final long RECENT_FAILURE_MILLIS = 60_000;
  private static final Duration COLD_WAIT_TIMEOUT = Duration.ofSeconds(3);
  private static final long RECENT_EXPIRY_MILLIS = 60_000;
  private static final Duration RECENTLY_EXPIRED_WAIT_TIMEOUT = Duration.ofMillis(400);

  /** The client response timer of RFC 8767: an old address may have another owner by now. */
  private static final Duration STALE_WAIT_TIMEOUT = Duration.ofMillis(1800);

  record Failure(String error, int count, Instant failedAt) {}

  TargetEntry addFailure(String error, Instant now) {
    return new TargetEntry(
        resolution, new Failure(error, failure == null ? 1 : failure.count() + 1, now));
  }

  boolean isFresh(long nowMillis) {
    return resolution != null
        && computeAgeMillis(resolution.resolvedAt(), nowMillis) < resolution.ttl() * 1000L;
  }

  /** A target in use is refreshed before it expires, so that no query waits. */
  boolean needsLookup(long nowMillis) {
    if (failure != null) {
      long delayMillis = Math.min(MAX_RETRY_DELAY_MILLIS, 500L << Math.min(failure.count(), 8));
      return computeAgeMillis(failure.failedAt(), nowMillis) >= delayMillis;
    }
    return resolution == null
        || computeAgeMillis(resolution.resolvedAt(), nowMillis)
            >= resolution.ttl() * 10L * REFRESH_PERCENT_OF_TTL;
  }

  /** Returns for how long after the start of a lookup the queries without a fresh answer wait. */
  Duration getWaitTimeout(long nowMillis) {
    Resolution usable = findUsableResolution(nowMillis);
    if (usable == null) {
      return COLD_WAIT_TIMEOUT;
    }
    if (failure != null
        && computeAgeMillis(failure.failedAt(), nowMillis) < RECENT_FAILURE_MILLIS) {
      return Duration.ZERO;
    }
    long expiredMillis = computeAgeMillis(usable.resolvedAt(), nowMillis) - usable.ttl() * 1000L;
    return expiredMillis < RECENT_EXPIRY_MILLIS
        ? RECENTLY_EXPIRED_WAIT_TIMEOUT
        : STALE_WAIT_TIMEOUT;
  }

  TargetAnswer createAnswer(int type, long nowMillis) {
    Resolution usable = findUsableResolution(nowMillis);
    if (usable != null && isFresh(nowMillis)) {
      int ttl = usable.ttl() - (int) (computeAgeMillis(usable.resolvedAt(), nowMillis) / 1000);
      return usable.createAnswer(State.OK, type, ttl, null);
    }
    String error = failure == null ? "The resolver has not answered yet" : failure.error();
    return usable == null
        ? TargetAnswer.createFailure(error)
        : usable.createAnswer(State.STALE, type, Math.min(usable.ttl(), MAX_STALE_TTL), error);
  }

  @Nullable Resolution findUsableResolution(long nowMillis) {
    return resolution != null
            && nowMillis - resolution.resolvedAt().toEpochMilli() < MAX_STALE_AGE.toMillis()
        ? resolution
        : null;
  }

  /** Returns the time of the last lookup, which is within a TTL of the last query. */
  Instant getLookupTime() {
    if (failure != null) {
      return failure.failedAt();
    }
    return resolution == null ? Instant.EPOCH : resolution.resolvedAt();
  }

  /** After the clock has been set back, a time in the future counts as expired. */
  private static long computeAgeMillis(Instant time, long nowMillis) {
    long ageMillis = nowMillis - time.toEpochMilli();
    return ageMillis < -1000 ? Long.MAX_VALUE : Math.max(0, ageMillis);
  }
}
