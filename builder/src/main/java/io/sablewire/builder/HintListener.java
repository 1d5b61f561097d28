package io.sablewire.builder;

import io.sablewire.changelog.EventCodec;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.InvalidInputException;
import io.sablewire.runtime.Node;
import io.sablewire.zonedb.HintChannel;
import io.sablewire.zonedb.HintChannel.Hint;
import io.sablewire.zonedb.Shard;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts builds from the hints of one shard, ahead of their events, while it has owned domains. */
record HintListener(Shard shard, BuildScheduler scheduler, BuilderMetrics metrics)
    implements Node.Task {
  private static final Logger LOG = LoggerFactory.getLogger(HintListener.class);
  private static final Duration RECONNECT_DELAY = Duration.ofMillis(250);

  /**
   * A builder with more queued events (about 1,000 domains) is behind, and gains nothing from
   * hints.
   */
  private static final long MAX_QUEUED_BYTES = 900_000;

  @Override
  public void run() throws InterruptedException {
    while (true) {
      scheduler.awaitOwnership(shard.getIndex());
      try {
        HintChannel.receiveHints(shard, this::queueHints);
      } catch (CancellationException e) {
        LOG.debug("Closed the hint connection: {}", e.getMessage());
      } catch (SQLException | InvalidInputException e) {
        LOG.debug("Cannot receive hints from shard={}; reconnecting", shard.getIndex(), e);
        Thread.sleep(RECONNECT_DELAY);
      }
    }
  }

  private void queueHints(List<Hint> hints) {
    if (!scheduler.ownsPartitionOf(shard.getIndex())) {
      throw new CancellationException("No owned partition is on shard=" + shard.getIndex());
    }
    if (hints.isEmpty() || scheduler.getSizeBytes() > MAX_QUEUED_BYTES) {
      return;
    }
    List<Change> changes = new ArrayList<>();
    for (Hint hint : hints) {
      Change change = EventCodec.decode(hint.event().getBytes(StandardCharsets.UTF_8));
      if (scheduler.isOwned(change.domain())) {
        changes.add(change);
        metrics.hintStage.recordSince(hint.commitTime());
      }
    }
    metrics.hints.inc(changes.size());
    scheduler.addHints(shard.getIndex(), changes);
  }
}
