package io.sablewire.edge.dns;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Deque;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Simulates one thread and its socket's queue for 20 s, after a pause of 400 ms. */
final class QueueDiscardPolicyTest {
  private static final int READ_SIZE = 16;
  private static final int QUEUE_CAPACITY = 40_000;
  private static final double READ_SECONDS_PER_QUERY = 2e-6;
  private static final double END_SECONDS = 20;

  /** The last two describe the second half of the run. */
  private record Result(long discardedCount, double answersPerSecond, double maxWaitSeconds) {}

  @ParameterizedTest
  @CsvSource({"1000, 2000", "100000, 170000", "400000, 170000"})
  void discardsNothingBelowCapacityOrOnAFastNode(int arrivalRate, int answerRate) {
    assertThat(simulateQueue(arrivalRate, answerRate).discardedCount()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"2200, 2000", "4000, 2000", "30000, 2000", "2000, 400"})
  void answersRecentQueriesOnASlowNode(int arrivalRate, int answerRate) {
    Result result = simulateQueue(arrivalRate, answerRate);

    assertThat(result.maxWaitSeconds()).isLessThan(0.25);
    assertThat(result.answersPerSecond()).isGreaterThan(0.8 * answerRate);
  }

  @ParameterizedTest
  @CsvSource({"2000000, 2000"})
  void keepsAnsweringAFloodThatItCannotRead(int arrivalRate, int answerRate) {
    assertThat(simulateQueue(arrivalRate, answerRate).answersPerSecond())
        .isGreaterThan(0.75 * answerRate);
  }

  private static Result simulateQueue(int arrivalRate, int answerRate) {
    QueueDiscardPolicy policy = new QueueDiscardPolicy(1, 0);
    Deque<Double> arrivalSeconds = new ArrayDeque<>();
    long arrivalCount = 0;
    long discardedCount = 0;
    long answerCount = 0;
    double maxWaitSeconds = 0;
    double lagStartSeconds = -1;
    for (double now = 0.4; now < END_SECONDS; now += READ_SECONDS_PER_QUERY) {
      for (; arrivalCount < now * arrivalRate; arrivalCount++) {
        if (arrivalSeconds.size() < QUEUE_CAPACITY) {
          arrivalSeconds.add((double) arrivalCount / arrivalRate);
        }
      }
      int count = Math.min(READ_SIZE, arrivalSeconds.size());
      lagStartSeconds = count < READ_SIZE ? -1 : lagStartSeconds < 0 ? now : lagStartSeconds;
      long lagNanos = lagStartSeconds < 0 ? 0 : (long) ((now - lagStartSeconds) * 1e9);
      boolean discards = policy.shouldDiscard(count, lagNanos, (long) (now * 1e9));
      for (int index = 0; index < count; index++) {
        double waitSeconds = now - arrivalSeconds.remove();
        now += discards ? READ_SECONDS_PER_QUERY : 1.0 / answerRate;
        if (discards) {
          discardedCount++;
        } else if (now > END_SECONDS / 2) {
          answerCount++;
          maxWaitSeconds = Math.max(maxWaitSeconds, waitSeconds);
        }
      }
    }
    return new Result(discardedCount, answerCount / (END_SECONDS / 2), maxWaitSeconds);
  }
}
