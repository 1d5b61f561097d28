package io.sablewire.api.outbox;

import static io.sablewire.api.write.WriteFixture.createEdit;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.sablewire.api.outbox.OutboxReconciler.Delays;
import io.sablewire.api.outbox.OutboxReconciler.Session;
import io.sablewire.api.write.WriteFixture;
import io.sablewire.changelog.LogOffsets;
import io.sablewire.core.build.StoreReader;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.model.Zone;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.LogHead;
import io.sablewire.runtime.KafkaTopics;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.TestPostgres;
import io.sablewire.zonedb.outbox.OutboxSession;
import io.sablewire.zonedb.outbox.TransactionSet;
import java.sql.Connection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Runs single passes on a real database, against a scripted store and log. */
class OutboxReconcilerTest {
  private static final Duration NEVER = Duration.ofDays(1);

  private final Map<DnsName, DomainVersion> appliedVersions = new HashMap<>();
  private final List<Change> republished = new ArrayList<>();
  private long committedOffset;
  private long endOffset;
  private boolean isStoreAvailable = true;
  private WriteFixture fixture;
  private Zone zone;

  @BeforeEach
  void openFixture() throws Exception {
    fixture = new WriteFixture(TestPostgres.openDatabase(1));
    zone = fixture.createZone("outbox.test");
    applyChanges(fixture.events);
  }

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  @Test
  void republishesOnlyTheLastUnappliedChangeOfADomain() throws Exception {
    applyChanges(List.of(fixture.execute(createEdit(zone, "applied", 1)).change()));
    Zone other = fixture.createZone("other.test");
    Change last = fixture.execute(createEdit(other, "lost", 1)).change();
    try (Session session = createReconciler(NEVER, NEVER).openSession()) {
      runPasses(session);
    }
    assertThat(republished).containsExactly(last);
  }

  @Test
  void republishesAChangeBelowTheVersionOfAForkedEdge() throws Exception {
    Change lost = fixture.execute(createEdit(zone, "lost", 1)).change();
    appliedVersions.put(zone.domain(), new DomainVersion(5, 123));
    try (Session session = createReconciler(NEVER, NEVER).openSession()) {
      runPasses(session);
    }
    assertThat(republished).containsExactly(lost);
  }

  @Test
  void findsAChangeThatCommitsAfterLaterOnesWereScanned() throws Exception {
    try (Session session = createReconciler(NEVER, Duration.ZERO).openSession();
        Connection product = fixture.database.getShard(0).getPrimaryConnection()) {
      product.setAutoCommit(false);
      new Pipeline().addCommand("SELECT update_zone_settings(?, '{}')", zone.id()).execute(product);
      Zone later = fixture.createZone("later.test");
      runPasses(session);
      assertThat(republished).extracting(Change::domain).containsExactly(later.domain());

      product.commit();
      runPasses(session);
      assertThat(republished)
          .extracting(Change::domain)
          .containsExactly(later.domain(), zone.domain());
    }
  }

  @Test
  void storesTheLogHeadWithoutLockingTheLeaseDuringAScan() throws Exception {
    LogHead head = new LogHead(1, 2, -3);
    try (OutboxSession frozen = new OutboxSession(fixture.database.getShard(0));
        Connection other = fixture.database.getShard(0).getPrimaryConnection()) {
      frozen.scanChanges(
          TransactionSet.EMPTY,
          frozen.readSnapshot(),
          _ -> {
            frozen.advanceLogHead(head);
            String sql = "SELECT FROM outbox_cursor FOR UPDATE SKIP LOCKED";
            assertThat(Pipeline.queryRows(other, sql, _ -> true)).hasSize(1);
            return List.of();
          });
      frozen.advanceLogHead(new LogHead(1, 1, 0));

      assertThat(frozen.readLogHead()).isEqualTo(head);
    }
  }

  @Test
  void resumesAfterAStoreFailureAndPagesALargeTransaction() throws Exception {
    insertChanges(2500);
    OutboxReconciler reconciler = createReconciler(NEVER, NEVER);
    isStoreAvailable = false;
    try (Session session = reconciler.openSession()) {
      assertThatThrownBy(() -> runPasses(session)).hasMessage("store unavailable");
    }
    isStoreAvailable = true;
    try (Session session = reconciler.openSession()) {
      runUntil(session, () -> republished.size() >= 2500);
    }
    assertThat(republished).hasSize(2500).doesNotHaveDuplicates();
  }

  @Test
  void publishesNothingForABuilderThatIsBehindUntilItPassesTheOffset() throws Exception {
    insertChanges(300);
    endOffset = 1000;
    try (Session session = createReconciler(NEVER, NEVER).openSession()) {
      runPasses(session);
      assertThat(republished).isEmpty();
      assertThat(countRows("outbox_backlog")).isEqualTo(300);

      for (int i = 2; i <= 300; i++) {
        appliedVersions.put(DnsName.parse("d" + i + ".test"), new DomainVersion(1, 1));
      }
      committedOffset = endOffset;
      runUntil(session, () -> countRows("outbox_backlog") == 1);
      assertThat(republished).extracting(Change::domain).containsExactly(DnsName.parse("d1.test"));
    }
  }

  @Test
  void limitsOverdueEventsWhileTheBuilderIsBehind() throws Exception {
    insertChanges(300);
    endOffset = 1000;
    try (Session session = createReconciler(Duration.ZERO, NEVER).openSession()) {
      session.runPass(false);
      session.runPass(false);
    }
    assertThat(republished).hasSize(OutboxReconciler.OVERDUE_EVENTS_PER_PASS);
  }

  @Test
  void repeatsALostEventAndExpiresChangesOnlyOnceTheyAreApplied() throws Exception {
    fixture.createZone("applied.test");
    applyChanges(fixture.events);
    fixture.execute(createEdit(zone, "lost", 1));
    try (Session session = createReconciler(Duration.ZERO, Duration.ZERO).openSession()) {
      runUntil(session, () -> republished.size() >= 2);
      assertThat(fixture.queryTexts(zone, "SELECT domain FROM changes"))
          .containsExactly("outbox.test.", "outbox.test.");

      applyChanges(republished);
      fixture.queryTexts(zone, "UPDATE outbox_backlog SET retry_at = now()");
      runUntil(session, () -> countRows("changes") + countRows("outbox_backlog") == 0);
    }
  }

  @Test
  void takesOverAnExpiredLeaseAndRescansACursorFromAnotherServer() throws Exception {
    fixture.queryTexts(
        zone,
        "UPDATE outbox_cursor SET next_transaction_id = 1e15, lease_owner = 'other',"
            + " lease_expires_at = now() + interval '59 seconds'");
    Change lost = fixture.execute(createEdit(zone, "lost", 1)).change();
    try (Session session = createReconciler(NEVER, NEVER).openSession()) {
      runPasses(session);
      assertThat(republished).isEmpty();
      fixture.queryTexts(zone, "UPDATE outbox_cursor SET lease_expires_at = now()");
      runPasses(session);
    }
    assertThat(republished).containsExactly(lost);
  }

  @Test
  void takesALiveLeaseOnlyAsThePreferredNode() throws Exception {
    try (OutboxSession session = new OutboxSession(fixture.database.getShard(0))) {
      Duration duration = Duration.ofSeconds(50);
      assertThat(session.acquireLease("first", duration, false)).isPresent();
      assertThat(session.acquireLease("preferred", duration, false)).isEmpty();
      assertThat(session.acquireLease("preferred", duration, true)).isPresent();
      assertThat(session.acquireLease("first", duration, false)).isEmpty();
    }
  }

  private static void runPasses(Session session) throws Exception {
    for (int i = 0; i < 3; i++) {
      session.runPass(false);
    }
  }

  private static void runUntil(Session session, Callable<Boolean> condition) {
    await()
        .atMost(Duration.ofMinutes(1))
        .pollInSameThread()
        .until(
            () -> {
              session.runPass(false);
              return condition.call();
            });
  }

  private void insertChanges(int domainCount) throws Exception {
    fixture.queryTexts(
        zone,
        "INSERT INTO changes (domain, version, history_token, previous_token, zone_id, kind)"
            + " SELECT 'd' || i || '.test.', 1, 1, 0, i, 'rebuild' FROM generate_series(1, ?) AS i",
        domainCount);
  }

  private int countRows(String table) throws Exception {
    return Integer.parseInt(fixture.queryTexts(zone, "SELECT count(*) FROM " + table).getFirst());
  }

  private void applyChanges(Iterable<Change> changes) {
    changes.forEach(change -> appliedVersions.put(change.domain(), change.version()));
  }

  private OutboxReconciler createReconciler(Duration overdueDelay, Duration retention) {
    int partitionCount = KafkaTopics.CHANGE_PARTITION_COUNT;
    return new OutboxReconciler(
        fixture.database.getShard(0),
        this::readStore,
        UnaryOperator.identity(),
        changes -> {
          republished.addAll(changes);
          return List.of();
        },
        () ->
            new LogOffsets(
                Collections.nCopies(partitionCount, committedOffset),
                Collections.nCopies(partitionCount, endOffset)),
        new OutboxMetrics(new PrometheusRegistry()),
        new Delays(overdueDelay, retention));
  }

  private StoreReader.Result readStore(StoreReader.Query query) {
    if (!isStoreAvailable) {
      throw new IllegalStateException("store unavailable");
    }
    assertThat(query.domains()).hasSizeLessThanOrEqualTo(OutboxSession.PAGE_SIZE);
    List<DomainState> states = new ArrayList<>();
    for (DnsName domain : query.domains()) {
      DomainVersion version = appliedVersions.getOrDefault(domain, DomainVersion.INITIAL);
      states.add(DomainState.create(domain, version, 0, 0, List.of()));
    }
    return new StoreReader.Result(0, states, Map.of(), List.of());
  }
}
