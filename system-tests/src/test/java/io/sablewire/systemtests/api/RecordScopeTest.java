package io.sablewire.systemtests.api;

import static io.sablewire.systemtests.api.RawClient.formatRRset;
import static io.sablewire.systemtests.api.UpdateTarget.CLUSTER;
import static io.sablewire.systemtests.api.UpdateTarget.OPERATOR;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sablewire.systemtests.api.RawClient.TestZone;
import io.sablewire.systemtests.harness.CommandResult;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tokens and TSIG keys that are limited to names and types, and the other limits of keys. */
class RecordScopeTest {
  private static final String SCOPE = "{'names':['Exact.~','*.below.~'],'types':['txt']}";

  private final TestZone zone = OPERATOR.createZone();
  private final String accountPath = "/v1/accounts/" + zone.account();

  @BeforeEach
  void addRecords() {
    OPERATOR
        .patchRRsets(
            zone, formatRRset("exact.~", "A", "192.0.2.1") + "," + formatRRset("www.~", "TXT", "x"))
        .expectStatus(200);
  }

  @ParameterizedTest
  @CsvSource({
    "exact.~, TXT, true",
    "a.b.below.~, TXT, true",
    "*.below.~, TXT, true",
    "below.~, TXT, false",
    "a.notbelow.~, TXT, false",
    "a.exact.~, TXT, false",
    "~, TXT, false",
    "a.below.~, PTR, false"
  })
  void writesOnlyItsNamesAndTypes(String name, String type, boolean isAllowed) throws Exception {
    RawClient client = createClient();
    int expectedStatus = isAllowed ? 200 : 403;
    client.patchRRsets(zone, formatRRset(name, type, "a.test.")).expectStatus(expectedStatus);
    client
        .callCloudflare(
            "POST",
            zone,
            "/dns_records",
            "{'name':'%s','type':'%s','content':'b.test'}".formatted(name, type))
        .expectStatus(expectedStatus);
    assertUpdate(SCOPE, "add %s %s c.test.".formatted(name, type), isAllowed ? "" : "REFUSED");
    assertThat(OPERATOR.getVersion(zone)).isEqualTo(isAllowed ? 5 : 2);
  }

  @Test
  void deletesAndRenamesNoOtherRecord() throws Exception {
    RawClient client = createClient();
    client
        .patchRRsets(
            zone,
            formatRRset("exact.~", "TXT", "y") + ",{'name':'www.~','type':'TXT','delete':true}")
        .expectProblem(403, "names do not include www.");
    JsonNode records = client.callCloudflare("GET", zone, "/dns_records", "").expectStatus(200);
    assertThat(records.get("result")).hasSize(2);
    for (JsonNode record : records.get("result")) {
      String path = "/dns_records/" + record.get("id").asText();
      client.callCloudflare("DELETE", zone, path, "").expectStatus(403);
      client.callCloudflare("PATCH", zone, path, "{'comment':'mine'}").expectStatus(403);
      client
          .callCloudflare("PUT", zone, path, "{'name':'exact.~','type':'TXT','content':'y'}")
          .expectStatus(403);
    }
    assertUpdate(SCOPE, "del exact.~", "REFUSED");
    assertUpdate(SCOPE, "del absent.~ TXT", "REFUSED");
    assertThat(OPERATOR.getVersion(zone)).isEqualTo(2);
    assertUpdate(SCOPE, "yxrrset www.~ TXT;add a.below.~ TXT y", "");
    assertUpdate(SCOPE, "del a.below.~", "");
  }

  @Test
  void makesNoOtherKindOfWrite() throws Exception {
    RawClient client = createClient();
    for (JsonNode endpoint : client.get("/v1").body().get("endpoints")) {
      String method = endpoint.get("method").asText();
      String path = endpoint.get("path").asText();
      if (!method.equals("GET")
          && !Set.of("/v1/zones/{id}/rrsets", "/v1/zones/{id}/explain").contains(path)) {
        client
            .send(method, path.replace("{id}", zone.id()).replaceAll("\\{\\w+}", "1"), "{}")
            .expectProblem(403, "can only edit records");
      }
    }
    client.send("POST", zone.getPath() + "/explain", "{'delete':true}").expectStatus(403);
    client.callCloudflare("POST", zone, "/dns_records/import", "").expectStatus(403);
    client.callCloudflare("PATCH", zone, "/dns_settings", "{'ns_ttl':60}").expectStatus(403);
    client.callCloudflare("DELETE", zone, "", "").expectStatus(403);
    assertThat(client.listRRsets(zone)).hasSize(2);
  }

  @Test
  void keyReachesOnlyItsZones() throws Exception {
    TestZone other = OPERATOR.createZone("other-" + zone.name(), zone.account(), "active");
    String otherScope = "{'zone_ids':['%s']}".formatted(other.id());
    assertUpdate(otherScope, "add a.~ TXT y", "NOTAUTH");
    UpdateTarget key = UpdateTarget.create(zone, otherScope);
    assertThat(key.runDig(key.formatKey(), "www." + zone.name(), "TXT")).contains("REFUSED");
    assertUpdate("{'zone_ids':['%s']}".formatted(zone.id()), "add a.~ TXT y", "");
  }

  @Test
  void transferOnlyKeyTransfersButDoesNotUpdate() throws Exception {
    String scope = "{'transfer_only':true}";
    assertUpdate(scope, "add a.~ TXT y", "REFUSED");
    UpdateTarget key = UpdateTarget.create(zone, scope);
    assertThat(key.runDig(key.formatKey(), zone.name(), "AXFR")).contains("192.0.2.1");
    assertThat(key.runDig(key.formatKey(), zone.name(), "SOA")).contains("status: NOERROR");
    assertThat(key.runDig(key.formatKey(), "www." + zone.name(), "TXT")).contains("REFUSED");
  }

  @Test
  void createsAndListsLimitsWithTheClient() throws Exception {
    CLUSTER
        .runSablewire("tsig-keys", "create", zone.account(), "--name=*.A.test", "--type=txt,A")
        .requireOutput();
    CLUSTER.runSablewire("tsig-keys", "create", zone.account(), "--transfer-only").requireOutput();
    assertThat(CLUSTER.runSablewire("tsig-keys", "list", zone.account()).requireOutput())
        .contains("*.a.test.", "TXT, A", "true");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          tokens    | {'names':[]}                           | 1 to 100 names
          tokens    | {'names':['a.*.test']}                 | an exact name
          tokens    | {'names':['*a.test']}                  | an exact name
          tokens    | {'types':['ANY']}                      | meta type
          tokens    | {'transfer_only':true}                 | unknown member
          tsig-keys | {'transfer_only':true,'types':['TXT']} | excludes
          """)
  void refusesInvalidLimits(String collection, String body, String expectedDetail) {
    OPERATOR.send("POST", accountPath + "/" + collection, body).expectProblem(422, expectedDetail);
  }

  private RawClient createClient() {
    JsonNode created =
        OPERATOR.send("POST", accountPath + "/tokens", SCOPE.replace("~", zone.name())).body();
    return OPERATOR.withToken(created.get("token").asText());
  }

  /** {@code expectedRcode} is empty for success. */
  private void assertUpdate(String scope, String commands, String expectedRcode) throws Exception {
    UpdateTarget key = UpdateTarget.create(zone, scope);
    CommandResult result = key.runNsupdate("zone ~;" + commands, key.formatKey());
    assertThat((result.output() + result.errors()).strip())
        .isEqualTo(expectedRcode.isEmpty() ? "" : "update failed: " + expectedRcode);
  }
}
