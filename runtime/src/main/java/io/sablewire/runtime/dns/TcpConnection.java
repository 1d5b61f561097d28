package io.sablewire.runtime.dns;

import static com.google.common.base.Preconditions.checkArgument;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One TCP connection. It processes pipelined requests in order, and reads only while no request is
 * queued and the client consumes its replies. Its state is confined to the event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class TcpConnection extends SimpleChannelInboundHandler<ByteBuf> implements DnsExchange {
  private static final Logger LOG = LoggerFactory.getLogger(TcpConnection.class);
  private static final int MAX_MESSAGE_BYTES = 65_535;
  private static final int PREFIX_BYTES = 2;

  /** Also bounds the input that Netty reads without pausing once the client has half-closed. */
  static final int RECEIVE_BUFFER_BYTES = 32 << 10;

  /** More valid requests than one read and the receive buffer hold together. */
  private static final int MAX_PENDING_REQUESTS = 8192;

  private final Channel channel;
  private final InetSocketAddress remoteAddress;
  private final DnsHandler handler;
  private final TcpConnectionLimiter limiter;
  private final Queue<byte[]> pendingRequests = new ArrayDeque<>();
  private boolean isHandlerRunning;
  private boolean isDispatching;
  // Also read by handlers, on other threads.
  private volatile boolean isInputClosed;
  private volatile long idleTimeoutResumeNanos = System.nanoTime();
  private int unwrittenMessageCount;
  // When the oldest of pendingRequests was read. Reading pauses until they are all dispatched.
  private long backlogStartNanos;
  private @Nullable BacklogListener backlogListener;
  private @Nullable Future<?> backlogTimer;

  private record BacklogListener(Duration maxDelay, Runnable action) {}

  private TcpConnection(Channel channel, DnsHandler handler, TcpConnectionLimiter limiter) {
    this.channel = channel;
    this.remoteAddress = (InetSocketAddress) channel.remoteAddress();
    this.handler = handler;
    this.limiter = limiter;
  }

  static void install(
      Channel channel, DnsHandler handler, TcpConnectionLimiter limiter, Duration idleTimeout) {
    // The idle handler follows the decoder, so the bytes of a partial request are no activity.
    channel
        .pipeline()
        .addLast(
            new LengthFieldBasedFrameDecoder(
                MAX_MESSAGE_BYTES + PREFIX_BYTES, 0, PREFIX_BYTES, 0, PREFIX_BYTES),
            new IdleStateHandler(0, 0, idleTimeout.toMillis(), TimeUnit.MILLISECONDS),
            new TcpConnection(channel, handler, limiter));
    limiter.addConnection(channel);
    channel.closeFuture().addListener(_ -> limiter.removeConnection(channel));
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    if (pendingRequests.size() >= MAX_PENDING_REQUESTS) {
      channel.close();
      return;
    }
    if (pendingRequests.isEmpty()) {
      backlogStartNanos = System.nanoTime();
    }
    pendingRequests.add(ByteBufUtil.getBytes(frame));
    scheduleBacklogAction();
    dispatchRequests();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    dispatchRequests();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      isInputClosed = true;
      dispatchRequests();
    } else if (event instanceof IdleStateEvent
        && System.nanoTime() - idleTimeoutResumeNanos >= 0
        && (!isHandlerRunning || unwrittenMessageCount > 0)) {
      channel.close();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException)) {
      LOG.warn("Closing the DNS connection from remoteAddress={}", remoteAddress, cause);
    }
    channel.close();
  }

  @Override
  public boolean isTcp() {
    return true;
  }

  @Override
  public InetSocketAddress getRemoteAddress() {
    return remoteAddress;
  }

  @Override
  public boolean isInputClosed() {
    return isInputClosed || !channel.isActive();
  }

  @Override
  public void sendMessage(byte[] message, int length) {
    writeFrame(message, length);
  }

  @Override
  public CompletableFuture<Void> streamMessage(byte[] message) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    writeFrame(message, message.length)
        .addListener(
            write -> {
              if (write.isSuccess()) {
                result.complete(null);
              } else {
                result.completeExceptionally(write.cause());
              }
            });
    return result;
  }

  @Override
  public void suspendIdleTimeout(Duration duration) {
    idleTimeoutResumeNanos = System.nanoTime() + duration.toNanos();
  }

  @Override
  public void runOnBacklog(Duration maxDelay, Runnable action) {
    runInEventLoop(
        () -> {
          backlogListener = new BacklogListener(maxDelay, action);
          scheduleBacklogAction();
        });
  }

  private void scheduleBacklogAction() {
    BacklogListener listener = backlogListener;
    if (listener != null && backlogTimer == null && !pendingRequests.isEmpty()) {
      long delayNanos = backlogStartNanos + listener.maxDelay().toNanos() - System.nanoTime();
      backlogTimer =
          channel.eventLoop().schedule(listener.action(), delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  @Override
  public void complete() {
    runInEventLoop(
        () -> {
          isHandlerRunning = false;
          backlogListener = null;
          if (backlogTimer != null) {
            backlogTimer.cancel(false);
            backlogTimer = null;
          }
          dispatchRequests();
        });
  }

  private ChannelFuture writeFrame(byte[] message, int length) {
    checkArgument(length <= MAX_MESSAGE_BYTES, "length=%s exceeds 65535 bytes", length);
    ByteBuf frame = channel.alloc().ioBuffer(PREFIX_BYTES + length);
    frame.writeShort(length).writeBytes(message, 0, length);
    runInEventLoop(() -> unwrittenMessageCount++);
    limiter.recordActivity(channel);
    return channel.writeAndFlush(frame).addListener(_ -> unwrittenMessageCount--);
  }

  private void runInEventLoop(Runnable task) {
    if (channel.eventLoop().inEventLoop()) {
      task.run();
    } else {
      channel.eventLoop().execute(task);
    }
  }

  private void dispatchRequests() {
    if (isDispatching) {
      return;
    }
    isDispatching = true;
    while (!isHandlerRunning && channel.isWritable() && !pendingRequests.isEmpty()) {
      isHandlerRunning = true;
      limiter.recordActivity(channel);
      try {
        handler.handleMessage(pendingRequests.remove(), this);
      } catch (RuntimeException exception) {
        channel.pipeline().fireExceptionCaught(exception);
      }
    }
    isDispatching = false;
    if (!isInputClosed) {
      channel.config().setAutoRead(pendingRequests.isEmpty());
    } else if (!isHandlerRunning && pendingRequests.isEmpty()) {
      channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
    }
  }
}
