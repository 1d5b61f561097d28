package io.sablewire.cli.demo;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import com.google.common.io.ByteSource;
import io.sablewire.cli.client.ApiClient;
import io.sablewire.cli.client.ApiRequest;
import io.sablewire.cli.client.ClientOptions;
import io.sablewire.cli.client.DnsProbe;
import io.sablewire.cli.client.RRsetEdit;
import io.sablewire.launcher.local.ClusterFile;
import io.sablewire.launcher.local.ClusterFile.NodeEntry;
import io.sablewire.launcher.node.Role;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.xbill.DNS.DClass;
import org.xbill.DNS.DSRecord;
import org.xbill.DNS.Message;
import org.xbill.DNS.Name;
import org.xbill.DNS.RRSIGRecord;
import org.xbill.DNS.RRset;
import org.xbill.DNS.Record;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

/** The demo's changes. Every printed time ends with a DNS answer from the edge nodes. */
public final class DemoSteps {
  /**
   * The demo's data.
   *
   * @param parentDomain the absolute name below which the zones are created
   * @param largeZoneRecordCount at least 20,000, so that the zone file exceeds one upload chunk
   */
  public record Workload(
      String parentDomain, int smallZoneCount, int largeZoneRecordCount, int burstSize) {
    static final Workload DEFAULT = new Workload("example.", 1000, 200_000, 10_000);
  }

  private static final Duration JOB_POLL_INTERVAL = Duration.ofMillis(20);
  private static final String EDITED_ADDRESS = "192.0.2.7";
  private static final String ACCOUNT = "demo";
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  private final ClusterFile cluster;
  private final List<NodeEntry> edges;
  private final ApiClient client;
  private final PrintWriter output;
  private final Workload workload;

  public DemoSteps(ClusterFile cluster, ApiClient client, PrintWriter output, Workload workload) {
    this.workload = workload;
    this.cluster = cluster;
    this.edges = cluster.findNodes(Role.EDGE);
    this.client = client;
    this.output = output;
  }

  /** Throws if an edge node gives a wrong answer. */
  public void runSteps() throws IOException {
    output.printf("%n1. Load zones%n");
    String shopZoneId = loadSmallZones();
    LargeZone largeZone = loadLargeZone();
    showEdit(shopZoneId);
    showSettingFlip(largeZone);
    showBurst(shopZoneId);
    showRewrite(largeZone);
    showDnssecFlip(largeZone);
  }

  private String loadSmallZones() {
    Stopwatch stopwatch = Stopwatch.createStarted();
    List<CompletableFuture<String>> zoneIds =
        IntStream.range(0, workload.smallZoneCount()).mapToObj(this::createSmallZone).toList();
    for (int i = 0; i < workload.smallZoneCount(); i++) {
      zoneIds.get(i).join();
      waitForEdges("www." + getShopDomain(i), response -> hasAddress(response, "192.0.2.1"));
    }
    output.printf("  %,d small zones are served after %s%n", workload.smallZoneCount(), stopwatch);
    return zoneIds.getFirst().join();
  }

  private CompletableFuture<String> createSmallZone(int index) {
    String domain = getShopDomain(index);
    List<RRsetEdit> edits =
        List.of(
            RRsetEdit.replace("www." + domain, "A", 300, "192.0.2.1"),
            RRsetEdit.replace(domain, "MX", 300, "10 mail.example."));
    return client
        .createActiveZone(domain, ACCOUNT)
        .thenApply(zone -> zone.required("id").asText())
        .thenCompose(zoneId -> client.editRRsets(zoneId, edits).thenApply(_ -> zoneId));
  }

  private String getShopDomain(int index) {
    return "shop" + index + "." + workload.parentDomain();
  }

  private LargeZone loadLargeZone() throws IOException {
    String domain = "large." + workload.parentDomain();
    String zoneId = client.createActiveZone(domain, ACCOUNT).join().required("id").asText();
    LargeZone zone = new LargeZone(zoneId, domain, workload.largeZoneRecordCount());
    ByteSource zoneFile = zone.createFile(LargeZone::getOldAddress);
    Stopwatch stopwatch = Stopwatch.createStarted();
    JsonNode reply = client.importZoneFile(zoneId, zoneFile, Map.of());
    client.waitUntilInSync(zoneId, reply.required("version").asLong(), TIMEOUT);
    waitForEdges(zone.getName(1), response -> hasAddress(response, LargeZone.getOldAddress(1)));
    output.printf(
        "  %s with %,d records is served after %s%n",
        domain, reply.required("record_count").asLong(), stopwatch);
    printLastBuild(zoneId);
    return zone;
  }

  private void showEdit(String zoneId) {
    String name = "www." + getShopDomain(0);
    output.printf("%n2. Edit one record: %s A 192.0.2.1 -> 192.0.2.2%n", name);
    showChange(
        zoneId,
        () -> client.editRRsets(zoneId, List.of(RRsetEdit.replace(name, "A", 300, "192.0.2.2"))),
        name,
        response -> hasAddress(response, "192.0.2.2"));
  }

  private void showSettingFlip(LargeZone zone) {
    output.printf(
        "%n3. Flip a setting that changes all %,d answers of %s: min_ttl 0 -> 900%n",
        zone.recordCount(), zone.domain());
    showChange(
        zone.id(),
        () -> client.updateSettings(zone.id(), Map.of("min_ttl", 900)),
        zone.getName(zone.recordCount() / 2),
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
    lines.forEach(line -> output.println("  " + line.replaceAll("\\s+", " ")));
    client.waitUntilInSync(zoneId, version, TIMEOUT);
    printLastBuild(zoneId);
  }

  private void showBurst(String zoneId) {
    output.printf(
        "%n4. Send %,d single-edit requests to %s at once%n",
        workload.burstSize(), getShopDomain(0));
    try (ApiClient edgeClient =
        ApiClient.forCluster(
            cluster,
            List.of(Objects.requireNonNull(edges.getFirst().adminUrl())),
            ClientOptions.DEFAULT)) {
      ApiRequest domainRequest = ApiRequest.get("/v1/domains/" + getShopDomain(0));
      long initialSequence =
          edgeClient.fetchJson(domainRequest).join().required("sequence").asLong();
      Stopwatch stopwatch = Stopwatch.createStarted();
      List<CompletableFuture<Long>> versions =
          IntStream.range(0, workload.burstSize())
              .mapToObj(
                  i ->
                      client.editRRsets(
                          zoneId,
                          List.of(RRsetEdit.replace(getBurstName(i), "A", 300, "203.0.113.1"))))
              .toList();
      int newestIndex =
          IntStream.range(0, workload.burstSize())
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
      output.printf("  %,d changes merged into %,d builds%n", workload.burstSize(), buildCount);
    }
  }

  private String getBurstName(int index) {
    return "burst" + index + "." + getShopDomain(0);
  }

  private void showRewrite(LargeZone zone) {
    output.printf(
        "%n5. Replace all %,d records of %s, beside an edit and a stream of queries%n",
        zone.recordCount(), zone.domain());
    String editedName = zone.getName(RewriteWatcher.EDITED_HOST_INDEX);
    List<RewriteWatcher> watchers =
        edges.stream().map(edge -> new RewriteWatcher(edge, zone, TIMEOUT)).toList();
    try {
      JsonNode reply = importBesideEdit(zone, editedName);
      watchers.forEach(watcher -> output.printf("  %s, and no other%n", watcher.awaitTally()));
      client.waitUntilInSync(zone.id(), reply.required("version").asLong(), TIMEOUT);
      for (NodeEntry edge : edges) {
        Message response = waitForEdge(edge, editedName, _ -> true);
        if (!hasAddress(response, EDITED_ADDRESS)) {
          throw new IllegalStateException(
              "The import lost the edit: node=%s gave response=%s"
                  .formatted(edge.name(), response));
        }
      }
      output.printf(
          "  kept_edit_count=%s: %s still has %s, although the file says %s%n",
          reply.required("kept_edit_count"),
          editedName,
          EDITED_ADDRESS,
          LargeZone.getNewAddress(RewriteWatcher.EDITED_HOST_INDEX));
    } finally {
      watchers.forEach(RewriteWatcher::close);
    }
  }

  /** Returns the import's reply. The upload ends only after the edit is saved, so they overlap. */
  private JsonNode importBesideEdit(LargeZone zone, String editedName) {
    CompletableFuture<Void> editEnded = new CompletableFuture<>();
    ByteSource delayedEnd =
        new ByteSource() {
          @Override
          public InputStream openStream() {
            editEnded.join();
            return InputStream.nullInputStream();
          }
        };
    ByteSource zoneFile = ByteSource.concat(zone.createFile(LargeZone::getNewAddress), delayedEnd);
    Stopwatch importStopwatch = Stopwatch.createStarted();
    CompletableFuture<JsonNode> reply =
        CompletableFuture.supplyAsync(() -> uploadFile(zone, zoneFile), Thread::startVirtualThread);
    Stopwatch editStopwatch = Stopwatch.createUnstarted();
    try {
      ApiRequest jobsRequest = ApiRequest.get(ApiClient.getZonePath(zone.id()) + "/imports");
      while (!client
          .fetchJson(jobsRequest)
          .join()
          .at("/imports/0/state")
          .asText()
          .equals("staging")) {
        if (reply.isDone() || importStopwatch.elapsed().compareTo(TIMEOUT) > 0) {
          throw new IllegalStateException("The import did not start: reply=" + reply.getNow(null));
        }
        LockSupport.parkNanos(JOB_POLL_INTERVAL.toNanos());
      }
      editStopwatch.start();
      client
          .editRRsets(zone.id(), List.of(RRsetEdit.replace(editedName, "A", 60, EDITED_ADDRESS)))
          .join();
    } finally {
      editEnded.complete(null);
    }
    waitForEdges(editedName, response -> hasAddress(response, EDITED_ADDRESS));
    output.printf(
        "  an edit during the import, %s A %s, is served after %s%n",
        editedName, EDITED_ADDRESS, editStopwatch);
    long version = reply.join().required("version").asLong();
    output.printf("  the import is saved as version %d after %s%n", version, importStopwatch);
    return reply.join();
  }

  private JsonNode uploadFile(LargeZone zone, ByteSource zoneFile) {
    try {
      return client.importZoneFile(zone.id(), zoneFile, Map.of());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void showDnssecFlip(LargeZone zone) throws IOException {
    output.printf(
        "%n6. Sign all %,d answers of %s: dnssec false -> true%n",
        zone.recordCount(), zone.domain());
    String name = zone.getName(zone.recordCount() / 2);
    Stopwatch stopwatch = Stopwatch.createStarted();
    long version = client.updateSettings(zone.id(), Map.of("dnssec", true)).join();
    List<RRset> answers = edges.stream().map(edge -> waitForSignature(edge, name, Type.A)).toList();
    output.printf("  every edge node signs after %s%n", stopwatch);
    client.waitUntilInSync(zone.id(), version, TIMEOUT);
    printLastBuild(zone.id());
    ApiRequest keysRequest = ApiRequest.get(ApiClient.getZonePath(zone.id()) + "/dnssec");
    String dsText = client.fetchJson(keysRequest).join().requiredAt("/ds/0").asText();
    output.printf("  for the registrar: DS %s%n", dsText);
    DSRecord ds =
        (DSRecord)
            Record.fromString(Name.fromString(zone.domain()), Type.DS, DClass.IN, 0, dsText, null);
    for (int i = 0; i < edges.size(); i++) {
      RRset keys = waitForSignature(edges.get(i), zone.domain(), Type.DNSKEY);
      RRSIGRecord signature = SignatureValidator.validateAnswer(ds, keys, answers.get(i));
      output.printf(
          "  %s validates: DS -> DNSKEY %d -> DNSKEY %d -> %s A %s%n",
          edges.get(i).name(),
          ds.getFootprint(),
          signature.getFootprint(),
          name,
          answers.get(i).first().rdataToString());
    }
  }

  private static RRset waitForSignature(NodeEntry edge, String name, int type) {
    DnsProbe probe = new DnsProbe(Objects.requireNonNull(edge.dnsAddress()));
    probe.requestSignatures();
    Predicate<Message> isSigned =
        response ->
            response.getSection(Section.ANSWER).stream().anyMatch(RRSIGRecord.class::isInstance);
    return probe
        .waitUntil(name, type, isSigned, TIMEOUT)
        .getSectionRRsets(Section.ANSWER)
        .getFirst();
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
