package io.sablewire.api.auth;

import io.sablewire.runtime.Backoff;
import io.sablewire.runtime.Node;
import io.sablewire.runtime.Token;
import io.sablewire.zonedb.SqlErrors;
import io.sablewire.zonedb.query.AccountStore;
import java.sql.SQLException;
import java.time.Duration;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The token with which other API nodes and builders authenticate to this node. Thread-safe. */
public final class ApiToken implements Supplier<Token> {
  private static final Logger LOG = LoggerFactory.getLogger(ApiToken.class);
  private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(10);

  private volatile Token token;

  private ApiToken(Token token) {
    this.token = token;
  }

  /** Waits for the token, and then follows it: a shard 0 that replaces a lost one has another. */
  public static ApiToken startRefresh(Node node, AccountStore accounts)
      throws InterruptedException {
    ApiToken latest = new ApiToken(awaitToken(accounts));
    node.startThread(
        "api-token",
        () -> {
          while (true) {
            Thread.sleep(REFRESH_INTERVAL);
            latest.token = awaitToken(accounts);
          }
        });
    return latest;
  }

  @Override
  public Token get() {
    return token;
  }

  private static Token awaitToken(AccountStore accounts) throws InterruptedException {
    Backoff backoff = new Backoff(Duration.ofMillis(100), Duration.ofSeconds(1));
    while (true) {
      try {
        return new Token(accounts.readApiToken());
      } catch (SQLException e) {
        if (!SqlErrors.isTransient(e)) {
          LOG.warn("Cannot read the API nodes' token; retrying: {}", e.toString());
        }
        backoff.sleep();
      }
    }
  }
}
