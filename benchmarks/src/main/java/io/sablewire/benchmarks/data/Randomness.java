package io.sablewire.benchmarks.data;

import java.util.random.RandomGenerator;

/** Stateless hashing and sampling, so that no data set has to be held in memory. */
public final class Randomness {
  private Randomness() {}

  /** Hashes two values with the SplitMix64 finalizer. */
  public static long hash(long first, long second) {
    long value = first * 0x9e3779b97f4a7c15L + second;
    value = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    value = (value ^ (value >>> 27)) * 0x94d049bb133111ebL;
    return value ^ (value >>> 31);
  }

  /**
   * Returns an index below {@code count} by Zipf's law with exponent 1, from the inverse of the
   * continuous distribution: P(k) = ln((k + 2) / (k + 1)) / ln(count + 1).
   */
  public static long sampleZipf(RandomGenerator random, long count) {
    return Math.min(count, (long) Math.pow(count + 1.0, random.nextDouble())) - 1;
  }
}
