package io.sablewire.edge;

import com.google.common.base.Strings;
import com.google.common.primitives.Longs;
import io.sablewire.core.build.MissingImageException;
import io.sablewire.core.keys.DomainValue;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.InvalidInputException;
import io.sablewire.core.model.NameKey;
import io.sablewire.edge.replica.EdgeStore;
import io.sablewire.edge.replica.NotServingException;
import io.sablewire.edge.replica.ReplicaException;
import io.sablewire.edge.replica.ReplicaSnapshot;
import io.sablewire.runtime.Node;
import io.sablewire.runtime.Problems;
import io.sablewire.store.proto.LogFormat.State;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.json.JsonObject;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The operator's view of one domain on this node. */
final class DomainRoutes {
  private static final Duration SEQUENCE_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(10);
  private static final int MAX_CONCURRENT_REQUESTS = 1024;
  private static final int CHUNK_BYTES = 64 << 10;

  /** A handler that may block. */
  private interface Handler {
    void handleRequest(RoutingContext context, DnsName domain);
  }

  private final EdgeStore store;
  private final Semaphore requests = new Semaphore(MAX_CONCURRENT_REQUESTS);

  DomainRoutes(EdgeStore store) {
    this.store = store;
  }

  void registerRoutes(Node node) {
    Router router = node.getAdminRouter();
    router.route("/v1/*").handler(node.createOperatorTokenCheck());
    // Path normalization would remove the root's name, ".".
    router
        .get("/v1/domains/:domain")
        .useNormalizedPath(false)
        .handler(context -> dispatchRequest(context, this::sendDomain));
    router
        .get("/v1/domains/:domain/keys")
        .useNormalizedPath(false)
        .handler(context -> dispatchRequest(context, this::sendKeys));
  }

  private void dispatchRequest(RoutingContext context, Handler handler) {
    if (!requests.tryAcquire()) {
      Problems.sendProblem(
          context.response(), 429, "maxConcurrentRequests=" + MAX_CONCURRENT_REQUESTS + " reached");
      return;
    }
    Thread.startVirtualThread(
        () -> {
          try {
            handler.handleRequest(context, DnsName.parse(context.pathParam("domain")));
          } catch (InvalidInputException e) {
            Problems.sendProblem(context.response(), 400, String.valueOf(e.getMessage()));
          } catch (NotServingException
              | MissingImageException
              | ReplicaException
              | CompletionException e) {
            Problems.sendProblem(context.response(), 503, String.valueOf(e.getMessage()));
          } catch (RuntimeException e) {
            context.fail(e);
          } finally {
            requests.release();
          }
        });
  }

  private void sendDomain(RoutingContext context, DnsName domain) {
    try (ReplicaSnapshot snapshot = store.openAnsweringSnapshot()) {
      byte[] owner = snapshot.getValue(EdgeKeys.getDomainKey(domain).array());
      DomainValue value = owner == null ? null : DomainValue.decode(Bytes.wrap(owner));
      // The reply has the version that queries get.
      try (ReplicaSnapshot pinned =
          value == null || value.isSuspended() ? null : snapshot.openPinnedView(value.zoneId())) {
        State state = (pinned == null ? snapshot : pinned).readState(domain);
        context.json(
            new JsonObject()
                .put("zone_id", value == null ? null : Long.toString(value.zoneId()))
                .put("version", state.getVersion())
                .put("sequence", state.getSequence()));
      }
    }
  }

  private void sendKeys(RoutingContext context, DnsName domain) {
    String name = context.queryParams().get("name");
    if (name != null && name.isBlank()) {
      throw new InvalidInputException("name must not be empty: omit it to list all keys");
    }
    NameKey nameKey = name == null ? null : domain.relativize(DnsName.parse(name));
    long minSequence = parseMinSequence(context.queryParams().get("min_sequence"));
    long deadlineNanos = System.nanoTime() + SEQUENCE_TIMEOUT.toNanos();
    while (true) {
      long position = store.getCursor().position();
      try (ReplicaSnapshot snapshot = store.openAnsweringSnapshot()) {
        State state = snapshot.readState(domain);
        if (state.getSequence() >= minSequence) {
          writeKeys(context.response(), snapshot, state, listRanges(domain, state, nameKey));
          return;
        }
        if (System.nanoTime() - deadlineNanos >= 0) {
          Problems.sendProblem(
              context.response(),
              503,
              "sequence=%d is below min_sequence=%d".formatted(state.getSequence(), minSequence));
          return;
        }
      }
      store.awaitPosition(position + 1, Duration.ofNanos(deadlineNanos - System.nanoTime())).join();
    }
  }

  private static long parseMinSequence(@Nullable String text) {
    Long minSequence = Strings.isNullOrEmpty(text) ? Long.valueOf(0) : Longs.tryParse(text);
    if (minSequence == null || minSequence < 0) {
      throw new InvalidInputException(
          "min_sequence=%s is not a non-negative integer".formatted(text));
    }
    return minSequence;
  }

  /**
   * Returns the domain key and the keys of every built zone, or only their keys for {@code name}.
   */
  private static List<KeyRange> listRanges(DnsName domain, State state, @Nullable NameKey name) {
    List<KeyRange> ranges = new ArrayList<>();
    if (name == null) {
      ranges.add(createPointRange(EdgeKeys.getDomainKey(domain)));
    }
    for (long zoneId : state.getBuiltZoneIdsList()) {
      ranges.add(
          name == null
              ? EdgeKeys.getZoneRange(zoneId)
              : createPointRange(EdgeKeys.getNameKey(zoneId, name)));
    }
    return ranges;
  }

  private static KeyRange createPointRange(Bytes key) {
    return new KeyRange(key, key.getSuccessor());
  }

  private static void writeKeys(
      HttpServerResponse response, ReplicaSnapshot snapshot, State state, List<KeyRange> ranges) {
    response
        .setChunked(true)
        .putHeader("Content-Type", "application/jsonl")
        .putHeader("Sablewire-Version", Long.toString(state.getVersion()))
        .putHeader("Sablewire-Sequence", Long.toString(state.getSequence()));
    StringBuilder lines = new StringBuilder();
    for (KeyRange range : ranges) {
      snapshot.scanEdgeKeys(
          range,
          (key, value) -> {
            lines.append("{\"key\":\"").append(HexFormat.of().formatHex(key));
            lines.append("\",\"value\":\"").append(HexFormat.of().formatHex(value)).append("\"}\n");
            if (lines.length() >= CHUNK_BYTES) {
              // The timeout keeps a stalled client from pinning the snapshot.
              response
                  .write(lines.toString())
                  .toCompletionStage()
                  .toCompletableFuture()
                  .orTimeout(WRITE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
                  .join();
              lines.setLength(0);
            }
            return true;
          });
    }
    response.end(lines.toString());
  }
}
