package io.sablewire.api.overload;

import com.google.common.base.Ticker;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Closes accepted connections on the acceptor thread, before an event loop has spent anything on
 * them. During an overload only a few may wait for their handshake, so that those finish before
 * their clients time out. Light source addresses have their own allowance. Thread-safe.
 */
final class AcceptLimiter extends ChannelInboundHandlerAdapter {
  static final int MAX_WAITING_DURING_OVERLOAD = 8;
  static final int MAX_WAITING = 4096;

  /** An overload lasts while even its few connections wait this long. */
  private static final long SLOW_WAIT_NANOS = Duration.ofMillis(50).toNanos();

  private record Admission(long startNanos, boolean isHeavy) {}

  private final Ticker ticker;
  private final Runnable refusalListener;
  private final SenderFilter<String> senders;
  private final Map<Channel, Admission> waitingChannels = new HashMap<>();
  private int heavyCount;

  AcceptLimiter(Ticker ticker, Runnable refusalListener) {
    this.ticker = ticker;
    this.refusalListener = refusalListener;
    senders = new SenderFilter<>(ticker.read());
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (message instanceof Channel child
        && child.remoteAddress() instanceof InetSocketAddress address) {
      if (!tryAdmit(child, address.getHostString())) {
        // The only way to close a channel that has no event loop yet.
        child.unsafe().closeForcibly();
        refusalListener.run();
        return;
      }
      child.closeFuture().addListener(_ -> finishWait(child));
    }
    context.fireChannelRead(message);
  }

  synchronized boolean tryAdmit(Channel channel, String source) {
    long nowNanos = ticker.read();
    senders.recordRequest(source);
    boolean isHeavy = senders.isHeavy(source);
    int waitingCount = isHeavy ? heavyCount : waitingChannels.size() - heavyCount;
    if (waitingCount
        >= (senders.isOverloaded(nowNanos) ? MAX_WAITING_DURING_OVERLOAD : MAX_WAITING)) {
      return false;
    }
    waitingChannels.put(channel, new Admission(nowNanos, isHeavy));
    heavyCount += isHeavy ? 1 : 0;
    return true;
  }

  /** Reports that the event loop has read what {@code channel} had sent. Idempotent. */
  synchronized void finishWait(Channel channel) {
    Admission admission = waitingChannels.remove(channel);
    if (admission == null) {
      return;
    }
    heavyCount -= admission.isHeavy() ? 1 : 0;
    long nowNanos = ticker.read();
    if (senders.isOverloaded(nowNanos) && nowNanos - admission.startNanos() > SLOW_WAIT_NANOS) {
      senders.recordOverload(nowNanos);
    }
  }

  synchronized void recordOverload() {
    senders.recordOverload(ticker.read());
  }
}
