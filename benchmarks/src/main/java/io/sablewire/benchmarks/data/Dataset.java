package io.sablewire.benchmarks.data;

import com.google.common.primitives.Ints;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The small zones of one seed, computed on demand. Sizes follow a Pareto distribution from 3 to
 * 10,000 records with a mean near 13, independent of a zone's popularity.
 */
public record Dataset(long seed, int zoneCount) {
  private static final int MIN_RECORD_COUNT = 3;
  private static final int MAX_RECORD_COUNT = 10_000;
  private static final double PARETO_SHAPE = 1.25;
  public static final int ACCOUNT_COUNT = 1000;

  public SeededZone getZone(int index) {
    long salt = Randomness.hash(seed, index);
    double uniform = ((Randomness.hash(salt, -1) >>> 11) + 1) * 0x1p-53;
    long recordCount =
        (long) Math.min(MAX_RECORD_COUNT, MIN_RECORD_COUNT * Math.pow(uniform, -1 / PARETO_SHAPE));
    return new SeededZone(
        formatDomain("z" + index), "bench-" + index % ACCOUNT_COUNT, index, salt, recordCount);
  }

  public Stream<SeededZone> streamZones() {
    return IntStream.range(0, zoneCount).mapToObj(this::getZone);
  }

  public SeededZone sampleZone(RandomGenerator random) {
    return getZone((int) Randomness.sampleZipf(random, zoneCount));
  }

  /** Defines an additional zone with an account of its own. */
  public SeededZone defineZone(String label, long recordCount) {
    String domain = formatDomain(label + "-" + recordCount);
    return new SeededZone(
        domain, "bench-" + label, -1, Randomness.hash(~seed, domain.hashCode()), recordCount);
  }

  /** Defines an additional zone on the given change-log partition. */
  public SeededZone defineZone(String label, long recordCount, int partition) {
    return IntStream.iterate(0, attempt -> attempt + 1)
        .mapToObj(attempt -> defineZone(label + "-" + attempt, recordCount))
        .filter(zone -> zone.getChangeLogPartition() == partition)
        .findFirst()
        .orElseThrow();
  }

  /** Returns whether {@code domain} was generated from this seed. */
  public boolean containsDomain(String domain) {
    return domain.endsWith(formatDomain(""));
  }

  /** Returns the index of a small zone's domain, or -1 for any other domain of this seed. */
  public int findIndex(String domain) {
    Integer index =
        domain.startsWith("z") ? Ints.tryParse(domain.substring(1, domain.indexOf('.'))) : null;
    return index != null && index < zoneCount ? index : -1;
  }

  private String formatDomain(String label) {
    return label + ".s" + seed + ".test.";
  }
}
