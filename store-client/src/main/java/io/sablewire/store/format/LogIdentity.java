package io.sablewire.store.format;

import io.sablewire.core.model.Bytes;
import io.sablewire.store.proto.StoreRpc.AppliedPosition;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * The log that a replica follows. Positions of different logs are unrelated. A log gets its id from
 * its first record, and a new one from each restart frame (journal/log-restart.md).
 *
 * @param initialSequence the sequence of a domain before its first batch. After a restart of the
 *     log it exceeds all earlier sequences, so that a reader's min_sequence stays valid.
 */
public record LogIdentity(long logId, long initialSequence) {
  /** Holds the identity in a replica. It is absent if the log has no id. */
  public static final Bytes KEY = Bytes.parseHex("86");

  /**
   * Returns an id above {@code previousLogId}. It is the Unix time in microseconds if possible, so
   * that it also exceeds the ids of logs that this process does not know.
   */
  public static long createLogId(long previousLogId) {
    return Math.max(previousLogId + 1, ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()));
  }

  /** Orders the positions of all logs: those of a later log are higher. */
  public static final Comparator<AppliedPosition> POSITION_ORDER =
      Comparator.comparingLong(AppliedPosition::getLogId)
          .thenComparingLong(AppliedPosition::getPosition);

  public static LogIdentity decode(@Nullable Bytes value) {
    ByteBuffer buffer = ByteBuffer.wrap(value == null ? new byte[2 * Long.BYTES] : value.array());
    return new LogIdentity(buffer.getLong(), buffer.getLong());
  }

  public byte[] encode() {
    return ByteBuffer.allocate(2 * Long.BYTES).putLong(logId).putLong(initialSequence).array();
  }
}
