package io.sablewire.systemtests.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ObjectArrays;
import io.sablewire.cli.client.DnsProbe;
import io.sablewire.systemtests.api.RawClient.Reply;
import io.sablewire.systemtests.api.RawClient.TestZone;
import io.sablewire.systemtests.harness.DnsQueries;
import io.sablewire.systemtests.harness.TestCluster;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.job.StagingStore;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.xbill.DNS.Type;

/** Import jobs through the API and the client. Without a builder, a large import stays staging. */
class ImportJobsTest {
  private static final String LARGE_FILE = "$GENERATE 1-21000 h$ 60 A 192.0.2.1\n";
  private static TestCluster cluster;
  private static RawClient operator;
  private static ZoneDatabase database;

  private final TestZone zone = operator.createZone();
  private final RawClient customer = operator.createCustomer(zone.account());

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.start("--small", "--set=api:import-staging-timeout=PT10M");
    operator = RawClient.createOperator(cluster, 0);
    database = ZoneDatabase.open(cluster.readFile().databaseUrls());
  }

  @BeforeEach
  void stopBuilder() throws Exception {
    cluster.stopNode("builder-1");
  }

  @AfterEach
  void startBuilder() throws Exception {
    if (!cluster.isNodeReady("builder-1")) {
      cluster.startNode("builder-1");
    }
  }

  @AfterAll
  static void stopCluster() {
    database.close();
    cluster.close();
  }

  @Test
  void survivesItsNodeAndKeepsEdits() throws Exception {
    String path = startImport();
    assertThat(customer.get(path).expectStatus(200).get("state").asText()).isEqualTo("staging");
    customer.send("PUT", zone.getPath() + "/zonefile", "a 60 TXT a\n").expectProblem(409, path);
    operator.createCustomer("stranger").get(path).expectStatus(404);
    customer.patchRRsets(zone, RawClient.formatRRset("h1.~", "A", "192.0.2.2")).expectStatus(200);
    cluster.killNode("api-1");
    cluster.startNode("api-1");
    HttpRequest record =
        customer
            .createRequest(
                "/client/v4/zones/%032x/dns_records".formatted(Long.parseLong(zone.id())))
            .POST(
                HttpRequest.BodyPublishers.ofString(
                    "{\"type\":\"A\",\"name\":\"h2\",\"content\":\"192.0.2.3\",\"ttl\":60}"))
            .build();
    assertThat(customer.http().send(record, HttpResponse.BodyHandlers.ofString()).statusCode())
        .isEqualTo(200);

    markStaged();

    JsonNode job = awaitEnd(path);
    assertThat(job.get("state").asText()).isEqualTo("committed");
    assertThat(job.get("progress").asDouble()).isOne();
    assertThat(job.get("kept_edit_count").asInt()).isEqualTo(2);
    assertThat(job.at("/result/record_count").asInt()).isEqualTo(21_000);
    customer.send("DELETE", path, "").expectProblem(409, "was committed");
    cluster.startNode("builder-1");
    operator.waitUntilInSync(zone, job);
    assertThat(resolveAddresses("h1")).containsExactly("192.0.2.2");
    assertThat(resolveAddresses("h2")).containsExactly("192.0.2.3");
    assertThat(resolveAddresses("h3")).containsExactly("192.0.2.1");
    cluster.assertVerified("--zone=" + zone.id());
  }

  @Test
  void failsWhenItsTokenIsRevoked() {
    String tokens = "/v1/accounts/" + zone.account() + "/tokens";
    String path = startImport();

    for (JsonNode token : operator.get(tokens).expectStatus(200).get("tokens")) {
      operator.send("DELETE", tokens + "/" + token.get("id").asText(), "");
    }

    JsonNode job = awaitEnd(path);
    assertThat(job.get("state").asText()).isEqualTo("failed");
    assertThat(job.at("/error/status").asInt()).isEqualTo(401);
    assertThat(operator.getVersion(zone)).isOne();
  }

  @Test
  void startsShowsAndCancelsWithTheClient(@TempDir Path directory) throws Exception {
    String file = Files.writeString(directory.resolve("zone"), LARGE_FILE).toString();
    assertThat(runCommand("import", zone.id(), file, "--async")).contains("is loaded");
    assertThat(runCommand("import-status", zone.id())).contains("staging", "distributing");

    assertThat(runCommand("cancel-import", zone.id())).contains("state=cancelled");

    assertThat(cluster.runSablewire("zones", "import-status", zone.id(), "--wait").exitCode())
        .isOne();
    assertThat(operator.getVersion(zone)).isOne();
    Files.writeString(directory.resolve("zone"), "www 60 A 192.0.2.1\n");
    assertThat(runCommand("import", zone.id(), file)).contains("Imported 1 records", "version 2");
    assertThat(runCommand("imports", zone.id())).containsSubsequence("committed", "cancelled");
    customer.get(zone.getPath() + "/imports/1").expectStatus(404);
  }

  @Test
  void rollsBackToALargePointWithTheClient() throws Exception {
    String path = startImport();
    markStaged();
    awaitEnd(path);
    customer
        .send("PUT", zone.getPath() + "/zonefile?allow_mass_deletion=true", "a 60 TXT a\n")
        .expectStatus(200);
    FutureTask<String> rollback = new FutureTask<>(() -> runCommand("rollback", zone.name()));
    Thread.startVirtualThread(rollback);

    markStaged();

    assertThat(rollback.get()).contains("version 4 is saved");
    assertThat(operator.listRRsets(zone)).hasSize(21_000);
  }

  /** Returns the job's path. */
  private String startImport() {
    Reply reply =
        customer.send("PUT", zone.getPath() + "/zonefile", LARGE_FILE, "Prefer", "respond-async");
    String path = zone.getPath() + "/imports/" + reply.expectStatus(202).get("import_id").asText();
    assertThat(reply.headers().firstValue("Location")).contains(path);
    return path;
  }

  private void markStaged() throws Exception {
    StagingStore store = new StagingStore(database);
    List<StagingStore.StagingJob> jobs =
        await()
            .atMost(TestCluster.TIMEOUT)
            .until(() -> store.listJobs(database.getShards().getFirst()), list -> !list.isEmpty());
    assertThat(store.markStaged(jobs.getFirst())).isTrue();
  }

  private static JsonNode awaitEnd(String path) {
    return await()
        .atMost(TestCluster.TIMEOUT)
        .until(
            () -> operator.get(path).expectStatus(200),
            job -> !job.get("state").asText().equals("staging"));
  }

  private static String runCommand(String... arguments) throws Exception {
    return cluster.runSablewire(ObjectArrays.concat("zones", arguments)).requireOutput();
  }

  private List<String> resolveAddresses(String label) {
    DnsProbe dns = new DnsProbe(cluster.readFile().findNode("edge-1").dnsAddress());
    return DnsQueries.queryRdata(dns, label + "." + zone.name(), Type.A);
  }
}
