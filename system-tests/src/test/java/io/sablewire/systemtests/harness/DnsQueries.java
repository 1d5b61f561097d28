package io.sablewire.systemtests.harness;

import static io.sablewire.systemtests.harness.TestCluster.TIMEOUT;

import com.google.common.base.Stopwatch;
import io.sablewire.cli.client.DnsProbe;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.xbill.DNS.ExtendedFlags;
import org.xbill.DNS.Message;
import org.xbill.DNS.OPTRecord;
import org.xbill.DNS.Section;

/**
 * DNS queries whose result is the server's first response. Like a resolver, they retransmit while
 * the server is silent or has not opened its port. They never repeat a query that was answered.
 */
public final class DnsQueries {
  /** What dig prints to its standard output about an attempt without a response. */
  private static final Pattern FAILED_ATTEMPT =
      Pattern.compile(
          "(?m)^;; (communications error to .*: (timed out|connection refused)"
              + "|Connection to .* failed: connection refused\\.)\n");

  private static final int DIG_NO_REPLY_EXIT_CODE = 9;

  private DnsQueries() {}

  public static Message sendQuery(DnsProbe server, String name, int type) {
    return server.waitUntil(name, type, _ -> true, TIMEOUT);
  }

  /** Returns the RDATA of the answer section in presentation format. */
  public static List<String> queryRdata(DnsProbe server, String name, int type) {
    return DnsProbe.getAnswerRdata(sendQuery(server, name, type));
  }

  /** Adds the DO bit to {@code query}, and sends it once on a TCP connection of its own. */
  public static Message sendDnssecQuery(InetSocketAddress server, Message query)
      throws IOException {
    query.addRecord(new OPTRecord(1232, 0, 0, ExtendedFlags.DO), Section.ADDITIONAL);
    return exchangeOverTcp(server, query.toWire());
  }

  public static Message exchangeOverTcp(InetSocketAddress server, byte[] wire) throws IOException {
    try (Socket socket = new Socket(server.getAddress(), server.getPort())) {
      socket.setSoTimeout((int) TIMEOUT.toMillis());
      ByteBuffer frame = ByteBuffer.allocate(Short.BYTES + wire.length);
      socket.getOutputStream().write(frame.putShort((short) wire.length).put(wire).array());
      DataInputStream input = new DataInputStream(socket.getInputStream());
      return new Message(input.readNBytes(input.readUnsignedShort()));
    }
  }

  /** Returns the output of dig, without its lines about attempts that got no response. */
  public static String runDig(InetSocketAddress server, String... arguments)
      throws IOException, InterruptedException {
    Stream<String> prefix =
        Stream.of(
            "dig",
            "@" + server.getAddress().getHostAddress(),
            "-p" + server.getPort(),
            // The timeout also applies between the messages of a zone transfer.
            "+timeout=60");
    List<String> command = Stream.concat(prefix, Stream.of(arguments)).toList();
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (true) {
      CommandResult result = CommandResult.runProgram(command, "");
      if (result.exitCode() != DIG_NO_REPLY_EXIT_CODE
          || !result.output().contains("connection refused")
          || stopwatch.elapsed().compareTo(TIMEOUT) > 0) {
        return FAILED_ATTEMPT.matcher(result.requireOutput()).replaceAll("");
      }
      Thread.sleep(Duration.ofMillis(100));
    }
  }
}
