package io.sablewire.edge.alias;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.sablewire.edge.alias.TargetAnswer.State;
import io.sablewire.runtime.Node;
import io.vertx.core.json.JsonObject;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.xbill.DNS.Type;

/** The operator's view of the targets whose lookups have failed recently on this node. */
record FailingTargets(TargetTable table) {
  private static final long RECENT_MILLIS = Duration.ofMinutes(5).toMillis();
  private static final int MAX_LISTED_COUNT = 1000;

  void registerViews(Node node) {
    GaugeWithCallback.builder()
        .name("sablewire_dns_alias_failing_targets")
        .help("ALIAS targets that failed in the last 5 minutes: stale (last good answer) or failed")
        .labelNames("state")
        .callback(
            callback -> {
              for (State state : List.of(State.STALE, State.FAILED)) {
                callback.call(
                    (double) streamAnswers().filter(e -> e.getValue().state() == state).count(),
                    formatState(state));
              }
            })
        .register(node.getMetrics());
    node.getAdminRouter()
        .get("/v1/failing-aliases")
        .handler(node.createOperatorTokenCheck())
        .handler(
            context ->
                context.json(
                    JsonObject.of(
                        "targets",
                        streamAnswers()
                            .limit(MAX_LISTED_COUNT)
                            .map(entry -> formatTarget(entry.getKey(), entry.getValue()))
                            .toList())));
  }

  private Stream<Map.Entry<TargetKey, TargetAnswer>> streamAnswers() {
    long nowMillis = System.currentTimeMillis();
    return table.getEntries().entrySet().stream()
        .filter(entry -> entry.getValue().failure() != null)
        .filter(e -> nowMillis - e.getValue().getLookupTime().toEpochMilli() < RECENT_MILLIS)
        .map(e -> Map.entry(e.getKey(), e.getValue().createAnswer(e.getKey().type(), nowMillis)))
        .filter(entry -> entry.getValue().state() != State.OK);
  }

  private static JsonObject formatTarget(TargetKey key, TargetAnswer answer) {
    return new JsonObject()
        .put("zone_id", Long.toString(key.zoneId()))
        .put("target", key.target().toString())
        .put("type", Type.string(key.type()))
        .put("state", formatState(answer.state()))
        .put("error", requireNonNull(answer.error()))
        .put("last_success_at", Objects.toString(answer.resolvedAt(), null));
  }

  private static String formatState(State state) {
    return Ascii.toLowerCase(state.name());
  }
}
