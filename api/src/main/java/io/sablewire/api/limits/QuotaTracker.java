package io.sablewire.api.limits;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.sablewire.api.auth.CredentialCheck;
import io.sablewire.api.write.WriteException;
import io.sablewire.api.write.WriteRequest;
import io.sablewire.api.write.WriteResult;
import io.sablewire.api.write.ZoneWriter;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.query.AccountPolicy;
import io.sablewire.zonedb.query.Credential;
import io.sablewire.zonedb.usage.Usage;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Keeps this node's estimates of the usage of the accounts that are writing. A transaction reads
 * its own shard's usage along with its locks ({@link QuotaCheck}); the other shards are polled.
 * Thread-safe. See journal/account-usage.md.
 */
public final class QuotaTracker implements AutoCloseable {
  /**
   * With less than this to spare, an account is near its quota and each transaction reads usage.
   */
  private static final Usage NEAR_MARGIN = new Usage(100_000, 1_000_000);

  /** How old a reading may be for an account that is not near a quota. */
  static final long MAX_READING_AGE_NANOS = Duration.ofSeconds(4).toNanos();

  private static final Duration IDLE_EXPIRY = Duration.ofSeconds(20);
  private static final int MAX_ACCOUNT_COUNT = 100_000;

  private final LoadingCache<String, AccountUsage> accounts =
      Caffeine.newBuilder()
          .maximumSize(MAX_ACCOUNT_COUNT)
          .expireAfterAccess(IDLE_EXPIRY)
          .build(AccountUsage::new);
  private final List<UsagePoller> pollers = new CopyOnWriteArrayList<>();
  private final List<Thread> threads = new CopyOnWriteArrayList<>();

  public void addShard(Shard shard) {
    UsagePoller poller = new UsagePoller(shard, () -> listDueAccounts(shard));
    pollers.add(poller);
    Runnable loop =
        () -> {
          try {
            poller.runPolling();
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          }
        };
    threads.add(Thread.ofPlatform().daemon().name("usage-" + shard.getIndex()).start(loop));
  }

  private List<AccountUsage> listDueAccounts(Shard shard) {
    if (pollers.size() == 1) {
      return List.of();
    }
    // Early, so that transactions find a reading that is recent enough.
    long oldestNanos = System.nanoTime() - MAX_READING_AGE_NANOS * 3 / 4;
    return accounts.asMap().values().stream()
        .filter(usage -> usage.isNearQuota || !usage.hasReadingSince(shard.getIndex(), oldestNanos))
        .toList();
  }

  /**
   * Passes {@code request} to {@code writer}. With several shards, all are read first for an
   * account that has been idle, and for a large step toward a quota. A refusal is confirmed with
   * new readings, because an estimate can count growth twice and lacks recent deletions.
   */
  public CompletableFuture<WriteResult> submitWrite(WriteRequest request, ZoneWriter writer) {
    AccountUsage usage = findUsage(request);
    if (usage == null) {
      return writer.submit(request);
    }
    boolean readsFirst = pollers.size() > 1 && needsNewReadings(request, usage);
    CompletableFuture<WriteResult> reply = new CompletableFuture<>();
    var _ =
        (readsFirst ? submitAfterRead(request, usage, writer) : writer.submit(request))
            .exceptionallyCompose(
                failure ->
                    unwrapFailure(failure) instanceof WriteException refusal
                            && refusal.getReason() == WriteException.Reason.QUOTA_EXCEEDED
                        ? submitAfterRead(request, usage, writer)
                        : CompletableFuture.failedFuture(failure))
            .whenComplete(
                (result, failure) -> {
                  if (failure == null) {
                    reply.complete(result);
                  } else {
                    reply.completeExceptionally(unwrapFailure(failure));
                  }
                });
    return reply;
  }

  private static boolean needsNewReadings(WriteRequest request, AccountUsage usage) {
    // An account that comes near its quota, as when that is lowered, has not been polled closely.
    boolean isPolledClosely = usage.isNearQuota && !(request instanceof WriteRequest.CreateZone);
    return (isNearQuota(request, usage) && !isPolledClosely)
        || !usage.isLoaded
        || request.replacesGeneration();
  }

  /** The callers of a {@link ZoneWriter} expect its exceptions without a wrapper. */
  private static Throwable unwrapFailure(Throwable failure) {
    return failure instanceof CompletionException && failure.getCause() != null
        ? failure.getCause()
        : failure;
  }

  private CompletableFuture<WriteResult> submitAfterRead(
      WriteRequest request, AccountUsage usage, ZoneWriter writer) {
    return CompletableFuture.allOf(
            pollers.stream()
                .map(poller -> poller.requestRead(usage))
                .toArray(CompletableFuture<?>[]::new))
        .thenCompose(
            _ -> {
              usage.isLoaded = true;
              return writer.submit(request);
            });
  }

  /** Returns null if no quota can apply: to the operator, or to an account without one. */
  @Nullable AccountUsage findUsage(WriteRequest request) {
    CredentialCheck check = request.guard().credential();
    if (check.findCredential() == null) {
      // Resolves the token of a forwarded write if it is cached.
      var _ = check.getState();
    }
    Credential credential = check.findCredential();
    if (credential != null) {
      return credential.policy().hasQuota() ? accounts.get(credential.account()) : null;
    }
    // The token of a forwarded write, whose lookup is running.
    return check.tokenHash() == null ? null : accounts.get(request.getFlow().account());
  }

  static boolean isNearQuota(WriteRequest request, AccountUsage usage) {
    Credential credential = request.guard().credential().findCredential();
    if (credential == null) {
      return true;
    }
    AccountPolicy policy = credential.policy();
    Usage padded = usage.estimateUsage().add(NEAR_MARGIN);
    if (request instanceof WriteRequest.CreateZone) {
      return policy.maxZones() != null && padded.zoneCount() > policy.maxZones();
    }
    usage.isNearQuota = policy.maxRecords() != null && padded.recordCount() > policy.maxRecords();
    return usage.isNearQuota;
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
  }
}
