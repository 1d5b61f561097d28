package io.sablewire.benchmarks.load;

import com.google.common.primitives.Ints;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.xbill.DNS.ARecord;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Flags;
import org.xbill.DNS.Message;
import org.xbill.DNS.Name;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Section;

/** A UDP server that answers A queries from a map. */
final class FakeEdge implements AutoCloseable {
  final Map<String, Long> addresses = new ConcurrentHashMap<>();
  volatile boolean isCatchingUp;
  private final DatagramChannel channel;

  FakeEdge() throws IOException {
    channel =
        DatagramChannel.open().bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    Thread.ofPlatform().daemon().start(this::answerQueries);
  }

  InetSocketAddress getAddress() {
    return (InetSocketAddress) channel.socket().getLocalSocketAddress();
  }

  private void answerQueries() {
    ByteBuffer buffer = ByteBuffer.allocate(512);
    try {
      while (true) {
        SocketAddress source = channel.receive(buffer.clear());
        Message message = new Message(buffer.flip());
        message.getHeader().setFlag(Flags.QR);
        message.getHeader().setFlag(Flags.AA);
        Name name = message.getQuestion().getName();
        Long address = addresses.get(name.toString());
        if (isCatchingUp || address == null) {
          message.getHeader().setRcode(isCatchingUp ? Rcode.SERVFAIL : Rcode.NXDOMAIN);
        } else {
          message.addRecord(
              new ARecord(name, DClass.IN, 300, Ints.toByteArray(address.intValue())),
              Section.ANSWER);
        }
        channel.send(ByteBuffer.wrap(message.toWire()), source);
      }
    } catch (IOException _) {
      // The channel was closed.
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
