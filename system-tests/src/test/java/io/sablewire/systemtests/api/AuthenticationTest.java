package io.sablewire.systemtests.api;

import static io.sablewire.systemtests.api.RawClient.formatRRset;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.hash.Hashing;
import io.sablewire.systemtests.api.RawClient.TestZone;
import io.sablewire.systemtests.harness.TestCluster;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.query.AccountStore;
import io.sablewire.zonedb.query.Credential;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AuthenticationTest {
  private static final RawClient OPERATOR =
      RawClient.createOperator(TestCluster.getSharedSmall(), 0);

  @Test
  void requiresTokenOnEveryEndpoint() {
    JsonNode endpoints = OPERATOR.get("/v1").expectStatus(200).get("endpoints");
    assertThat(endpoints).hasSizeGreaterThan(20);
    for (JsonNode endpoint : endpoints) {
      String path = endpoint.get("path").asText().replaceAll("\\{\\w+}", "1");
      String method = endpoint.get("method").asText();
      if (path.startsWith("/v1")) {
        RawClient.Reply anonymous =
            OPERATOR.send(
                HttpRequest.newBuilder(URI.create(OPERATOR.url() + path))
                    .method(method, BodyPublishers.noBody()));
        anonymous.expectProblem(401, "Authorization");
        assertThat(anonymous.headers().firstValue("WWW-Authenticate")).contains("Bearer");
        OPERATOR.withToken("swt_unknown").send(method, path, "{}").expectProblem(401, "unknown");
      }
    }
  }

  @Test
  void hidesZoneFromOtherAccountsOnEveryEndpoint() {
    TestZone zone = OPERATOR.createZone();
    RawClient otherAccount = OPERATOR.createCustomer("other-account");
    String patch = "{'rrsets':[%s]}".formatted(formatRRset(zone.name(), "A", "192.0.2.1"));
    int checkedCount = 0;

    for (JsonNode endpoint : OPERATOR.get("/v1").body().get("endpoints")) {
      String template = endpoint.get("path").asText();
      if (template.startsWith("/v1/zones/{id}")) {
        String path = template.replace("{id}", zone.id()).replaceAll("\\{\\w+}", "1");
        String body = path.endsWith("rrsets") || path.endsWith("explain") ? patch : "{}";
        otherAccount
            .send(endpoint.get("method").asText(), path, body)
            .expectProblem(404, "not exist");
        checkedCount++;
      }
    }

    assertThat(checkedCount).isGreaterThanOrEqualTo(11);
    assertThat(otherAccount.readPages("/v1/zones?name=" + zone.name(), "zones")).isEmpty();
    assertThat(otherAccount.readPages("/v1/zones?limit=10", "zones")).isEmpty();
    assertThat(OPERATOR.getVersion(zone)).isEqualTo(1);
  }

  @Test
  void letsCustomerEditButNotActivateOrAdminister() {
    RawClient customer = OPERATOR.createCustomer("customer");
    String name = TestCluster.createDomainName();
    JsonNode created =
        customer.send("POST", "/v1/zones", "{'name':'%s'}".formatted(name)).expectStatus(201);
    TestZone zone = new TestZone(created.get("id").asText(), name, "customer");

    assertThat(created.get("account").asText()).isEqualTo("customer");
    assertThat(created.get("status").asText()).isEqualTo("pending");
    customer.patchRRsets(zone, formatRRset("~", "A", "192.0.2.1")).expectStatus(200);
    Stream.of(
            customer.send("PATCH", zone.getPath(), "{'status':'active'}"),
            customer.send("POST", "/v1/zones", "{'name':'a.test','status':'active'}"),
            customer.send("POST", "/v1/zones", "{'name':'a.test','account':'other'}"),
            customer.send("POST", "/v1/accounts", "{'name':'other'}"),
            customer.send("POST", "/v1/accounts/customer/tokens", ""),
            customer.send("POST", "/v1/accounts/customer/tsig-keys", ""),
            customer.send("DELETE", "/v1/accounts/customer/tokens/1", ""),
            customer.send("POST", "/v1/domains/" + name + "/accept-history", ""),
            customer.get("/v1/zones?account=other"),
            customer.get("/v1/accounts"),
            customer.get("/v1/accounts/customer/tokens"),
            customer.send("DELETE", "/v1/sites/edge-1", ""),
            customer.send("PUT", "/v1/sites/edge-1/drain", ""),
            customer.get("/v1/cluster"))
        .forEach(reply -> reply.expectProblem(403, "operator token"));
  }

  @Test
  void createsAccountsOnFirstUse() {
    TestZone zone = OPERATOR.createZone();
    OPERATOR.send("POST", "/v1/accounts", "{'name':'explicit'}").expectStatus(201);
    OPERATOR.send("POST", "/v1/accounts", "{'name':'explicit'}").expectStatus(409);

    assertThat(OPERATOR.readPages("/v1/accounts?limit=2", "accounts"))
        .extracting(account -> account.get("name").asText())
        .contains("explicit", zone.account())
        .doesNotHaveDuplicates()
        .isSorted();
  }

  @Test
  void storesOnlyHashAndRevokesTokenOnEveryNode() throws Exception {
    try (TestCluster cluster = TestCluster.start()) {
      assertTokenIsHashedAndRevocable(cluster);
    }
  }

  private static void assertTokenIsHashedAndRevocable(TestCluster cluster) throws Exception {
    RawClient operator = RawClient.createOperator(cluster, 0);
    String path = "/v1/accounts/revoker/tokens";
    JsonNode created = operator.send("POST", path, "{'description':'ci'}").expectStatus(201);
    String token = created.get("token").asText();
    RawClient local = operator.withToken(token);
    RawClient remote = RawClient.createOperator(cluster, 1).withToken(token);
    local.get("/v1/zones").expectStatus(200);
    remote.get("/v1/zones").expectStatus(200);
    String id = created.get("id").asText();
    assertThat(operator.get(path).body().toString()).contains(id, "ci").doesNotContain(token);
    try (ZoneDatabase database = ZoneDatabase.open(cluster.readFile().databaseUrls())) {
      database.awaitSchema();
      assertThat(
              new AccountStore(database).listCredentials("revoker", Credential.Kind.TOKEN, "", 10))
          .extracting(credential -> credential.secret().toHex())
          .containsExactly(Hashing.sha256().hashString(token, UTF_8).toString());
    }

    operator.send("DELETE", "/v1/accounts/other/tokens/" + id, "").expectStatus(404);
    operator.send("DELETE", path + "/" + id, "").expectStatus(200);

    local.get("/v1/zones").expectProblem(401, "revoked");
    await().atMost(TestCluster.TIMEOUT).until(() -> remote.get("/v1/zones").status() == 401);
    assertThat(operator.get(path).body().get("tokens")).isEmpty();
  }
}
