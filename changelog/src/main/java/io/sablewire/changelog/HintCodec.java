package io.sablewire.changelog;

import io.sablewire.core.model.Change;
import io.sablewire.core.model.InvalidInputException;
import io.vertx.core.buffer.Buffer;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;

/**
 * The messages of the WebSocket on which an API node sends its commits to a builder.
 *
 * <p>The builder sends the bit set of its logical partitions, when it changes and as a heartbeat.
 * The API node answers each with an empty {@link Hints}. A message of hints is the commit time in
 * epoch microseconds, then the length and the bytes of each event.
 */
public final class HintCodec {
  public static final String PATH = "/v1/hints/1";

  /** With one more event, a message stays below the limit of {@code AdminSockets}. */
  private static final int FULL_MESSAGE_BYTES = 256 << 10;

  /** Changes of one transaction, whose commit a standby has acknowledged. */
  public record Hints(Instant commitTime, List<Change> changes) {}

  private HintCodec() {}

  /** Returns at least one message. */
  public static List<Buffer> encode(Hints hints) {
    long commitMicros = ChronoUnit.MICROS.between(Instant.EPOCH, hints.commitTime());
    List<Buffer> messages = new ArrayList<>(List.of(Buffer.buffer(1024).appendLong(commitMicros)));
    for (Change change : hints.changes()) {
      if (messages.getLast().length() >= FULL_MESSAGE_BYTES) {
        messages.add(Buffer.buffer().appendLong(commitMicros));
      }
      byte[] event = EventCodec.encode(change);
      messages.getLast().appendInt(event.length).appendBytes(event);
    }
    return messages;
  }

  /**
   * Decodes one message.
   *
   * @throws InvalidInputException if it is malformed
   */
  public static Hints decode(Buffer message) {
    if (message.length() < Long.BYTES) {
      throw new InvalidInputException("Truncated hint message of length=" + message.length());
    }
    List<Change> changes = new ArrayList<>();
    for (int offset = Long.BYTES; offset < message.length(); ) {
      int start = offset + Integer.BYTES;
      int length = start > message.length() ? -1 : message.getInt(offset);
      if (length < 0 || length > message.length() - start) {
        throw new InvalidInputException("Truncated hint at offset=" + offset);
      }
      offset = start + length;
      changes.add(EventCodec.decode(message.getBytes(start, offset)));
    }
    return new Hints(Instant.EPOCH.plus(message.getLong(0), ChronoUnit.MICROS), changes);
  }
}
