package io.sablewire.api.limits;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.usage.Usage;
import io.sablewire.zonedb.usage.UsageStore;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the usage of many accounts from one shard at a time, periodically and on request. */
final class UsagePoller {
  private static final Logger LOG = LoggerFactory.getLogger(UsagePoller.class);
  private static final long POLL_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(1);
  private static final int MAX_QUEUED_REQUESTS = 100_000;
  private static final int ACCOUNTS_PER_QUERY = 1000;

  private record Request(AccountUsage usage, CompletableFuture<Boolean> completion) {}

  private final Shard shard;
  private final Supplier<List<AccountUsage>> dueAccounts;
  private final BlockingQueue<Request> requests = new LinkedBlockingQueue<>(MAX_QUEUED_REQUESTS);

  UsagePoller(Shard shard, Supplier<List<AccountUsage>> dueAccounts) {
    this.shard = shard;
    this.dueAccounts = dueAccounts;
  }

  /** Completes after a read that starts later, or without one if the shard does not answer. */
  CompletableFuture<?> requestRead(AccountUsage usage) {
    Request request = new Request(usage, new CompletableFuture<>());
    return shard.isResponsive() && requests.offer(request)
        ? request
            .completion()
            .completeOnTimeout(false, REQUEST_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        : CompletableFuture.completedFuture(false);
  }

  /** Polls until the thread is interrupted. */
  void runPolling() throws InterruptedException {
    long nextPollNanos = System.nanoTime();
    while (true) {
      List<Request> batch = new ArrayList<>();
      Request first = requests.poll(nextPollNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
      if (first != null) {
        batch.add(first);
        requests.drainTo(batch);
      }
      Set<AccountUsage> accounts = new HashSet<>(Lists.transform(batch, Request::usage));
      if (System.nanoTime() - nextPollNanos >= 0) {
        accounts.addAll(dueAccounts.get());
        nextPollNanos = System.nanoTime() + POLL_INTERVAL_NANOS;
      }
      try {
        for (List<AccountUsage> page : Iterables.partition(accounts, ACCOUNTS_PER_QUERY)) {
          readUsage(page);
        }
      } catch (SQLException e) {
        LOG.warn("Cannot read the usage of shard={}: {}", shard.getIndex(), e.toString());
      }
      batch.forEach(request -> request.completion().complete(true));
    }
  }

  private void readUsage(List<AccountUsage> accounts) throws SQLException {
    long nowNanos = System.nanoTime();
    List<AccountUsage.ReadStart> starts =
        accounts.stream().map(usage -> usage.startRead(shard.getIndex(), nowNanos)).toList();
    Map<String, Usage> readings =
        UsageStore.readShardUsage(shard, Lists.transform(accounts, usage -> usage.account));
    for (int index = 0; index < accounts.size(); index++) {
      AccountUsage usage = accounts.get(index);
      usage.finishRead(
          shard.getIndex(), starts.get(index), readings.getOrDefault(usage.account, Usage.ZERO));
    }
  }
}
