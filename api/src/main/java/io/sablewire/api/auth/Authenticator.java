package io.sablewire.api.auth;

import com.github.benmanes.caffeine.cache.AsyncLoadingCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.sablewire.api.http.BlockingExecutor;
import io.sablewire.core.model.Bytes;
import io.sablewire.runtime.TokenHash;
import io.sablewire.zonedb.query.AccountStore;
import io.sablewire.zonedb.query.Credential;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;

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

  private final TokenHash operatorTokenHash;
  private final AsyncLoadingCache<Bytes, Lookup> tokensByHash;
  private final AsyncLoadingCache<String, Lookup> tsigKeysById;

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
    tsigKeysById =
        createCache("TSIG key lookup", id -> accounts.findTsigKey(id).filter(isRevoked.negate()));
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
                            new Principal(found.account(), found.scope(), createTokenCheck(hash))));
  }

  public CredentialCheck createTokenCheck(Bytes tokenHash) {
    return new CredentialCheck(tokenHash, () -> getState(tokensByHash, tokenHash));
  }

  public CredentialCheck createTsigKeyCheck(String id) {
    return new CredentialCheck(null, () -> getState(tsigKeysById, id));
  }

  private static <K> CredentialCheck.State getState(AsyncLoadingCache<K, Lookup> cache, K key) {
    CompletableFuture<Lookup> lookup = cache.get(key);
    if (lookup.state() != CompletableFuture.State.SUCCESS) {
      return CredentialCheck.State.UNKNOWN;
    }
    if (System.nanoTime() - lookup.resultNow().startNanos() > MAX_AGE_FOR_COMMIT.toNanos()) {
      var _ = cache.synchronous().refresh(key);
      return CredentialCheck.State.UNKNOWN;
    }
    return lookup.resultNow().findUnexpired().isPresent()
        ? CredentialCheck.State.VALID
        : CredentialCheck.State.INVALID;
  }

  public CompletableFuture<Optional<Credential>> findTsigKey(String id) {
    return tsigKeysById.get(id).thenApply(Lookup::credential);
  }

  /** Makes a revocation take effect on this node at once. */
  public void evictCredential(Credential credential) {
    tokensByHash.synchronous().invalidate(credential.secret());
    tsigKeysById.synchronous().invalidate(credential.id());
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
