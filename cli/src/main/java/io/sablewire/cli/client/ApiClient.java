package io.sablewire.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import com.google.common.io.ByteSource;
import com.google.common.net.UrlEscapers;
import io.sablewire.launcher.local.ClusterFile;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Asynchronous, thread-safe client of the HTTP API. Futures complete on an event loop, so callbacks
 * must not block. Except in {@link #send}, a reply that is not 2xx is an {@link ApiException}.
 */
public final class ApiClient implements AutoCloseable {
  private static final long LONG_POLL_MILLIS = 1000;

  private final HttpTransport transport;

  public ApiClient(List<String> urls, String token) {
    this(urls, token, ClientOptions.DEFAULT);
  }

  public ApiClient(List<String> urls, String token, ClientOptions options) {
    transport = new HttpTransport(urls.stream().map(URI::create).toList(), token, options);
  }

  /**
   * Creates a client of {@code urls} with the cluster's operator token and certificate authority.
   */
  public static ApiClient forCluster(
      ClusterFile cluster, List<String> urls, ClientOptions options) {
    return new ApiClient(
        urls,
        cluster.operatorToken(),
        options.withCaFile(cluster.tlsCa() == null ? null : Path.of(cluster.tlsCa())));
  }

  /** Returns the final reply, whatever its status. Fails with an IOException if there is none. */
  public CompletableFuture<ApiResponse> send(ApiRequest request) {
    return transport.send(request);
  }

  public CompletableFuture<JsonNode> fetchJson(ApiRequest request) {
    return send(request).thenApply(response -> response.requireSuccess(request).parseJson());
  }

  /** Creates an active zone, which needs an operator token, and returns it. */
  public CompletableFuture<JsonNode> createActiveZone(String name, String account) {
    return createZone(Map.of("name", name, "account", account, "status", "active"));
  }

  public CompletableFuture<JsonNode> createZone(Map<String, ?> fields) {
    return fetchJson(new ApiRequest("POST", "/v1/zones", fields));
  }

  public CompletableFuture<JsonNode> getZone(String zoneId) {
    return fetchJson(ApiRequest.get(getZonePath(zoneId)));
  }

  /** Changes {@code status} or {@code settings} and returns the zone. */
  public CompletableFuture<JsonNode> updateZone(String zoneId, Map<String, ?> fields) {
    return fetchJson(new ApiRequest("PATCH", getZonePath(zoneId), fields));
  }

  /** Returns the domain's version after the write, as the other write methods do. */
  public CompletableFuture<Long> updateSettings(String zoneId, Map<String, ?> settings) {
    return fetchVersion(createSettingsRequest(zoneId, settings));
  }

  public CompletableFuture<Long> editRRsets(String zoneId, List<RRsetEdit> edits) {
    return fetchVersion(createEditRequest(zoneId, edits));
  }

  public CompletableFuture<Long> deleteZone(String zoneId) {
    return fetchVersion(new ApiRequest("DELETE", getZonePath(zoneId), null));
  }

  public CompletableFuture<Long> rebuildZone(String zoneId) {
    return fetchVersion(new ApiRequest("POST", getZonePath(zoneId) + "/rebuild", null));
  }

  /** Returns the array of recent builds, newest first. */
  public CompletableFuture<JsonNode> listBuilds(String zoneId) {
    return fetchJson(ApiRequest.get(getZonePath(zoneId) + "/builds"))
        .thenApply(reply -> reply.path("builds"));
  }

  public CompletableFuture<JsonNode> getChangeStatus(String zoneId, long version, long waitMillis) {
    return fetchJson(
        ApiRequest.get(getZonePath(zoneId) + "/changes/" + version + "?wait_ms=" + waitMillis));
  }

  /** Blocks until the change is {@code in_sync}, and throws IllegalStateException on timeout. */
  public JsonNode waitUntilInSync(String zoneId, long version, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      long pollStartNanos = System.nanoTime();
      JsonNode change = getChangeStatus(zoneId, version, LONG_POLL_MILLIS).join();
      if (change.path("status").asText().equals("in_sync")) {
        return change;
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IllegalStateException(
            "Change zoneId=%s version=%d is not in_sync after timeout=%s: %s"
                .formatted(zoneId, version, timeout, change));
      }
      // A node may answer `delayed` or `failed` without waiting.
      LockSupport.parkNanos(pollStartNanos + 20_000_000 - System.nanoTime());
    }
  }

  /** Lazily streams the array {@code field} of every page of a listing. Blocks for each page. */
  public Stream<JsonNode> streamPages(String path, Map<String, String> query, String field) {
    return Stream.iterate(
            fetchJson(ApiRequest.get(path + formatQuery(query))).join(),
            Objects::nonNull,
            page -> {
              if (!page.hasNonNull("next_cursor")) {
                return null;
              }
              Map<String, String> nextQuery = new LinkedHashMap<>(query);
              nextQuery.put("cursor", page.path("next_cursor").asText());
              return fetchJson(ApiRequest.get(path + formatQuery(nextQuery))).join();
            })
        .flatMap(page -> Streams.stream(page.path(field)));
  }

  /** Uploads a zone file in constant memory and returns the reply. Blocks; never retries. */
  public JsonNode importZoneFile(String zoneId, InputStream zoneFile, boolean importsApex)
      throws IOException {
    return importZoneFile(zoneId, zoneFile, importsApex ? Map.of("apex", "import") : Map.of());
  }

  /** Uploads a zone file with the query parameters {@code query}. */
  public JsonNode importZoneFile(String zoneId, InputStream zoneFile, Map<String, String> query)
      throws IOException {
    return uploadFile(createImportRequest(zoneId, query), zoneFile);
  }

  /** Uploads the body of {@code request} once. */
  public JsonNode uploadFile(ApiRequest request, InputStream zoneFile) throws IOException {
    return transport.uploadBody(request, zoneFile, 0).requireSuccess(request).parseJson();
  }

  /** Uploads a file that can be read again, and so retries an unknown outcome. */
  public JsonNode importZoneFile(String zoneId, ByteSource zoneFile, Map<String, String> query)
      throws IOException {
    return uploadFile(createImportRequest(zoneId, query), zoneFile);
  }

  /** Uploads the body of {@code request} until its outcome is known. */
  public JsonNode uploadFile(ApiRequest request, ByteSource zoneFile) throws IOException {
    return transport.uploadRepeatably(request, zoneFile).requireSuccess(request).parseJson();
  }

  /** Blocks like an upload, for as long as the node is alive, because it may copy a giant zone. */
  public JsonNode revertZone(String zoneId, long version, boolean allowsMassDeletion)
      throws IOException {
    String path = getZonePath(zoneId) + "/revert?allow_mass_deletion=" + allowsMassDeletion;
    ApiRequest request =
        new ApiRequest("POST", path, null).withHeader("Content-Type", "application/json");
    ByteSource body = ByteSource.wrap("{\"version\":%d}".formatted(version).getBytes(UTF_8));
    return transport.uploadRepeatably(request, body).requireSuccess(request).parseJson();
  }

  public static ApiRequest createImportRequest(String zoneId, Map<String, String> query) {
    String path = getZonePath(zoneId) + "/zonefile" + formatQuery(query);
    return new ApiRequest("PUT", path, null).withHeader("Content-Type", "text/dns");
  }

  /** Downloads a zone file in constant memory. Blocks. */
  public void exportZoneFile(String zoneId, OutputStream output) throws IOException {
    transport.downloadBody(ApiRequest.get(getZonePath(zoneId) + "/zonefile"), output);
  }

  public static ApiRequest createEditRequest(String zoneId, List<RRsetEdit> edits) {
    return new ApiRequest("PATCH", getZonePath(zoneId) + "/rrsets", Map.of("rrsets", edits));
  }

  public static ApiRequest createSettingsRequest(String zoneId, Map<String, ?> settings) {
    return new ApiRequest("PATCH", getZonePath(zoneId), Map.of("settings", settings));
  }

  public static String getZonePath(String zoneId) {
    return "/v1/zones/" + escapePathSegment(zoneId);
  }

  public static String escapePathSegment(String segment) {
    return UrlEscapers.urlPathSegmentEscaper().escape(segment);
  }

  /** Returns the encoded query with its leading question mark, or nothing for an empty map. */
  public static String formatQuery(Map<String, String> query) {
    return query.isEmpty()
        ? ""
        : query.entrySet().stream()
            .map(
                entry ->
                    entry.getKey()
                        + "="
                        + UrlEscapers.urlFormParameterEscaper().escape(entry.getValue()))
            .collect(Collectors.joining("&", "?", ""));
  }

  private CompletableFuture<Long> fetchVersion(ApiRequest request) {
    return fetchJson(request).thenApply(reply -> reply.required("version").asLong());
  }

  @Override
  public void close() {
    transport.close();
  }
}
