package io.sablewire.systemtests.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.sablewire.systemtests.api.RawClient.TestZone;
import io.sablewire.systemtests.harness.TestCluster;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Instant;
import org.junit.jupiter.api.Test;

/** Read-only, zone-limited and expiring tokens. */
class TokenScopeTest {
  private static final TestCluster CLUSTER = TestCluster.getSharedSmall();
  private static final RawClient OPERATOR = RawClient.createOperator(CLUSTER, 0);
  private static final String ADDRESS = RawClient.formatRRset("www.~", "A", "192.0.2.1");

  private final TestZone zone = OPERATOR.createZone();
  private final String tokensPath = "/v1/accounts/" + zone.account() + "/tokens";

  @Test
  void readOnlyTokenChangesNothing() throws Exception {
    RawClient client = createClient("{'read_only':true}");

    client.get(zone.getPath() + "/rrsets").expectStatus(200);
    for (JsonNode endpoint : client.get("/v1").body().get("endpoints")) {
      if (!endpoint.get("method").asText().equals("GET")) {
        client
            .send(endpoint.get("method").asText(), formatPath(endpoint, zone), "{}")
            .expectProblem(403, "read-only");
      }
    }
    assertThat(callCloudflare(client, "DELETE", formatCloudflarePath(zone)).statusCode())
        .isEqualTo(403);
    assertThat(OPERATOR.getVersion(zone)).isEqualTo(1);
  }

  @Test
  void zoneLimitedTokenReachesNoOtherZone() throws Exception {
    TestZone other = OPERATOR.createZone("other." + zone.name(), zone.account(), "active");
    OPERATOR.send("PUT", other.getPath() + "/zonefile", "a 60 A 192.0.2.1\n").expectStatus(200);
    String output =
        CLUSTER
            .runSablewire("tokens", "create", zone.account(), "--zone-id=" + zone.id(), "--json")
            .requireOutput();
    RawClient client = OPERATOR.withToken(RawClient.MAPPER.readTree(output).get("token").asText());

    client.patchRRsets(zone, ADDRESS).expectStatus(200);
    client.patchRRsets(other, ADDRESS).expectProblem(404, "does not exist");
    client
        .send("POST", other.getPath() + "/rollback", "{'version':2}")
        .expectProblem(404, "does not exist");
    for (JsonNode endpoint : client.get("/v1").body().get("endpoints")) {
      String method = endpoint.get("method").asText();
      if (endpoint.get("path").asText().startsWith("/v1/zones/{id}")) {
        assertThat(
                client
                    .send(method, formatPath(endpoint, other), method.equals("GET") ? "" : "{}")
                    .status())
            .as("%s", endpoint)
            .isIn(404, 422);
      }
    }
    client.send("POST", "/v1/zones", "{'name':'new.test'}").expectProblem(403, "limited to zones");
    assertThat(client.readPages("/v1/zones?limit=1", "zones"))
        .map(item -> item.get("id").asText())
        .containsExactly(zone.id());
    assertThat(client.get("/v1/zones?name=" + other.name()).body().get("zones")).isEmpty();
    assertThat(
            client
                .get("/v1/domains/" + other.name() + "/rollback-points")
                .body()
                .get("rollback_points"))
        .isEmpty();
    assertThat(callCloudflare(client, "GET", "").body())
        .contains(zone.name())
        .doesNotContain(other.name());
    assertThat(callCloudflare(client, "GET", "?name=" + other.name()).body())
        .doesNotContain(other.name());
    assertThat(callCloudflare(client, "DELETE", formatCloudflarePath(other)).statusCode())
        .isEqualTo(404);
    assertThat(callCloudflare(client, "POST", "").statusCode()).isEqualTo(403);
    assertThat(OPERATOR.getVersion(other)).isEqualTo(2);
  }

  @Test
  void tokenWorksExactlyUntilItExpires() {
    createClient("{'expires_at':'2999-01-01T02:00:00+02:00'}")
        .get(zone.getPath())
        .expectStatus(200);
    assertThat(OPERATOR.get(tokensPath).body().at("/tokens/0/expires_at").asText())
        .isEqualTo("2999-01-01T00:00:00Z");
    Instant expiry = Instant.now().plusSeconds(15);
    RawClient client = createClient("{'expires_at':'%s'}".formatted(expiry));

    await()
        .atMost(TestCluster.TIMEOUT)
        .until(() -> Instant.now().isAfter(expiry) || client.get(zone.getPath()).status() != 200);

    assertThat(Instant.now()).isAfter(expiry.minusMillis(1));
    client.get(zone.getPath()).expectProblem(401, "expired");
  }

  @Test
  void refusesInvalidLimits() {
    OPERATOR.send("POST", tokensPath, "{'zone_ids':[]}").expectProblem(422, "1 to 100");
    OPERATOR
        .send("POST", tokensPath, "{'zone_ids':['%s']}".formatted(OPERATOR.createZone().id()))
        .expectProblem(422, "has no zone");
    OPERATOR
        .send("POST", tokensPath, "{'expires_at':'2020-01-01T00:00:00Z'}")
        .expectProblem(422, "future");
    OPERATOR.send("POST", tokensPath, "{'expires_at':'2999-01-01'}").expectProblem(422, "RFC 3339");
    OPERATOR
        .send("POST", tokensPath.replace("tokens", "tsig-keys"), "{'read_only':true}")
        .expectProblem(422, "unknown member");
  }

  private RawClient createClient(String body) {
    return OPERATOR.withToken(
        OPERATOR.send("POST", tokensPath, body).expectStatus(201).get("token").asText());
  }

  private static String formatPath(JsonNode endpoint, TestZone target) {
    return endpoint.get("path").asText().replace("{id}", target.id()).replaceAll("\\{\\w+}", "1");
  }

  private static String formatCloudflarePath(TestZone target) {
    return "/%032x".formatted(Long.parseLong(target.id()));
  }

  private static HttpResponse<String> callCloudflare(RawClient client, String method, String suffix)
      throws Exception {
    return client
        .http()
        .send(
            client
                .createRequest("/client/v4/zones" + suffix)
                .method(method, HttpRequest.BodyPublishers.noBody())
                .build(),
            HttpResponse.BodyHandlers.ofString());
  }
}
