package io.sablewire.api.write;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import io.sablewire.changelog.ChangePublisher;
import io.sablewire.changelog.EventCodec;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.runtime.Node;
import io.sablewire.runtime.RateMeter;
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
  private static final int MAX_QUEUED_COMMITS = 32;
  private static final int MAX_HINTED_NAMES = 16;

  /** Of one transaction. A few writes of a busy domain share one whenever a commit is slow. */
  private static final int MAX_HINTS_PER_DOMAIN = 8;

  private record Commit(Instant time, List<Change> changes) {}

  private final List<BlockingQueue<Commit>> queues = new CopyOnWriteArrayList<>();
  private final ZoneDatabase database;
  private final RateMeter rate = new RateMeter(System.nanoTime());
  private final int hintsPerSecond;

  HintSender(Node node, ZoneDatabase database, int hintsPerSecond) {
    this.hintsPerSecond = hintsPerSecond;
    this.database = database;
    database.addShardListener(
        shard -> {
          BlockingQueue<Commit> queue = new ArrayBlockingQueue<>(MAX_QUEUED_COMMITS);
          queues.add(queue);
          node.startThread("hint-" + shard.getIndex(), () -> sendHints(shard, queue));
        });
  }

  /** Returns a publisher that sends hints, then publishes to {@code log}. */
  ChangePublisher addHints(ChangePublisher log) {
    return changes -> {
      Multiset<DnsName> domains = HashMultiset.create(Lists.transform(changes, Change::domain));
      // A burst gains more from merging, and would use up the rate of other domains.
      List<Change> hinted =
          changes.stream()
              .filter(
                  change ->
                      domains.count(change.domain()) <= MAX_HINTS_PER_DOMAIN
                          && change.names().size() <= MAX_HINTED_NAMES)
              .toList();
      // Under load, a hint for some of the changes only costs CPU time.
      if (!hinted.isEmpty()
          && rate.recordEvents(hinted.size(), System.nanoTime()) <= hintsPerSecond) {
        boolean _ =
            queues
                .get(database.getShard(hinted.getFirst().domain()).getIndex())
                .offer(new Commit(Instant.now(), hinted));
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
        for (Change change : commit.changes()) {
          byte[] event = EventCodec.encode(change);
          if (event.length <= HintChannel.MAX_EVENT_BYTES) {
            hints.add(new Hint(commit.time(), new String(event, StandardCharsets.UTF_8)));
          }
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
