package io.sablewire.api.overload;

import static io.sablewire.api.TestTickers.createTicker;
import static io.sablewire.api.overload.AcceptLimiter.MAX_QUEUE_LENGTH;
import static io.sablewire.api.overload.AcceptLimiter.MAX_WINDOW;
import static io.sablewire.api.overload.AcceptLimiter.MIN_WINDOW;
import static io.sablewire.api.overload.AcceptLimiter.QUEUE_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AcceptLimiterTest {
  private static final Duration SLOW_READ = Duration.ofMillis(500);

  private final AtomicLong nowNanos = new AtomicLong();
  private final AtomicInteger refusalCount = new AtomicInteger();
  private final EmbeddedChannel listener = new EmbeddedChannel();
  private final AcceptLimiter limiter =
      new AcceptLimiter(listener, createTicker(nowNanos::get), refusalCount::incrementAndGet);

  @BeforeEach
  void addLimiter() {
    listener.freezeTime();
    listener.pipeline().addFirst(limiter);
  }

  @Test
  void admitsABurstWithoutAnOverload() {
    List<Channel> accepted = acceptChannels("heavy", 1000);
    List<Channel> dispatched = new ArrayList<>();
    for (int round = 0; round < 12; round++) {
      List<Channel> channels = finishHandshakes(Duration.ZERO);
      assertThat(channels).hasSizeLessThanOrEqualTo(MAX_WINDOW);
      dispatched.addAll(channels);
    }
    assertThat(dispatched).containsExactlyInAnyOrderElementsOf(accepted);
    assertThat(refusalCount).hasValue(0);
  }

  @Test
  void pacesTheNewestFewConnectionsOfEachKindWhileTheyWaitLong() {
    acceptChannels("heavy", 100);
    finishHandshakes(SLOW_READ);
    finishHandshakes(SLOW_READ);
    finishHandshakes(SLOW_READ);
    for (int round = 0; round < 10; round++) {
      advanceTime(Duration.ofSeconds(1));
      finishHandshakes(Duration.ofMillis(150));
      Channel light = acceptChannels("light", 1).getFirst();
      List<Channel> heavy = acceptChannels("heavy", 100);
      assertThat(finishHandshakes(Duration.ZERO)).containsExactly(light);

      advanceTime(Duration.ofMillis(300));
      assertThat(listener.inboundMessages())
          .containsExactlyElementsOf(heavy.reversed().subList(0, MIN_WINDOW));
      finishHandshakes(SLOW_READ);
    }

    advanceTime(Duration.ofSeconds(1));
    acceptChannels("heavy", 1000);
    for (int round = 0; round < 6; round++) {
      finishHandshakes(Duration.ZERO);
    }
    assertThat(finishHandshakes(Duration.ZERO)).hasSize(MAX_WINDOW);
  }

  @Test
  void delaysNoConnectionAfterOnePause() {
    acceptChannels("heavy", 100);
    finishHandshakes(Duration.ofSeconds(3));
    assertThat(finishHandshakes(Duration.ofMillis(150))).hasSize(MIN_WINDOW);
    assertThat(finishHandshakes(Duration.ZERO)).hasSize(2 * MIN_WINDOW);
  }

  @Test
  void closesTheOldestConnectionsOfAFullQueueAndThoseThatTimeOut() {
    List<Channel> queued = fillQueue();
    acceptChannels("heavy", 1);
    assertThat(queued).filteredOn(channel -> !channel.isOpen()).containsExactly(queued.getFirst());

    finishHandshakes(QUEUE_TIMEOUT.plusSeconds(1));
    assertThat(queued).noneMatch(Channel::isOpen);
    assertThat(refusalCount).hasValue(MAX_QUEUE_LENGTH + 1);
  }

  @Test
  void closesTheQueuedConnectionsWithTheListener() {
    List<Channel> queued = fillQueue();
    listener.finish();
    assertThat(queued).noneMatch(Channel::isOpen);
  }

  @Test
  void replacesAConnectionThatClosesBeforeItsHandshake() {
    List<Channel> queued = fillQueue();
    listener.<Channel>readInbound().close().syncUninterruptibly();
    listener.runPendingTasks();
    assertThat(listener.inboundMessages()).contains(queued.getLast());
  }

  private void advanceTime(Duration duration) {
    nowNanos.addAndGet(duration.toNanos());
    listener.advanceTimeBy(duration.toNanos(), TimeUnit.NANOSECONDS);
    listener.runPendingTasks();
  }

  private List<Channel> fillQueue() {
    List<Channel> queued = new ArrayList<>(acceptChannels("heavy", MAX_QUEUE_LENGTH));
    queued.removeAll(listener.inboundMessages());
    queued.addAll(acceptChannels("heavy", MAX_QUEUE_LENGTH - queued.size()));
    return queued;
  }

  private List<Channel> acceptChannels(String source, int count) {
    List<Channel> channels = Stream.generate(() -> createChannel(source)).limit(count).toList();
    listener.writeInbound(channels.toArray());
    return channels;
  }

  private static Channel createChannel(String source) {
    return new EmbeddedChannel() {
      @Override
      protected SocketAddress remoteAddress0() {
        return InetSocketAddress.createUnresolved(source, 1);
      }
    };
  }

  /**
   * Finishes the handshakes of the dispatched connections after {@code delay}, and returns them.
   */
  private List<Channel> finishHandshakes(Duration delay) {
    List<Channel> channels = listener.inboundMessages().stream().map(Channel.class::cast).toList();
    listener.inboundMessages().clear();
    advanceTime(delay);
    channels.forEach(limiter::finishHandshake);
    listener.runPendingTasks();
    return channels;
  }
}
