package io.sablewire.benchmarks.load;

import io.sablewire.benchmarks.load.QuerySocket.Query;
import io.sablewire.benchmarks.load.QuerySocket.SentQuery;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.xbill.DNS.Message;
import org.xbill.DNS.WireParseException;

/**
 * Polls the edge nodes of one host on behalf of distant generators, and returns the first answer
 * that shows the expected value. A change then costs a generator one datagram for each site instead
 * of one for each poll, and no clocks are compared. The generator still checks every answer.
 */
public final class SiteProbe implements Closeable {
  /** A generator repeats a request at this interval until the change is visible. */
  static final Duration REQUEST_INTERVAL = Duration.ofMillis(200);

  /** Longer than {@link #REQUEST_INTERVAL}, so that consecutive requests leave no gap. */
  private static final long MAX_POLLING_NANOS = Duration.ofMillis(250).toNanos();

  private static final long MIN_POLL_INTERVAL_NANOS = Duration.ofMillis(2).toNanos();
  private static final int MAX_WAITING_POLLS = 10_000;

  private record Poll(
      ProbeRequest request,
      Query query,
      int queryId,
      int nodeIndex,
      SocketAddress generator,
      long receivedNanos) {}

  private record ScheduledPoll(Poll poll, long dueNanos) {}

  private final List<Integer> dnsPorts;
  private final Selector selector = Selector.open();
  private final DatagramChannel channel;
  private final QuerySocket<Poll> socket;
  private final ByteBuffer datagram = ByteBuffer.allocateDirect(1024);
  private final PriorityQueue<ScheduledPoll> waitingPolls =
      new PriorityQueue<>(Comparator.comparingLong(ScheduledPoll::dueNanos));

  /** Binds {@code address}. Only {@code nodes} are ever queried. */
  public SiteProbe(InetSocketAddress address, List<InetSocketAddress> nodes) throws IOException {
    dnsPorts = nodes.stream().map(InetSocketAddress::getPort).toList();
    channel = DatagramChannel.open().bind(address);
    channel.configureBlocking(false).register(selector, SelectionKey.OP_READ);
    socket = new QuerySocket<>(nodes);
    socket.registerWith(selector);
  }

  int getPort() {
    return channel.socket().getLocalPort();
  }

  /** Serves requests until the calling thread is interrupted. */
  public void serveRequests() throws IOException {
    while (!Thread.currentThread().isInterrupted()) {
      selector.select(_ -> {}, waitingPolls.isEmpty() ? 0 : 1);
      socket.receiveResponses(this::handleResponse);
      for (SocketAddress source; (source = channel.receive(datagram.clear())) != null; ) {
        handleRequest(source);
      }
      while (!waitingPolls.isEmpty() && System.nanoTime() - waitingPolls.peek().dueNanos() >= 0) {
        sendPoll(waitingPolls.remove().poll());
      }
    }
  }

  private void handleRequest(SocketAddress generator) throws IOException {
    ProbeRequest request;
    Message query;
    try {
      request = ProbeRequest.decode(datagram.flip());
      query = new Message(datagram.slice());
    } catch (BufferUnderflowException | IndexOutOfBoundsException | WireParseException _) {
      return; // The datagram is not from a generator.
    }
    int nodeIndex = dnsPorts.indexOf(request.dnsPort());
    if (nodeIndex >= 0 && query.getQuestion() != null) {
      int queryId = query.getHeader().getID();
      sendPoll(
          new Poll(
              request,
              Query.create(query, request.field()),
              queryId,
              nodeIndex,
              generator,
              System.nanoTime()));
    }
  }

  private void sendPoll(Poll poll) throws IOException {
    socket.sendQuery(poll.query(), poll.nodeIndex(), poll);
  }

  private void handleResponse(SentQuery<Poll> sent, Message response, long receivedNanos)
      throws IOException {
    Poll poll = sent.context();
    long pollingNanos = receivedNanos - poll.receivedNanos();
    if (poll.request().isSatisfiedBy(response)
        || pollingNanos > MAX_POLLING_NANOS
        || waitingPolls.size() >= MAX_WAITING_POLLS) {
      response.getHeader().setID(poll.queryId());
      channel.send(ByteBuffer.wrap(response.toWire()), poll.generator());
    } else {
      long intervalNanos =
          Math.clamp(
              (poll.request().ageNanos() + pollingNanos) / VisibilityTracker.AGE_PER_INTERVAL,
              MIN_POLL_INTERVAL_NANOS,
              MAX_POLLING_NANOS);
      waitingPolls.add(new ScheduledPoll(poll, receivedNanos + intervalNanos));
    }
  }

  @Override
  public void close() throws IOException {
    selector.close();
    channel.close();
    socket.close();
  }
}
