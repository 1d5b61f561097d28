package io.sablewire.api.forward;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.sablewire.runtime.RateMeter;
import io.vertx.core.Context;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.WebSocketBase;
import java.util.function.Consumer;

/** Joins entries into WebSocket messages, and waits for more only at a high rate. Thread-safe. */
final class MessageBatcher {
  /** With one more entry, a message stays below the 256 KiB that Vert.x accepts. */
  private static final int FULL_MESSAGE_BYTES = 48 << 10;

  /** From this many entries a second, a message for each would occupy the event loop. */
  private static final int MIN_LINGER_RATE = 2000;

  private static final long LINGER_MILLIS = 1;

  private final WebSocketBase socket;
  private final Context context;
  private final RateMeter rate = new RateMeter(System.nanoTime());
  private final ByteBuf entries = Unpooled.buffer();
  private boolean isFlushScheduled;

  /** Must be called on the event loop of {@code socket}. */
  MessageBatcher(WebSocketBase socket) {
    this.socket = socket;
    context = Vertx.currentContext();
  }

  /** Passes the remaining bytes of {@code message} to {@code reader} until none is left. */
  static void readEntries(Buffer message, Consumer<ByteBuf> reader) {
    for (ByteBuf input = Unpooled.wrappedBuffer(message.getBytes()); input.isReadable(); ) {
      reader.accept(input);
    }
  }

  synchronized void addEntry(Consumer<ByteBuf> writer) {
    writer.accept(entries);
    boolean lingers = rate.recordEvents(1, System.nanoTime()) >= MIN_LINGER_RATE;
    if (entries.readableBytes() >= FULL_MESSAGE_BYTES) {
      Buffer message = removeEntries();
      context.runOnContext(_ -> socket.writeBinaryMessage(message));
    } else if (!isFlushScheduled) {
      isFlushScheduled = true;
      context.runOnContext(
          lingers
              ? _ -> context.owner().setTimer(LINGER_MILLIS, _ -> flushEntries())
              : _ -> flushEntries());
    }
  }

  private void flushEntries() {
    Buffer message;
    synchronized (this) {
      isFlushScheduled = false;
      message = removeEntries();
    }
    if (message.length() > 0) {
      socket.writeBinaryMessage(message);
    }
  }

  private Buffer removeEntries() {
    Buffer message = Buffer.buffer(ByteBufUtil.getBytes(entries));
    entries.clear();
    return message;
  }
}
