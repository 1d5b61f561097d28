package io.sablewire.api;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.sablewire.api.auth.Authenticator;
import io.sablewire.api.http.ApiServer;
import io.sablewire.api.overload.OverloadPolicy;
import io.sablewire.api.routes.RRsetRoutes;
import io.sablewire.api.write.RollbackWriter;
import io.sablewire.runtime.Token;
import io.sablewire.runtime.TokenHash;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.query.AccountStore;
import io.sablewire.zonedb.query.ZoneQueries;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpResponseExpectation;
import io.vertx.core.http.HttpServerOptions;
import java.net.InetAddress;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends edits to a private loopback listener whose transactions are rolled back, so that a new node
 * has compiled its write path and opened its database connections before a client waits for it. See
 * journal/recovery.md.
 */
record WarmUp(Vertx vertx, ZoneDatabase database, Duration timeout) {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
  private static final String HOST = InetAddress.getLoopbackAddress().getHostAddress();
  static final int MAX_ROUND_COUNT = 250;

  /** A new cluster should start quickly, and this passes the JIT's first threshold. */
  static final int NEW_CLUSTER_ROUND_COUNT = 75;

  /** Loads the classes and opens the connections. */
  static final int OUTAGE_ROUND_COUNT = 5;

  private static final int EDITS_PER_ROUND = 4;

  /**
   * Returns the number of completed rounds. While {@code isOutage}, the clients of existing zones
   * wait for this node, so each round would only prolong their wait.
   */
  int runRounds(BooleanSupplier isOutage) {
    Stopwatch stopwatch = Stopwatch.createStarted();
    ZoneQueries zones = new ZoneQueries(database);
    Token token = Token.generate();
    // Clients open many connections to a new node, so accepting them is warmed up too.
    HttpClient client = vertx.createHttpClient(new HttpClientOptions().setKeepAlive(false));
    int roundCount = 0;
    try {
      int roundLimit =
          zones.listZones(null, 0, 1).isEmpty()
              ? NEW_CLUSTER_ROUND_COUNT
              : isOutage.getAsBoolean() ? OUTAGE_ROUND_COUNT : MAX_ROUND_COUNT;
      try (ApiServer server = startServer(token, zones)) {
        for (;
            roundCount < roundLimit && stopwatch.elapsed().compareTo(timeout) < 0;
            roundCount++) {
          Future.all(
                  Stream.generate(() -> sendEdit(client, server.getPort(), token))
                      .limit(EDITS_PER_ROUND)
                      .toList())
              .await(timeout.toMillis(), TimeUnit.MILLISECONDS);
        }
      }
    } catch (Exception e) { // await rethrows any checked exception.
      LOG.info("Ending the warm-up: {}", e.toString());
    } finally {
      client.close();
    }
    LOG.info("Warmed up with round_count={} in {}", roundCount, stopwatch);
    return roundCount;
  }

  private ApiServer startServer(Token token, ZoneQueries zones) {
    return new ApiServer(
        vertx,
        new HttpServerOptions().setHost(HOST).setPort(0),
        new PrometheusRegistry(),
        new OverloadPolicy(Ticker.systemTicker(), new PrometheusRegistry()),
        new Authenticator(TokenHash.compute(token.value()), new AccountStore(database)),
        List.of(new RRsetRoutes(new RollbackWriter(database), zones)));
  }

  /** A random domain shares no lock with any other write, and may be on any shard. */
  private static Future<?> sendEdit(HttpClient client, int port, Token token) {
    String body =
        """
        {"rrsets": [
          {"name": "a.%1$s.invalid", "type": "A", "ttl": 60, "records": ["192.0.2.1"]},
          {"name": "b.%1$s.invalid", "type": "TXT", "ttl": 60, "records": ["text"]}]}
        """
            .formatted(UUID.randomUUID());
    return client
        .request(HttpMethod.PATCH, port, HOST, "/v1/zones/0/rrsets")
        .compose(
            request ->
                request
                    .putHeader("Authorization", token.toBearerHeader())
                    .send(body)
                    .expecting(HttpResponseExpectation.SC_OK)
                    .compose(HttpClientResponse::body));
  }
}
