package io.sablewire.api.outbox;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Sets;
import io.sablewire.changelog.ChangePublisher;
import io.sablewire.changelog.EventCodec;
import io.sablewire.changelog.LogOffsets;
import io.sablewire.core.build.StoreReader;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.Partitions;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.LogHead;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.outbox.OutboxSession;
import io.sablewire.zonedb.outbox.OutboxSession.Entry;
import io.sablewire.zonedb.outbox.OutboxSession.LoggedEntry;
import io.sablewire.zonedb.outbox.TransactionSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Republishes the changes of one shard that the edge store has not applied, and expires old ones.
 *
 * <p>Each pass scans the transactions that had ended by the previous pass. Most are applied by
 * then; the other domains go to the backlog with the log's end offset. Once the builders have
 * committed that offset, a change that is still not applied was never in the log, and is published.
 * While they are behind it, only a few overdue events are published in each pass.
 */
public final class OutboxReconciler {
  static final int OVERDUE_EVENTS_PER_PASS = 50;

  private static final Logger LOG = LoggerFactory.getLogger(OutboxReconciler.class);
  private static final Duration PASS_INTERVAL = Duration.ofMillis(500);
  private static final Duration LEASE_DURATION = Duration.ofSeconds(2);
  private static final Duration SCAN_BUDGET = Duration.ofMillis(700);
  private static final Duration BACKLOG_BUDGET = Duration.ofMillis(200);
  private static final Duration EXPIRY_BUDGET = Duration.ofMillis(100);
  private static final int MAX_FAILURES_WITH_LEASE = 3;
  private static final int MAX_COUNTED_DOMAINS = 10_000;

  /**
   * The delays that the reconciler keeps.
   *
   * @param overdueDelay after this time an event is republished even if the builders are behind
   * @param retention how long applied changes are kept
   */
  public record Delays(Duration overdueDelay, Duration retention) {
    public Delays(Duration retention) {
      this(Duration.ofSeconds(3), retention);
    }
  }

  private final Shard shard;
  private final StoreReader store;
  private final UnaryOperator<LogHead> confirmHead;
  private final ChangePublisher publisher;
  private final LogOffsets.Reader offsetReader;
  private final OutboxMetrics metrics;
  private final Delays delays;
  private final String leaseOwner = UUID.randomUUID().toString();

  /** {@code confirmHead} is {@link io.sablewire.store.StoreClient#confirmHead} of {@code store}. */
  public OutboxReconciler(
      Shard shard,
      StoreReader store,
      UnaryOperator<LogHead> confirmHead,
      ChangePublisher publisher,
      LogOffsets.Reader offsetReader,
      OutboxMetrics metrics,
      Delays delays) {
    this.shard = shard;
    this.store = store;
    this.confirmHead = confirmHead;
    this.publisher = publisher;
    this.offsetReader = offsetReader;
    this.metrics = metrics;
    this.delays = delays;
  }

  /**
   * Runs passes until the thread is interrupted.
   *
   * @param isPreferred whether this node takes the lease from any other, which spreads the shards
   */
  public void run(BooleanSupplier isPreferred) throws InterruptedException {
    int failureCount = 0;
    while (true) {
      try (Session session = openSession()) {
        while (true) {
          Stopwatch pass = Stopwatch.createStarted();
          session.runPass(isPreferred.getAsBoolean() && failureCount == 0);
          failureCount = 0;
          Thread.sleep(PASS_INTERVAL.minus(pass.elapsed()));
        }
      } catch (SQLException | RuntimeException e) {
        LOG.warn("The outbox pass of shard={} failed: {}", shard.getIndex(), e.toString());
        // A node that keeps failing may be cut off, so it lets its lease pass to another.
        Thread.sleep(
            ++failureCount < MAX_FAILURES_WITH_LEASE
                ? PASS_INTERVAL
                : LEASE_DURATION.multipliedBy(2));
      }
    }
  }

  Session openSession() throws SQLException {
    return new Session(new OutboxSession(shard));
  }

  /** The state that is valid for as long as one database connection is. */
  final class Session implements AutoCloseable {
    private final OutboxSession outbox;
    private final String shardLabel = String.valueOf(shard.getIndex());
    private TransactionSet previouslyEnded = TransactionSet.EMPTY;
    private long expiryPosition;
    private boolean isHeadConfirmed;

    // Read at most once in each pass, and only if some change is not applied.
    private @Nullable LogOffsets offsets;

    private Session(OutboxSession outbox) {
      this.outbox = outbox;
    }

    void runPass(boolean preempts) throws SQLException, InterruptedException {
      offsets = null;
      TransactionSet scanned =
          outbox.acquireLease(leaseOwner, LEASE_DURATION, preempts).orElse(null);
      TransactionSet target = previouslyEnded;
      previouslyEnded = outbox.readSnapshot();
      if (scanned == null) {
        metrics.backlogDomains.labelValues(shardLabel).set(0);
        return;
      }
      if (!isHeadConfirmed && !outbox.readLogHead().equals(LogHead.NONE)) {
        // From now on this process reports lost records to the roots by itself.
        advanceLogHead();
      }
      isHeadConfirmed = true;
      if (scanned.nextId() > previouslyEnded.nextId()) {
        LOG.warn("The outbox cursor of shard={} is from another server; rescanning", shardLabel);
        scanned = TransactionSet.EMPTY;
      }
      Stopwatch stopwatch = Stopwatch.createStarted();
      while (!scanned.containsAll(target) && isWithin(stopwatch, SCAN_BUDGET)) {
        scanned = outbox.scanChanges(scanned, target, page -> addOffsets(findUnapplied(page), 0));
      }
      drainBacklog();
      // A session's first pass has an empty target, and so proves nothing.
      if (!target.equals(TransactionSet.EMPTY) && scanned.containsAll(target)) {
        metrics.lastPassTime.labelValues(shardLabel).set(System.currentTimeMillis() / 1e3);
      }
      stopwatch.reset().start();
      do {
        expiryPosition = outbox.expireChanges(expiryPosition, scanned, delays.retention());
      } while (expiryPosition != 0 && isWithin(stopwatch, EXPIRY_BUDGET));
      stopwatch.reset().start();
      int expiredCount;
      do {
        expiredCount = outbox.expireSignedUpdates();
      } while (expiredCount == OutboxSession.PAGE_SIZE && isWithin(stopwatch, EXPIRY_BUDGET));
    }

    private void drainBacklog() throws SQLException, InterruptedException {
      int domainCount = outbox.countBacklog(MAX_COUNTED_DOMAINS);
      metrics.backlogDomains.labelValues(shardLabel).set(domainCount);
      if (domainCount == 0) {
        return;
      }
      Stopwatch stopwatch = Stopwatch.createStarted();
      List<Entry> page;
      do {
        page = outbox.readPassedBacklog(getOffsets().committed());
        reconcileEntries(page);
      } while (!page.isEmpty() && isWithin(stopwatch, BACKLOG_BUDGET));
      reconcileEntries(outbox.readOverdueBacklog(delays.overdueDelay(), OVERDUE_EVENTS_PER_PASS));
    }

    /** Removes the applied entries and republishes the others. An entry outlives a lost event. */
    private void reconcileEntries(List<Entry> entries) throws SQLException, InterruptedException {
      if (entries.isEmpty()) {
        return;
      }
      List<Entry> unapplied = findUnapplied(entries);
      outbox.removeBacklog(
          List.copyOf(Sets.difference(Set.copyOf(entries), Set.copyOf(unapplied))));
      if (!unapplied.isEmpty()) {
        List<Change> changes = outbox.readChanges(unapplied, EventCodec.MAX_LIST_LENGTH);
        publisher.publishChanges(changes);
        metrics.republishedEvents.inc(changes.size());
        // The new events lie above this offset, so a builder that has stopped never passes it.
        outbox.postponeBacklog(addOffsets(unapplied, 1));
      }
    }

    private List<Entry> findUnapplied(List<Entry> entries) throws SQLException {
      List<DomainState> states =
          store
              .read(StoreReader.Query.ofDomains(0, entries.stream().map(Entry::domain).toList()))
              .states();
      advanceLogHead();
      Set<DnsName> unproven = outbox.findUnprovenDomains(states);
      metrics.checkedDomains.inc(entries.size());
      List<Entry> unapplied = new ArrayList<>();
      for (int i = 0; i < entries.size(); i++) {
        if (states.get(i).version().number() < entries.get(i).version()
            || unproven.contains(entries.get(i).domain())) {
          unapplied.add(entries.get(i));
        }
      }
      return unapplied;
    }

    /** Must precede the commit that treats a change as applied, so that its loss is detected. */
    private void advanceLogHead() throws SQLException {
      outbox.advanceLogHead(confirmHead.apply(outbox.readLogHead()));
    }

    /** Gives each entry the end offset of its partition plus {@code increment}. */
    private List<LoggedEntry> addOffsets(List<Entry> entries, int increment)
        throws InterruptedException {
      List<LoggedEntry> logged = new ArrayList<>(entries.size());
      for (Entry entry : entries) {
        int partition = Partitions.getIndex(entry.domain(), getOffsets().end().size());
        logged.add(
            new LoggedEntry(entry, partition, getOffsets().end().get(partition) + increment));
      }
      return logged;
    }

    private LogOffsets getOffsets() throws InterruptedException {
      if (offsets == null) {
        offsets = offsetReader.readOffsets();
      }
      return offsets;
    }

    @Override
    public void close() throws SQLException {
      outbox.close();
    }
  }

  private static boolean isWithin(Stopwatch stopwatch, Duration budget) {
    return stopwatch.elapsed().compareTo(budget) < 0;
  }
}
