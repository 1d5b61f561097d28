package io.sablewire.systemtests.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sablewire.systemtests.api.RawClient.Reply;
import io.sablewire.systemtests.api.RawClient.TestZone;
import io.sablewire.systemtests.harness.TestCluster;
import org.junit.jupiter.api.Test;

/** Writes that destroy most of a zone, or take names from another account, need confirmation. */
class ConfirmationTest {
  private static final RawClient OPERATOR =
      RawClient.createOperator(TestCluster.getSharedSmall(), 0);

  private final TestZone zone = OPERATOR.createZone();

  @Test
  void refusesImportThatRemovesMostRRsets() {
    importFile("", generateHosts("a", 20)).expectStatus(200);
    long version = OPERATOR.getVersion(zone);

    importFile("", "; only a comment\n").expectProblem(409, "remove 20 of the 20 RRsets");
    importFile("", generateHosts("a", 9)).expectProblem(409, "remove 11 of the 20 RRsets");
    importFile("", generateHosts("b", 30)).expectProblem(409, "allow_mass_deletion=true");
    assertThat(OPERATOR.getVersion(zone)).isEqualTo(version);
    assertThat(OPERATOR.listRRsets(zone)).hasSize(20);

    importFile("", generateHosts("a", 10)).expectStatus(200);
    importFile("?allow_mass_deletion=true", generateHosts("a", 1)).expectStatus(200);
    importFile("", generateHosts("b", 1)).expectStatus(200);
    importFile("", "; only a comment\n").expectProblem(409, "remove 1 of the 1 RRsets");
    importFile("?allow_mass_deletion=true", "; only a comment\n").expectStatus(200);
    assertThat(OPERATOR.listRRsets(zone)).isEmpty();
  }

  @Test
  void dryRunCountsAndSavesNothing() {
    importFile("", generateHosts("a", 30_000) + "a1 60 MX 1 .\n").expectStatus(200);
    long version = OPERATOR.getVersion(zone);
    String file =
        generateHosts("a", 12_000) + generateHosts("b", 9_000) + "a2 60 A 192.0.2.2\na1 60 TXT x\n";

    JsonNode result = importFile("?dry_run=true", file).expectStatus(200);

    assertThat(result.get("rrsets").toString())
        .isEqualTo("{\"added\":9001,\"changed\":1,\"removed\":18001,\"unchanged\":11999}");
    assertThat(result.get("mass_deletion").asBoolean()).isTrue();
    assertThat(result.get("version").asLong()).isEqualTo(version);
    importFile("?dry_run", file).expectProblem(400, "expected true or false");
    importFile("?dry_run=true", file + "a1 60 CNAME x\n").expectProblem(422, "line 5");
    assertThat(OPERATOR.getVersion(zone)).isEqualTo(version);
  }

  @Test
  void refusesActivationAtOrBelowAnotherAccountsZone() {
    for (String name : new String[] {"a.b." + zone.name(), zone.name()}) {
      String creation = "{'name':'%s','account':'other','status':'active'}".formatted(name);
      OPERATOR.send("POST", "/v1/zones", creation).expectProblem(409, zone.id());
      String path = OPERATOR.createZone(name, "other", "pending").getPath();
      OPERATOR.send("PATCH", path, "{'status':'active'}").expectProblem(409, "allow_takeover");
      OPERATOR.send("PATCH", path, "{'status':'suspended'}").expectProblem(409, zone.account());
      assertThat(OPERATOR.get(path).body().get("status").asText()).isEqualTo("pending");

      OPERATOR
          .send("PATCH", path, "{'status':'suspended','allow_takeover':true}")
          .expectStatus(200);
      OPERATOR.send("PATCH", path, "{'status':'active'}").expectStatus(200);
      OPERATOR.createZone("child." + name, "other", "active");
    }
    assertThat(OPERATOR.get(zone.getPath()).body().get("status").asText()).isEqualTo("moved");
  }

  @Test
  void answersACopyOfACreationBelowALaterZoneOfAnotherAccount() {
    String creation =
        "{'name':'a.b.%s','account':'%s','status':'active'}".formatted(zone.name(), zone.account());
    JsonNode created =
        OPERATOR.send("POST", "/v1/zones", creation, "Idempotency-Key", "k").expectStatus(201);
    String parentPath = OPERATOR.createZone("b." + zone.name(), "other", "pending").getPath();
    OPERATOR
        .send("PATCH", parentPath, "{'status':'active','allow_takeover':true}")
        .expectStatus(200);

    assertThat(
            OPERATOR.send("POST", "/v1/zones", creation, "Idempotency-Key", "k").expectStatus(201))
        .isEqualTo(created);
  }

  @Test
  void createsNoAccountForARefusedZone() {
    String account = "refused-" + zone.id();
    OPERATOR
        .send(
            "POST",
            "/v1/zones",
            "{'name':'%s','account':'%s','status':'active'}".formatted(zone.name(), account))
        .expectStatus(409);

    OPERATOR.send("POST", "/v1/accounts", "{'name':'%s'}".formatted(account)).expectStatus(201);
  }

  @Test
  void answersACopyOfAnImportAndRefusesAnotherFileWithItsKey() {
    String path = zone.getPath() + "/zonefile";
    String[] key = {"Idempotency-Key", "import"};
    JsonNode version =
        OPERATOR.send("PUT", path, generateHosts("a", 2), key).expectStatus(200).get("version");
    OPERATOR.send("PUT", path, generateHosts("a", 3), key).expectProblem(422, "different request");

    importFile("", generateHosts("a", 20)).expectStatus(200);
    assertThat(
            OPERATOR.send("PUT", path, generateHosts("a", 2), key).expectStatus(200).get("version"))
        .isEqualTo(version);

    OPERATOR.send("DELETE", zone.getPath(), "").expectStatus(200);
    assertThat(
            OPERATOR.send("PUT", path, generateHosts("a", 2), key).expectStatus(200).get("version"))
        .isEqualTo(version);
    OPERATOR.send("PUT", path, generateHosts("a", 2), "Idempotency-Key", "new").expectStatus(404);
  }

  private Reply importFile(String query, String text) {
    return OPERATOR.send("PUT", zone.getPath() + "/zonefile" + query, text);
  }

  private static String generateHosts(String prefix, int hostCount) {
    return "$GENERATE 1-%d %s$ 60 A 192.0.2.1\n".formatted(hostCount, prefix);
  }
}
