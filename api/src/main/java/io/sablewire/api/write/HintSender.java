package io.sablewire.api.write;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.RateLimiter;
import io.sablewire.changelog.ChangePublisher;
import io.sablewire.changelog.EventCodec;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.runtime.Node;
import io.sablewire.zonedb.HintChannel;
import io.sablewire.zonedb.HintChannel.Hint;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.ZoneDatabase;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells builders about committed changes sooner than the change log does. The log stays the durable
 * path, so hints are dropped freely. See journal/commit-hints.md.
 */
final class HintSender {
  private static final Logger LOG = LoggerFactory.getLogger(HintSender.class);
  private static final int MAX_QUEUED_HINTS = 128;
  private static final int MAX_HINTED_NAMES = 16;

  /** Of one transaction. A few writes of a busy domain share one whenever a commit is slow. */
  private static final int MAX_HINTS_PER_DOMAIN = 8;

  private record Commit(Instant time, Change change) {}

  private final List<BlockingQueue<Commit>> queues = new CopyOnWriteArrayList<>();
  private final ZoneDatabase database;
  private final RateLimiter rateLimiter;

  HintSender(Node node, ZoneDatabase database, int hintsPerSecond) {
    rateLimiter = RateLimiter.create(hintsPerSecond);
    this.database = database;
    database.addShardListener(
        shard -> {
          BlockingQueue<Commit> queue = new ArrayBlockingQueue<>(MAX_QUEUED_HINTS);
          queues.add(queue);
          node.startThread("hint-" + shard.getIndex(), () -> sendHints(shard, queue));
        });
  }

  /** Returns a publisher that sends hints, then publishes to {@code log}. */
  ChangePublisher addHints(ChangePublisher log) {
    return changes -> {
      Multiset<DnsName> domains = HashMultiset.create(Lists.transform(changes, Change::domain));
      for (Change change : changes) {
        // A burst gains more from merging, and would use up the rate of other domains.
        if (domains.count(change.domain()) <= MAX_HINTS_PER_DOMAIN
            && change.names().size() <= MAX_HINTED_NAMES
            && rateLimiter.tryAcquire()) {
          boolean _ =
              queues
                  .get(database.getShard(change.domain()).getIndex())
                  .offer(new Commit(Instant.now(), change));
        }
      }
      return log.publishChanges(changes);
    };
  }

  private static void sendHints(Shard shard, BlockingQueue<Commit> queue)
      throws InterruptedException {
    while (true) {
      List<Commit> commits = new ArrayList<>(List.of(queue.take()));
      queue.drainTo(commits);
      List<Hint> hints = new ArrayList<>();
      for (Commit commit : commits) {
        byte[] event = EventCodec.encode(commit.change());
        if (event.length <= HintChannel.MAX_EVENT_BYTES) {
          hints.add(new Hint(commit.time(), new String(event, StandardCharsets.UTF_8)));
        }
      }
      try {
        HintChannel.sendHints(shard, hints);
      } catch (SQLException e) {
        LOG.debug("Dropped {} hints for shard={}", hints.size(), shard.getIndex(), e);
      }
    }
  }
}
