package io.sablewire.benchmarks.load;

import io.sablewire.benchmarks.data.Randomness;
import io.sablewire.benchmarks.data.SeededZone;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Chooses what the next change writes. */
public interface Workload {
  /**
   * Returns registers in order of preference. The driver takes the first without a write in flight,
   * or else queues behind the first.
   */
  Stream<Register> selectRegisters(RandomGenerator random);

  /** Edits Zipf-distributed names. The successors of a busy name may lie beyond the seeded ones. */
  static Workload editRecords(Function<RandomGenerator, SeededZone> zoneSampler) {
    return random -> {
      SeededZone zone = zoneSampler.apply(random);
      long nameIndex = Randomness.sampleZipf(random, zone.recordCount());
      return LongStream.range(nameIndex, nameIndex + 1000)
          .mapToObj(index -> Register.ofAddress(zone, index));
    };
  }

  /** Creates a name that no other change of this workload writes. */
  static Workload createRecords(Function<RandomGenerator, SeededZone> zoneSampler) {
    AtomicLong changeCount = new AtomicLong();
    return random -> {
      SeededZone zone = zoneSampler.apply(random);
      return Stream.of(
          Register.ofAddress(zone, zone.recordCount() + changeCount.getAndIncrement()));
    };
  }

  /** Changes {@code min_ttl} in half of the changes and an SOA timer in the others. */
  static Workload flipSettings(Function<RandomGenerator, SeededZone> zoneSampler) {
    return random -> {
      SeededZone zone = zoneSampler.apply(random);
      int fieldCount = Field.SETTINGS.size();
      int firstIndex = random.nextBoolean() ? 0 : random.nextInt(1, fieldCount);
      return IntStream.range(firstIndex, firstIndex + fieldCount)
          .mapToObj(index -> Register.ofSetting(zone, Field.SETTINGS.get(index % fieldCount)));
    };
  }
}
