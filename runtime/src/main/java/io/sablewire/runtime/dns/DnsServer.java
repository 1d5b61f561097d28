package io.sablewire.runtime.dns;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioDatagramChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves DNS messages on one address over UDP and TCP (RFC 1035 section 4.2, RFC 7766). */
public final class DnsServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DnsServer.class);

  /** Longer datagrams are cut to this size, which makes them malformed. */
  private static final int MAX_DATAGRAM_BYTES = 4096;

  private static final int DATAGRAMS_PER_READ = 16;
  private static final int SOCKET_BUFFER_BYTES = 4 << 20;

  private final boolean usesEpoll = Epoll.isAvailable();
  private final EventLoopGroup eventLoops;
  private final InetSocketAddress localAddress;

  /**
   * Binds {@code address} and starts serving.
   *
   * @throws UncheckedIOException if the address cannot be bound
   */
  public DnsServer(InetSocketAddress address, DnsServerLimits limits, DnsHandler handler) {
    eventLoops =
        new MultiThreadIoEventLoopGroup(
            limits.threadCount(),
            new DefaultThreadFactory("dns"),
            usesEpoll ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    // TCP binds first and without SO_REUSEPORT, so a second server on the address fails to start
    // instead of receiving a share of the datagrams.
    localAddress = awaitBind(bindTcp(address, limits, handler), "TCP", address);
    int socketCount = usesEpoll ? limits.threadCount() : 1;
    for (int index = 0; index < socketCount; index++) {
      awaitBind(bindUdp(localAddress, handler), "UDP", localAddress);
    }
    if (usesEpoll && address.getAddress().isAnyLocalAddress()) {
      bindInterfaceAddresses(socketCount, handler);
    }
  }

  /**
   * The route to the client decides the source address of a wildcard socket's reply, and clients
   * drop a reply from another address than they queried. The kernel prefers these sockets.
   */
  private void bindInterfaceAddresses(int socketCount, DnsHandler handler) {
    for (InetAddress host : listInterfaceAddresses()) {
      InetSocketAddress address = new InetSocketAddress(host, localAddress.getPort());
      for (int index = 0; index < socketCount; index++) {
        ChannelFuture bind = bindUdp(address, handler).awaitUninterruptibly();
        if (!bind.isSuccess()) {
          LOG.warn("Cannot bind address={}; the wildcard socket serves it", address, bind.cause());
          break;
        }
      }
    }
  }

  static List<InetAddress> listInterfaceAddresses() {
    try {
      return NetworkInterface.networkInterfaces()
          .flatMap(NetworkInterface::inetAddresses)
          .filter(host -> !host.isLinkLocalAddress())
          .distinct()
          .toList();
    } catch (SocketException e) {
      throw new UncheckedIOException("Cannot list the network interfaces", e);
    }
  }

  public InetSocketAddress getLocalAddress() {
    return localAddress;
  }

  /** Closes all sockets and returns when no handler call is running. */
  @Override
  public void close() {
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

  private ChannelFuture bindUdp(InetSocketAddress address, DnsHandler handler) {
    Bootstrap bootstrap =
        new Bootstrap()
            .group(eventLoops)
            .channel(usesEpoll ? EpollDatagramChannel.class : NioDatagramChannel.class)
            .option(ChannelOption.SO_RCVBUF, SOCKET_BUFFER_BYTES)
            .option(ChannelOption.SO_SNDBUF, SOCKET_BUFFER_BYTES)
            .option(
                ChannelOption.WRITE_BUFFER_WATER_MARK, new WriteBufferWaterMark(1 << 20, 2 << 20))
            .handler(new UdpSocketHandler(handler));
    int readBytes = MAX_DATAGRAM_BYTES;
    if (usesEpoll) {
      // A buffer that holds several datagrams makes Netty read with recvmmsg.
      readBytes *= DATAGRAMS_PER_READ;
      bootstrap
          .option(EpollChannelOption.SO_REUSEPORT, true)
          .option(EpollChannelOption.MAX_DATAGRAM_PAYLOAD_SIZE, MAX_DATAGRAM_BYTES);
    }
    return bootstrap
        .option(
            ChannelOption.RECVBUF_ALLOCATOR,
            new FixedRecvByteBufAllocator(readBytes).maxMessagesPerRead(DATAGRAMS_PER_READ))
        .bind(address);
  }

  private InetSocketAddress awaitBind(
      ChannelFuture bind, String protocol, InetSocketAddress address) {
    if (!bind.awaitUninterruptibly().isSuccess()) {
      close();
      throw new UncheckedIOException(
          "Cannot listen for DNS over %s on address=%s: %s"
              .formatted(protocol, address, bind.cause().getMessage()),
          new IOException(bind.cause()));
    }
    return (InetSocketAddress) bind.channel().localAddress();
  }
}
