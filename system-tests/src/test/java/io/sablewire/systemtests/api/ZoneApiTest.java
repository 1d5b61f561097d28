package io.sablewire.systemtests.api;

import static io.sablewire.systemtests.api.RawClient.formatRRset;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.io.Resources;
import io.sablewire.cli.client.ApiRequest;
import io.sablewire.cli.client.DnsProbe;
import io.sablewire.launcher.node.Role;
import io.sablewire.systemtests.api.RawClient.TestZone;
import io.sablewire.systemtests.harness.DnsQueries;
import io.sablewire.systemtests.harness.TestCluster;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Type;

class ZoneApiTest {
  private static final TestCluster CLUSTER = TestCluster.getSharedSmall();
  private static final RawClient OPERATOR = RawClient.createOperator(CLUSTER, 0);

  @Test
  void servesEditOnceChangeIsInSync() {
    TestZone zone = OPERATOR.createZone();
    JsonNode saved =
        OPERATOR
            .patchRRsets(zone, formatRRset("WWW.~", "a", "192.0.2.2", "192.0.2.1"))
            .expectStatus(200);

    JsonNode status = OPERATOR.waitUntilInSync(zone, saved);

    assertThat(saved.get("version").asLong()).isEqualTo(2);
    assertThat(status.toString())
        .contains("\"edges_in_sync\":1,\"edges_total\":1,\"edges_unreachable\":0");
    DnsProbe edge = new DnsProbe(CLUSTER.readFile().findNodes(Role.EDGE).getFirst().dnsAddress());
    assertThat(DnsQueries.queryRdata(edge, "www." + zone.name(), Type.A))
        .containsExactlyInAnyOrder("192.0.2.1", "192.0.2.2");
    assertThat(OPERATOR.listRRsets(zone)).containsExactly("www.~ 300 A 192.0.2.1,192.0.2.2");
    assertThat(OPERATOR.get(zone.getPath()).body().at("/build/state").asText())
        .isEqualTo("in_sync");
  }

  @Test
  void addressesTheRootDomainInPaths() {
    TestZone root = OPERATOR.createZone(".", "root-owner", "pending");

    for (String path : List.of("/v1/domains/./keys", "/v1/domains/%2E/keys")) {
      String keys = CLUSTER.sendAdminRequest("edge-1", ApiRequest.get(path)).body();
      assertThat(keys.lines()).as("the metadata and the apex").hasSize(2);
    }
    OPERATOR.send("POST", "/v1/domains/./accept-history", "").expectProblem(409, "domain=. ");
    OPERATOR.send("DELETE", root.getPath(), "").expectStatus(200);
  }

  @Test
  void reportsBuildsAndChangeStatusAfterDeletion() {
    TestZone zone = OPERATOR.createZone();
    String path = zone.getPath();
    OPERATOR.waitUntilInSync(
        zone, OPERATOR.send("PATCH", path, "{'settings':{'min_ttl':60}}").expectStatus(200));
    OPERATOR.waitUntilInSync(zone, OPERATOR.send("POST", path + "/rebuild", "").expectStatus(202));
    OPERATOR.waitUntilInSync(zone, OPERATOR.send("DELETE", path, "").expectStatus(200));

    assertThat(OPERATOR.get(path + "/builds").expectStatus(200).findValuesAsText("scope"))
        .containsExactly("purge", "full", "names_and_metadata", "full");
    assertThat(OPERATOR.get(path + "/changes/2").body().get("status").asText())
        .isEqualTo("in_sync");
    OPERATOR.get(path + "/changes/5").expectProblem(404, "versions 1 to 4");
    OPERATOR.get(path).expectStatus(404);
    OPERATOR.get(path + "/rrsets").expectStatus(404);
    OPERATOR.send("DELETE", path, "").expectStatus(404);
  }

  @Test
  void movesPreviousOwnerAndRefusesDuplicateZone() {
    TestZone first = OPERATOR.createZone();
    TestZone second =
        OPERATOR.createZone(Ascii.toUpperCase(first.name()) + ".", "successor", "active", true);

    List<JsonNode> zones = OPERATOR.readPages("/v1/zones?limit=1&name=" + first.name(), "zones");

    assertThat(
            zones.stream().map(zone -> zone.get("id").asText() + " " + zone.get("status").asText()))
        .containsExactly(first.id() + " moved", second.id() + " active");
    OPERATOR
        .send("POST", "/v1/zones", "{'name':'%s','account':'successor'}".formatted(first.name()))
        .expectProblem(409, second.id());
  }

  @Test
  void checksIfMatchAgainstThisZoneOnly() {
    TestZone zone = OPERATOR.createZone();
    OPERATOR.createZone(zone.name(), "bystander", "pending");
    String rrset = formatRRset("a.~", "A", "192.0.2.1");

    OPERATOR.patchRRsets(zone, rrset, "If-Match", "1").expectStatus(200);
    OPERATOR.patchRRsets(zone, rrset, "If-Match", "2").expectProblem(412, "changed at version 3");
    OPERATOR.patchRRsets(zone, rrset, "If-Match", "\"3\"").expectStatus(200);
    OPERATOR.patchRRsets(zone, rrset, "If-Match", "latest").expectProblem(400, "If-Match");
    OPERATOR.send("DELETE", zone.getPath(), "", "If-Match", "3").expectStatus(412);
  }

  @Test
  void pagesZonesOfAccountAndFiltersByBuildState() {
    String account = "pager-" + TestCluster.createDomainName();
    List<String> ids =
        IntStream.range(0, 5)
            .mapToObj(
                _ -> OPERATOR.createZone(TestCluster.createDomainName(), account, "pending").id())
            .toList();
    RawClient customer = OPERATOR.createCustomer(account);

    for (String query : List.of("limit=2", "limit=5", "limit=2&build_state=in_sync")) {
      assertThat(customer.readPages("/v1/zones?" + query, "zones"))
          .extracting(zone -> zone.get("id").asText())
          .containsExactlyElementsOf(ids);
    }
    for (String state : List.of("pending", "delayed", "failed")) {
      assertThat(customer.readPages("/v1/zones?build_state=" + state, "zones")).isEmpty();
    }
    assertThat(OPERATOR.readPages("/v1/zones?account=" + account, "zones")).hasSize(5);
  }

  @Test
  void pagesRRsetsInsideNamesAndFiltersThem() {
    TestZone zone = OPERATOR.createZone();
    List<String> rrsets = new ArrayList<>();
    for (String name : List.of("b.~", "~", "z.a.~", "a.~")) {
      rrsets.addAll(
          List.of(
              formatRRset(name, "TXT", "text"),
              formatRRset(name, "A", "192.0.2.1"),
              formatRRset(name, "TYPE65280", "\\\\# 1 ff")));
    }
    OPERATOR.patchRRsets(zone, String.join(",", rrsets)).expectStatus(200);
    String path = zone.getPath() + "/rrsets?";

    List<JsonNode> all = OPERATOR.readPages(path + "limit=100", "rrsets");

    assertThat(
            all.stream()
                .map(rrset -> rrset.get("name").asText().replace(zone.name(), "~"))
                .distinct())
        .containsExactly("~.", "a.~.", "z.a.~.", "b.~.");
    assertThat(all).hasSize(12);
    for (int limit : List.of(1, 2, 3, 12)) {
      assertThat(OPERATOR.readPages(path + "limit=" + limit, "rrsets")).isEqualTo(all);
    }
    assertThat(OPERATOR.readPages(path + "limit=2&name=A." + zone.name(), "rrsets"))
        .isEqualTo(all.subList(3, 6));
    assertThat(OPERATOR.readPages(path + "limit=3&type=txt", "rrsets"))
        .containsExactly(all.get(1), all.get(4), all.get(7), all.get(10));
    assertThat(OPERATOR.readPages(path + "name=c." + zone.name(), "rrsets")).isEmpty();
  }

  @Test
  void acceptsTenThousandRRsetsAndBoundsFilteredScan() {
    TestZone zone = OPERATOR.createZone();
    for (String prefix : List.of("a", "b")) {
      OPERATOR.patchRRsets(zone, formatManyRRsets(prefix, 10_000)).expectStatus(200);
    }
    OPERATOR.patchRRsets(zone, formatManyRRsets("c", 10_001)).expectProblem(413, "10000");
    OPERATOR.patchRRsets(zone, formatRRset("z.~", "TXT", "last")).expectStatus(200);
    String path = zone.getPath() + "/rrsets?type=TXT";

    JsonNode firstPage = OPERATOR.get(path).expectStatus(200);

    assertThat(firstPage.get("rrsets")).isEmpty();
    assertThat(firstPage.get("next_cursor").isTextual()).isTrue();
    assertThat(OPERATOR.readPages(path, "rrsets")).hasSize(1);
  }

  static String formatManyRRsets(String prefix, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> formatRRset(prefix + index + ".~", "A", "192.0.2.1"))
        .collect(Collectors.joining(","));
  }

  @Test
  void documentsExactlyTheRegisteredRoutes() throws Exception {
    Map<String, List<String>> registered = new HashMap<>();
    for (JsonNode endpoint : OPERATOR.get("/v1").expectStatus(200).get("endpoints")) {
      if (endpoint.get("path").asText().startsWith("/v1")) {
        registered.put(
            Ascii.toLowerCase(endpoint.get("method").asText())
                + " "
                + endpoint.get("path").asText(),
            endpoint.get("query_parameters").valueStream().map(JsonNode::asText).sorted().toList());
      }
    }
    Map<String, List<String>> documented = new HashMap<>();
    for (Map.Entry<String, JsonNode> item : OpenApiFile.DOCUMENT.get("paths").properties()) {
      item.getValue()
          .forEachEntry(
              (method, operation) ->
                  documented.put(
                      method + " " + item.getKey(),
                      operation
                          .path("parameters")
                          .valueStream()
                          .map(OpenApiFile::resolveReference)
                          .filter(parameter -> parameter.get("in").asText().equals("query"))
                          .map(parameter -> parameter.get("name").asText())
                          .sorted()
                          .toList()));
      documented.remove("parameters " + item.getKey());
    }

    assertThat(documented).containsExactlyInAnyOrderEntriesOf(registered);
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(OPERATOR.url() + "/v1/openapi.yaml")).build();
    assertThat(OPERATOR.http().send(request, BodyHandlers.ofString()).body())
        .isEqualTo(Resources.toString(Resources.getResource(OpenApiFile.RESOURCE_NAME), UTF_8));
  }
}
