package io.sablewire.systemtests.api;

import static io.sablewire.systemtests.api.RawClient.formatRRset;
import static io.sablewire.systemtests.api.UpdateTarget.CLUSTER;
import static io.sablewire.systemtests.api.UpdateTarget.OPERATOR;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sablewire.cli.client.DnsProbe;
import io.sablewire.systemtests.api.RawClient.Reply;
import io.sablewire.systemtests.api.RawClient.TestZone;
import io.sablewire.systemtests.harness.DnsQueries;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Type;

/** The history and reverts, through each interface. */
class HistoryTest {
  private final UpdateTarget updates = UpdateTarget.create();
  private final TestZone zone = updates.zone();
  private final JsonNode token =
      OPERATOR.send("POST", "/v1/accounts/" + zone.account() + "/tokens", "").expectStatus(201);
  private final RawClient customer = OPERATOR.withToken(token.get("token").asText());

  @Test
  void namesTheActorOfEachInterface() throws Exception {
    setAddress("www", "192.0.2.1");
    sendUpdate("update add www.~ A 192.0.2.2");
    createCloudflareRecord("cf", "192.0.2.3");
    customer.send("PATCH", zone.getPath(), "{'settings':{'min_ttl':7}}").expectStatus(200);

    List<JsonNode> changes = listChanges(customer, "");

    String tokenId = token.get("id").asText();
    assertThat(changes)
        .map(change -> formatMembers(change, "kind", "actor/interface", "actor/credential_id"))
        .containsExactly(
            "create_zone http operator",
            "edit_records http " + tokenId,
            "edit_records rfc2136 " + updates.keyId(),
            "edit_records cloudflare " + tokenId,
            "update_settings http " + tokenId);
    assertThat(changes)
        .allSatisfy(
            change -> {
              assertThat(change.at("/actor/address").asText()).startsWith("127.");
              assertThat(Instant.parse(change.get("time").asText()))
                  .isBetween(Instant.now().minus(Duration.ofHours(1)), Instant.now());
            });
    assertThat(changes.get(2).get("rrsets").toString().replace('"', '\''))
        .isEqualTo(
            "[{'name':'www.%s.','type':'A','before':{'ttl':300,'records':['192.0.2.1']},'after':{'ttl':300,'records':['192.0.2.1','192.0.2.2']}}]"
                .formatted(zone.name()));
    assertThat(formatMembers(changes.getLast().at("/settings/min_ttl"), "before", "after"))
        .isEqualTo("0 7");
  }

  @Test
  void filtersAndPages() {
    for (int i = 0; i < 4; i++) {
      String rrsets =
          formatRRset("h" + i % 2 + ".~", "A", "192.0.2." + i)
              + ","
              + formatRRset("h0.~", "AAAA", "2001:db8::" + i / 2);
      customer.patchRRsets(zone, rrsets).expectStatus(200);
    }

    assertThat(listVersions("")).containsExactly(1, 2, 3, 4, 5);
    assertThat(listVersions("&since_version=3")).containsExactly(4, 5);
    assertThat(listVersions("&since_version=99")).isEmpty();
    assertThat(listVersions("&name=H1." + zone.name())).containsExactly(3, 5);
    assertThat(listVersions("&type=aaaa")).containsExactly(2, 4);
    assertThat(listChanges(customer, "&type=A&name=h0." + zone.name()))
        .map(change -> change.get("rrsets").size())
        .containsExactly(1, 1);
    for (String query : List.of("since_version=-1", "cursor=x", "type=NONE", "name=other.test")) {
      customer.get(zone.getPath() + "/history?" + query).expectProblem(400, "Invalid parameter");
    }
  }

  @Test
  void showsEachAccountOnlyItsOwnZoneAlsoAfterItsDeletion() {
    TestZone sibling = OPERATOR.createZone(zone.name(), "other-" + zone.account(), "pending");
    RawClient other = OPERATOR.createCustomer(sibling.account());
    other.patchRRsets(sibling, formatRRset("secret.~", "A", "192.0.2.1")).expectStatus(200);
    OPERATOR
        .send("PATCH", sibling.getPath(), "{'status':'active','allow_takeover':true}")
        .expectStatus(200);
    customer.send("DELETE", zone.getPath(), "").expectStatus(200);

    assertThat(listChanges(customer, ""))
        .map(change -> formatMembers(change, "version", "kind", "actor/interface", "status/after"))
        .containsExactly(
            "1 create_zone http active", "4 update_status system moved", "5 delete_zone http ");
    other.get(zone.getPath() + "/history").expectProblem(404, "does not exist");
    customer.get(sibling.getPath() + "/history").expectProblem(404, "does not exist");
    customer
        .send("POST", sibling.getPath() + "/revert", "{'version':2}")
        .expectProblem(404, "does not exist");
    revertZone(1, "").expectProblem(404, "does not exist");
  }

  @Test
  void servesARevertAndSavesItsCopyOnce() {
    long version = setAddress("www", "192.0.2.1");
    setAddress("www", "192.0.2.2");
    revertZone(version, "", "If-Match", "2").expectStatus(412);
    revertZone(99, "").expectStatus(404);

    JsonNode reply = revertZone(version, "", "Idempotency-Key", "first").expectStatus(200);

    OPERATOR.waitUntilInSync(zone, reply);
    DnsProbe dns = new DnsProbe(CLUSTER.readFile().findNode("edge-1").dnsAddress());
    assertThat(DnsQueries.queryRdata(dns, "www." + zone.name(), Type.A))
        .containsExactly("192.0.2.1");
    setAddress("www", "192.0.2.3");
    assertThat(revertZone(version, "", "Idempotency-Key", "first").expectStatus(200))
        .isEqualTo(reply);
    assertThat(OPERATOR.listRRsets(zone)).containsExactly("www.~ 300 A 192.0.2.3");
    revertZone(1, "").expectProblem(409, "allow_mass_deletion");
    OPERATOR.waitUntilInSync(zone, revertZone(1, "?allow_mass_deletion=true").expectStatus(200));
    OPERATOR.waitUntilInSync(zone, revertZone(1, "").expectStatus(200));
    assertThat(OPERATOR.listRRsets(zone)).isEmpty();
    CLUSTER.assertVerified("--zone=" + zone.id());
  }

  @Test
  void revertsAcrossALargeImportWithTheClient() throws Exception {
    importFile("$GENERATE 1-20000 h$ 60 A 192.0.2.1\n");
    long version = setAddress("h7", "192.0.2.7");
    Set<String> expected = exportRecords();
    setAddress("h7", "192.0.2.8");
    importFile("$GENERATE 1-50000 h$ 60 A 192.0.2.2\n");

    assertThat(CLUSTER.runSablewire("zones", "revert", zone.name(), "" + version).exitCode())
        .isEqualTo(1);
    CLUSTER
        .runSablewire(
            "zones", "revert", zone.name(), "" + version, "--allow-mass-deletion", "--wait")
        .requireOutput();

    assertThat(exportRecords()).isEqualTo(expected);
    assertThat(CLUSTER.runSablewire("zones", "history", zone.name(), "--name=h7").requireOutput())
        .contains(
            "credential=" + token.get("id").asText(),
            "- h7.%s. 300 A 192.0.2.7".formatted(zone.name()),
            "+ h7.%s. 300 A 192.0.2.8".formatted(zone.name()),
            "records of version " + version,
            "0 RRsets added, 20000 changed, 30000 removed");
    CLUSTER.assertVerified("--zone=" + zone.id());
  }

  @Test
  void replayReproducesTheExport() throws Exception {
    Random random = new Random(1);
    for (int step = 0; step < 80; step++) {
      String label = "h" + random.nextInt(12);
      String address = "192.0.2." + step;
      switch (random.nextInt(8)) {
        case 0 -> createCloudflareRecord(label, address);
        case 1 -> sendUpdate("update delete %s.~ A".formatted(label));
        case 2 -> sendUpdate("update add %s.~ A %s".formatted(label, address));
        case 3 ->
            revertZone(1 + random.nextLong(OPERATOR.getVersion(zone)), "?allow_mass_deletion=true")
                .expectStatus(200);
        case 4 ->
            customer
                .patchRRsets(zone, formatRRset(label + ".~", "MX", step + " mail.test."))
                .expectStatus(200);
        case 5 -> importFile("$GENERATE 1-%d h$ 60 A 192.0.2.1\n".formatted(1 + step % 12));
        default -> setAddress(label, address);
      }
    }

    Set<String> replayed = new HashSet<>();
    for (JsonNode change : listChanges(customer, "")) {
      for (JsonNode rrset : change.get("rrsets")) {
        visitRecords(rrset, "before", record -> assertThat(replayed.remove(record)).isTrue());
        visitRecords(rrset, "after", replayed::add);
      }
    }
    assertThat(replayed).isNotEmpty().isEqualTo(exportRecords());
  }

  private static void visitRecords(JsonNode rrset, String side, Consumer<String> visitor) {
    for (JsonNode record : rrset.get(side).path("records")) {
      visitor.accept(
          "%s IN %s %s"
              .formatted(
                  formatMembers(rrset, "name", side + "/ttl"),
                  rrset.get("type").asText(),
                  record.asText()));
    }
  }

  /** Returns the lines of the zone file, without the apex SOA and NS. */
  private Set<String> exportRecords() throws Exception {
    HttpRequest request = customer.createRequest(zone.getPath() + "/zonefile").build();
    return customer
        .http()
        .send(request, HttpResponse.BodyHandlers.ofLines())
        .body()
        .filter(line -> line.startsWith("h"))
        .map(line -> line.replaceAll("\\s+", " "))
        .collect(Collectors.toSet());
  }

  private static String formatMembers(JsonNode json, String... paths) {
    return String.join(" ", Stream.of(paths).map(path -> json.at("/" + path).asText()).toList());
  }

  private long setAddress(String label, String address) {
    Reply reply = customer.patchRRsets(zone, formatRRset(label + ".~", "A", address));
    return reply.expectStatus(200).get("version").asLong();
  }

  private void sendUpdate(String command) throws Exception {
    updates.runNsupdate("zone ~;" + command, updates.formatKey()).requireOutput();
  }

  private void createCloudflareRecord(String label, String address) throws Exception {
    String body =
        "{\"name\":\"%s.%s\",\"type\":\"A\",\"content\":\"%s\",\"ttl\":300}"
            .formatted(label, zone.name(), address);
    HttpRequest request =
        customer
            .createRequest(
                "/client/v4/zones/%032x/dns_records".formatted(Long.parseLong(zone.id())))
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build();
    HttpResponse<String> response =
        customer.http().send(request, HttpResponse.BodyHandlers.ofString());
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
  }

  private void importFile(String text) {
    customer
        .send("PUT", zone.getPath() + "/zonefile?allow_mass_deletion=true", text)
        .expectStatus(200);
  }

  private Reply revertZone(long version, String query, String... headers) {
    return customer.send(
        "POST", zone.getPath() + "/revert" + query, "{'version':%d}".formatted(version), headers);
  }

  private List<JsonNode> listChanges(RawClient client, String query) {
    return client.readPages(zone.getPath() + "/history?limit=2" + query, "changes");
  }

  private List<Integer> listVersions(String query) {
    return listChanges(customer, query).stream().map(row -> row.get("version").asInt()).toList();
  }
}
