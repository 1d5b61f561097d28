package io.sablewire.benchmarks.system;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Ints;
import io.sablewire.benchmarks.data.SeededZone;
import io.sablewire.benchmarks.load.ChangeWriter;
import io.sablewire.benchmarks.load.Field;
import io.sablewire.benchmarks.load.Register;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.DatagramChannel;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.xbill.DNS.ARecord;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Message;
import org.xbill.DNS.Name;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.TSIG;
import org.xbill.DNS.Update;

/** Sends each change as one TSIG-signed RFC 2136 update over UDP. */
public final class UpdateChangeWriter implements ChangeWriter {
  private static final int MAX_ATTEMPT_COUNT = 5;
  private static final int RECEIVE_BUFFER_BYTES = 8 << 20;
  private static final int ID_MASK = 0xffff;

  private record PendingUpdate(Name zoneName, CompletableFuture<Integer> rcode) {}

  private final List<InetSocketAddress> servers;
  private final Function<SeededZone, TSIG> keys;
  private final Duration requestTimeout;
  private final DatagramChannel channel;
  private final Map<Integer, PendingUpdate> updatesById = new ConcurrentHashMap<>();
  private final AtomicInteger sentCount = new AtomicInteger();

  public UpdateChangeWriter(
      List<InetSocketAddress> servers, Function<SeededZone, TSIG> keys, Duration requestTimeout)
      throws IOException {
    this.servers = servers;
    this.keys = keys;
    this.requestTimeout = requestTimeout;
    channel =
        DatagramChannel.open()
            .setOption(StandardSocketOptions.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
            .bind(null);
    Thread.ofPlatform().daemon().name("update-receiver").start(this::receiveReplies);
  }

  @Override
  public CompletableFuture<Outcome> writeValue(Register register, long value) {
    checkArgument(register.field() == Field.ADDRESS, "RFC 2136 cannot write %s", register);
    return sendUpdate(register, value, 1);
  }

  private CompletableFuture<Outcome> sendUpdate(Register register, long value, int attempt) {
    int sentIndex = sentCount.getAndIncrement() & Integer.MAX_VALUE;
    int id = sentIndex & ID_MASK;
    PendingUpdate pending =
        new PendingUpdate(
            Name.fromConstantString(register.zone().name()), new CompletableFuture<>());
    if (updatesById.putIfAbsent(id, pending) != null) {
      return CompletableFuture.completedFuture(
          new Outcome("message id=" + id + " is still in use", attempt > 1));
    }
    Update update = new Update(pending.zoneName());
    update.getHeader().setID(id);
    update.replace(
        new ARecord(
            Name.fromConstantString(register.getQueryName()),
            DClass.IN,
            SeededZone.TTL_SECONDS,
            Ints.toByteArray((int) value)));
    update.setTSIG(keys.apply(register.zone()));
    try {
      channel.send(
          ByteBuffer.wrap(update.toWire(Message.MAXLENGTH)),
          servers.get(sentIndex % servers.size()));
    } catch (IOException e) {
      pending.rcode().completeExceptionally(e);
    }
    return pending
        .rcode()
        .orTimeout(requestTimeout.toMillis(), TimeUnit.MILLISECONDS)
        .whenComplete((_, _) -> updatesById.remove(id, pending))
        .thenApply(
            rcode ->
                new Outcome(
                    rcode == Rcode.NOERROR ? null : Rcode.string(rcode),
                    attempt > 1 || rcode == Rcode.SERVFAIL))
        .exceptionallyCompose(
            failure ->
                attempt < MAX_ATTEMPT_COUNT
                    ? sendUpdate(register, value, attempt + 1)
                    : CompletableFuture.failedFuture(failure));
  }

  private void receiveReplies() {
    ByteBuffer buffer = ByteBuffer.allocate(4096);
    try {
      while (true) {
        channel.receive(buffer.clear());
        Message reply = new Message(buffer.flip());
        PendingUpdate pending = updatesById.get(reply.getHeader().getID());
        // RFC 2136 section 3.8 allows a reply without the zone section.
        if (pending != null
            && (reply.getQuestion() == null
                || reply.getQuestion().getName().equals(pending.zoneName()))) {
          pending.rcode().complete(reply.getRcode());
        }
      }
    } catch (ClosedChannelException _) {
      // The writer was closed.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
