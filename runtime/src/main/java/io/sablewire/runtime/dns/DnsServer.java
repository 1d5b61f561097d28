package io.sablewire.runtime.dns;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;

/** Serves DNS messages on one address over UDP and TCP (RFC 1035 section 4.2, RFC 7766). */
public final class DnsServer implements AutoCloseable {
  /** For port 0, the kernel chooses a free TCP port, whose UDP counterpart may be in use. */
  private static final int MAX_BIND_ATTEMPTS = 32;

  private final boolean usesEpoll = Epoll.isAvailable();
  private final EventLoopGroup eventLoops;
  private final InetSocketAddress localAddress;
  private final UdpServer udpServer;

  /**
   * Binds {@code address} and starts serving.
   *
   * @throws UncheckedIOException if the address cannot be bound
   */
  public DnsServer(InetSocketAddress address, DnsServerLimits limits, DnsHandler handler) {
    eventLoops =
        new MultiThreadIoEventLoopGroup(
            limits.threadCount(),
            new DefaultThreadFactory("dns-tcp"),
            usesEpoll ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    InetSocketAddress boundAddress = address;
    UdpServer boundServer = null;
    for (int attemptCount = 1; boundServer == null; attemptCount++) {
      ChannelFuture bind = bindTcp(address, limits, handler).awaitUninterruptibly();
      if (!bind.isSuccess()) {
        throw abortStartup("TCP", address, bind.cause());
      }
      boundAddress = (InetSocketAddress) bind.channel().localAddress();
      try {
        boundServer = new UdpServer(boundAddress, limits, handler);
      } catch (IOException e) {
        if (address.getPort() != 0 || attemptCount == MAX_BIND_ATTEMPTS) {
          throw abortStartup("UDP", boundAddress, e);
        }
        bind.channel().close().syncUninterruptibly();
      }
    }
    localAddress = boundAddress;
    udpServer = boundServer;
  }

  public InetSocketAddress getLocalAddress() {
    return localAddress;
  }

  /** Closes all sockets and returns when no handler call is running. */
  @Override
  public void close() {
    udpServer.close();
    stopEventLoops();
  }

  private void stopEventLoops() {
    eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
  }

  private ChannelFuture bindTcp(
      InetSocketAddress address, DnsServerLimits limits, DnsHandler handler) {
    TcpConnectionLimiter limiter = new TcpConnectionLimiter(limits.maxTcpConnections());
    return new ServerBootstrap()
        .group(eventLoops)
        .channel(usesEpoll ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
        .option(ChannelOption.SO_REUSEADDR, true)
        .option(ChannelOption.SO_RCVBUF, TcpConnection.RECEIVE_BUFFER_BYTES)
        .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
        .childHandler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                TcpConnection.install(channel, handler, limiter, limits.tcpIdleTimeout());
              }
            })
        .bind(address);
  }

  private UncheckedIOException abortStartup(
      String protocol, InetSocketAddress address, Throwable cause) {
    stopEventLoops();
    return new UncheckedIOException(
        "Cannot listen for DNS over %s on address=%s: %s"
            .formatted(protocol, address, cause.getMessage()),
        new IOException(cause));
  }
}
