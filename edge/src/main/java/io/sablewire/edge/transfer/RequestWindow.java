package io.sablewire.edge.transfer;

import com.google.common.primitives.Longs;
import io.sablewire.store.image.ImageManifest;
import java.time.Duration;
import java.util.Arrays;

/**
 * Limits the bytes that are requested from one peer, so that they add about {@link #TARGET_DELAY}
 * to the round trip, as in LEDBAT (RFC 6817). TCP alone would fill the queue of the slowest link,
 * in which frames wait too. Not thread-safe.
 */
final class RequestWindow {
  static final Duration TARGET_DELAY = Duration.ofMillis(40);

  private static final int INITIAL_BYTES = 16 << 10;

  /** Those of ten peers together take 33 ms at 10 Mbit/s. */
  private static final int MIN_BYTES = 4 << 10;

  private static final int MAX_BYTES = 8 << 20;

  /** Per round trip, while there is no queue. TCP's slow start, which doubles, stays ahead. */
  private static final double FREE_GROWTH = 0.75;

  // Their minimum ignores a single pause of either process.
  private final long[] recentRoundTripNanos = new long[3];
  private int sampleCount;
  private long baseRoundTripNanos = Long.MAX_VALUE;
  private double windowBytes = INITIAL_BYTES;
  private int openBytes;
  private long decreaseNanos;

  RequestWindow(long nowNanos) {
    decreaseNanos = nowNanos;
  }

  /** Returns the most bytes that may be requested in one slice now; 0 if none. */
  int getSliceLimit() {
    int sliceBytes =
        Math.clamp(Integer.highestOneBit((int) windowBytes / 2), 1, ImageManifest.CHUNK_BYTES);
    return openBytes + sliceBytes > windowBytes ? 0 : sliceBytes;
  }

  void recordRequest(int byteCount) {
    openBytes += byteCount;
  }

  /**
   * {@code frameDelayNanos} is how long the node's frames queue. It covers a queue that was there
   * before this window's first request, and so is part of its base round trip.
   */
  void recordReply(int byteCount, long requestNanos, long nowNanos, long frameDelayNanos) {
    boolean wasUsed = 2L * openBytes >= windowBytes;
    openBytes -= byteCount;
    if (sampleCount == 0) {
      Arrays.fill(recentRoundTripNanos, nowNanos - requestNanos);
    }
    recentRoundTripNanos[sampleCount++ % recentRoundTripNanos.length] = nowNanos - requestNanos;
    long roundTripNanos = getRoundTripNanos();
    baseRoundTripNanos = Math.min(baseRoundTripNanos, roundTripNanos);
    long delayNanos = Math.max(roundTripNanos - baseRoundTripNanos, frameDelayNanos);
    long targetNanos = TARGET_DELAY.toNanos();
    if (delayNanos <= targetNanos) {
      double growth =
          delayNanos < targetNanos / 4
              ? FREE_GROWTH
              : Math.min(FREE_GROWTH, (double) (targetNanos - delayNanos) / roundTripNanos);
      windowBytes = Math.min(MAX_BYTES, windowBytes + (wasUsed ? growth * byteCount : 0));
    } else if (requestNanos - decreaseNanos >= 0) {
      decreaseNanos = nowNanos;
      double factor = (baseRoundTripNanos + 0.75 * targetNanos) / (baseRoundTripNanos + delayNanos);
      windowBytes = Math.max(MIN_BYTES, windowBytes * Math.max(0.5, factor));
    }
  }

  boolean isMeasured() {
    return sampleCount > 0;
  }

  /** Returns the lowest round trip so far; {@link Long#MAX_VALUE} unless {@link #isMeasured}. */
  long getBaseRoundTripNanos() {
    return baseRoundTripNanos;
  }

  long getRoundTripNanos() {
    return Math.max(1, Longs.min(recentRoundTripNanos));
  }

  /** Estimates the rate at which the peer delivers while it is asked. */
  double estimateBytesPerSecond() {
    return isMeasured() ? windowBytes * 1e9 / getRoundTripNanos() : 0;
  }
}
