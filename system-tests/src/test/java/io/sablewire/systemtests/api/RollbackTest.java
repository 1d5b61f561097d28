package io.sablewire.systemtests.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sablewire.cli.client.DnsProbe;
import io.sablewire.systemtests.api.RawClient.Reply;
import io.sablewire.systemtests.api.RawClient.TestZone;
import io.sablewire.systemtests.harness.DnsQueries;
import io.sablewire.systemtests.harness.TestCluster;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Type;

/** Rollbacks of imports and zone deletions. */
class RollbackTest {
  private static final TestCluster CLUSTER = TestCluster.getSharedSmall();
  private static final RawClient OPERATOR = RawClient.createOperator(CLUSTER, 0);

  private final TestZone zone = OPERATOR.createZone();
  private final RawClient customer = OPERATOR.createCustomer(zone.account());
  private final DnsProbe dns = new DnsProbe(CLUSTER.readFile().findNode("edge-1").dnsAddress());

  @Test
  void restoresRecordsEditsAndApexSettings() {
    importFile("$GENERATE 1-100000 h$ 60 A 192.0.2.1\n");
    OPERATOR.patchRRsets(zone, RawClient.formatRRset("h7.~", "A", "192.0.2.7")).expectStatus(200);
    JsonNode settings = OPERATOR.get(zone.getPath()).body().get("settings");
    long mistake = importFile("@ 60 NS ns.other.test.\nh7 60 A 192.0.2.9\n");
    rollBack(mistake, "If-Match", "1").expectStatus(412);

    JsonNode restored = rollBack(mistake).expectStatus(200);

    assertThat(restored.get("settings")).isEqualTo(settings);
    OPERATOR.waitUntilInSync(zone, restored);
    assertThat(resolveAddresses("h7")).containsExactly("192.0.2.7");
    assertThat(resolveAddresses("h99999")).containsExactly("192.0.2.1");
    rollBack(mistake).expectProblem(404, "no rollback point");

    OPERATOR.waitUntilInSync(zone, rollBack(restored.get("version").asLong()).expectStatus(200));
    assertThat(resolveAddresses("h7")).containsExactly("192.0.2.9");
    assertThat(resolveAddresses("h99999")).isEmpty();
    CLUSTER.assertVerified("--zone=" + zone.id());
  }

  @Test
  void answersACopyOfARollbackWithItsOriginalVersion() {
    long mistake = importFile("www 60 A 192.0.2.1\n");
    JsonNode restored = rollBack(mistake, "Idempotency-Key", "first").expectStatus(200);

    JsonNode copy = rollBack(mistake, "Idempotency-Key", "first").expectStatus(200);

    assertThat(copy.get("version")).isEqualTo(restored.get("version"));
    rollBack(mistake, "Idempotency-Key", "second").expectProblem(404, "no rollback point");
    assertThat(OPERATOR.getVersion(zone)).isEqualTo(restored.get("version").asLong());
  }

  @Test
  void keepsTheNewestPointsAndHidesThemFromOtherAccounts() {
    List<Long> versions = new ArrayList<>();
    for (int i = 0; i < 7; i++) {
      versions.addFirst(importFile("www 60 A 192.0.2.%d\n".formatted(i)));
    }
    RawClient stranger = OPERATOR.createCustomer("stranger");

    assertThat(listPoints(customer))
        .map(point -> point.get("version").asLong())
        .isEqualTo(versions.subList(0, 5));
    assertThat(listPoints(stranger)).isEmpty();
    stranger
        .send("POST", zone.getPath() + "/rollback", "{'version':%d}".formatted(versions.get(0)))
        .expectProblem(404, "does not exist");
    rollBack(versions.get(4)).expectStatus(200);
    assertThat(OPERATOR.listRRsets(zone)).containsExactly("www.~ 60 A 192.0.2.1");
  }

  @Test
  void restoresDeletedZoneWithItsStatusForTheOperator() throws Exception {
    importFile("@ 60 NS ns.other.test.\nwww 60 A 192.0.2.1\n");
    OPERATOR.waitUntilInSync(zone, customer.send("DELETE", zone.getPath(), "").expectStatus(200));
    assertThat(listPoints(customer))
        .map(point -> point.get("kind").asText())
        .containsExactly("delete_zone", "import");

    CLUSTER.runSablewire("zones", "rollback", zone.name(), "--wait").requireOutput();

    assertThat(resolveAddresses("www")).containsExactly("192.0.2.1");
    assertThat(customer.get("/v1/zones").body().at("/zones/0/settings/nameservers/0").asText())
        .isEqualTo("ns.other.test.");
  }

  @Test
  void undoesAnImportOfAZoneThatWasDeletedAndRestored() throws Exception {
    importFile("@ 60 NS ns.old.test.\nold 60 A 192.0.2.1\n");
    JsonNode settings = customer.get(zone.getPath()).body().get("settings");
    long mistake = importFile("@ 60 NS ns.new.test.\nnew 60 A 192.0.2.2\n");
    long deletion = customer.send("DELETE", zone.getPath(), "").body().get("version").asLong();
    String successorId = rollBack(deletion).expectStatus(200).get("id").asText();

    CLUSTER
        .runSablewire("zones", "rollback", zone.name(), Long.toString(mistake), "--wait")
        .requireOutput();

    TestZone successor = new TestZone(successorId, zone.name(), zone.account());
    assertThat(customer.listRRsets(successor)).containsExactly("old.~ 60 A 192.0.2.1");
    assertThat(customer.get(successor.getPath()).body().get("settings")).isEqualTo(settings);
    CLUSTER.assertVerified("--zone=" + successorId);
  }

  @Test
  void keepsTheDeletionsPointAfterARestorationFromAnEarlierOne() throws Exception {
    long version = importFile("@ 60 NS ns.new.test.\nnew 60 A 192.0.2.2\n");
    JsonNode settings = customer.get(zone.getPath()).body().get("settings");
    long deletion = customer.send("DELETE", zone.getPath(), "").body().get("version").asLong();
    String successorId = rollBack(version).expectStatus(200).get("id").asText();

    CLUSTER.runSablewire("zones", "rollback", zone.name(), Long.toString(deletion)).requireOutput();

    TestZone successor = new TestZone(successorId, zone.name(), zone.account());
    assertThat(customer.listRRsets(successor)).containsExactly("new.~ 60 A 192.0.2.2");
    assertThat(customer.get(successor.getPath()).body().get("settings")).isEqualTo(settings);
  }

  @Test
  void refusesTheCommandForANameOfSeveralAccounts() throws Exception {
    long version = importFile("www 60 A 192.0.2.1\n");
    OPERATOR.createZone(zone.name(), "other-owner", "pending");

    assertThat(CLUSTER.runSablewire("zones", "rollback", zone.name()).exitCode()).isEqualTo(2);
    assertThat(OPERATOR.listRRsets(zone)).containsExactly("www.~ 60 A 192.0.2.1");

    CLUSTER.runSablewire("zones", "rollback", zone.name(), Long.toString(version)).requireOutput();
    assertThat(OPERATOR.listRRsets(zone)).isEmpty();
  }

  @Test
  void restoresDeletedZoneAsPendingForItsAccountOrBesideANewOwner() {
    importFile("www 60 A 192.0.2.1\n");
    long deletion = customer.send("DELETE", zone.getPath(), "").body().get("version").asLong();

    JsonNode restored = rollBack(deletion).expectStatus(200);

    assertThat(restored.get("status").asText()).isEqualTo("pending");
    TestZone successor = new TestZone(restored.get("id").asText(), zone.name(), zone.account());
    assertThat(customer.listRRsets(successor)).containsExactly("www.~ 60 A 192.0.2.1");

    OPERATOR.send("PATCH", successor.getPath(), "{'status':'active'}").expectStatus(200);
    JsonNode second = OPERATOR.send("DELETE", successor.getPath(), "").expectStatus(200);
    OPERATOR.createZone(zone.name(), "next-owner", "active");
    assertThat(
            OPERATOR
                .send("POST", successor.getPath() + "/rollback", second.toString())
                .expectStatus(200)
                .get("status")
                .asText())
        .isEqualTo("pending");
  }

  @Test
  void createsNoZoneForAnExpiredOrStaleRollbackOfADeletion() {
    long deletion = customer.send("DELETE", zone.getPath(), "").body().get("version").asLong();

    rollBack(deletion, "Sablewire-Deadline", "1000").expectProblem(503, "deadline");
    rollBack(deletion, "If-Match", Long.toString(deletion - 1)).expectStatus(412);

    assertThat(customer.get("/v1/zones").body().get("zones")).isEmpty();
    rollBack(deletion, "If-Match", Long.toString(deletion)).expectStatus(200);
  }

  @Test
  void restoresTheApexSettingsThatLaterImportsChanged() {
    JsonNode settings = customer.get(zone.getPath()).body().get("settings");
    long first = importFile("www 60 A 192.0.2.1\n");
    rollBack(importFile("@ 60 NS ns.undone.test.\n")).expectStatus(200);
    importFile("@ 60 NS ns.wrong.test.\n");

    assertThat(rollBack(first).expectStatus(200).get("settings")).isEqualTo(settings);
  }

  @Test
  void answersCopiesOfRollbacksAfterTheZoneIsDeleted() {
    long mistake = importFile("www 60 A 192.0.2.1\n");
    JsonNode undone = rollBack(mistake, "Idempotency-Key", "undo").expectStatus(200);
    long deletion = customer.send("DELETE", zone.getPath(), "").body().get("version").asLong();
    JsonNode restored = rollBack(deletion, "Idempotency-Key", "restore").expectStatus(200);

    assertThat(rollBack(deletion, "Idempotency-Key", "restore").expectStatus(200))
        .isEqualTo(restored);
    assertThat(rollBack(mistake, "Idempotency-Key", "undo").expectStatus(200)).isEqualTo(undone);
    assertThat(customer.get("/v1/zones").body().get("zones")).hasSize(1);
  }

  private long importFile(String text) {
    return customer
        .send("PUT", zone.getPath() + "/zonefile?apex=import&allow_mass_deletion=true", text)
        .expectStatus(200)
        .get("version")
        .asLong();
  }

  private Reply rollBack(long version, String... headers) {
    return customer.send(
        "POST", zone.getPath() + "/rollback", "{'version':%d}".formatted(version), headers);
  }

  private JsonNode listPoints(RawClient client) {
    return client
        .get("/v1/domains/" + zone.name() + "/rollback-points")
        .expectStatus(200)
        .get("rollback_points");
  }

  private List<String> resolveAddresses(String label) {
    return DnsQueries.queryRdata(dns, label + "." + zone.name(), Type.A);
  }
}
