package io.sablewire.api.secondary;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.AsyncLoadingCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.sablewire.api.auth.CredentialCheck;
import io.sablewire.api.http.BlockingExecutor;
import io.sablewire.core.model.Bytes;
import io.sablewire.zonedb.query.AccountPolicy;
import io.sablewire.zonedb.query.AccountStore;
import io.sablewire.zonedb.query.Credential;
import io.sablewire.zonedb.query.TokenScope;
import io.sablewire.zonedb.query.TsigIdentity;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Lets a transfer write as its zone's account, so that quotas and suspension apply. Thread-safe.
 */
final class AccountChecks {
  private final AsyncLoadingCache<String, AccountPolicy> policies;

  AccountChecks(AccountStore accounts) {
    BlockingExecutor executor =
        new BlockingExecutor("account lookup", RefreshScheduler.MAX_RUNNING_COUNT);
    policies =
        Caffeine.newBuilder()
            .refreshAfterWrite(Duration.ofSeconds(1))
            .expireAfterWrite(Duration.ofSeconds(5))
            .buildAsync(
                (String account, Executor _) ->
                    executor.submit(
                        () -> accounts.findPolicy(account).orElse(AccountPolicy.UNLIMITED)));
  }

  /** Waits for the account's policy. The check then follows its changes without blocking. */
  CredentialCheck createCheck(String account) {
    AtomicReference<AccountPolicy> latest = new AtomicReference<>(policies.get(account).join());
    return new CredentialCheck(
        null,
        () -> {
          CompletableFuture<AccountPolicy> lookup = policies.get(account);
          if (lookup.state() != CompletableFuture.State.SUCCESS) {
            return CredentialCheck.State.UNKNOWN;
          }
          latest.set(lookup.resultNow());
          return lookup.resultNow().isSuspended()
              ? CredentialCheck.State.SUSPENDED
              : CredentialCheck.State.VALID;
        },
        () ->
            new Credential(
                "",
                account,
                Credential.Kind.TSIG_KEY,
                Bytes.EMPTY,
                "",
                Instant.EPOCH,
                TokenScope.UNLIMITED,
                requireNonNull(latest.get()),
                TsigIdentity.DEFAULT));
  }
}
