package io.sablewire.api.forward;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.vertx.core.Context;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.WebSocketBase;
import java.util.function.Consumer;

/** Joins the entries of a linger time into one WebSocket message. Thread-safe. */
final class MessageBatcher {
  /** With one more entry, a message stays below the 256 KiB that Vert.x accepts. */
  private static final int FULL_MESSAGE_BYTES = 48 << 10;

  private final WebSocketBase socket;
  private final Context context;
  private final long lingerMillis;
  private final Runnable beforeFlush;
  private final ByteBuf entries = Unpooled.buffer();
  private boolean isFlushScheduled;

  /** Must be called on the event loop of {@code socket}. {@code beforeFlush} may add entries. */
  MessageBatcher(WebSocketBase socket, long lingerMillis, Runnable beforeFlush) {
    this.beforeFlush = beforeFlush;
    this.socket = socket;
    this.lingerMillis = lingerMillis;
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
    if (entries.readableBytes() >= FULL_MESSAGE_BYTES) {
      Buffer message = removeEntries();
      context.runOnContext(_ -> socket.writeBinaryMessage(message));
    } else if (!isFlushScheduled) {
      isFlushScheduled = true;
      context.runOnContext(_ -> context.owner().setTimer(lingerMillis, _ -> flushEntries()));
    }
  }

  private void flushEntries() {
    beforeFlush.run();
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
