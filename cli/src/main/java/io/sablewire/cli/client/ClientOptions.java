package io.sablewire.cli.client;

import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Timeouts, retries and resource limits of an {@link ApiClient}.
 *
 * @param attemptTimeout how long one attempt may wait for a connection, and then for reply bytes
 * @param retryTimeout no attempt starts later than this after the first, once there were two and
 *     each node had one; zero disables retries
 * @param retriesUnknownWrites whether a write is repeated after a 5xx reply or a lost connection.
 *     Reads, writes to zones, which carry an {@code Idempotency-Key}, and writes that were never
 *     sent are always repeated on another node.
 * @param retriesOverload whether a 429 reply is retried after its {@code Retry-After}
 * @param balancesRequests whether requests alternate among the nodes. Otherwise each starts at the
 *     node that answered last, so that a silent node costs its timeout only once.
 * @param connectionsPerNode the limit on concurrent HTTP/1.1 requests to one node; more requests
 *     queue. With HTTP/2 the node limits them, to 4,096 for each event loop.
 * @param caFile PEM certificates to trust for https URLs, or null for the JDK's trust store
 */
public record ClientOptions(
    Duration attemptTimeout,
    Duration retryTimeout,
    boolean retriesUnknownWrites,
    boolean retriesOverload,
    boolean balancesRequests,
    int eventLoopCount,
    int connectionsPerNode,
    @Nullable Path caFile) {

  /** Never lets a write take effect twice. */
  public static final ClientOptions DEFAULT =
      new ClientOptions(
          Duration.ofSeconds(60), Duration.ofSeconds(30), false, true, true, 1, 256, null);

  public ClientOptions withTimeouts(Duration attempt, Duration retry) {
    return new ClientOptions(
        attempt,
        retry,
        retriesUnknownWrites,
        retriesOverload,
        balancesRequests,
        eventLoopCount,
        connectionsPerNode,
        caFile);
  }

  public ClientOptions withRetries(boolean unknownWrites, boolean overload) {
    return new ClientOptions(
        attemptTimeout,
        retryTimeout,
        unknownWrites,
        overload,
        balancesRequests,
        eventLoopCount,
        connectionsPerNode,
        caFile);
  }

  public ClientOptions withConcurrency(int eventLoops, int connections) {
    return new ClientOptions(
        attemptTimeout,
        retryTimeout,
        retriesUnknownWrites,
        retriesOverload,
        balancesRequests,
        eventLoops,
        connections,
        caFile);
  }

  public ClientOptions withoutBalancing() {
    return new ClientOptions(
        attemptTimeout,
        retryTimeout,
        retriesUnknownWrites,
        retriesOverload,
        false,
        eventLoopCount,
        connectionsPerNode,
        caFile);
  }

  public ClientOptions withCaFile(@Nullable Path file) {
    return new ClientOptions(
        attemptTimeout,
        retryTimeout,
        retriesUnknownWrites,
        retriesOverload,
        balancesRequests,
        eventLoopCount,
        connectionsPerNode,
        file);
  }
}
