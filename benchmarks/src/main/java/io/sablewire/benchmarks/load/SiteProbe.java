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
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import org.xbill.DNS.Message;
import org.xbill.DNS.WireParseException;

/**
 * Polls the edge nodes of one host on behalf of distant generators, and returns the first answer
 * that shows the expected value. A change then costs a generator one datagram for each site instead
 * of one for each poll, and no clocks are compared. The generator still checks every answer. The
 * probe also returns each {@link EchoRequest}, and runs a {@link QueryLoad} on each node.
 */
public final class SiteProbe implements Closeable {
  /** A generator repeats a request at this interval until the change is visible. */
  static final Duration REQUEST_INTERVAL = Duration.ofMillis(200);

  /** Longer than {@link #REQUEST_INTERVAL}, so that consecutive requests leave no gap. */
  private static final long MAX_POLLING_NANOS = Duration.ofMillis(250).toNanos();

  private static final long MIN_POLL_INTERVAL_NANOS = Duration.ofMillis(2).toNanos();
  private static final int MAX_WAITING_POLLS = 2048;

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
  // Both by node index.
  private final List<QueryLoad> loads = new ArrayList<>();
  private final List<PriorityQueue<ScheduledPoll>> waitingPolls = new ArrayList<>();

  /** Binds {@code address}. Only {@code nodes} are ever queried. */
  public SiteProbe(InetSocketAddress address, List<InetSocketAddress> nodes) throws IOException {
    dnsPorts = nodes.stream().map(InetSocketAddress::getPort).toList();
    channel = DatagramChannel.open().bind(address);
    channel.configureBlocking(false).register(selector, SelectionKey.OP_READ);
    socket = new QuerySocket<>(nodes);
    socket.registerWith(selector);
    for (InetSocketAddress node : nodes) {
      loads.add(new QueryLoad(node));
      waitingPolls.add(new PriorityQueue<>(Comparator.comparingLong(ScheduledPoll::dueNanos)));
    }
  }

  /** Returns the sums of the nodes' {@link QueryLoad} counters. Thread-safe. */
  public Map<String, Double> getCounters() {
    Map<String, Double> sums = new HashMap<>();
    for (QueryLoad load : loads) {
      load.getCounters().forEach((key, count) -> sums.merge(key, (double) count, Double::sum));
    }
    return sums;
  }

  public int getPort() {
    return channel.socket().getLocalPort();
  }

  /** Serves requests until the calling thread is interrupted. */
  public void serveRequests() throws IOException {
    while (!Thread.currentThread().isInterrupted()) {
      selector.select(_ -> {}, isIdle() ? 0 : 1);
      socket.receiveResponses(this::handleResponse);
      for (SocketAddress source; (source = channel.receive(datagram.clear())) != null; ) {
        handleRequest(source);
      }
      for (int nodeIndex = 0; nodeIndex < loads.size(); nodeIndex++) {
        sendDueQueries(loads.get(nodeIndex), waitingPolls.get(nodeIndex));
      }
    }
  }

  private boolean isIdle() {
    return loads.stream().noneMatch(QueryLoad::isActive)
        && waitingPolls.stream().allMatch(PriorityQueue::isEmpty);
  }

  private void sendDueQueries(QueryLoad load, PriorityQueue<ScheduledPoll> polls)
      throws IOException {
    long nowNanos = System.nanoTime();
    load.refillTokens(nowNanos);
    while (!polls.isEmpty()
        && nowNanos - polls.peek().dueNanos() >= 0
        && load.tryAcquirePollToken()) {
      Poll poll = polls.remove().poll();
      socket.sendQuery(poll.query(), poll.nodeIndex(), poll);
    }
    load.sendQueries();
  }

  private void handleRequest(SocketAddress generator) throws IOException {
    if (EchoRequest.isEcho(datagram.flip())) {
      EchoRequest echo = EchoRequest.decode(datagram);
      channel.send(datagram, generator);
      loads.forEach(load -> load.renewLease(echo.dataset(), echo.queryRate(), System.nanoTime()));
      return;
    }
    ProbeRequest request;
    Message query;
    try {
      request = ProbeRequest.decode(datagram);
      query = new Message(datagram.slice());
    } catch (BufferUnderflowException | IndexOutOfBoundsException | WireParseException _) {
      return; // The datagram is not from a generator.
    }
    int nodeIndex = dnsPorts.indexOf(request.dnsPort());
    if (nodeIndex >= 0 && query.getQuestion() != null) {
      int queryId = query.getHeader().getID();
      long nowNanos = System.nanoTime();
      schedulePoll(
          new Poll(
              request,
              Query.create(query, request.field()),
              queryId,
              nodeIndex,
              generator,
              nowNanos),
          nowNanos);
    }
  }

  /** Past the limit the request is dropped, and the generator repeats it. */
  private void schedulePoll(Poll poll, long dueNanos) {
    PriorityQueue<ScheduledPoll> polls = waitingPolls.get(poll.nodeIndex());
    if (polls.size() < MAX_WAITING_POLLS) {
      polls.add(new ScheduledPoll(poll, dueNanos));
    }
  }

  private void handleResponse(SentQuery<Poll> sent, Message response, long receivedNanos)
      throws IOException {
    Poll poll = sent.context();
    long pollingNanos = receivedNanos - poll.receivedNanos();
    if (poll.request().isSatisfiedBy(response) || pollingNanos > MAX_POLLING_NANOS) {
      response.getHeader().setID(poll.queryId());
      channel.send(ByteBuffer.wrap(response.toWire()), poll.generator());
    } else {
      long intervalNanos =
          Math.clamp(
              (poll.request().ageNanos() + pollingNanos) / VisibilityTracker.AGE_PER_INTERVAL,
              MIN_POLL_INTERVAL_NANOS,
              MAX_POLLING_NANOS);
      schedulePoll(poll, receivedNanos + intervalNanos);
    }
  }

  @Override
  public void close() throws IOException {
    selector.close();
    channel.close();
    for (QueryLoad load : loads) {
      load.close();
    }
    socket.close();
  }
}
