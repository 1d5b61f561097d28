package io.sablewire.systemtests.api;

import static io.sablewire.systemtests.api.RawClient.formatRRset;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import io.sablewire.systemtests.api.RawClient.Reply;
import io.sablewire.systemtests.api.RawClient.TestZone;
import io.sablewire.systemtests.harness.CommandResult;
import io.sablewire.systemtests.harness.TestCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Quotas, rates and suspension on two API nodes that forward writes, and two shards. */
class AccountLimitsTest {
  @AutoClose
  private static final TestCluster CLUSTER =
      TestCluster.start("--small", "--apis=2", "--shards=2", "--set=api:forward-rate=0");

  private static final RawClient OPERATOR = RawClient.createOperator(CLUSTER, 0);
  private static final String ADDRESS = formatRRset("new.~", "A", "192.0.2.1");

  private final TestZone zone = OPERATOR.createZone();
  private final String accountPath = "/v1/accounts/" + zone.account();
  private final RawClient client = OPERATOR.createCustomer(zone.account());
  private final List<RawClient> nodes =
      List.of(client, RawClient.createOperator(CLUSTER, 1).withToken(client.token()));

  @Test
  void showsAndPatchesLimits() throws Exception {
    assertThat(client.get(accountPath).expectStatus(200).get("limits").toString())
        .isEqualTo("{\"zones\":1000000,\"records\":1000000000,\"requests_per_second\":200000}");
    CLUSTER
        .runSablewire("accounts", "limit", zone.account(), "--zones=5", "--records=none")
        .requireOutput();
    assertThat(CLUSTER.runSablewire("accounts", "show", zone.account(), "--json").requireOutput())
        .contains(
            """
            "suspended":false,"limits":{"zones":5,"records":null,"requests_per_second":200000},\
            "usage":{"zones":1,"records":0}}""");

    client.send("PATCH", accountPath, "{'limits':{'zones':null}}").expectProblem(403, "operator");
    OPERATOR.createCustomer("stranger").get(accountPath).expectStatus(404);
    OPERATOR.send("PATCH", "/v1/accounts/absent", "{'suspended':true}").expectStatus(404);
    for (String limits :
        List.of("{'zones':-1}", "{'zones':'1'}", "{'requests_per_second':0}", "{'a':1}", "null")) {
      OPERATOR.send("PATCH", accountPath, "{'limits':%s}".formatted(limits)).expectStatus(422);
    }
  }

  @Test
  void enforcesQuotasInEveryInterface() throws Exception {
    patchAccount("{'limits':{'zones':2,'records':100}}");
    client.send("POST", "/v1/zones", "{'name':'pending.test'}").expectStatus(201);
    String zoneFilePath = zone.getPath() + "/zonefile";
    String file = "@ 60 NS ns.test.\n$GENERATE 1-%d h$ 60 A 192.0.2.1\nh1 60 A 192.0.2.1\n";
    for (String query : List.of("", "?dry_run=true")) {
      client
          .send("PUT", zoneFilePath + query, file.formatted(101))
          .expectProblem(403, "limits.records=100");
    }
    client.send("PUT", zoneFilePath, file.formatted(100)).expectStatus(200);

    for (RawClient node : nodes) {
      node.send("POST", "/v1/zones", "{'name':'third.test'}").expectProblem(403, "limits.zones=2");
    }
    // The node that does not own the zone forwards these once it has connected to the owner.
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(
            () -> {
              for (RawClient node : nodes) {
                node.patchRRsets(zone, ADDRESS, "Idempotency-Key", UUID.randomUUID().toString())
                    .expectProblem(403, "limits.records=100");
              }
              return CLUSTER.readMetric("sablewire_write_forwarded_total", "api-1", "api-2") > 0;
            });
    assertThat(createCloudflareRecord().expectStatus(403).toString()).contains("limits.records");
    assertThat(runUpdate("add new.~ A 192.0.2.1")).contains("REFUSED");
    assertThat(runUpdate("del h1.~;add new.~ A 192.0.2.1")).isEmpty();
    OPERATOR.patchRRsets(zone, formatRRset("a.~", "TXT", "a", "b")).expectStatus(200);
    client.patchRRsets(zone, "{'name':'h2.~','type':'A','delete':true}").expectStatus(200);
    assertUsage(2, 101);
  }

  @Test
  void appliesAPatchAtOnceToWritesThatItsNodeWouldForward() {
    client.patchRRsets(zone, ADDRESS).expectStatus(200);
    for (int nodeIndex = 0; nodeIndex < nodes.size(); nodeIndex++) {
      RawClient operator = RawClient.createOperator(CLUSTER, nodeIndex);
      for (int step = 0; step < 20; step++) {
        boolean isFull = step % 2 == 0;
        operator
            .send("PATCH", accountPath, "{'limits':{'records':%d}}".formatted(isFull ? 1 : 100))
            .expectStatus(200);
        String rrset = formatRRset("h%d-%d.~".formatted(nodeIndex, step), "A", "192.0.2.1");
        nodes
            .get(nodeIndex)
            .patchRRsets(zone, rrset, "Idempotency-Key", UUID.randomUUID().toString())
            .expectStatus(isFull ? 403 : 200);
      }
    }
  }

  @Test
  void limitsAndCountsReverts() {
    JsonNode edit =
        client.patchRRsets(zone, formatRRset("a.~", "TXT", "a", "b", "c")).expectStatus(200);
    client.patchRRsets(zone, formatRRset("a.~", "TXT", "a")).expectStatus(200);
    patchAccount("{'limits':{'records':2}}");
    String body = "{'version':%s}".formatted(edit.get("version"));

    client.send("POST", zone.getPath() + "/revert", body).expectProblem(403, "limits.records=2");
    OPERATOR.send("POST", zone.getPath() + "/revert", body).expectStatus(200);

    assertUsage(1, 3);
  }

  @Test
  void suspendsEveryInterfaceOnEveryNode() throws Exception {
    nodes.forEach(node -> node.get(zone.getPath()).expectStatus(200));
    CLUSTER.runSablewire("accounts", "suspend", zone.account()).requireOutput();
    for (RawClient node : nodes) {
      await().atMost(TestCluster.TIMEOUT).until(() -> node.get(zone.getPath()).status() == 403);
      node.patchRRsets(zone, ADDRESS).expectProblem(403, "suspended");
    }
    createCloudflareRecord().expectStatus(403);
    assertThat(runUpdate("add new.~ A 192.0.2.1")).contains("REFUSED");
    UpdateTarget key = UpdateTarget.create(CLUSTER, zone, "");
    assertThat(key.runDig(key.formatKey(), zone.name(), "AXFR")).contains("Transfer failed");
    assertThat(OPERATOR.getVersion(zone)).isEqualTo(1);
    OPERATOR.patchRRsets(zone, ADDRESS).expectStatus(200);

    patchAccount("{'suspended':false}");
    client.patchRRsets(zone, ADDRESS).expectStatus(200);
  }

  @Test
  void sharesOneRateAmongNodes() throws Exception {
    int rate = 5;
    patchAccount("{'limits':{'requests_per_second':%d}}".formatted(rate));
    int admittedCount = 0;
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (stopwatch.elapsed().toSeconds() < 8) {
      for (RawClient node : nodes) {
        Reply reply = node.get("/v1");
        if (reply.status() == 200) {
          admittedCount++;
        } else {
          reply.expectProblem(429, "limits.requests_per_second=5");
          assertThat(reply.headers().firstValue("Retry-After")).isPresent();
        }
      }
    }
    // Each node has a burst of one second, and the last report may be in transit.
    assertThat(admittedCount).isBetween(rate, rate * (int) (stopwatch.elapsed().toSeconds() + 3));
  }

  @Test
  void ratesSignedMessagesWithHttpRequests() throws Exception {
    patchAccount("{'limits':{'requests_per_second':1}}");
    UpdateTarget key = UpdateTarget.create(CLUSTER, zone, "");
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(
            () ->
                client.get("/v1").status() == 200
                    && key.runDig(key.formatKey(), zone.name(), "SOA")
                        .contains("limits.requests_per_second=1"));
  }

  @Test
  void keepsUsageAndLimitsThroughMoveAndRestore(@TempDir Path directory) throws Exception {
    client.patchRRsets(zone, formatRRset("a.~", "TXT", "a", "b", "c")).expectStatus(200);
    CLUSTER.runSablewire("backup", directory + "/backup").requireOutput();
    patchAccount("{'limits':{'zones':7}}");
    client.patchRRsets(zone, ADDRESS).expectStatus(200);
    client.send("POST", "/v1/zones", "{'name':'later.test'}").expectStatus(201);
    long partition = Long.parseLong(zone.id()) & 255;
    CLUSTER
        .runSablewire("shards", "move", "" + partition, "--to=" + (1 - partition % 2))
        .requireOutput();
    assertUsage(2, 4);

    CLUSTER.runSablewire("restore", directory + "/backup", "--yes").requireOutput();

    assertUsage(1, 3);
    assertThat(client.get(accountPath).body().at("/limits/zones").asInt()).isEqualTo(7);
  }

  private void patchAccount(String body) {
    OPERATOR.send("PATCH", accountPath, body).expectStatus(200);
  }

  private Reply createCloudflareRecord() throws Exception {
    return client.callCloudflare(
        "POST", zone, "/dns_records", "{'name':'new.~','type':'A','content':'192.0.2.1'}");
  }

  private String runUpdate(String commands) throws Exception {
    UpdateTarget key = UpdateTarget.create(CLUSTER, zone, "");
    CommandResult result = key.runNsupdate("zone ~;" + commands, key.formatKey());
    return result.output() + result.errors();
  }

  private void assertUsage(int zoneCount, int recordCount) {
    JsonNode usage = OPERATOR.get(accountPath).expectStatus(200).get("usage");
    assertThat(usage.toString())
        .isEqualTo("{\"zones\":%d,\"records\":%d}".formatted(zoneCount, recordCount));
  }
}
