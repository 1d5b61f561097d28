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
  private static final int MAX_CACHE_ENTRIES = 100_000;
  private static final int MAX_CONCURRENT_LOADS = 4096;

  private interface Loader<K> {
    Optional<Credential> loadCredential(K key) throws SQLException;
  }

  private final TokenHash operatorTokenHash;
  private final AsyncLoadingCache<Bytes, Optional<Credential>> tokensByHash;
  private final AsyncLoadingCache<String, Optional<Credential>> tsigKeysById;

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
    return tokensByHash
        .get(Secrets.hashToken(token))
        .thenApply(
            found ->
                found
                    .filter(credential -> !credential.scope().isExpired())
                    .map(credential -> new Principal(credential.account(), credential.scope())));
  }

  public CompletableFuture<Optional<Credential>> findTsigKey(String id) {
    return tsigKeysById.get(id);
  }

  /** Makes a revocation take effect on this node at once. */
  public void evictCredential(Credential credential) {
    tokensByHash.synchronous().invalidate(credential.secret());
    tsigKeysById.synchronous().invalidate(credential.id());
  }

  private static <K> AsyncLoadingCache<K, Optional<Credential>> createCache(
      String name, Loader<K> loader) {
    BlockingExecutor executor = new BlockingExecutor(name, MAX_CONCURRENT_LOADS);
    return Caffeine.newBuilder()
        .maximumSize(MAX_CACHE_ENTRIES)
        .refreshAfterWrite(REFRESH_INTERVAL)
        .expireAfterWrite(MAX_CACHE_AGE)
        .buildAsync((K key, Executor _) -> executor.submit(() -> loader.loadCredential(key)));
  }
}
