package io.sablewire.zonedb.move;

import io.sablewire.runtime.UsageException;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.move.MoveListener.Event;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Aborts the moves that no process continues, which bounds the keys that their triggers record. */
public record AbandonedMoveCleaner(ZoneDatabase database) {
  private static final Logger LOG = LoggerFactory.getLogger(AbandonedMoveCleaner.class);
  private static final Duration EXPIRY = Duration.ofHours(1);
  private static final Duration CHECK_INTERVAL = Duration.ofMinutes(10);

  /** Runs until the thread is interrupted. */
  public void runCleanup() throws InterruptedException {
    while (true) {
      Thread.sleep(CHECK_INTERVAL);
      try {
        abortAbandonedMoves();
      } catch (SQLException | UsageException e) {
        LOG.warn("Cannot abort abandoned partition moves: {}", e.toString());
      }
    }
  }

  void abortAbandonedMoves() throws SQLException, InterruptedException {
    for (Move move : PartitionMover.listMoves(database)) {
      if (move.updateTime().isBefore(readSourceTime(move).minus(EXPIRY))) {
        LOG.warn("The move of {} has made no step since {}", move, move.updateTime());
        // A move that only the target has may hold the only recent rows, and is left to an
        // operator.
        new MoveRunner(database, move.withMoverId(UUID.randomUUID()), this::logEnd, Long.MAX_VALUE)
            .resumeOnSource(true);
      }
    }
  }

  /** Reads the clock that set the move's update time. This node's may be wrong. */
  private Instant readSourceTime(Move move) throws SQLException {
    try (Connection connection =
        database.getShards().get(move.sourceShard()).getPrimaryConnection()) {
      return Pipeline.queryRows(connection, "SELECT now()", row -> row.getTimestamp(1).toInstant())
          .getFirst();
    }
  }

  private void logEnd(Move move, Event event, String detail) {
    if (event == Event.FINISHED || event == Event.ABORTED) {
      LOG.info("The move of {} has ended: {}", move, event);
    }
  }
}
