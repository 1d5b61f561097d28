package io.sablewire.edge.bound;

import com.google.common.net.HostAndPort;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.sablewire.edge.rpc.Calls;
import io.sablewire.store.StoreTransport;
import io.sablewire.store.proto.WitnessGrpc;
import io.sablewire.store.proto.WitnessRpc.WitnessReply;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Sends the calls of a {@link ServedBound}. It has no connection while there are none. */
record WitnessClient(
    ServedBound bound,
    List<HostAndPort> witnesses,
    StoreTransport transport,
    Supplier<Duration> dataAge) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration IDLE_TIMEOUT = CALL_TIMEOUT.multipliedBy(2);

  /** Runs until interrupted. */
  void runCalls() throws InterruptedException {
    Map<HostAndPort, ManagedChannel> channels = new HashMap<>();
    long lastCallNanos = System.nanoTime();
    try {
      while (true) {
        for (ServedBound.Call call : bound.pollCalls(dataAge.get())) {
          lastCallNanos = System.nanoTime();
          sendCall(
              call,
              channels.compute(
                  witnesses.get(call.witnessIndex()),
                  (address, open) ->
                      open == null || open.isShutdown() ? transport.openChannel(address) : open));
        }
        if (System.nanoTime() - lastCallNanos > IDLE_TIMEOUT.toNanos()) {
          channels.values().forEach(ManagedChannel::shutdown);
          channels.clear();
        }
        Thread.sleep(POLL_INTERVAL);
      }
    } finally {
      channels.values().forEach(ManagedChannel::shutdownNow);
    }
  }

  private void sendCall(ServedBound.Call call, ManagedChannel channel) {
    var _ =
        Calls.toCompletableFuture(
                WitnessGrpc.newFutureStub(channel)
                    .withDeadlineAfter(CALL_TIMEOUT)
                    .updateBound(call.request()))
            .whenComplete(
                (reply, error) -> {
                  if (error == null) {
                    bound.handleReply(call, reply);
                    return;
                  }
                  // A failed channel would refuse calls during its reconnection backoff.
                  channel.shutdown();
                  // A release without this service holds no bound, which a revocation confirms.
                  boolean holdsNoBound =
                      call.request().getRevokes()
                          && Status.fromThrowable(error).getCode() == Status.Code.UNIMPLEMENTED;
                  bound.handleReply(call, holdsNoBound ? WitnessReply.getDefaultInstance() : null);
                });
  }
}
