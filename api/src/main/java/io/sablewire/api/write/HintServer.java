package io.sablewire.api.write;

import io.sablewire.changelog.ChangePublisher;
import io.sablewire.changelog.HintCodec;
import io.sablewire.changelog.HintCodec.Hints;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.Partitions;
import io.sablewire.runtime.AdminSockets;
import io.sablewire.runtime.Token;
import io.vertx.core.Context;
import io.vertx.core.Vertx;
import io.vertx.core.http.ServerWebSocket;
import io.vertx.ext.web.Router;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends each transaction's changes to the builders that own them, ahead of the change log. The log
 * stays the durable path, so hints are dropped freely. Thread-safe. See journal/commit-hints.md.
 */
final class HintServer {
  private static final Logger LOG = LoggerFactory.getLogger(HintServer.class);

  /** A builder with more unread bytes is paused or behind, and gets no hints. */
  private static final int MAX_QUEUED_BYTES = 1 << 20;

  private final List<Subscriber> subscribers = new CopyOnWriteArrayList<>();

  private static final class Subscriber {
    final ServerWebSocket socket;
    final Context context = Vertx.currentContext();
    // The builder's logical partitions. Replaced, never modified.
    volatile BitSet partitions = new BitSet();

    Subscriber(ServerWebSocket socket) {
      this.socket = socket;
    }

    /** Runs on {@link #context}. */
    void sendHints(Hints hints) {
      if (!socket.isClosed() && !socket.writeQueueFull()) {
        HintCodec.encode(hints).forEach(socket::writeBinaryMessage);
      }
    }
  }

  void registerRoute(Router adminRouter, Supplier<Token> token) {
    AdminSockets.registerRoute(adminRouter, HintCodec.PATH, token, this::addSubscriber);
  }

  private void addSubscriber(ServerWebSocket socket) {
    Subscriber subscriber = new Subscriber(socket);
    subscribers.add(subscriber);
    socket.setWriteQueueMaxSize(MAX_QUEUED_BYTES);
    socket.closeHandler(_ -> subscribers.remove(subscriber));
    socket.exceptionHandler(error -> LOG.debug("A hint connection failed", error));
    socket.binaryMessageHandler(
        message -> {
          subscriber.partitions = BitSet.valueOf(message.getBytes());
          subscriber.sendHints(new Hints(Instant.EPOCH, List.of()));
        });
  }

  /**
   * Returns a publisher that sends hints, then publishes to {@code log}. Builders take a hint as
   * proof of replication, so it must receive only changes whose commit a standby has acknowledged.
   */
  ChangePublisher addHints(ChangePublisher log) {
    return changes -> {
      sendHints(changes);
      return log.publishChanges(changes);
    };
  }

  private void sendHints(List<Change> changes) {
    Instant commitTime = Instant.now();
    int[] partitions =
        changes.stream().mapToInt(change -> Partitions.getPartition(change.domain())).toArray();
    for (Subscriber subscriber : subscribers) {
      BitSet owned = subscriber.partitions;
      List<Change> selected = new ArrayList<>();
      for (int i = 0; i < partitions.length; i++) {
        if (owned.get(partitions[i])) {
          selected.add(changes.get(i));
        }
      }
      if (!selected.isEmpty()) {
        subscriber.context.runOnContext(_ -> subscriber.sendHints(new Hints(commitTime, selected)));
      }
    }
  }
}
