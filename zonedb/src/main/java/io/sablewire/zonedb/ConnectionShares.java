package io.sablewire.zonedb;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTransientConnectionException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/** Limits one account to half of each connection pool of a server. Thread-safe. */
public final class ConnectionShares {
  private static final ScopedValue<String> ACCOUNT = ScopedValue.newInstance();

  /** The account held its whole share of a pool for as long as the caller waited. */
  public static final class ExhaustedException extends SQLTransientConnectionException {
    private ExhaustedException(Share share) {
      super(
          "account=%s holds its share of pool=%s"
              .formatted(share.account(), share.profile().name()),
          "08001");
    }
  }

  private record Share(String account, SessionProfile profile) {}

  private final Duration timeout;
  // An open connection keeps its semaphore reachable.
  private final LoadingCache<Share, Semaphore> permitsByShare =
      CacheBuilder.newBuilder()
          .weakValues()
          .build(
              CacheLoader.from(
                  share -> new Semaphore(Math.max(1, share.profile().maxConnections() / 2), true)));

  ConnectionShares(Duration timeout) {
    this.timeout = timeout;
  }

  /**
   * Charges the connections that {@code task} borrows on this thread to a non-null {@code account}.
   */
  public static <T, X extends Throwable> T callAsAccount(
      @Nullable String account, ScopedValue.CallableOp<T, X> task) throws X {
    return account == null ? task.call() : ScopedValue.where(ACCOUNT, account).call(task);
  }

  Connection borrowConnection(SessionProfile profile, DataSource pool) throws SQLException {
    if (!ACCOUNT.isBound()) {
      return pool.getConnection();
    }
    Share share = new Share(ACCOUNT.get(), profile);
    Semaphore permits = permitsByShare.getUnchecked(share);
    if (!Uninterruptibles.tryAcquireUninterruptibly(permits, timeout)) {
      throw new ExhaustedException(share);
    }
    try {
      return releaseOnClose(pool.getConnection(), permits);
    } catch (SQLException | RuntimeException e) {
      permits.release();
      throw e;
    }
  }

  private static Connection releaseOnClose(Connection connection, Semaphore permits) {
    AtomicBoolean isReleased = new AtomicBoolean();
    return Reflection.newProxy(
        Connection.class,
        (_, method, arguments) -> {
          try {
            return ConfirmingProxy.invokeMethod(connection, method, arguments);
          } finally {
            if (method.getName().equals("close") && !isReleased.getAndSet(true)) {
              permits.release();
            }
          }
        });
  }
}
