package io.sablewire.checker.client;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.util.Arrays;

/** Exchanges DNS messages over UDP without changing or repeating them. */
public final class Datagrams {
  private static final int TIMEOUT_MILLIS = 1500;
  private static final int MAX_REPLY_BYTES = 512;

  private Datagrams() {}

  /** Sends {@code request} to {@code address} from a new socket, and returns the first reply. */
  public static byte[] exchangeBytes(String address, byte[] request) throws IOException {
    HostAndPort target = HostAndPort.fromString(address);
    try (DatagramSocket socket = new DatagramSocket()) {
      socket.connect(new InetSocketAddress(target.getHost(), target.getPort()));
      socket.setSoTimeout(TIMEOUT_MILLIS);
      socket.send(new DatagramPacket(request, request.length));
      DatagramPacket reply = new DatagramPacket(new byte[MAX_REPLY_BYTES], MAX_REPLY_BYTES);
      socket.receive(reply);
      return Arrays.copyOf(reply.getData(), reply.getLength());
    }
  }
}
