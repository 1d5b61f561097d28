package io.sablewire.cli.demo;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import io.sablewire.cli.client.ApiClient;
import io.sablewire.cli.client.ApiRequest;
import io.sablewire.cli.client.ClientOptions;
import io.sablewire.cli.client.DnsProbe;
import io.sablewire.cli.client.RRsetEdit;
import io.sablewire.launcher.local.ClusterFile;
import io.sablewire.launcher.local.ClusterFile.NodeEntry;
import io.sablewire.launcher.node.Role;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.xbill.DNS.Message;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

/** The demo's changes. Every printed time ends with a DNS answer from the edge nodes. */
final class DemoSteps {
  private static final int SMALL_ZONE_COUNT = 1000;
  private static final int LARGE_ZONE_RECORD_COUNT = 200_000;
  private static final int BURST_SIZE = 10_000;
  private static final String SHOP_DOMAIN = "shop0.example.";
  private static final String LARGE_DOMAIN = "large.example.";
  private static final String ACCOUNT = "demo";
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  private final ClusterFile cluster;
  private final List<NodeEntry> edges;
  private final ApiClient client;
  private final PrintWriter output;

  DemoSteps(ClusterFile cluster, ApiClient client, PrintWriter output) {
    this.cluster = cluster;
    this.edges = cluster.findNodes(Role.EDGE);
    this.client = client;
    this.output = output;
  }

  void runSteps() throws IOException {
    output.printf("%n1. Load zones%n");
    String shopZoneId = loadSmallZones();
    String largeZoneId = loadLargeZone();
    showEdit(shopZoneId);
    showSettingFlip(largeZoneId);
    showBurst(shopZoneId);
  }

  private String loadSmallZones() {
    Stopwatch stopwatch = Stopwatch.createStarted();
    List<CompletableFuture<String>> zoneIds =
        IntStream.range(0, SMALL_ZONE_COUNT).mapToObj(this::createSmallZone).toList();
    for (int i = 0; i < SMALL_ZONE_COUNT; i++) {
      zoneIds.get(i).join();
      waitForEdges("www.shop" + i + ".example.", response -> hasAddress(response, "192.0.2.1"));
    }
    output.printf("  %,d small zones are served after %s%n", SMALL_ZONE_COUNT, stopwatch);
    return zoneIds.getFirst().join();
  }

  private CompletableFuture<String> createSmallZone(int index) {
    String domain = "shop" + index + ".example.";
    List<RRsetEdit> edits =
        List.of(
            RRsetEdit.replace("www." + domain, "A", 300, "192.0.2.1"),
            RRsetEdit.replace(domain, "MX", 300, "10 mail.example."));
    return client
        .createActiveZone(domain, ACCOUNT)
        .thenApply(zone -> zone.required("id").asText())
        .thenCompose(zoneId -> client.editRRsets(zoneId, edits).thenApply(_ -> zoneId));
  }

  private String loadLargeZone() throws IOException {
    String zoneId = client.createActiveZone(LARGE_DOMAIN, ACCOUNT).join().required("id").asText();
    String zoneFile =
        IntStream.range(0, LARGE_ZONE_RECORD_COUNT)
            .mapToObj(i -> "host" + i + " 60 A 198.51.100." + i % 256 + "\n")
            .collect(Collectors.joining());
    Stopwatch stopwatch = Stopwatch.createStarted();
    JsonNode reply =
        client.importZoneFile(zoneId, new ByteArrayInputStream(zoneFile.getBytes(US_ASCII)), false);
    client.waitUntilInSync(zoneId, reply.required("version").asLong(), TIMEOUT);
    waitForEdges("host1." + LARGE_DOMAIN, response -> hasAddress(response, "198.51.100.1"));
    output.printf(
        "  %s with %,d records is served after %s%n",
        LARGE_DOMAIN, reply.required("record_count").asLong(), stopwatch);
    printLastBuild(zoneId);
    return zoneId;
  }

  private void showEdit(String zoneId) {
    String name = "www." + SHOP_DOMAIN;
    output.printf("%n2. Edit one record: %s A 192.0.2.1 -> 192.0.2.2%n", name);
    showChange(
        zoneId,
        () -> client.editRRsets(zoneId, List.of(RRsetEdit.replace(name, "A", 300, "192.0.2.2"))),
        name,
        response -> hasAddress(response, "192.0.2.2"));
  }

  private void showSettingFlip(String zoneId) {
    output.printf(
        "%n3. Flip a setting that changes all %,d answers of %s: min_ttl 0 -> 900%n",
        LARGE_ZONE_RECORD_COUNT, LARGE_DOMAIN);
    showChange(
        zoneId,
        () -> client.updateSettings(zoneId, Map.of("min_ttl", 900)),
        "host123456." + LARGE_DOMAIN,
        response ->
            response.getSection(Section.ANSWER).stream()
                .anyMatch(answer -> answer.getTTL() == 900));
  }

  private void showChange(
      String zoneId,
      Supplier<CompletableFuture<Long>> change,
      String name,
      Predicate<Message> isVisible) {
    Stopwatch stopwatch = Stopwatch.createStarted();
    long version = change.get().join();
    List<String> lines =
        new ArrayList<>(List.of("saved as version %d after %s".formatted(version, stopwatch)));
    for (NodeEntry edge : edges) {
      Message response = waitForEdge(edge, name, isVisible);
      lines.add(
          "%s answers after %s: %s"
              .formatted(edge.name(), stopwatch, response.getSection(Section.ANSWER).getFirst()));
    }
    lines.forEach(line -> output.println("  " + line.replace('\t', ' ').replaceAll(" +", " ")));
    printLastBuild(zoneId);
  }

  private void showBurst(String zoneId) {
    output.printf("%n4. Send %,d single-edit requests to %s at once%n", BURST_SIZE, SHOP_DOMAIN);
    try (ApiClient edgeClient =
        ApiClient.forCluster(
            cluster,
            List.of(Objects.requireNonNull(edges.getFirst().adminUrl())),
            ClientOptions.DEFAULT)) {
      ApiRequest domainRequest = ApiRequest.get("/v1/domains/" + SHOP_DOMAIN);
      long initialSequence =
          edgeClient.fetchJson(domainRequest).join().required("sequence").asLong();
      Stopwatch stopwatch = Stopwatch.createStarted();
      List<CompletableFuture<Long>> versions =
          IntStream.range(0, BURST_SIZE)
              .mapToObj(
                  i ->
                      client.editRRsets(
                          zoneId,
                          List.of(RRsetEdit.replace(getBurstName(i), "A", 300, "203.0.113.1"))))
              .toList();
      int newestIndex =
          IntStream.range(0, BURST_SIZE)
              .boxed()
              .max(Comparator.comparing(i -> versions.get(i).join()))
              .orElseThrow();
      output.printf("  all saved after %s%n", stopwatch);
      stopwatch.reset().start();
      // A node that serves the newest version serves all earlier ones.
      waitForEdges(getBurstName(newestIndex), response -> hasAddress(response, "203.0.113.1"));
      output.printf("  every edge node serves them %s after the last reply%n", stopwatch);
      long buildCount =
          edgeClient.fetchJson(domainRequest).join().required("sequence").asLong()
              - initialSequence;
      output.printf("  %,d changes merged into %,d builds%n", BURST_SIZE, buildCount);
    }
  }

  private static String getBurstName(int index) {
    return "burst" + index + "." + SHOP_DOMAIN;
  }

  private void printLastBuild(String zoneId) {
    JsonNode build = client.listBuilds(zoneId).join().required(0);
    output.printf(
        "  build: scope=%s rows_read=%s keys_written=%s%n",
        build.path("scope").asText(), build.path("rows_read"), build.path("keys_written"));
  }

  private void waitForEdges(String name, Predicate<Message> condition) {
    edges.forEach(edge -> waitForEdge(edge, name, condition));
  }

  private static Message waitForEdge(NodeEntry edge, String name, Predicate<Message> condition) {
    return new DnsProbe(Objects.requireNonNull(edge.dnsAddress()))
        .waitUntil(name, Type.A, condition, TIMEOUT);
  }

  private static boolean hasAddress(Message response, String address) {
    return DnsProbe.getAnswerRdata(response).equals(List.of(address));
  }
}
