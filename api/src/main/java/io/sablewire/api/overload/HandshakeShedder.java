package io.sablewire.api.overload;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Ticker;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Keeps clients that time out and reconnect from occupying the event loops with TLS handshakes that
 * nobody awaits. A listener gets an {@link AcceptLimiter} once a loop has seen its first
 * connection. Those accepted until then are closed if their loop is overloaded and their source
 * address is heavy. See journal/bug-K4-reconnecting-clients.md.
 */
final class HandshakeShedder {
  /** Fewer than for requests, because each slow iteration makes the next one longer. */
  private static final int SLOW_PROBES_UNTIL_OVERLOAD = 2;

  private final Map<EventLoop, LoadShedder> shedders = new ConcurrentHashMap<>();
  private final Map<Channel, AcceptLimiter> limitersByListener = new ConcurrentHashMap<>();
  private final Ticker ticker;
  private final Runnable refusalListener;

  /** {@code refusalListener} runs for each connection that is closed before it is offered here. */
  HandshakeShedder(Ticker ticker, Runnable refusalListener) {
    this.ticker = ticker;
    this.refusalListener = refusalListener;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The task cannot fail.
  boolean shouldRefuse(Channel channel) {
    AcceptLimiter limiter = limitersByListener.computeIfAbsent(channel.parent(), this::addLimiter);
    channel.eventLoop().schedule(() -> limiter.finishHandshake(channel), 1, MILLISECONDS);
    return !AcceptLimiter.isDispatched(channel)
        && channel.remoteAddress() instanceof InetSocketAddress address
        && shedders
            .computeIfAbsent(channel.eventLoop(), this::createShedder)
            .shouldRefuse(address.getHostString());
  }

  /** Vert.x exposes a listening channel only as the parent of its connections. */
  private AcceptLimiter addLimiter(Channel listener) {
    AcceptLimiter limiter = new AcceptLimiter(listener, ticker, refusalListener);
    listener.pipeline().addFirst(limiter);
    return limiter;
  }

  /** A probe is a timer, because a plain task would run before the loop reads the handshakes. */
  @SuppressWarnings("FutureReturnValueIgnored") // A probe cannot fail.
  private LoadShedder createShedder(EventLoop eventLoop) {
    return new LoadShedder(
        probe -> eventLoop.schedule(probe, 1, MILLISECONDS), ticker, SLOW_PROBES_UNTIL_OVERLOAD);
  }
}
