package io.sablewire.api.write;

import io.sablewire.api.outbox.OutboxMetrics;
import io.sablewire.api.outbox.OutboxReconciler;
import io.sablewire.api.overload.OverloadPolicy;
import io.sablewire.changelog.ChangeLogProducer;
import io.sablewire.changelog.KafkaOffsetReader;
import io.sablewire.runtime.KafkaOptions;
import io.sablewire.runtime.Node;
import io.sablewire.runtime.Token;
import io.sablewire.runtime.UsageException;
import io.sablewire.store.StoreClient;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.history.HistoryBlocks;
import io.sablewire.zonedb.write.ActivationIntents;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Starts the write path of an API node. */
public final class WritePath {
  private WritePath() {}

  /** Waits for Kafka, then starts the writer and the outbox tasks, which stop with the node. */
  public static GroupCommitWriter start(
      Node node,
      ZoneDatabase database,
      KafkaOptions kafka,
      StoreClient store,
      WriteOptions options,
      OverloadPolicy overload,
      Supplier<Token> apiToken,
      Predicate<Shard> ownsShard)
      throws InterruptedException {
    if (options.historyRetention.toSeconds() < 1) {
      throw new UsageException(
          "--history-retention=%s must be at least PT1S", options.historyRetention);
    }
    ChangeLogProducer log = node.closeOnShutdown(ChangeLogProducer.open(kafka, "api"));
    KafkaOffsetReader offsets = node.closeOnShutdown(new KafkaOffsetReader(kafka));
    OutboxMetrics metrics = new OutboxMetrics(node.getMetrics());
    OutboxReconciler.Delays delays = new OutboxReconciler.Delays(options.changeRetention);
    database.addShardListener(
        shard ->
            node.startThread(
                "outbox-" + shard.getIndex(),
                () ->
                    new OutboxReconciler(
                            shard, store, store::confirmHead, log, offsets, metrics, delays)
                        .run(() -> ownsShard.test(shard))));
    database.addShardListener(
        shard ->
            node.startThread(
                "intent-cleaner-" + shard.getIndex(),
                () -> new ActivationIntents(database).runCleanup(shard)));
    database.addShardListener(
        shard ->
            node.startThread(
                "history-expiry-" + shard.getIndex(),
                new HistoryBlocks(shard, options.historyRetention)::runExpiry));
    HintServer hints = new HintServer();
    hints.registerRoute(node.getAdminRouter(), apiToken);
    return node.closeOnShutdown(
        new GroupCommitWriter(
            database,
            hints.addHints(log),
            node.getMetrics(),
            overload,
            GroupCommitWriter.Limits.createDefault(database.getShards().size())
                .withCommitInterval(options.commitInterval)));
  }
}
