package io.sablewire.api.overload;

import com.google.common.base.Ticker;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.AttributeKey;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Queues accepted connections on the acceptor thread, before an event loop has spent anything on
 * them. The loops get only as many as they handle promptly, and the newest first, because the
 * clients of the oldest may have timed out. Light source addresses have their own queue. Confined
 * to the acceptor thread, except for {@link #finishHandshake}.
 */
final class AcceptLimiter extends ChannelInboundHandlerAdapter {
  /** The bounds of the window: the connections of one queue that the event loops have not read. */
  static final int MIN_WINDOW = 2;

  static final int MAX_WINDOW = 128;
  static final int MAX_QUEUE_LENGTH = 4096;
  static final Duration QUEUE_TIMEOUT = Duration.ofSeconds(10);

  private static final int INITIAL_WINDOW = 16;

  /** A slower read halves the window. Two of them, one after the other, begin an overload. */
  private static final long SLOW_READ_NANOS = Duration.ofMillis(400).toNanos();

  private static final long SLOW_READ_DURING_OVERLOAD_NANOS = Duration.ofMillis(100).toNanos();
  private static final long MAX_SLOW_READ_GAP_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long MAX_DELAY_NANOS = Duration.ofSeconds(1).toNanos();
  private static final AttributeKey<Boolean> IS_DISPATCHED =
      AttributeKey.valueOf(AcceptLimiter.class, "isDispatched");

  private record Arrival(Channel channel, long acceptNanos) {}

  private static final class Lane {
    final Deque<Arrival> queue = new ArrayDeque<>();
    final Map<Channel, Long> dispatchNanosByChannel = new HashMap<>();
    int window = INITIAL_WINDOW;
    int delayedSlotCount;
  }

  private final Channel listener;
  private final Ticker ticker;
  private final Runnable refusalListener;
  private final SenderFilter<String> senders;
  private final Lane lightLane = new Lane();
  private final Lane heavyLane = new Lane();
  private final List<Lane> lanes = List.of(lightLane, heavyLane);
  private long slowReadNanos;

  AcceptLimiter(Channel listener, Ticker ticker, Runnable refusalListener) {
    this.listener = listener;
    this.ticker = ticker;
    this.refusalListener = refusalListener;
    senders = new SenderFilter<>(ticker.read());
    slowReadNanos = ticker.read() - MAX_SLOW_READ_GAP_NANOS;
  }

  /** Returns false for a connection that was accepted before its listener had a limiter. */
  static boolean isDispatched(Channel channel) {
    return channel.hasAttr(IS_DISPATCHED);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (message instanceof Channel child
        && child.remoteAddress() instanceof InetSocketAddress address) {
      senders.recordRequest(address.getHostString());
      Lane lane = senders.isHeavy(address.getHostString()) ? heavyLane : lightLane;
      lane.queue.addLast(new Arrival(child, ticker.read()));
      dispatchConnections(lane);
    } else {
      context.fireChannelRead(message);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    for (Lane lane : lanes) {
      while (!lane.queue.isEmpty()) {
        closeOldestConnection(lane);
      }
    }
    context.fireChannelInactive();
  }

  /** Reports that the event loop has read what {@code channel} had sent. Idempotent. */
  void finishHandshake(Channel channel) {
    long readNanos = ticker.read();
    if (!listener.eventLoop().isShuttingDown()) {
      listener.eventLoop().execute(() -> releaseConnection(channel, readNanos));
    }
  }

  private void releaseConnection(Channel channel, long readNanos) {
    for (Lane lane : lanes) {
      Long dispatchNanos = lane.dispatchNanosByChannel.remove(channel);
      if (dispatchNanos != null) {
        adjustWindow(lane, dispatchNanos, readNanos);
        dispatchConnections(lane);
      }
    }
  }

  private void adjustWindow(Lane lane, long dispatchNanos, long readNanos) {
    long waitNanos = readNanos - dispatchNanos;
    boolean isOverloaded = senders.isOverloaded(readNanos);
    if (waitNanos <= (isOverloaded ? SLOW_READ_DURING_OVERLOAD_NANOS : SLOW_READ_NANOS)) {
      lane.window = Math.min(MAX_WINDOW, lane.window + 1);
      return;
    }
    // One pause of the process delays only the connections that were dispatched before its end.
    long gapNanos = dispatchNanos - slowReadNanos;
    if (isOverloaded || (gapNanos >= 0 && gapNanos < MAX_SLOW_READ_GAP_NANOS)) {
      senders.recordOverload(readNanos);
    }
    slowReadNanos = readNanos;
    if (isOverloaded && lane.window == MIN_WINDOW) {
      delaySlot(lane, Math.min(2 * waitNanos, MAX_DELAY_NANOS));
    }
    lane.window = Math.max(MIN_WINDOW, lane.window / 2);
  }

  /** Leaves the event loops time for the requests of the connections that they already have. */
  private void delaySlot(Lane lane, long delayNanos) {
    lane.delayedSlotCount++;
    Runnable releaseSlot =
        () -> {
          lane.delayedSlotCount--;
          dispatchConnections(lane);
        };
    var _ = listener.eventLoop().schedule(releaseSlot, delayNanos, TimeUnit.NANOSECONDS);
  }

  private void dispatchConnections(Lane lane) {
    long nowNanos = ticker.read();
    while (!lane.queue.isEmpty()
        && (lane.queue.size() > MAX_QUEUE_LENGTH
            || nowNanos - lane.queue.getFirst().acceptNanos() > QUEUE_TIMEOUT.toNanos())) {
      closeOldestConnection(lane);
      refusalListener.run();
    }
    while (!lane.queue.isEmpty()
        && lane.dispatchNanosByChannel.size() + lane.delayedSlotCount < lane.window) {
      Channel child = lane.queue.removeLast().channel();
      lane.dispatchNanosByChannel.put(child, nowNanos);
      child.attr(IS_DISPATCHED).set(true);
      child.closeFuture().addListener(_ -> finishHandshake(child));
      listener.pipeline().context(this).fireChannelRead(child);
    }
  }

  private static void closeOldestConnection(Lane lane) {
    // The only way to close a channel that has no event loop yet.
    lane.queue.removeFirst().channel().unsafe().closeForcibly();
  }
}
