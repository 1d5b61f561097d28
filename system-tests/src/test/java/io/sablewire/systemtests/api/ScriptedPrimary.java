package io.sablewire.systemtests.api;

import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.xbill.DNS.Flags;
import org.xbill.DNS.Master;
import org.xbill.DNS.Message;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Record;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

/** A primary on loopback whose responses a test dictates, in zone file syntax. */
final class ScriptedPrimary implements AutoCloseable {
  /** As a message of a response, makes the server wait for {@link #resumeResponses}. */
  static final String PAUSE = "PAUSE";

  /** As a message of a response, starts an endless series of records at about 100 kB/s. */
  static final String TRICKLE = "TRICKLE";

  /** As a message of a response, stands for an answer whose owner is a pointer to itself. */
  static final String POINTER_LOOP = "POINTER_LOOP";

  private final ServerSocket listener = new ServerSocket(0, 128, InetAddress.getLoopbackAddress());
  private final Map<Integer, List<String>> messagesByType = new ConcurrentHashMap<>();
  private final CountDownLatch resumed = new CountDownLatch(1);
  private final AtomicInteger pausedCount = new AtomicInteger();
  private volatile String timers = "3600 1 86400";

  ScriptedPrimary() throws IOException {
    Thread.ofVirtual().start(this::acceptConnections);
  }

  String formatPrimary() {
    return "{'address':'127.0.0.1:%d'}".formatted(listener.getLocalPort());
  }

  /** Sets the refresh, retry and expire fields of later SOA records. */
  void setTimers(String newTimers) {
    timers = newTimers;
  }

  String formatSoa(long serial) {
    return "@ 60 SOA ns.primary.test. noc.primary.test. %d %s 60\n".formatted(serial, timers);
  }

  /** Returns the first message of an AXFR. */
  String formatStart(long serial, String records) {
    return formatSoa(serial) + "@ 60 NS ns.primary.test.\n" + records + "\n";
  }

  void serveZone(long serial, String records) {
    serveTransfer(serial, formatStart(serial, records), formatSoa(serial));
  }

  /** Answers AXFR with {@code messages}, and then closes the connection. IXFR gets NOTIMP. */
  void serveTransfer(long serial, String... messages) {
    messagesByType.remove(Type.IXFR);
    messagesByType.put(Type.AXFR, List.of(messages));
    messagesByType.put(Type.SOA, List.of(formatSoa(serial)));
  }

  void serveIxfr(long serial, String... messages) {
    messagesByType.put(Type.IXFR, List.of(messages));
    messagesByType.put(Type.SOA, List.of(formatSoa(serial)));
  }

  void refuseRequests() {
    messagesByType.clear();
  }

  int getPausedCount() {
    return pausedCount.get();
  }

  void resumeResponses() {
    resumed.countDown();
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket socket = listener.accept();
        Thread.ofVirtual().start(() -> answerQuery(socket));
      }
    } catch (IOException _) {
      // The test has closed the listener.
    }
  }

  private void answerQuery(Socket socket) {
    try (socket) {
      DataInputStream input = new DataInputStream(socket.getInputStream());
      DataOutputStream output = new DataOutputStream(socket.getOutputStream());
      Message query = new Message(input.readNBytes(input.readUnsignedShort()));
      for (String text : messagesByType.getOrDefault(query.getQuestion().getType(), List.of(""))) {
        if (text.equals(PAUSE)) {
          pausedCount.incrementAndGet();
          resumed.await();
        } else if (text.equals(TRICKLE)) {
          while (!listener.isClosed()) {
            sendMessage(output, encodeResponse(query, "$GENERATE 1-500 host-$ 60 A 192.0.2.1"));
            Thread.sleep(100);
          }
        } else {
          sendMessage(output, encodeResponse(query, text));
        }
      }
    } catch (IOException | InterruptedException _) {
      // The client has closed the connection.
    }
  }

  private static void sendMessage(DataOutputStream output, byte[] wire) throws IOException {
    output.writeShort(wire.length);
    output.write(wire);
  }

  private static byte[] encodeResponse(Message query, String text) throws IOException {
    Message response = new Message(query.getHeader().getID());
    response.getHeader().setFlag(Flags.QR);
    response.getHeader().setFlag(Flags.AA);
    response.getHeader().setRcode(text.isEmpty() ? Rcode.NOTIMP : Rcode.NOERROR);
    String records = text.replace(POINTER_LOOP, "@ 60 A 192.0.2.1");
    response.addRecord(query.getQuestion(), Section.QUESTION);
    int answerOffset = response.toWire().length;
    try (Master file =
        new Master(
            new ByteArrayInputStream(records.getBytes(StandardCharsets.UTF_8)),
            query.getQuestion().getName())) {
      for (Record record = file.nextRecord(); record != null; record = file.nextRecord()) {
        response.addRecord(record, Section.ANSWER);
      }
    }
    byte[] wire = response.toWire();
    if (text.equals(POINTER_LOOP)) {
      wire[answerOffset + 1] = (byte) answerOffset;
    }
    return wire;
  }

  @Override
  public void close() throws IOException {
    resumeResponses();
    listener.close();
  }
}
