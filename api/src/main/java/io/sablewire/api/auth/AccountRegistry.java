package io.sablewire.api.auth;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.sablewire.api.http.BlockingExecutor;
import io.sablewire.zonedb.query.AccountStore;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Creates accounts on first use. Cache entries expire, because shard 0 may lose its data. */
public final class AccountRegistry {
  private static final int MAX_CACHE_ENTRIES = 100_000;
  private static final int MAX_CONCURRENT_CREATIONS = 4096;

  private final AccountStore store;
  private final BlockingExecutor executor =
      new BlockingExecutor("account creation", MAX_CONCURRENT_CREATIONS);
  private final AsyncCache<String, Boolean> knownAccounts =
      Caffeine.newBuilder()
          .maximumSize(MAX_CACHE_ENTRIES)
          .expireAfterWrite(Duration.ofMinutes(1))
          .buildAsync();

  public AccountRegistry(AccountStore store) {
    this.store = store;
  }

  /** Completes once the account {@code name} exists. Does not block. */
  public CompletableFuture<?> ensureAccount(String name) {
    return knownAccounts.get(name, (_, _) -> executor.submit(() -> store.createAccount(name)));
  }
}
