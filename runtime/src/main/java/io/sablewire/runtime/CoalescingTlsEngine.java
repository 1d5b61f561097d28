package io.sablewire.runtime;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.DelegatingSslContext;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.vertx.core.net.OpenSSLEngineOptions;
import io.vertx.core.net.SSLEngineOptions;
import io.vertx.core.spi.tls.DefaultSslContextFactory;
import io.vertx.core.spi.tls.SslContextFactory;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;

/**
 * A TLS engine for Vert.x whose busy connections flush once in 2 ms, so that many HTTP/2 requests
 * or replies share a TLS record and a packet. Vert.x flushes after each one, and this is its only
 * public hook into a connection's pipeline. See journal/http2.md.
 */
public final class CoalescingTlsEngine extends SSLEngineOptions {
  private static final long FLUSH_INTERVAL_NANOS = Duration.ofMillis(2).toNanos();
  private static final double MIN_FLUSHES_PER_SECOND = 800;

  private final Predicate<Channel> shouldRefuse;

  public CoalescingTlsEngine() {
    this(_ -> false);
  }

  /** Closes a new connection before its handshake if {@code shouldRefuse} returns true. */
  public CoalescingTlsEngine(Predicate<Channel> shouldRefuse) {
    this.shouldRefuse = shouldRefuse;
  }

  @Override
  public SSLEngineOptions copy() {
    return this;
  }

  @Override
  public SslContextFactory sslContextFactory() {
    return new DefaultSslContextFactory(
        OpenSsl.isAvailable() ? SslProvider.OPENSSL : SslProvider.JDK,
        OpenSSLEngineOptions.DEFAULT_SESSION_CACHE_ENABLED) {
      @Override
      public SslContext create() throws SSLException {
        return new CoalescingContext(super.create());
      }
    };
  }

  private final class CoalescingContext extends DelegatingSslContext {
    CoalescingContext(SslContext delegate) {
      super(delegate);
    }

    @Override
    protected void initEngine(SSLEngine engine) {}

    @Override
    protected SslHandler newHandler(
        ByteBufAllocator allocator, String host, int port, boolean startsTls, Executor executor) {
      return new CoalescingHandler(newEngine(allocator, host, port), startsTls, executor);
    }

    @Override
    protected SslHandler newHandler(
        ByteBufAllocator allocator, boolean startsTls, Executor executor) {
      return new CoalescingHandler(newEngine(allocator), startsTls, executor);
    }
  }

  /** Confined to its connection's event loop. */
  private final class CoalescingHandler extends SslHandler {
    private final RateMeter flushRate = new RateMeter(System.nanoTime());
    private boolean isFlushScheduled;

    CoalescingHandler(SSLEngine engine, boolean startsTls, Executor executor) {
      super(engine, startsTls, executor);
    }

    @Override
    public void channelActive(ChannelHandlerContext context) throws Exception {
      super.channelActive(context);
      if (shouldRefuse.test(context.channel())) {
        var _ = context.close();
      }
    }

    @Override
    public void flush(ChannelHandlerContext context) throws Exception {
      boolean isBusy = flushRate.recordEvents(1, System.nanoTime()) >= MIN_FLUSHES_PER_SECOND;
      // A full buffer is a transfer, which must not wait.
      if (!isBusy || !context.channel().isWritable() || !"h2".equals(applicationProtocol())) {
        super.flush(context);
      } else if (!isFlushScheduled) {
        isFlushScheduled = true;
        var _ =
            context
                .executor()
                .schedule(() -> flushNow(context), FLUSH_INTERVAL_NANOS, TimeUnit.NANOSECONDS);
      }
    }

    private void flushNow(ChannelHandlerContext context) {
      isFlushScheduled = false;
      if (context.isRemoved()) {
        return;
      }
      try {
        super.flush(context);
      } catch (Exception e) {
        context.fireExceptionCaught(e);
      }
    }
  }
}
