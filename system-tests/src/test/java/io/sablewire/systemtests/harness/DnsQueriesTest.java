package io.sablewire.systemtests.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.cli.client.DnsProbe;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Flags;
import org.xbill.DNS.Message;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Type;

/** The server drops the first query and answers all later ones with SERVFAIL. */
class DnsQueriesTest {
  @AutoClose private DatagramSocket socket;
  private InetSocketAddress address;

  @BeforeEach
  void startServer() throws IOException {
    socket = new DatagramSocket(0, InetAddress.getLoopbackAddress());
    address = new InetSocketAddress(socket.getLocalAddress(), socket.getLocalPort());
    Thread.startVirtualThread(new FutureTask<>(this::answerQueries));
  }

  @Test
  void returnsTheFirstResponse() {
    assertThat(DnsQueries.sendQuery(new DnsProbe(address), "a.test", Type.A).getRcode())
        .isEqualTo(Rcode.SERVFAIL);
  }

  @Test
  void omitsTheFailedAttemptsOfDig() throws Exception {
    assertThat(DnsQueries.runDig(address, "a.test", "SOA", "+short", "+timeout=1", "+tries=100"))
        .isEmpty();
  }

  /** Ends with an exception when the socket is closed. */
  private Void answerQueries() throws IOException {
    for (int index = 0; ; index++) {
      DatagramPacket packet = new DatagramPacket(new byte[512], 512);
      socket.receive(packet);
      if (index > 0) {
        Message response = new Message(packet.getData());
        response.getHeader().setFlag(Flags.QR);
        response.getHeader().setRcode(Rcode.SERVFAIL);
        packet.setData(response.toWire());
        socket.send(packet);
      }
    }
  }
}
