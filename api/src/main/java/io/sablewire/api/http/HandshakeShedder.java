package io.sablewire.api.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Ticker;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.DelegatingSslContext;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.vertx.core.net.OpenSSLEngineOptions;
import io.vertx.core.net.SSLEngineOptions;
import io.vertx.core.spi.tls.DefaultSslContextFactory;
import io.vertx.core.spi.tls.SslContextFactory;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;

/**
 * Closes new TLS connections of heavy source addresses before the handshake while their event loop
 * is overloaded. Otherwise clients that time out and reconnect keep it busy with handshakes that
 * nobody awaits. The TLS engine is Vert.x's only hook that early. See journal/overload.md.
 */
final class HandshakeShedder extends SSLEngineOptions {
  /** Fewer than for requests, because each slow iteration makes the next one longer. */
  private static final int SLOW_PROBES_UNTIL_OVERLOAD = 2;

  private final Map<EventLoop, LoadShedder> shedders = new ConcurrentHashMap<>();
  private final Ticker ticker;

  HandshakeShedder(Ticker ticker) {
    this.ticker = ticker;
  }

  /** Vert.x copies the options for each listener, and all share this state. */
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
        return new SheddingContext(super.create());
      }
    };
  }

  private boolean shouldRefuse(Channel channel) {
    return channel.remoteAddress() instanceof InetSocketAddress address
        && shedders
            .computeIfAbsent(channel.eventLoop(), this::createShedder)
            .shouldRefuse(address.getHostString());
  }

  /** A probe is a timer, because a plain task would run before the loop reads the handshakes. */
  @SuppressWarnings("FutureReturnValueIgnored") // A probe cannot fail.
  private LoadShedder createShedder(EventLoop eventLoop) {
    return new LoadShedder(
        probe -> eventLoop.schedule(probe, 1, MILLISECONDS), ticker, SLOW_PROBES_UNTIL_OVERLOAD);
  }

  private final class SheddingContext extends DelegatingSslContext {
    SheddingContext(SslContext delegate) {
      super(delegate);
    }

    @Override
    protected void initEngine(SSLEngine engine) {}

    @Override
    protected SslHandler newHandler(
        ByteBufAllocator allocator, String host, int port, boolean startsTls, Executor executor) {
      return newHandler(allocator, startsTls, executor);
    }

    @Override
    protected SslHandler newHandler(
        ByteBufAllocator allocator, boolean startsTls, Executor executor) {
      return new SslHandler(newEngine(allocator), startsTls, executor) {
        @Override
        public void channelActive(ChannelHandlerContext context) throws Exception {
          super.channelActive(context);
          if (shouldRefuse(context.channel())) {
            var _ = context.close();
          }
        }
      };
    }
  }
}
