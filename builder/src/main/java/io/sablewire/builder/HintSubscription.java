package io.sablewire.builder;

import com.google.common.net.HostAndPort;
import io.sablewire.changelog.HintCodec;
import io.sablewire.core.model.Partitions;
import io.sablewire.runtime.AdminSockets;
import io.sablewire.runtime.Node;
import io.sablewire.runtime.Timeouts;
import io.sablewire.runtime.Token;
import io.sablewire.zonedb.query.AccountStore;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.UpgradeRejectedException;
import io.vertx.core.http.WebSocket;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps this builder subscribed to one API node's commits of the partitions that it owns. */
final class HintSubscription implements Node.Task {
  private static final Logger LOG = LoggerFactory.getLogger(HintSubscription.class);
  private static final Duration RECONNECT_DELAY = Duration.ofMillis(500);
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(1);

  /** After an outage of the network, a new connection works sooner than TCP retransmits. */
  private static final Duration SILENCE_TIMEOUT = Timeouts.scaleMillis(3000);

  private final HostAndPort address;
  private final AdminSockets sockets;
  private final AccountStore accounts;
  private final BuildScheduler scheduler;
  private final Consumer<HintCodec.Hints> listener;
  private @Nullable Token token;
  private volatile long lastMessageNanos;

  /** {@code listener} runs on an event loop. */
  HintSubscription(
      HostAndPort address,
      AdminSockets sockets,
      AccountStore accounts,
      BuildScheduler scheduler,
      Consumer<HintCodec.Hints> listener) {
    this.address = address;
    this.sockets = sockets;
    this.accounts = accounts;
    this.scheduler = scheduler;
    this.listener = listener;
  }

  @Override
  public void run() throws InterruptedException {
    while (true) {
      try {
        WebSocket socket = connect();
        LOG.info("Receiving hints from api={}", address);
        try {
          sendPartitions(socket);
        } finally {
          socket.close();
        }
        LOG.warn("Not receiving hints from api={}; reconnecting", address);
      } catch (SQLException | ExecutionException e) {
        LOG.debug("Cannot subscribe to the hints of api={}", address, e);
        if (e.getCause() instanceof UpgradeRejectedException refusal
            && refusal.getStatus() == 401) {
          token = null;
        }
      }
      Thread.sleep(RECONNECT_DELAY);
    }
  }

  private WebSocket connect() throws SQLException, ExecutionException, InterruptedException {
    if (token == null) {
      token = new Token(accounts.readApiToken());
    }
    // The API node sends nothing before the first set of partitions.
    return sockets
        .connect(address, HintCodec.PATH, token)
        .toCompletionStage()
        .toCompletableFuture()
        .get();
  }

  /** Returns when the connection has closed or is silent. */
  private void sendPartitions(WebSocket socket) throws InterruptedException {
    lastMessageNanos = System.nanoTime();
    try {
      socket.exceptionHandler(error -> LOG.debug("Cannot read hints of api={}", address, error));
      socket.binaryMessageHandler(
          message -> {
            lastMessageNanos = System.nanoTime();
            listener.accept(HintCodec.decode(message));
          });
    } catch (IllegalStateException e) {
      LOG.debug("The hint connection to api={} closed at once", address, e);
      return;
    }
    BitSet partitions = scheduler.getLogicalPartitions();
    while (!socket.isClosed() && System.nanoTime() - lastMessageNanos < SILENCE_TIMEOUT.toNanos()) {
      socket.writeBinaryMessage(
          Buffer.buffer(Arrays.copyOf(partitions.toByteArray(), Partitions.COUNT / Byte.SIZE)));
      partitions = scheduler.awaitLogicalPartitions(partitions, HEARTBEAT_INTERVAL);
    }
  }
}
