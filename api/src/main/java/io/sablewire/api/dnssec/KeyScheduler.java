package io.sablewire.api.dnssec;

import com.google.common.base.Stopwatch;
import com.google.common.base.Throwables;
import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.RateLimiter;
import io.sablewire.api.status.ChangeStatus;
import io.sablewire.api.status.StatusReader;
import io.sablewire.api.write.WriteRequest;
import io.sablewire.api.write.ZoneTarget;
import io.sablewire.api.write.ZoneWriter;
import io.sablewire.core.dnssec.KeyCommand;
import io.sablewire.core.dnssec.KeySet;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.store.BuildState;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.dnssec.KeyStepQueue;
import io.sablewire.zonedb.query.ZoneQueries;
import io.sablewire.zonedb.query.ZoneRow;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves zones through their rollovers and switch-offs. Every step is an ordinary write that is void
 * if the keys have changed since they were read, so any number of API nodes may run this.
 */
public final class KeyScheduler {
  private static final Logger LOG = LoggerFactory.getLogger(KeyScheduler.class);
  private static final int MAX_CLAIM_COUNT = 16;
  private static final Duration MAX_POLL_INTERVAL = Duration.ofSeconds(5);
  private static final Duration SYNC_TIMEOUT = Duration.ofSeconds(2);

  private final ZoneWriter writer;
  private final ZoneQueries zones;
  private final StatusReader statusReader;
  private final ParentReader parents;
  private final DnssecOptions options;
  private final RateLimiter logLimiter = RateLimiter.create(1);

  public KeyScheduler(
      ZoneWriter writer, ZoneQueries zones, StatusReader statusReader, DnssecOptions options) {
    this.writer = writer;
    this.zones = zones;
    this.statusReader = statusReader;
    this.options = options;
    parents = new ParentReader(zones, options.resolverAddress);
  }

  /** Checks the due zones of {@code shard} until the thread is interrupted. */
  public void runChecks(Shard shard) throws InterruptedException {
    KeyStepQueue queue = new KeyStepQueue(shard);
    int claimCount = 0;
    while (true) {
      if (claimCount < MAX_CLAIM_COUNT) {
        Thread.sleep(Comparators.min(options.checkInterval, MAX_POLL_INTERVAL));
      }
      claimCount = 0;
      try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
        for (KeyStepQueue.Claim claim : queue.claimDue(MAX_CLAIM_COUNT, options.checkInterval)) {
          executor.execute(() -> tryCheckZone(claim));
          claimCount++;
        }
      } catch (SQLException e) {
        LOG.warn("Cannot read the DNSSEC steps of shard={}: {}", shard.getIndex(), e.toString());
      }
    }
  }

  private void tryCheckZone(KeyStepQueue.Claim claim) {
    try {
      checkZone(claim);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } catch (SQLException | IOException | RuntimeException e) {
      if (logLimiter.tryAcquire()) {
        LOG.warn(
            "Cannot advance the DNSSEC keys of zoneId={}; retrying after {}: {}",
            claim.zoneId(),
            options.checkInterval,
            Throwables.getRootCause(e).toString());
      }
    }
  }

  private void checkZone(KeyStepQueue.Claim claim)
      throws SQLException, IOException, InterruptedException {
    Stopwatch sinceClaim = Stopwatch.createStarted();
    ZoneRow row = zones.findZone(claim.zoneId()).filter(found -> !found.isDeleted()).orElse(null);
    KeySet keys = row == null ? null : KeySet.find(row.zone().settings());
    if (row == null || keys == null || keys.equals(keys.advance())) {
      return;
    }
    DnsName domain = row.zone().domain();
    Instant dueAt = keys.dueAt();
    if (keys.state().awaitsParent()) {
      if (parents.provesDs(domain, keys)) {
        replaceKeys(row, keys, keys.advance());
      }
    } else if (keys.reliesOnParent() && isContradicted(keys, domain)) {
      replaceKeys(row, keys, keys.awaitParentAgain());
    } else if (dueAt == null) {
      if (isServedEverywhere(row)) {
        Instant now = claim.claimedAt().plus(sinceClaim.elapsed());
        replaceKeys(row, keys, keys.withDueAt(now.plus(options.getWait(keys.state()))));
      }
    } else if (!claim.claimedAt().isBefore(dueAt)) {
      replaceKeys(row, keys, keys.advance());
    }
  }

  private boolean isContradicted(KeySet keys, DnsName domain) throws SQLException, IOException {
    Optional<List<Bytes>> dsRdata = parents.readDs(domain);
    return dsRdata.isPresent() && !keys.isSatisfiedBy(domain, dsRdata.get());
  }

  /** A node that is cut off from the tree may still answer queries, with the earlier keys. */
  private boolean isServedEverywhere(ZoneRow row) throws SQLException, InterruptedException {
    ChangeStatus status =
        statusReader.awaitChange(row, row.zoneVersion(), SYNC_TIMEOUT, () -> false);
    return status.status() == BuildState.IN_SYNC && status.edgesUnreachable() == 0;
  }

  private void replaceKeys(ZoneRow row, KeySet expected, @Nullable KeySet next) {
    writer
        .submit(
            new WriteRequest.UpdateZone(
                new ZoneTarget(row.zone().id(), null),
                null,
                new KeyCommand.Replace(expected, next).toPatch()))
        .join();
  }
}
