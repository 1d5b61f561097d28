package io.sablewire.cli.commands;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sablewire.cli.client.ApiClient;
import io.sablewire.cli.client.ApiRequest;
import io.sablewire.runtime.UsageException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Undoes imports and zone deletions. */
final class RollbackCommands {
  private RollbackCommands() {}

  private static List<JsonNode> listPoints(Session session, String name) {
    String path = "/v1/domains/" + ApiClient.escapePathSegment(name) + "/rollback-points";
    return session
        .fetchJson(ApiRequest.get(path))
        .required("rollback_points")
        .valueStream()
        .toList();
  }

  @Command(
      name = "rollback-points",
      description = "Lists the imports and zone deletions that can be rolled back, newest first.")
  static final class ListPoints implements Callable<Integer> {
    @Mixin private SessionOptions options;

    @Parameters(paramLabel = "NAME", description = "The zone's name.")
    private String name;

    @Override
    public Integer call() {
      return options.runSession(
          session ->
              session
                  .printer()
                  .printRows(
                      listPoints(session, name).stream(),
                      "version",
                      "kind",
                      "zone_id",
                      "account",
                      "replaced_at",
                      "expires_at"));
    }
  }

  @Command(
      name = "rollback",
      description = "Returns a zone to its records before an import or its deletion.")
  static final class Rollback implements Callable<Integer> {
    @Mixin private SessionOptions options;
    @Mixin private WaitOptions wait;

    @Parameters(index = "0", paramLabel = "NAME", description = "The zone's name.")
    private String name;

    @Parameters(
        index = "1",
        arity = "0..1",
        paramLabel = "VERSION",
        description = "The version of the import or deletion. Default: the newest.")
    private @Nullable Long version;

    @Option(
        names = "--skip-record-ids",
        description = "Restores the records without their Cloudflare ids, comments and tags.")
    private boolean skipsRecordIds;

    @Override
    public Integer call() {
      return options.runSession(this::rollBackZone);
    }

    private void rollBackZone(Session session) {
      List<JsonNode> points =
          listPoints(session, name).stream()
              .filter(point -> version == null || point.path("version").asLong() == version)
              .toList();
      if (points.isEmpty()) {
        throw new IllegalArgumentException(
            "Zone name=%s has no such rollback point".formatted(name));
      }
      Stream<JsonNode> zones =
          version == null
              ? session.client().streamPages("/v1/zones", Map.of("name", name), "zones")
              : Stream.empty();
      if (Stream.concat(points.stream(), zones).map(row -> row.path("account")).distinct().count()
          > 1) {
        throw new UsageException(
            "Several accounts have zones or rollback points with name=%s; give a version from zones rollback-points",
            name);
      }
      JsonNode point = points.getFirst();
      String path = ApiClient.getZonePath(point.path("zone_id").asText()) + "/rollback";
      // API nodes of earlier releases refuse the second member.
      Map<String, ?> body =
          skipsRecordIds
              ? Map.of("version", point.path("version"), "skip_record_ids", true)
              : Map.of("version", point.path("version"));
      JsonNode zone =
          session.fetchJson(
              new ApiRequest("POST", path, body).withHeader("Prefer", "respond-async"));
      if (zone.has("import_id")) {
        String zoneId = point.path("zone_id").asText();
        JsonNode job =
            ImportJobCommands.waitUntilCommitted(session, zoneId, zone.get("import_id").asText());
        zone =
            ((ObjectNode) session.client().getZone(zoneId).join())
                .set("version", job.get("version"));
      }
      if (zone.path("status").asText().equals("pending")) {
        session.errors().println("The zone is pending; it is served once an operator activates it");
      }
      session.reportWrite(zone.required("id").asText(), zone, wait);
    }
  }
}
