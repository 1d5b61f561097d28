package io.sablewire.cli.commands;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sablewire.cli.client.ApiClient;
import io.sablewire.cli.client.ApiRequest;
import io.sablewire.runtime.UsageException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** What one client command works with. */
record Session(ApiClient client, Printer printer, ProgressBar progressBar, PrintWriter errors) {
  static final String ZONE_DESCRIPTION = "A zone's name or id.";

  private static final Pattern ZONE_ID = Pattern.compile("[0-9]+");

  JsonNode fetchJson(ApiRequest request) {
    return client.fetchJson(request).join();
  }

  /** Returns the zone with the id, or the only visible zone with the name, {@code reference}. */
  ZoneReference findZone(String reference) {
    if (ZONE_ID.matcher(reference).matches()) {
      return new ZoneReference(client.getZone(reference).join());
    }
    List<JsonNode> zones =
        client.streamPages("/v1/zones", Map.of("name", reference), "zones").toList();
    if (zones.isEmpty()) {
      throw new IllegalArgumentException("No zone has name=" + reference);
    }
    if (zones.size() > 1) {
      throw new UsageException(
          "Several zones have name=%s; give one id: %s",
          reference,
          zones.stream()
              .map(
                  zone ->
                      "%s (account=%s, status=%s)"
                          .formatted(
                              zone.path("id").asText(),
                              zone.path("account").asText(),
                              zone.path("status").asText()))
              .collect(Collectors.joining(", ")));
    }
    return new ZoneReference(zones.getFirst());
  }

  /** Like {@link #findZone}, but also accepts the id of a deleted zone. */
  String findZoneId(String reference) {
    return ZONE_ID.matcher(reference).matches() ? reference : findZone(reference).getId();
  }

  /** Prints the reply to a write, after waiting for the edge nodes if {@code wait} asks for it. */
  void reportWrite(String zoneId, JsonNode reply, WaitOptions wait) {
    long version = reply.required("version").asLong();
    ObjectNode result = reply.deepCopy();
    String text = "Zone %s: version %d is saved".formatted(zoneId, version);
    if (wait.isEnabled()) {
      JsonNode change = wait.waitUntilLive(this, zoneId, version);
      result.set("change", change);
      result.remove("build"); // It describes the time before the wait.
      text +=
          " and live on %s of %s edge nodes"
              .formatted(change.path("edges_in_sync"), change.path("edges_total"));
    }
    printer.printResult(result, text);
  }
}
