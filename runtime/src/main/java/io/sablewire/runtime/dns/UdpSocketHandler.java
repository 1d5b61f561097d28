package io.sablewire.runtime.dns;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DatagramPacket;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes datagrams to the handler and flushes the replies to one read batch together. */
final class UdpSocketHandler extends SimpleChannelInboundHandler<DatagramPacket> {
  private static final Logger LOG = LoggerFactory.getLogger(UdpSocketHandler.class);

  private final DnsHandler handler;
  // True from a read until its flush. Confined to the event loop.
  private boolean isReading;

  UdpSocketHandler(DnsHandler handler) {
    this.handler = handler;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) {
    isReading = true;
    // A reply to port 0 cannot be sent.
    if (packet.sender().getPort() != 0) {
      handler.handleMessage(
          ByteBufUtil.getBytes(packet.content()), new Exchange(context, packet.sender()));
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    isReading = false;
    context.flush();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof IOException) {
      LOG.debug("Cannot transfer a DNS datagram", cause);
    } else {
      LOG.warn("Cannot process a DNS datagram", cause);
    }
  }

  private final class Exchange implements DnsExchange {
    private final ChannelHandlerContext context;
    private final InetSocketAddress remoteAddress;

    Exchange(ChannelHandlerContext context, InetSocketAddress remoteAddress) {
      this.context = context;
      this.remoteAddress = remoteAddress;
    }

    @Override
    public boolean isTcp() {
      return false;
    }

    @Override
    public InetSocketAddress getRemoteAddress() {
      return remoteAddress;
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The client retries a lost datagram.
    public void sendMessage(byte[] message, int length) {
      if (!context.channel().isWritable()) {
        return;
      }
      ByteBuf content = context.alloc().ioBuffer(length).writeBytes(message, 0, length);
      context.write(new DatagramPacket(content, remoteAddress), context.voidPromise());
      if (!context.executor().inEventLoop() || !isReading) {
        context.flush();
      }
    }

    @Override
    public CompletableFuture<Void> streamMessage(byte[] message) {
      throw new IllegalStateException("Cannot stream a multi-message reply over UDP");
    }

    @Override
    public void complete() {}
  }
}
