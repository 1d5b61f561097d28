package io.sablewire.builder.staging;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.store.ImageAvailability;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.function.DoublePredicate;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Nine sites get an image at the same time, and the tenth is slower. */
final class DistributionWaitTest {
  private static final int SITE_COUNT = 10;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @Test
  void readsAheadOnlyWhileManyChangesAreUnread() {
    DistributionWait readAhead = new DistributionWait(1, 1, 0);
    assertThat(readAhead.tryStartReadAhead(1000, 1010)).isFalse();
    assertThat(readAhead.tryStartReadAhead(1000, 1100)).isTrue();
    assertThat(readAhead.tryStartReadAhead(1000, 1110)).isFalse();
    assertThat(readAhead.tryStartReadAhead(1000, 1200)).isTrue();
    readAhead.stopReadAhead();
    assertThat(readAhead.tryStartReadAhead(1000, 9000)).isFalse();
  }

  @Test
  void waitsForASiteThatIsSixTimesSlower() {
    assertThat(computeCommitSeconds(20, seconds -> seconds / 120)).isEqualTo(120);
  }

  @Test
  void waitsForASiteThatStartsLateAndPausesRepeatedly() {
    assertThat(computeCommitSeconds(20, seconds -> Math.max(0, Math.floor(seconds / 8) - 2) / 4))
        .isEqualTo(48);
  }

  @Test
  void waitsOnePeriodForASiteThatHasStalled() {
    assertThat(computeCommitSeconds(20, _ -> 0.9)).isEqualTo(30);
    assertThat(computeCommitSeconds(20, seconds -> Math.min(seconds, 40) / 50))
        .isBetween(49.0, 50.0);
    assertThat(computeCommitSeconds(0.5, _ -> 0)).isEqualTo(2.5);
  }

  @Test
  void waitsOnePeriodForASiteThatWouldMissTheDeadline() {
    assertThat(computeCommitSeconds(20, seconds -> seconds / 800)).isEqualTo(30);
    assertThat(computeCommitSeconds(0.5, seconds -> seconds / 60)).isEqualTo(2.5);
  }

  @Test
  void waitsOnePeriodForASiteWhoseDownloadRestartsRepeatedly() {
    assertThat(computeCommitSeconds(20, seconds -> seconds % 5 / 10)).isBetween(30.0, 35.0);
  }

  @Test
  void endsAtTheTimeoutForASiteThatKeepsSlowingDown() {
    assertThat(computeCommitSeconds(20, seconds -> 1 - Math.exp(-seconds / 5)))
        .isLessThanOrEqualTo(140);
  }

  @Test
  void waitsForASiteThatChangesItsParent() {
    assertThat(
            computeCommitSeconds(
                20, seconds -> seconds / 60, seconds -> seconds < 40 || seconds > 42))
        .isEqualTo(60);
    assertThat(
            computeCommitSeconds(
                20, seconds -> seconds / 60, seconds -> seconds < 19 || seconds > 21))
        .isEqualTo(60);
  }

  @Test
  void waitsAtMostOnePeriodForASiteThatStaysUnreachable() {
    assertThat(computeCommitSeconds(20, seconds -> seconds / 60, seconds -> seconds <= 40))
        .isBetween(49.0, 50.0);
    assertThat(computeCommitSeconds(20, seconds -> seconds / 60, seconds -> seconds <= 5))
        .isEqualTo(20);
  }

  @Test
  void endsAtTheTimeoutWhateverASiteReports() {
    assertThat(computeCommitSeconds(20, _ -> Double.NaN)).isEqualTo(30);
    assertThat(computeCommitSeconds(20, seconds -> -seconds)).isEqualTo(30);
    assertThat(computeCommitSeconds(20, seconds -> 2 + seconds)).isEqualTo(140);
  }

  /** {@code progress} maps the seconds since the announcement to the last site's progress. */
  private static double computeCommitSeconds(double majoritySeconds, DoubleUnaryOperator progress) {
    return computeCommitSeconds(majoritySeconds, progress, _ -> true);
  }

  private static double computeCommitSeconds(
      double majoritySeconds, DoubleUnaryOperator progress, DoublePredicate isReachable) {
    DistributionWait wait = new DistributionWait(1, 1, 0);
    for (double seconds = 0; ; seconds += 0.25) {
      double fraction = progress.applyAsDouble(seconds);
      int servingCount = isReachable.test(seconds) ? SITE_COUNT : SITE_COUNT - 1;
      Map<String, Double> incomplete =
          servingCount == SITE_COUNT && fraction != 1
              ? Map.of("site-" + SITE_COUNT, fraction)
              : Map.of();
      int completeCount = seconds < majoritySeconds ? 1 : servingCount - incomplete.size();
      Set<String> completeSites =
          IntStream.rangeClosed(1, completeCount)
              .mapToObj(number -> "site-" + number)
              .collect(Collectors.toSet());
      ImageAvailability availability =
          new ImageAvailability(servingCount, completeSites, incomplete, false);
      if (wait.isOver(availability, SITE_COUNT, TIMEOUT, (long) (seconds * 1e9))) {
        return seconds;
      }
    }
  }
}
