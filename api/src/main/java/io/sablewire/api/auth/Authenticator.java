package io.sablewire.api.auth;

import com.github.benmanes.caffeine.cache.AsyncLoadingCache;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Ticker;
import io.sablewire.api.http.ApiException;
import io.sablewire.api.http.BlockingExecutor;
import io.sablewire.api.limits.RequestRateLimiter;
import io.sablewire.core.model.Bytes;
import io.sablewire.runtime.TokenHash;
import io.sablewire.zonedb.query.AccountStore;
import io.sablewire.zonedb.query.Credential;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Resolves credentials without blocking. A credential in use is reloaded in the background, so it
 * adds no latency, and a revoked one stops working on every node within {@link #MAX_CACHE_AGE}.
 */
public final class Authenticator {
  private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(1);
  private static final Duration MAX_CACHE_AGE = Duration.ofSeconds(5);

  /** Leaves a write's transaction the rest of {@link #MAX_CACHE_AGE}. */
  private static final Duration MAX_AGE_FOR_COMMIT = Duration.ofSeconds(3);

  private static final int MAX_CACHE_ENTRIES = 100_000;
  private static final int MAX_CONCURRENT_LOADS = 4096;

  private interface Loader<K> {
    Optional<Credential> loadCredential(K key) throws SQLException;
  }

  /** A result is as old as the start of its query, because the reply may have been delayed. */
  private record Lookup(long startNanos, Optional<Credential> credential) {
    Optional<Credential> findUnexpired() {
      return credential.filter(found -> !found.scope().isExpired());
    }
  }

  private final RequestRateLimiter rateLimiter = new RequestRateLimiter(Ticker.systemTicker());
  private final Cache<String, Boolean> patchedAccounts =
      Caffeine.newBuilder().maximumSize(MAX_CACHE_ENTRIES).expireAfterWrite(MAX_CACHE_AGE).build();
  private final TokenHash operatorTokenHash;
  private final AsyncLoadingCache<Bytes, Lookup> tokensByHash;
  private final AsyncLoadingCache<String, Lookup> tsigKeysByName;

  /** Creates an authenticator that accepts only the operator token. */
  public Authenticator(TokenHash operatorTokenHash, AccountStore accounts) {
    this(operatorTokenHash, accounts, _ -> true);
  }

  /** Creates an authenticator. {@code isRevoked} may block. */
  public Authenticator(
      TokenHash operatorTokenHash, AccountStore accounts, Predicate<Credential> isRevoked) {
    this.operatorTokenHash = operatorTokenHash;
    tokensByHash =
        createCache("token lookup", hash -> accounts.findToken(hash).filter(isRevoked.negate()));
    tsigKeysByName =
        createCache(
            "TSIG key lookup", name -> accounts.findTsigKey(name).filter(isRevoked.negate()));
  }

  public CompletableFuture<Optional<Principal>> authenticateToken(String token) {
    if (operatorTokenHash.matches(token)) {
      return CompletableFuture.completedFuture(Optional.of(Principal.OPERATOR));
    }
    if (!token.startsWith(Secrets.TOKEN_PREFIX)) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    Bytes hash = Secrets.hashToken(token);
    return tokensByHash
        .get(hash)
        .thenApply(
            lookup ->
                lookup
                    .findUnexpired()
                    .map(
                        found ->
                            new Principal(
                                found.account(),
                                found.scope(),
                                createCheck(hash, tokensByHash, hash, found))));
  }

  /** Answers 403 if the credential's account is suspended, and 429 if it is over its rate. */
  public void admitRequest(CredentialCheck check) {
    Credential credential = check.findCredential();
    if (credential == null) {
      return;
    }
    if (credential.policy().isSuspended()) {
      throw new ApiException(403, "Account '%s' is suspended".formatted(credential.account()));
    }
    Long maxRate = credential.policy().maxRequestsPerSecond();
    if (maxRate != null && !rateLimiter.tryAdmitRequest(credential.account(), maxRate)) {
      throw new ApiException(
          429,
          "Account '%s' exceeds limits.requests_per_second=%d; retry later"
              .formatted(credential.account(), maxRate));
    }
  }

  public RequestRateLimiter getRateLimiter() {
    return rateLimiter;
  }

  public CredentialCheck createTokenCheck(Bytes tokenHash) {
    return createCheck(tokenHash, tokensByHash, tokenHash, null);
  }

  public CredentialCheck createTsigKeyCheck(Credential key) {
    return createCheck(null, tsigKeysByName, key.getKeyName(), key);
  }

  private static <K> CredentialCheck createCheck(
      @Nullable Bytes tokenHash,
      AsyncLoadingCache<K, Lookup> cache,
      K key,
      @Nullable Credential initial) {
    AtomicReference<@Nullable Credential> latest = new AtomicReference<>(initial);
    return new CredentialCheck(tokenHash, () -> getState(cache, key, latest), latest::get);
  }

  private static <K> CredentialCheck.State getState(
      AsyncLoadingCache<K, Lookup> cache, K key, AtomicReference<@Nullable Credential> latest) {
    CompletableFuture<Lookup> lookup = cache.get(key);
    if (lookup.state() != CompletableFuture.State.SUCCESS) {
      return CredentialCheck.State.UNKNOWN;
    }
    if (System.nanoTime() - lookup.resultNow().startNanos() > MAX_AGE_FOR_COMMIT.toNanos()) {
      var _ = cache.synchronous().refresh(key);
      return CredentialCheck.State.UNKNOWN;
    }
    // A key's name may pass to another key.
    Credential previous = latest.get();
    Credential credential =
        lookup
            .resultNow()
            .findUnexpired()
            .filter(found -> previous == null || found.id().equals(previous.id()))
            .orElse(null);
    if (credential == null) {
      return CredentialCheck.State.INVALID;
    }
    latest.set(credential);
    return credential.policy().isSuspended()
        ? CredentialCheck.State.SUSPENDED
        : CredentialCheck.State.VALID;
  }

  public CompletableFuture<Optional<Credential>> findTsigKey(String name) {
    return tsigKeysByName.get(name).thenApply(Lookup::credential);
  }

  /** Makes a revocation take effect on this node at once. */
  public void evictCredential(Credential credential) {
    tokensByHash.synchronous().invalidate(credential.secret());
    tsigKeysByName.synchronous().invalidate(credential.getKeyName());
  }

  /** Makes a change of the account's policy take effect on this node at once. */
  public void evictAccount(String account) {
    patchedAccounts.put(account, true);
    // A running lookup may be of this account, and may have read the earlier policy.
    Predicate<CompletableFuture<Lookup>> isAffected =
        lookup ->
            lookup.state() != CompletableFuture.State.SUCCESS
                || lookup
                    .resultNow()
                    .credential()
                    .filter(found -> found.account().equals(account))
                    .isPresent();
    tokensByHash.asMap().values().removeIf(isAffected);
    tsigKeysByName.asMap().values().removeIf(isAffected);
  }

  /** Returns whether other nodes may lack a change that this one has made to the policy. */
  public boolean isRecentlyPatched(CredentialCheck check) {
    Credential credential = check.findCredential();
    return credential != null && patchedAccounts.getIfPresent(credential.account()) != null;
  }

  private static <K> AsyncLoadingCache<K, Lookup> createCache(String name, Loader<K> loader) {
    BlockingExecutor executor = new BlockingExecutor(name, MAX_CONCURRENT_LOADS);
    return Caffeine.newBuilder()
        .maximumSize(MAX_CACHE_ENTRIES)
        .refreshAfterWrite(REFRESH_INTERVAL)
        .expireAfterWrite(MAX_CACHE_AGE)
        .buildAsync(
            (K key, Executor _) ->
                executor.submit(() -> new Lookup(System.nanoTime(), loader.loadCredential(key))));
  }
}
