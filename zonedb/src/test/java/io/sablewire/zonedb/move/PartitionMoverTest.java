package io.sablewire.zonedb.move;

import static io.sablewire.zonedb.move.MirroredLoad.executeSql;
import static io.sablewire.zonedb.move.MirroredLoad.getZoneId;
import static io.sablewire.zonedb.move.MirroredLoad.queryTexts;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.sablewire.core.KnownBug;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.PartitionMap;
import io.sablewire.core.model.Partitions;
import io.sablewire.core.model.RRset;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.SqlErrors;
import io.sablewire.zonedb.TestPostgres;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.backup.DomainVersionScan;
import io.sablewire.zonedb.bulk.GenerationCleaner;
import io.sablewire.zonedb.bulk.GenerationLoader;
import io.sablewire.zonedb.job.ImportJob;
import io.sablewire.zonedb.job.ImportJobStore;
import io.sablewire.zonedb.job.StagingStore;
import io.sablewire.zonedb.move.MoveListener.Event;
import io.sablewire.zonedb.outbox.OutboxSession;
import io.sablewire.zonedb.outbox.TransactionSet;
import io.sablewire.zonedb.query.ZoneQueries;
import io.sablewire.zonedb.snapshot.PostgresSnapshot;
import io.sablewire.zonedb.snapshot.SnapshotSource;
import io.sablewire.zonedb.transfer.RefreshQueue;
import io.sablewire.zonedb.write.RequestId;
import io.sablewire.zonedb.write.StalledSessions;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.flywaydb.core.Flyway;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.ds.PGSimpleDataSource;

/** Partition 0 starts on shard 0 of 2. The mover and the writers are different nodes. */
@Timeout(300)
class PartitionMoverTest {
  private static final long BYTES_PER_SECOND = 1 << 30;

  private final List<AutoCloseable> resources = new ArrayList<>();
  private List<String> urls;
  private ZoneDatabase node;
  private ZoneDatabase operator;

  private static final class Crash extends RuntimeException {}

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources.reversed()) {
      resource.close();
    }
  }

  @Test
  void classifiesEveryTableAndRefusesAnUnknownOne() throws Exception {
    openShards(createUrl(), createUrl());
    try (Connection connection = node.getShard(0).getPrimaryConnection()) {
      assertThat(MovedTable.readTables(connection))
          .isNotEmpty()
          .allSatisfy(table -> assertThat(table.keyColumns()).as(table.name()).isNotEmpty());
    }
    executeSql(node.getShard(0), "CREATE TABLE zone_notes (zone_id bigint PRIMARY KEY)");
    assertThatThrownBy(() -> createMover().movePartitions(List.of(0), 1))
        .hasMessageContaining("tables=[zone_notes]");
    assertThat(PartitionMover.listMoves(operator)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resumesOrAbortsAfterCrashAtEachStep(boolean aborts) throws Exception {
    openShards(createUrl(), createUrl());
    MirroredLoad load = closeLater(new MirroredLoad(node));
    for (Event event : Event.values()) {
      if (event.compareTo(Event.FINISHED) >= 0) {
        break;
      }
      operator.loadPartitionMap();
      int source = operator.getShard(0).getIndex();
      crashAt(event, List.of(0, 2), 1 - source);
      // No mover runs now, so after SWITCHED the writers' node activates the target.
      load.awaitEdits();
      assertThatThrownBy(() -> createMover().movePartitions(List.of(1), 0))
          .hasMessageContaining("has not ended");
      createMover().resumeMoves(aborts);
      operator.loadPartitionMap();
      boolean isUndone = aborts && event.compareTo(Event.SWITCHED) < 0;
      assertThat(operator.getShard(2).getIndex())
          .as("after %s", event)
          .isEqualTo(isUndone ? source : 1 - source);
    }
    load.assertShardsEqualMirror();
  }

  @ParameterizedTest
  @CsvSource({
    "0,COPIED_ROWS",
    "0,DRAINED",
    "0,SWITCHED",
    "1,COPIED_ROWS",
    "1,DRAINED",
    "1,ACTIVATED"
  })
  void continuesAfterFailover(int shardIndex, Event event) throws Exception {
    TestPostgres primary = closeLater(TestPostgres.startPrimary());
    TestPostgres standby = closeLater(primary.startStandby());
    primary.requireStandby();
    List<String> shardUrls = new ArrayList<>(List.of(createUrl()));
    shardUrls.add(shardIndex, TestPostgres.formatUrl(primary.createDatabase(), primary, standby));
    openShards(shardUrls.toArray(String[]::new));
    MirroredLoad load = closeLater(new MirroredLoad(node));
    createMover(
            event,
            () -> {
              primary.crash();
              standby.promote();
            })
        .movePartitions(List.of(0, 2), 1);
    load.assertShardsEqualMirror();
    assertThat(node.getShard(0).getIndex()).isEqualTo(1);
  }

  @Test
  void rebalancesOntoAddedShardsThatTheWritersDiscover() throws Exception {
    openShards(createUrl());
    MirroredLoad load = closeLater(new MirroredLoad(node));
    operator = closeLater(ZoneDatabase.open(List.of(urls.getFirst(), createUrl(), createUrl())));
    operator.migrateSchema();
    createMover().rebalancePartitions();
    load.assertShardsEqualMirror();
    assertThat(node.getPartitionMap().shardIndexes())
        .isEqualTo(PartitionMap.createInitial(3).shardIndexes());
  }

  @Test
  void pausedMoverReleasesWritersAndCannotSwitchAfterAbort() throws Exception {
    openShards(createUrl(), createUrl());
    MirroredLoad load = closeLater(new MirroredLoad(node));
    PartitionMover paused =
        createMover(
            Event.DRAINED,
            () -> {
              load.awaitEdits();
              try (ZoneDatabase other = ZoneDatabase.open(urls)) {
                new PartitionMover(other, (_, _, _) -> {}, BYTES_PER_SECOND).resumeMoves(true);
              }
            });
    assertThatThrownBy(() -> paused.movePartitions(List.of(0), 1))
        .hasMessageContaining("Another process has taken over");
    load.assertShardsEqualMirror();
    assertThat(node.getShard(0).getIndex()).isZero();
  }

  @Test
  void endsTheImportSessionOfAStalledNode() throws Exception {
    openShards(createUrl(), createUrl());
    Connection stalled = node.getShard(0).getPrimaryConnection();
    new Pipeline()
        .addCommand("BEGIN")
        .addCommand("SET application_name = 'sablewire-import'")
        .addCommand("INSERT INTO rrsets VALUES (?, 1, 60, '', '')", getZoneId(0))
        .execute(stalled);

    createMover().movePartitions(List.of(0), 1);

    assertThat(stalled.isValid(0)).isFalse();
  }

  @Test
  void deletesMovedRowsBetweenPagesOfOtherPartitions() throws Exception {
    openShards(createUrl(), createUrl());
    Shard source = node.getShard(0);
    // One row of partition 0 in every 500 pages.
    executeSql(
        source,
        """
        INSERT INTO rrsets
        SELECT CASE WHEN mod(i, 2000) = 0 THEN %d ELSE %d END, i, 60, '', repeat('x', 1900)::bytea
        FROM generate_series(1, 6000) AS i"""
            .formatted(getZoneId(0), getZoneId(0) + 2));

    createMover().movePartitions(List.of(0), 1);

    try (Connection connection = source.getPrimaryConnection()) {
      assertThat(
              Pipeline.queryRows(connection, "SELECT count(*) FROM rrsets", row -> row.getInt(1)))
          .containsExactly(5997);
    }
  }

  @Test
  void restartsTheScanOfARewrittenTable() throws Exception {
    openShards(createUrl(), createUrl());
    MirroredLoad load = closeLater(new MirroredLoad(node));
    Shard source = node.getShard(0);
    AtomicBoolean isRewritten = new AtomicBoolean();
    MoveListener listener =
        (_, _, detail) -> {
          if (detail.startsWith("rrsets") && !isRewritten.getAndSet(true)) {
            // Brings the last rows, which are not copied yet, to the first pages.
            runUnchecked(
                () -> {
                  executeSql(source, "CREATE INDEX reversed ON rrsets (generation DESC)");
                  executeSql(source, "CLUSTER rrsets USING reversed");
                });
          }
        };
    executeSql(source, "ALTER TABLE rrsets SET (fillfactor = 10)");
    executeSql(source, "VACUUM FULL name_segments, rrsets");
    new PartitionMover(operator, listener, BYTES_PER_SECOND).movePartitions(List.of(0, 2), 1);
    assertThat(isRewritten).isTrue();
    load.assertShardsEqualMirror();
  }

  @Test
  void refusesTransactionsThatBeganBeforeTheSwitch() throws Exception {
    openShards(createUrl(), createUrl());
    Shard source = node.getShard(0);
    insertZone(source, getZoneId(0));
    try (Connection writer = source.getPrimaryConnection();
        Connection product = source.getPrimaryConnection()) {
      writer.setAutoCommit(false);
      product.setAutoCommit(false);
      new Pipeline().addFence(source, IntStream.of(0)).execute(writer);
      new Pipeline()
          .addCommand("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
          .addCommand("SELECT 'fixes the snapshot'")
          .execute(product);
      crashAt(Event.ACTIVATED, List.of(0), 1);
      FutureTask<?> cleanup =
          new FutureTask<>(() -> runUnchecked(() -> createMover().resumeMoves(false)), true);
      Thread.ofPlatform().start(cleanup);
      await().during(Duration.ofMillis(500)).until(() -> !cleanup.isDone());
      assertThatThrownBy(
              () ->
                  new Pipeline().addCommand("INSERT INTO domains VALUES ('b.', 0)").execute(writer))
          .matches(SqlErrors::isPartitionMoved);
      writer.rollback();
      cleanup.get();
      assertThatThrownBy(() -> updateSettings(product))
          .isInstanceOfSatisfying(
              SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo("40001"));
    }
    try (Connection product = source.getPrimaryConnection()) {
      assertThatThrownBy(() -> updateSettings(product)).hasMessageContaining("but on shard 1");
    }
    assertThat(queryTexts(source, "SELECT get_zone_shard(%d)".formatted(getZoneId(0))))
        .containsExactly("1");
  }

  @Test
  void hidesTheRowsOfAShardThatDoesNotOwnThem() throws Exception {
    openShards(createUrl(), createUrl());
    Shard source = node.getShards().getFirst();
    Shard target = node.getShards().getLast();
    insertZone(source, getZoneId(0));
    executeSql(source, "INSERT INTO detached_generations VALUES (1::bigint << 41, 0, 'retired')");
    crashAt(Event.DRAINED, List.of(0), 1);
    assertHidden(target);
    assertThat(new ZoneQueries(node).listZones(null, 0, 10)).hasSize(1);
    assertThatThrownBy(() -> createMover(Event.SWITCHED, this::crash).resumeMoves(false))
        .isInstanceOf(Crash.class);
    assertThat(new ZoneQueries(node).findZone(getZoneId(0))).isPresent();
    assertThat(new ZoneQueries(node).listZones(null, 0, 10)).hasSize(1);
    assertHidden(source);
    assertThat(new GenerationCleaner(target, Duration.ofDays(1)).cleanBatch()).isOne();
  }

  private static void assertHidden(Shard shard) throws Exception {
    assertThat(queryTexts(shard, "SELECT name FROM domains")).hasSize(1);
    assertThat(new GenerationCleaner(shard, Duration.ofDays(1)).cleanBatch()).isZero();
    SnapshotSource snapshots = new SnapshotSource("test", 1, Duration.ofMinutes(1));
    try (PostgresSnapshot snapshot = snapshots.openOnPrimary(shard)) {
      assertThat(snapshot.listDomains("", 10, Partitions.ALL)).isEmpty();
      assertThat(snapshot.listZoneIds(0, 10)).isEmpty();
      DnsName domain =
          IntStream.iterate(0, i -> i + 1)
              .mapToObj(i -> DnsName.parse(i + ".test"))
              .filter(name -> Partitions.getPartition(name) == 0)
              .findFirst()
              .orElseThrow();
      assertThatThrownBy(() -> snapshot.readDomain(domain)).matches(SqlErrors::isPartitionMoved);
    }
    try (Connection product = shard.getPrimaryConnection()) {
      assertThatThrownBy(() -> updateSettings(product)).matches(SqlErrors::isPartitionMoved);
    }
  }

  @Test
  void replacesTheCollidingGenerationIdsOfFormat1() throws Exception {
    List<String> shardUrls = new ArrayList<>();
    for (int shard = 0; shard < 2; shard++) {
      TestPostgres server = TestPostgres.getShared();
      String name = server.createDatabase();
      shardUrls.add(TestPostgres.formatUrl(name, server));
      try (Connection connection = server.connect(name)) {
        PGSimpleDataSource source = new PGSimpleDataSource();
        source.setUrl(connection.getMetaData().getURL());
        Flyway.configure()
            .dataSource(source)
            .placeholderReplacement(false)
            .target("4")
            .load()
            .migrate();
        new Pipeline()
            .addCommand(
                """
                INSERT INTO shard_identity VALUES (true, 1, md5('')::uuid, <shard>, 2);
                INSERT INTO zones (id, domain, account, status, generation, version)
                  VALUES (<id>, '<id>.', 'a', 'active', -1, 1);
                INSERT INTO name_segments VALUES (-1, 1, false, false, false, '', '<shard>');
                INSERT INTO rrsets VALUES (-1, 1, <shard>, '', ''), (2, 1, 7, '', '');
                INSERT INTO detached_generations VALUES (2, <id>, 'retired')
                """
                    .replace("<shard>", String.valueOf(shard))
                    .replace("<id>", String.valueOf(getZoneId(shard))))
            .execute(connection);
      }
    }
    try (ZoneDatabase incomplete = ZoneDatabase.open(shardUrls.subList(0, 1))) {
      assertThatThrownBy(incomplete::migrateSchema).hasMessageContaining("as shard 0 of 2");
    }
    openShards(shardUrls.toArray(String[]::new));
    Shard source = node.getShard(0);
    crashAt(Event.DRAINED, List.of(0), 1);
    executeSql(source, "UPDATE rrsets SET ttl = 5 WHERE generation = -1");
    createMover().resumeMoves(false);

    Shard target = node.getShards().getLast();
    assertThat(
            queryTexts(
                target,
                """
                SELECT concat_ws(' ', id & 255, sign(generation), ttl, encode(names, 'escape'))
                FROM zones JOIN rrsets USING (generation) JOIN name_segments USING (generation)"""))
        .containsExactlyInAnyOrder("0 -1 5 0", "1 -1 1 1");
    assertThat(
            queryTexts(
                target,
                "SELECT zone_id & 255 FROM detached_generations JOIN rrsets USING (generation)"))
        .containsExactlyInAnyOrder("0", "1");
    assertThat(queryTexts(source, "SELECT ttl FROM rrsets UNION SELECT 0 FROM name_segments"))
        .isEmpty();
  }

  @Test
  void continuesAnImportOnTheTarget() throws Exception {
    openShards(createUrl(), createUrl());
    GenerationLoader loader = GenerationLoader.createGeneration(node, getZoneId(0), false);
    RRset rrset = new RRset(1, 60, List.of(Bytes.wrap(new byte[4])));
    for (int shard : List.of(1, 0, 1)) {
      DnsName name = DnsName.parse("name-%d.test".formatted(loader.getRRsetCount()));
      createMover().movePartitions(List.of(0), shard);
      loader.addName(new NameRecords(name.key(), List.of(rrset)));
      loader.finishLoad();
    }
    String sql = "SELECT state FROM rrsets JOIN detached_generations USING (generation)";
    assertThat(queryTexts(node.getShards().getLast(), sql)).hasSize(3).containsOnly("importing");
  }

  @Test
  void movesAnImportJobInEachState() throws Exception {
    openShards(createUrl(), createUrl());
    insertZone(node.getShard(0), getZoneId(0));
    ImportJobStore jobs = new ImportJobStore(node);
    StagingStore staging = new StagingStore(node);
    RequestId requestId = new RequestId(UUID.randomUUID(), 0);
    ImportJob job =
        requireNonNull(jobs.startJob(getZoneId(0), requestId, null).orElseThrow().job());

    createMover().movePartitions(List.of(0), 1);
    long generation = jobs.createGeneration(job, 1, true).orElseThrow();
    createMover().movePartitions(List.of(0), 0);
    assertThat(jobs.markLoaded(job, 1, generation, true, "{}")).isTrue();
    createMover().movePartitions(List.of(0), 1);

    assertThat(staging.listJobs(node.getShards().getFirst())).isEmpty();
    StagingStore.StagingJob listed = staging.listJobs(node.getShards().getLast()).getFirst();
    assertThat(listed.generation()).isEqualTo(generation);
    assertThat(staging.markStaged(listed)).isTrue();
    assertThat(jobs.findJob(job.zoneId(), job.id()).orElseThrow().isStaged()).isTrue();
    assertThat(jobs.findPlan(job)).contains("{}");
  }

  @Test
  void acceptsTheLatestMapOnASourceRestoredFromBeforeTheMove() throws Exception {
    TestPostgres server = TestPostgres.getShared();
    String sourceName = server.createDatabase();
    String targetUrl = createUrl();
    try (ZoneDatabase original =
        ZoneDatabase.open(List.of(TestPostgres.formatUrl(sourceName, server), targetUrl))) {
      original.migrateSchema();
      insertZone(original.getShard(0), getZoneId(0));
      executeSql(
          original.getShard(0), "INSERT INTO rrsets SELECT generation, 1, 1, '', '' FROM zones");
    }
    server.execute("CREATE DATABASE %s_backup TEMPLATE %1$s".formatted(sourceName));
    openShards(TestPostgres.formatUrl(sourceName, server), targetUrl);
    createMover().movePartitions(List.of(0), 1);
    executeSql(node.getShards().getLast(), "DELETE FROM rrsets");

    openShards(TestPostgres.formatUrl(sourceName + "_backup", server), targetUrl);
    assertThat(node.getShard(0).getIndex()).isOne();
    assertThat(PartitionMover.listOutdatedShards(node)).containsExactly(0);
    assertThatThrownBy(() -> createMover().movePartitions(List.of(0), 0))
        .hasMessageContaining("outdated");
    PartitionMover.acceptMergedMap(operator);
    createMover().movePartitions(List.of(0), 0);
    assertThat(
            queryTexts(
                node.getShards().getFirst(),
                "SELECT 'zone' FROM zones UNION ALL SELECT 'rrset' FROM rrsets"))
        .containsExactly("zone");
  }

  @Test
  void redirectsProductsFromASourceThatWentBackUntilTheTargetGoesBackToo() throws Exception {
    List<String> copyUrls = putSourceBackToBeforeAMove();
    Shard source = node.getShards().getFirst();
    String shardQuery = "SELECT get_zone_shard(%d)".formatted(getZoneId(0));

    new FormerSourceFence(node, source).updateFences();
    // This node has read no other shard yet.
    new FormerSourceFence(operator, operator.getShards().getFirst()).updateFences();

    try (Connection product = source.getPrimaryConnection()) {
      assertThatThrownBy(() -> updateSettings(product)).matches(SqlErrors::isPartitionMoved);
      assertThat(queryTexts(source, shardQuery)).containsExactly("1");

      openShards(copyUrls.toArray(String[]::new));
      new FormerSourceFence(node, node.getShard(0)).updateFences();
      updateSettings(product);
      assertThat(queryTexts(source, shardQuery)).containsExactly("0");
    }
  }

  @Test
  void acceptsProductsOnAFencedSourceOnceThePartitionHasReturned() throws Exception {
    putSourceBackToBeforeAMove();
    Shard source = node.getShards().getFirst();
    new FormerSourceFence(node, source).updateFences();

    PartitionMover.acceptMergedMap(operator);
    createMover().movePartitions(List.of(0), 0);

    try (Connection product = source.getPrimaryConnection()) {
      updateSettings(product);
    }
    assertThat(queryTexts(source, "SELECT kind FROM changes")).containsExactly("update_settings");
  }

  @Test
  @KnownBug("operator-20")
  void refusesProductsOnASourceThatWentBackBeforeAnyNodeHasReadIt() throws Exception {
    putSourceBackToBeforeAMove();
    try (Connection product = node.getShards().getFirst().getPrimaryConnection()) {
      assertThatThrownBy(() -> updateSettings(product)).matches(SqlErrors::isPartitionMoved);
    }
  }

  @Test
  void refreshesAMovedSecondaryZoneOnlyOnItsNewShard() throws Exception {
    RefreshQueue queue = moveSecondaryZone();
    assertThat(queue.claimDue(operator.getShards().getFirst(), 10))
        .noneMatch(RefreshQueue.Claim::isOwned);
    assertThat(queue.claimDue(operator.getShards().getLast(), 10))
        .singleElement()
        .matches(RefreshQueue.Claim::isOwned);
  }

  @Test
  void keepsTheExpiryTimerOfAMovedSecondaryZone() throws Exception {
    assertThat(
            moveSecondaryZone()
                .claimDue(operator.getShards().getLast(), 10)
                .getFirst()
                .timeToExpiry())
        .isNotNull();
  }

  private RefreshQueue moveSecondaryZone() throws Exception {
    openShards(createUrl(), createUrl());
    insertZone(node.getShard(0), getZoneId(0));
    executeSql(
        node.getShard(0),
        """
        UPDATE zones SET settings = '{"transfer_primaries": [{"address": "primary.invalid:53"}]}';
        UPDATE zone_refreshes SET expires_at = now() + interval '1 hour'""");
    createMover().movePartitions(List.of(0), 1);
    operator.loadPartitionMap();
    return new RefreshQueue(operator);
  }

  /** Moves a zone to shard 1. Returns the URLs of both shards' copies from before that move. */
  private List<String> putSourceBackToBeforeAMove() throws Exception {
    TestPostgres server = TestPostgres.getShared();
    openShards(createUrl(), createUrl());
    insertZone(node.getShard(0), getZoneId(0));
    node.close();
    operator.close();
    for (Shard shard : node.getShards()) {
      server.execute(
          "CREATE DATABASE %s_backup TEMPLATE %1$s".formatted(shard.getUrl().databaseName()));
    }
    List<String> copyUrls = urls.stream().map(url -> url + "_backup").toList();
    openShards(urls.toArray(String[]::new));
    createMover().movePartitions(List.of(0), 1);
    openShards(copyUrls.getFirst(), urls.getLast());
    return copyUrls;
  }

  @Test
  void expiresMovedChangesBeforeTheTargetsNewerOnes() throws Exception {
    openShards(createUrl(), createUrl());
    String insert =
        """
        INSERT INTO changes (domain, version, history_token, previous_token, zone_id, kind, created_at)
        VALUES ('%s', 1, 1, 0, %d, 'edit_records', now() - interval '%d hours')""";
    Shard target = node.getShard(1);
    executeSql(target, insert.formatted("own.", 1, 0));
    executeSql(node.getShard(0), insert.formatted("recent.", 0, 2));
    executeSql(node.getShard(0), insert.formatted("old.", 0, 25));
    createMover().movePartitions(List.of(0), 1);

    try (OutboxSession outbox = new OutboxSession(target)) {
      outbox.expireChanges(0, TransactionSet.EMPTY, Duration.ofHours(24));
      assertThat(queryTexts(target, "SELECT domain FROM changes")).hasSize(3);

      outbox.expireChanges(0, outbox.readSnapshot(), Duration.ofHours(24));
      assertThat(queryTexts(target, "SELECT domain FROM changes"))
          .containsExactlyInAnyOrder("own.", "recent.");

      outbox.expireChanges(0, outbox.readSnapshot(), Duration.ofHours(1));
      assertThat(queryTexts(target, "SELECT domain FROM changes")).containsExactly("own.");
    }
    assertThat(queryTexts(target, "SELECT transaction_id FROM copied_transactions")).isEmpty();
  }

  @Test
  void givesNoPartitionToATargetThatWentBackIntoTheMove() throws Exception {
    String copyUrl = copyTargetDuringMove();
    createMover().resumeMoves(false);

    openShards(urls.getFirst(), copyUrl);
    assertThatThrownBy(() -> PartitionMover.acceptMergedMap(operator))
        .hasMessageContaining("shards abort");
    assertThat(PartitionMover.listOutdatedShards(operator)).containsExactly(1);
    createMover().resumeMoves(true);
    PartitionMover.acceptMergedMap(operator);

    assertThat(queryTexts(node.getShards().getLast(), "SELECT name FROM domains")).isEmpty();
  }

  @Test
  void copiesAgainAfterTheTargetHasLostSteps() throws Exception {
    String copyUrl = copyTargetDuringMove();
    assertThatThrownBy(() -> createMover(Event.DRAINED, this::crash).resumeMoves(false))
        .isInstanceOf(Crash.class);

    openShards(urls.getFirst(), copyUrl);

    createMover().resumeMoves(false);
    assertThat(new ZoneQueries(node).findZone(getZoneId(0))).isPresent();
  }

  /**
   * Interrupts a move between a domain's row and its zone's. Returns the URL of a copy of the
   * target.
   */
  private String copyTargetDuringMove() throws Exception {
    TestPostgres server = TestPostgres.getShared();
    String targetName = server.createDatabase();
    openShards(createUrl(), TestPostgres.formatUrl(targetName, server));
    insertZone(node.getShard(0), getZoneId(0));
    crashAfterFirstSegmentStep();
    node.close();
    operator.close();
    server.execute("CREATE DATABASE %s_backup TEMPLATE %1$s".formatted(targetName));
    openShards(urls.toArray(String[]::new));
    return TestPostgres.formatUrl(targetName + "_backup", server);
  }

  @Test
  void returnsThePartitionsToASourceThatHasTheirOnlyCopy() throws Exception {
    String copyUrl = copyTargetDuringMove();
    assertThatThrownBy(() -> createMover(Event.SWITCHED, this::crash).resumeMoves(false))
        .isInstanceOf(Crash.class);
    openShards(urls.getFirst(), copyUrl);

    createMover().resumeMoves(true);

    assertThat(new ZoneQueries(node).findZone(getZoneId(0))).isPresent();
    assertThat(PartitionMover.listMoves(node)).isEmpty();
  }

  @Test
  void movesFromASourceWhoseEpochsAreOutdated() throws Exception {
    openShards(createUrl(), createUrl());
    insertZone(node.getShard(0), getZoneId(0));
    executeSql(node.getShard(1), "UPDATE partition_map SET epochs[1] = 2");

    createMover().movePartitions(List.of(0), 1);

    assertThat(new ZoneQueries(node).findZone(getZoneId(0))).isPresent();
  }

  @Test
  void movesBesideRepeatableReadWritersOfOtherPartitions() throws Exception {
    openShards(createUrl(), createUrl());
    insertZone(node.getShard(0), getZoneId(0));
    try (Connection product = node.getShard(0).getPrimaryConnection()) {
      product.setAutoCommit(false);
      product.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
      updateSettings(product);

      MoveListener listener = (_, _, detail) -> assertThat(detail).doesNotContain("lock timeout");
      crashAt(Event.SWITCHED, List.of(1), 0);
      new PartitionMover(operator, listener, BYTES_PER_SECOND).resumeMoves(false);

      assertThat(new ZoneQueries(node).listZones(null, 0, 10)).hasSize(1);
    }
  }

  @Test
  void takesOverFromAMoverThatStalledWithinACopy() throws Exception {
    openShards(createUrl(), createUrl());
    crashAt(Event.COPIED_ROWS, List.of(0), 1);
    Connection stalled = node.getShard(1).getPrimaryConnection();
    new Pipeline()
        .addCommand("BEGIN")
        .addCommand("SET application_name = 'sablewire-move'")
        .addCommand("SELECT FROM partition_move FOR UPDATE")
        .execute(stalled);
    stalled.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY accounts FROM STDIN");

    await()
        .atMost(Duration.ofSeconds(30))
        .until(() -> StalledSessions.terminateSessions(node.getShard(1)) > 0);

    createMover().resumeMoves(false);
    assertThat(PartitionMover.listMoves(node)).isEmpty();
  }

  @Test
  void expiresNoChangeOfASwitchedPartitionOnTheSource() throws Exception {
    openShards(createUrl(), createUrl());
    Shard source = node.getShard(0);
    insertZone(source, getZoneId(0));
    try (Connection product = source.getPrimaryConnection()) {
      updateSettings(product);
    }
    crashAt(Event.SWITCHED, List.of(0), 1);

    try (OutboxSession outbox = new OutboxSession(source)) {
      outbox.expireChanges(0, outbox.readSnapshot(), Duration.ZERO);
    }

    assertThat(queryTexts(source, "SELECT domain FROM changes")).hasSize(1);
  }

  @Test
  void expiresNoSignedUpdateOfASwitchedPartitionOnTheSource() throws Exception {
    openShards(createUrl(), createUrl());
    Shard source = node.getShard(0);
    executeSql(
        source,
        "INSERT INTO signed_updates VALUES (gen_random_uuid(), 1, 0), (gen_random_uuid(), 1, 2)");
    crashAt(Event.SWITCHED, List.of(0), 1);

    try (OutboxSession outbox = new OutboxSession(source)) {
      assertThat(outbox.expireSignedUpdates()).isEqualTo(1);
    }
  }

  @Test
  void switchesAlthoughEachLastStepTakesOverTwoSeconds() throws Exception {
    openShards(createUrl(), createUrl());
    MirroredLoad load = closeLater(new MirroredLoad(node));
    executeSql(
        node.getShard(0),
        """
        CREATE FUNCTION delay_last_step() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          PERFORM pg_sleep(CASE current_setting('lock_timeout') WHEN '500ms' THEN 2.1 ELSE 0.03 END);
          RETURN NULL;
        END $$;
        CREATE TRIGGER delay AFTER UPDATE OF step_count ON partition_move
          EXECUTE FUNCTION delay_last_step()""");
    AtomicInteger retryCount = new AtomicInteger();
    MoveListener listener =
        (_, _, detail) -> {
          if (detail.contains("The last changes took")) {
            assertThat(retryCount.incrementAndGet()).isLessThan(5);
          }
        };

    new PartitionMover(operator, listener, BYTES_PER_SECOND).movePartitions(List.of(0, 2), 1);

    load.assertShardsEqualMirror();
  }

  @Test
  void keepsNoRowOfACommitThatTheSourceLostWithTheLastStep() throws Exception {
    TestPostgres server = closeLater(TestPostgres.startPrimary());
    openShards(TestPostgres.formatUrl(server.createDatabase(), server), createUrl());
    insertZone(node.getShard(0), getZoneId(0));
    crashAt(Event.DRAINED, List.of(0), 1);
    executeSql(node.getShard(1), "INSERT INTO domains VALUES ('lost.', 0)");
    server.crash();
    server.start();

    openShards(urls.toArray(String[]::new));
    createMover().resumeMoves(false);

    assertThat(queryTexts(node.getShard(1), "SELECT name FROM domains")).containsExactly("a.");
  }

  @Test
  void abortsAMoveOnlyAfterItsExpiry() throws Exception {
    openShards(createUrl(), createUrl());
    crashAt(Event.COPIED_ROWS, List.of(0), 1);
    new AbandonedMoveCleaner(node).abortAbandonedMoves();
    assertThat(PartitionMover.listMoves(node)).hasSize(1);
    executeSql(
        node.getShard(0), "UPDATE partition_move SET updated_at = now() - interval '2 hours'");
    new AbandonedMoveCleaner(node).abortAbandonedMoves();
    assertThat(PartitionMover.listMoves(node)).isEmpty();
    assertThat(node.getPartitionMap().getVersion()).isZero();
  }

  @Test
  void abortsNoMoveBecauseOfAWrongClock() throws Exception {
    openShards(TestPostgres.createUrlWithTestClock(), createUrl());
    // This node's clock is two hours ahead of the source's.
    executeSql(node.getShard(0), "UPDATE test_clock.state SET skew = '-2 hours'");
    crashAt(Event.COPIED_ROWS, List.of(0), 1);
    new AbandonedMoveCleaner(node).abortAbandonedMoves();
    assertThat(PartitionMover.listMoves(node)).hasSize(1);

    executeSql(node.getShard(0), "UPDATE test_clock.state SET skew = '0'");
    new AbandonedMoveCleaner(node).abortAbandonedMoves();
    assertThat(PartitionMover.listMoves(node)).hasSize(1);
  }

  @Test
  void stopsCapturingAnAbandonedMoveWhoseTargetIsDown() throws Exception {
    TestPostgres target = closeLater(TestPostgres.startPrimary());
    openShards(createUrl(), TestPostgres.formatUrl(target.createDatabase(), target));
    crashAt(Event.COPIED_ROWS, List.of(0), 1);
    Shard source = node.getShard(0);
    executeSql(source, "UPDATE partition_move SET updated_at = now() - interval '2 hours'");
    target.crash();

    Thread.ofPlatform()
        .daemon()
        .start(
            new FutureTask<>(
                () -> runUnchecked(new AbandonedMoveCleaner(node)::abortAbandonedMoves), true));

    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () ->
                queryTexts(source, "SELECT tgname FROM pg_trigger WHERE tgname ~ '^capture'")
                    .isEmpty());
    target.start();
    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptions()
        .until(() -> PartitionMover.listMoves(node).isEmpty());
  }

  @Test
  void releasesATableThatAStalledMoverAlters() throws Exception {
    openShards(createUrl(), createUrl());
    Shard source = node.getShard(0);
    try (Connection mover = TestPostgres.getShared().connect(source.getUrl().databaseName())) {
      MovedTable changes = MovedTable.readTables(mover).getFirst();
      new Pipeline().addCommand("BEGIN").execute(mover);
      ChangeCapture.createTriggers(mover, changes, List.of(0), Duration.ofSeconds(10));

      executeSql(source, "SET LOCAL lock_timeout = '30s'; DELETE FROM " + changes.name());

      assertThat(mover.isValid(0)).isFalse();
    }
  }

  @Test
  void listsEveryRestoredDomainAcrossAMove() throws Exception {
    openShards(createUrl(), createUrl());
    executeSql(
        node.getShard(0),
        "INSERT INTO domains SELECT n || '.', 0 FROM generate_series(1, 3000) AS n");
    ZoneDatabase restore = closeLater(ZoneDatabase.open(urls));
    DomainVersionScan scan = new DomainVersionScan(restore, List.of(0));
    Set<DnsName> domains = new HashSet<>(scan.readNextPage().keySet());
    assertThat(domains).hasSizeLessThan(3000);

    createMover().movePartitions(List.of(0), 1);

    domains.addAll(restore.runWithRerouting(scan::readNextPage).keySet());
    assertThat(domains).hasSize(3000);
  }

  @Test
  void copiesNoChangeOfATableLongBeforeItsScan() throws Exception {
    openShards(createUrl(), createUrl());
    crashAt(Event.CAPTURING, List.of(0), 1);
    executeSql(
        node.getShard(0), "INSERT INTO rrsets VALUES (%d, 1, 60, '', '')".formatted(getZoneId(0)));
    Shard target = node.getShard(1);

    assertThatThrownBy(() -> createMover(Event.COPIED_ROWS, this::crash).resumeMoves(false))
        .isInstanceOf(Crash.class);
    assertThat(queryTexts(target, "SELECT ttl FROM rrsets")).isEmpty();

    createMover().resumeMoves(false);
    assertThat(queryTexts(target, "SELECT ttl FROM rrsets")).containsExactly("60");
  }

  @Test
  void deletesARowOfTheNextTableThatAnInterruptedStepCopied() throws Exception {
    openShards(createUrl(), createUrl());
    Shard source = node.getShard(0);
    insertZone(source, getZoneId(0));
    executeSql(
        source, "INSERT INTO name_segments SELECT -id, 1, false, false, false, '', '' FROM zones");
    crashAfterFirstSegmentStep();
    assertThat(queryTexts(node.getShard(1), "SELECT 1 FROM name_segments")).hasSize(1);
    List<String> tables;
    try (Connection connection = source.getPrimaryConnection()) {
      tables = MovedTable.readTables(connection).stream().map(MovedTable::name).toList();
    }
    // As if only the target had committed that step.
    executeSql(
        source,
        """
        UPDATE partition_move SET cursor_table = '%s', cursor_page = 0, step_count = step_count - 1;
        DELETE FROM name_segments"""
            .formatted(tables.get(tables.indexOf("name_segments") - 1)));

    createMover().resumeMoves(false);

    assertThat(queryTexts(node.getShard(1), "SELECT 1 FROM name_segments")).isEmpty();
  }

  @Test
  void scansMorePagesInEachStepWhileWritersChangeManyRows() throws Exception {
    openShards(createUrl(), createUrl());
    Shard source = node.getShard(0);
    // 19 MB, which is as many steps without writers.
    executeSql(
        source,
        "INSERT INTO rrsets SELECT %d, i, 60, '', repeat('x', 1900)::bytea FROM generate_series(1, 10000) AS i"
            .formatted(getZoneId(0)));
    AtomicInteger stepCount = new AtomicInteger();
    MoveListener listener =
        (_, event, detail) -> {
          if (event == Event.COPIED_ROWS && detail.startsWith("rrsets")) {
            stepCount.incrementAndGet();
            runUnchecked(() -> executeSql(source, "UPDATE rrsets SET ttl = 5 WHERE type <= 2500"));
          }
        };

    new PartitionMover(operator, listener, BYTES_PER_SECOND).movePartitions(List.of(0), 1);

    assertThat(stepCount).hasValueLessThan(12);
    assertThat(
            queryTexts(node.getShard(1), "SELECT ttl || ' ' || count(*) FROM rrsets GROUP BY ttl"))
        .containsExactlyInAnyOrder("5 2500", "60 7500");
  }

  @Test
  @KnownBug("K17")
  void needsNoFurtherStepsForRetainedChanges() throws Exception {
    openShards(createUrl(), createUrl());
    executeSql(
        node.getShard(0),
        """
        INSERT INTO changes (domain, version, history_token, previous_token, zone_id, kind, request_id)
        SELECT 'a.', n, n, n - 1, 256, 'edit_records', gen_random_uuid() FROM generate_series(1, 50000) AS n""");
    AtomicInteger stepCount = new AtomicInteger();
    MoveListener listener =
        (_, event, detail) -> {
          if (event == Event.COPIED_ROWS && detail.startsWith("changes")) {
            stepCount.incrementAndGet();
          }
        };

    new PartitionMover(operator, listener, BYTES_PER_SECOND).movePartitions(List.of(0), 1);

    assertThat(stepCount).hasValueLessThan(2);
  }

  @Test
  void keepsTheLastRowsOfASourceThatWentBackIntoAnOlderSwitchedMove() throws Exception {
    TestPostgres server = TestPostgres.getShared();
    String sourceName = server.createDatabase();
    openShards(TestPostgres.formatUrl(sourceName, server), createUrl());
    insertZone(node.getShard(0), getZoneId(0));
    executeSql(node.getShard(0), "INSERT INTO domains VALUES ('stays-moved.', 2)");
    crashAt(Event.SWITCHED, List.of(0, 2), 1);
    node.close();
    operator.close();
    server.execute("CREATE DATABASE %s_backup TEMPLATE %1$s".formatted(sourceName));
    openShards(urls.toArray(String[]::new));
    createMover().resumeMoves(false);
    createMover().movePartitions(List.of(0), 0);

    openShards(TestPostgres.formatUrl(sourceName + "_backup", server), urls.getLast());
    createMover().resumeMoves(true);
    PartitionMover.acceptMergedMap(operator);

    assertThat(new ZoneQueries(node).findZone(getZoneId(0))).isPresent();
    assertThat(queryTexts(node.getShards().getFirst(), "SELECT name FROM domains"))
        .containsExactly("a.");
  }

  private static void insertZone(Shard shard, long zoneId) throws SQLException {
    executeSql(
        shard,
        """
        INSERT INTO domains VALUES ('a.', %d & 255);
        INSERT INTO zones (id, domain, account, status, generation, version)
          VALUES (%1$d, 'a.', 'a', 'active', %1$d, 1)"""
            .formatted(zoneId));
  }

  private static void updateSettings(Connection product) throws SQLException {
    new Pipeline()
        .addCommand("SELECT update_zone_settings(?, '{\"min_ttl\": 5}')", getZoneId(0))
        .execute(product);
  }

  private void crashAt(Event event, List<Integer> partitions, int targetShard) {
    assertThatThrownBy(
            () -> createMover(event, this::crash).movePartitions(partitions, targetShard))
        .isInstanceOf(Crash.class);
  }

  private void crashAfterFirstSegmentStep() {
    MoveListener listener =
        (_, event, detail) -> {
          if (event == Event.COPIED_ROWS && detail.startsWith("name_segments")) {
            crash();
          }
        };
    assertThatThrownBy(
            () ->
                new PartitionMover(operator, listener, BYTES_PER_SECOND)
                    .movePartitions(List.of(0), 1))
        .isInstanceOf(Crash.class);
  }

  private void crash() {
    throw new Crash();
  }

  private PartitionMover createMover() {
    return createMover(Event.FINISHED, () -> {});
  }

  /** Runs {@code action} at the first {@code trigger}. */
  private PartitionMover createMover(Event trigger, Executable action) {
    AtomicBoolean hasRun = new AtomicBoolean();
    MoveListener listener =
        (_, event, _) -> {
          if (event == trigger && !hasRun.getAndSet(true)) {
            runUnchecked(action);
          }
        };
    return new PartitionMover(operator, listener, BYTES_PER_SECOND);
  }

  private static void runUnchecked(Executable action) {
    try {
      action.execute();
    } catch (Throwable e) {
      throw e instanceof RuntimeException error ? error : new IllegalStateException(e);
    }
  }

  private void openShards(String... shardUrls) throws InterruptedException {
    urls = List.of(shardUrls);
    node = closeLater(ZoneDatabase.open(urls));
    node.migrateSchema();
    operator = closeLater(ZoneDatabase.open(urls));
  }

  private static String createUrl() throws Exception {
    TestPostgres server = TestPostgres.getShared();
    return TestPostgres.formatUrl(server.createDatabase(), server);
  }

  private <T extends AutoCloseable> T closeLater(T resource) {
    resources.add(resource);
    return resource;
  }
}
