package io.sablewire.benchmarks.load;

import io.sablewire.cli.client.DnsProbe;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Message;
import org.xbill.DNS.Record;

/**
 * Sends queries from one non-blocking UDP socket and matches responses by id, source and question.
 * It never retransmits. Not thread-safe.
 *
 * @param <T> the caller's context of a query
 */
final class QuerySocket<T> implements Closeable {
  private static final int ID_COUNT = 1 << 16;
  private static final int WINDOW_PER_NODE = 128;
  private static final int MAX_WINDOW = 2048;
  private static final int RECEIVE_BUFFER_BYTES = 4 << 20;

  /** A question and its wire format, encoded once for all polls. */
  record Query(Record question, Field field, ByteBuffer wire) {
    static Query create(Register register) {
      return create(
          DnsProbe.createQuery(register.getQueryName(), register.field().getQueryType()),
          register.field());
    }

    static Query create(Message message, Field field) {
      return new Query(message.getQuestion(), field, ByteBuffer.wrap(message.toWire()));
    }
  }

  record SentQuery<T>(Query query, int nodeIndex, long sentNanos, T context) {}

  interface ResponseHandler<T> {
    void handleResponse(SentQuery<T> sent, Message response, long receivedNanos) throws IOException;
  }

  private final List<InetSocketAddress> nodes;
  // The address to which each node's queries are sent: its own, or its host's probe.
  private final List<InetSocketAddress> destinations;
  private final boolean usesProbes;
  private final DatagramChannel channel;
  private final ByteBuffer receiveBuffer = ByteBuffer.allocateDirect(4096);
  private final List<@Nullable SentQuery<T>> queriesById =
      new ArrayList<>(Collections.nCopies(ID_COUNT, null));
  private volatile long queryCount;

  QuerySocket(List<InetSocketAddress> nodes) throws IOException {
    this(nodes, 0);
  }

  /** Sends the queries through each host's {@link SiteProbe}, unless {@code probePort} is 0. */
  QuerySocket(List<InetSocketAddress> nodes, int probePort) throws IOException {
    this.nodes = nodes;
    usesProbes = probePort != 0;
    destinations =
        usesProbes
            ? nodes.stream()
                .map(node -> new InetSocketAddress(node.getAddress(), probePort))
                .toList()
            : nodes;
    channel =
        DatagramChannel.open().setOption(StandardSocketOptions.SO_RCVBUF, RECEIVE_BUFFER_BYTES);
    channel.configureBlocking(false);
  }

  /** Returns how many queries may be in flight: enough to fill the round trip to distant nodes. */
  static int computeWindow(List<InetSocketAddress> nodes) {
    return Math.min(MAX_WINDOW, WINDOW_PER_NODE * nodes.size());
  }

  void registerWith(Selector selector) throws IOException {
    channel.register(selector, SelectionKey.OP_READ);
  }

  void sendQuery(Query query, int nodeIndex, T context) throws IOException {
    sendQuery(query, nodeIndex, ProbeRequest.ANY_VALUE, 0, context);
  }

  /** A probe withholds the response for a while unless it shows {@code expectedValue}. */
  void sendQuery(Query query, int nodeIndex, long expectedValue, long ageNanos, T context)
      throws IOException {
    long queryIndex = queryCount;
    queryCount = queryIndex + 1;
    int id = (int) (queryIndex % ID_COUNT);
    queriesById.set(id, new SentQuery<>(query, nodeIndex, System.nanoTime(), context));
    ByteBuffer datagram = query.wire().rewind().putShort(0, (short) id);
    if (usesProbes) {
      int dnsPort = nodes.get(nodeIndex).getPort();
      datagram = new ProbeRequest(dnsPort, query.field(), expectedValue, ageNanos).encode(datagram);
    }
    channel.send(datagram, destinations.get(nodeIndex));
  }

  /** Handles every response that has arrived, without blocking. */
  void receiveResponses(ResponseHandler<T> handler) throws IOException {
    for (SocketAddress source; (source = channel.receive(receiveBuffer.clear())) != null; ) {
      long receivedNanos = System.nanoTime();
      Message response = new Message(receiveBuffer.flip());
      int id = response.getHeader().getID();
      SentQuery<T> sent = queriesById.get(id);
      if (sent != null
          && source.equals(destinations.get(sent.nodeIndex()))
          && sent.query().question().equals(response.getQuestion())) {
        queriesById.set(id, null);
        handler.handleResponse(sent, response, receivedNanos);
      }
    }
  }

  long getQueryCount() {
    return queryCount;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
