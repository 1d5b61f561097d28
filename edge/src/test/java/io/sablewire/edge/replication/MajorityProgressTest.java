package io.sablewire.edge.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.sablewire.store.proto.StoreRpc.Site;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class MajorityProgressTest {
  private static final long LOG_ID = 7;

  private long nowSeconds;
  private final Ticker ticker =
      new Ticker() {
        @Override
        public long read() {
          return Duration.ofSeconds(nowSeconds).toNanos();
        }
      };
  private final MajorityProgress progress = new MajorityProgress(ticker);

  @Test
  void staysStaleUntilItHasNearlyCaughtUp() {
    for (nowSeconds = 1; nowSeconds <= 32; nowSeconds++) {
      progress.recordPosition(nowSeconds);
      assertThat(progress.checkStale(0)).isEqualTo(nowSeconds == 32);
    }
    assertThat(progress.checkStale(20)).isTrue();
    assertThat(progress.checkStale(30)).isFalse();
    assertThat(progress.checkStale(20)).isFalse();
  }

  @Test
  void recoversOnceTheEvidenceExpires() {
    progress.recordPosition(5);
    nowSeconds = 31;
    assertThat(progress.checkStale(4)).isTrue();
    assertThat(progress.getRecentPosition()).isZero();

    nowSeconds = MajorityProgress.EVIDENCE_TIMEOUT.toSeconds();
    assertThat(progress.checkStale(4)).isFalse();
  }

  @Test
  void countsOnlySitesThatAnswerFromTheLog() {
    Site site = createSite(9, true);
    for (Site other :
        List.of(
            createSite(9, false),
            site.toBuilder().setIsOutdated(true).build(),
            site.toBuilder().setLogId(LOG_ID + 1).build())) {
      assertThat(MajorityProgress.computePosition(List.of(site, other), LOG_ID)).isZero();
      assertThat(MajorityProgress.computePosition(List.of(site, site, other), LOG_ID)).isEqualTo(9);
    }
  }

  /** Sites change their speed and lose their connections at random, and the origin stops. */
  @Test
  void neverMakesHalfOfTheSitesStale() {
    long totalStaleCount = 0;
    for (int seed = 0; seed < 200; seed++) {
      totalStaleCount += simulateSites(seed);
    }
    assertThat(totalStaleCount).isPositive();
  }

  private long simulateSites(int seed) {
    Random random = new Random(seed);
    int siteCount = random.nextInt(1, 12);
    List<MajorityProgress> nodes =
        Stream.generate(() -> new MajorityProgress(ticker)).limit(siteCount).toList();
    long[] positions = new long[siteCount];
    int[] speeds = new int[siteCount];
    boolean[] isCutOff = new boolean[siteCount];
    long head = 0;
    int logSpeed = 100;
    long totalStaleCount = 0;
    for (int step = 0; step < 1500; step++, nowSeconds++) {
      logSpeed = random.nextInt(100) == 0 ? random.nextInt(3) * 100 : logSpeed;
      head += logSpeed;
      List<Site> sites = new ArrayList<>();
      for (int index = 0; index < siteCount; index++) {
        if (random.nextInt(60) == 0) {
          speeds[index] = random.nextInt(4) * 70;
          isCutOff[index] = random.nextInt(5) == 0;
        }
        positions[index] = Math.min(head, positions[index] + (isCutOff[index] ? 0 : speeds[index]));
        sites.add(createSite(positions[index], !isCutOff[index]));
      }
      long majorityPosition = MajorityProgress.computePosition(sites, LOG_ID);
      IntStream.range(0, siteCount)
          .filter(index -> !isCutOff[index])
          .forEach(index -> nodes.get(index).recordPosition(majorityPosition));
      long staleCount =
          IntStream.range(0, siteCount)
              .filter(index -> nodes.get(index).checkStale(positions[index]))
              .count();
      assertThat(2 * staleCount).as("seed=%d step=%d", seed, step).isLessThan(siteCount);
      totalStaleCount += staleCount;
    }
    return totalStaleCount;
  }

  private static Site createSite(long position, boolean isReachable) {
    return Site.newBuilder()
        .setLogId(LOG_ID)
        .setPosition(position)
        .setIsServing(true)
        .setIsReachable(isReachable)
        .build();
  }
}
