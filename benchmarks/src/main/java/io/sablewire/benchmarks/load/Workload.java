package io.sablewire.benchmarks.load;

import io.sablewire.benchmarks.data.Randomness;
import io.sablewire.benchmarks.data.SeededZone;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongFunction;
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

  /** Returns the registers for a change that is not timed. */
  default Stream<Register> selectUntimedRegisters(RandomGenerator random) {
    return selectRegisters(random);
  }

  /** Returns whether no register is selected twice, so that the driver may discard its history. */
  default boolean hasDistinctRegisters() {
    return false;
  }

  /** Edits Zipf-distributed names. The successors of a busy name may lie beyond the seeded ones. */
  static Workload editRecords(Function<RandomGenerator, SeededZone> zoneSampler) {
    return editFields(zoneSampler, List.of(Field.ADDRESS));
  }

  /** Edits records of several types other than addresses. */
  static Workload editOtherTypes(Function<RandomGenerator, SeededZone> zoneSampler) {
    return editFields(zoneSampler, Field.RECORD_TYPES);
  }

  /** Edits many names of one zone in each request. */
  static Workload editBatches(Function<RandomGenerator, SeededZone> zoneSampler) {
    return editFields(zoneSampler, List.of(Field.BATCH));
  }

  private static Workload editFields(
      Function<RandomGenerator, SeededZone> zoneSampler, List<Field> fields) {
    return random -> {
      SeededZone zone = zoneSampler.apply(random);
      long nameIndex = Randomness.sampleZipf(random, zone.recordCount());
      Field field = fields.get(fields.size() == 1 ? 0 : random.nextInt(fields.size()));
      return LongStream.range(nameIndex, nameIndex + 1000)
          .mapToObj(index -> new Register(zone, field, index));
    };
  }

  /** Creates a name that no other change of this workload writes. */
  static Workload createRecords(Function<RandomGenerator, SeededZone> zoneSampler) {
    return createRecords(zoneSampler, 0, 1);
  }

  /** Creates a name that no other change writes, in any of {@code generatorCount} generators. */
  static Workload createRecords(
      Function<RandomGenerator, SeededZone> zoneSampler, int generatorIndex, int generatorCount) {
    AtomicLong nextIndex = new AtomicLong(generatorIndex);
    return new Workload() {
      @Override
      public Stream<Register> selectRegisters(RandomGenerator random) {
        SeededZone zone = zoneSampler.apply(random);
        return Stream.of(
            Register.ofAddress(zone, zone.recordCount() + nextIndex.getAndAdd(generatorCount)));
      }

      @Override
      public boolean hasDistinctRegisters() {
        return true;
      }
    };
  }

  /**
   * Creates the transient {@code registers} in order. Once {@code liveCount} exist, every second
   * change deletes the oldest.
   */
  static Workload createAndDelete(LongFunction<Register> registers, long liveCount) {
    AtomicLong createdCount = new AtomicLong();
    AtomicLong deletedCount = new AtomicLong();
    return _ -> {
      boolean isDeletion = createdCount.get() - deletedCount.get() > liveCount;
      return Stream.of(
          registers.apply((isDeletion ? deletedCount : createdCount).getAndIncrement()));
    };
  }

  /**
   * Flips settings of one zone. It has only four ordered registers, so those are reserved for timed
   * changes, which would otherwise queue behind untimed ones when replies are slow.
   */
  static Workload flipSettingsOfZone(SeededZone zone) {
    Workload timedWorkload = flipSettings(_ -> zone);
    return new Workload() {
      @Override
      public Stream<Register> selectRegisters(RandomGenerator random) {
        return timedWorkload.selectRegisters(random);
      }

      @Override
      public Stream<Register> selectUntimedRegisters(RandomGenerator random) {
        return Stream.of(Register.ofSetting(zone, Field.SOA_MINIMUM));
      }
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
