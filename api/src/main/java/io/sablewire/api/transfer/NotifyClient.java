package io.sablewire.api.transfer;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import io.sablewire.core.compile.ApexSettings;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.Zone;
import io.sablewire.runtime.dns.AddressPolicy;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Flags;
import org.xbill.DNS.Header;
import org.xbill.DNS.Message;
import org.xbill.DNS.Name;
import org.xbill.DNS.Opcode;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Record;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

/** Sends NOTIFY messages (RFC 1996) from one UDP socket. Thread-safe. */
final class NotifyClient implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NotifyClient.class);

  /** Below the delay of the first retry. */
  private static final Duration RESPONSE_TIMEOUT = Duration.ofMillis(1500);

  private static final int RESOLVER_THREAD_COUNT = 16;
  private static final int MAX_QUEUED_LOOKUPS = 4096;

  /** The outcome of one attempt. Only {@link #UNANSWERED} is retried (RFC 1996 section 3.6). */
  enum Result {
    ACKNOWLEDGED,
    REFUSED,
    /** The address policy allows no address of the target, so nothing was sent. */
    FORBIDDEN,
    /** Also SERVFAIL, and a failure to resolve the target or to send. */
    UNANSWERED
  }

  private record RequestKey(InetSocketAddress target, int id) {}

  private final AddressPolicy policy;
  private final DatagramSocket socket;
  private final Map<RequestKey, CompletableFuture<Result>> pendingRequests =
      new ConcurrentHashMap<>();

  // A lookup blocks its thread in the C library, so virtual threads would not help.
  private final ThreadPoolExecutor resolvers =
      new ThreadPoolExecutor(
          RESOLVER_THREAD_COUNT,
          RESOLVER_THREAD_COUNT,
          1,
          TimeUnit.MINUTES,
          new ArrayBlockingQueue<>(MAX_QUEUED_LOOKUPS),
          Thread.ofPlatform().name("notify-resolver").daemon().factory(),
          new ThreadPoolExecutor.DiscardOldestPolicy());

  /** Secondaries accept a NOTIFY only from their primary, so it has {@code sourceAddress}. */
  NotifyClient(InetAddress sourceAddress, AddressPolicy policy) throws IOException {
    this.policy = policy;
    socket = new DatagramSocket(0, sourceAddress);
    socket.setReceiveBufferSize(4 << 20);
    resolvers.allowCoreThreadTimeOut(true);
    Thread.ofPlatform().name("notify-receiver").daemon().start(this::receiveResponses);
  }

  /** Makes one attempt. The result never fails, and completes within the response timeout. */
  CompletableFuture<Result> sendNotify(Zone zone, HostAndPort target) {
    CompletableFuture<Result> result =
        new CompletableFuture<Result>()
            .completeOnTimeout(
                Result.UNANSWERED, RESPONSE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    Runnable send =
        () -> {
          try {
            if (!result.isDone()) {
              sendMessage(createMessage(zone), target, result);
            }
          } catch (IOException | UncheckedIOException | IllegalArgumentException e) {
            LOG.debug("Cannot send a NOTIFY to target={}", target, e);
            result.complete(Result.UNANSWERED);
          }
        };
    if (InetAddresses.isInetAddress(target.getHost())) {
      send.run();
    } else {
      resolvers.execute(send);
    }
    return result;
  }

  private void sendMessage(Message message, HostAndPort target, CompletableFuture<Result> result)
      throws IOException {
    List<InetAddress> addresses = resolveAllowedAddresses(target.getHost());
    if (addresses.isEmpty()) {
      result.complete(Result.FORBIDDEN);
      return;
    }
    InetAddress address =
        addresses.stream()
            .filter(candidate -> candidate.getClass() == socket.getLocalAddress().getClass())
            .findFirst()
            .orElse(addresses.getFirst());
    InetSocketAddress destination = new InetSocketAddress(address, target.getPort());
    RequestKey key = new RequestKey(destination, message.getHeader().getID());
    if (pendingRequests.putIfAbsent(key, result) == null) {
      var _ = result.whenComplete((_, _) -> pendingRequests.remove(key));
      byte[] wire = message.toWire();
      socket.send(new DatagramPacket(wire, wire.length, destination));
    }
  }

  private List<InetAddress> resolveAllowedAddresses(String host) throws UnknownHostException {
    return Arrays.stream(InetAddress.getAllByName(host)).filter(policy::allowsAddress).toList();
  }

  private static Message createMessage(Zone zone) {
    Name name = zone.domain().toName();
    RRset soa = ApexSettings.from(zone.settings()).soa();
    Message message = new Message();
    message.getHeader().setOpcode(Opcode.NOTIFY);
    message.getHeader().setFlag(Flags.AA);
    message.addRecord(Record.newRecord(name, Type.SOA, DClass.IN), Section.QUESTION);
    byte[] rdata = ApexSettings.withSerial(soa.rdata().getFirst(), zone.serial()).array();
    message.addRecord(
        Record.newRecord(name, Type.SOA, DClass.IN, soa.ttl(), rdata), Section.ANSWER);
    return message;
  }

  private void receiveResponses() {
    while (!socket.isClosed()) {
      try {
        DatagramPacket packet = new DatagramPacket(new byte[Header.LENGTH], Header.LENGTH);
        socket.receive(packet);
        Header header = new Header(packet.getData());
        CompletableFuture<Result> result =
            pendingRequests.get(
                new RequestKey((InetSocketAddress) packet.getSocketAddress(), header.getID()));
        if (result != null && header.getFlag(Flags.QR)) {
          result.complete(
              switch (header.getRcode()) {
                case Rcode.NOERROR -> Result.ACKNOWLEDGED;
                case Rcode.SERVFAIL -> Result.UNANSWERED;
                default -> Result.REFUSED;
              });
        }
      } catch (IOException e) {
        LOG.debug("Cannot receive the response to a NOTIFY", e);
      }
    }
  }

  @Override
  public void close() {
    socket.close();
    resolvers.shutdownNow();
  }
}
