package io.sablewire.zonedb.move;

import io.sablewire.runtime.UsageException;
import io.sablewire.zonedb.ExpiryClock;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.backup.StalledBackups;
import io.sablewire.zonedb.move.MoveListener.Event;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Aborts the moves that no process continues, which bounds the keys that their triggers record.
 * Also ends such backups, whose snapshots hold back vacuum.
 */
public record AbandonedMoveCleaner(ZoneDatabase database) {
  private static final Logger LOG = LoggerFactory.getLogger(AbandonedMoveCleaner.class);
  private static final Duration EXPIRY = Duration.ofHours(1);
  private static final Duration CHECK_INTERVAL = Duration.ofMinutes(10);

  /** Runs until the thread is interrupted. */
  public void runCleanup() throws InterruptedException {
    while (true) {
      Thread.sleep(CHECK_INTERVAL);
      abortAbandonedMoves();
    }
  }

  /** A shard that is down keeps no other from being cleaned. */
  void abortAbandonedMoves() throws InterruptedException {
    for (Shard shard : database.getShards()) {
      try {
        StalledBackups.terminateSessions(shard, EXPIRY);
        Move move = findAbandonedMove(shard).orElse(null);
        if (move != null) {
          LOG.warn("The move of {} has made no step since {}", move, move.updateTime());
          new MoveRunner(
                  database, move.withMoverId(UUID.randomUUID()), this::logEnd, Long.MAX_VALUE)
              .resumeOnSource(true);
        }
      } catch (SQLException | UsageException e) {
        LOG.warn("Cannot abort an abandoned move of shard={}: {}", shard.getIndex(), e.toString());
      }
    }
  }

  /** A move that only the target has may hold the only recent rows, and is left to an operator. */
  private static Optional<Move> findAbandonedMove(Shard source) throws SQLException {
    try (Connection connection = source.getPrimaryConnection()) {
      Instant cutoff = ExpiryClock.readCutoff(connection, EXPIRY).toInstant();
      return Move.find(connection)
          .filter(
              move ->
                  move.sourceShard() == source.getIndex() && move.updateTime().isBefore(cutoff));
    }
  }

  private void logEnd(Move move, Event event, String detail) {
    if (event == Event.FINISHED || event == Event.ABORTED) {
      LOG.info("The move of {} has ended: {}", move, event);
    }
  }
}
