package io.sablewire.api.secondary;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LongDownloadsTest {
  private static final Duration LONG_TIME = LongDownloads.MAX_SHORT_TIME.plusMillis(1);

  @Test
  void endsOnlyAnAccountsExcessOfLongDownloads() {
    LongDownloads downloads = new LongDownloads();
    List<LongDownloads.Download> running =
        Stream.generate(() -> downloads.startDownload("a"))
            .limit(LongDownloads.MAX_ACCOUNT_COUNT)
            .toList();
    running.forEach(download -> download.checkTime(LONG_TIME));

    try (LongDownloads.Download excess = downloads.startDownload("a")) {
      excess.checkTime(LongDownloads.MAX_SHORT_TIME);
      assertThatThrownBy(() -> excess.checkTime(LONG_TIME)).hasMessageContaining("24 other");
    }
    running.forEach(download -> download.checkTime(LONG_TIME));
    downloads.startDownload("b").checkTime(LONG_TIME);
    assertThatThrownBy(() -> downloads.startDownload("a").checkTime(LONG_TIME))
        .hasMessageContaining("24 other");
    running.getFirst().close();
    downloads.startDownload("a").checkTime(LONG_TIME);
  }
}
