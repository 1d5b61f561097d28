package io.sablewire.api.overload;

import static io.sablewire.api.TestTickers.createTicker;
import static io.sablewire.api.overload.AcceptLimiter.MAX_WAITING_DURING_OVERLOAD;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AcceptLimiterTest {
  private final AtomicLong nowNanos = new AtomicLong();
  private final AcceptLimiter limiter = new AcceptLimiter(createTicker(nowNanos::get), () -> {});

  @Test
  void admitsABurstWithoutAnOverload() {
    assertThat(admitChannels("heavy")).hasSize(100);
  }

  @Test
  void admitsFewConnectionsOfEachKindWhileTheyWaitLong() {
    limiter.recordOverload();
    for (int second = 0; second < 10; second++) {
      List<Channel> admitted = admitChannels("heavy");
      assertThat(admitted).hasSize(MAX_WAITING_DURING_OVERLOAD);
      Channel light = new EmbeddedChannel();
      assertThat(limiter.tryAdmit(light, "light")).isTrue();
      nowNanos.addAndGet(Duration.ofSeconds(1).toNanos());
      admitted.forEach(limiter::finishWait);
      limiter.finishWait(light);
    }

    for (int second = 0; second < 5; second++) {
      admitChannels("heavy").forEach(limiter::finishWait);
      nowNanos.addAndGet(Duration.ofSeconds(1).toNanos());
    }
    assertThat(admitChannels("heavy")).hasSize(100);
  }

  private List<Channel> admitChannels(String source) {
    return Stream.<Channel>generate(EmbeddedChannel::new)
        .limit(100)
        .filter(channel -> limiter.tryAdmit(channel, source))
        .toList();
  }
}
