package io.sablewire.systemtests;

import static io.sablewire.systemtests.harness.TestCluster.TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Maps;
import io.sablewire.cli.client.ApiClient;
import io.sablewire.cli.client.ApiRequest;
import io.sablewire.cli.client.ClientOptions;
import io.sablewire.cli.client.DnsProbe;
import io.sablewire.cli.client.RRsetEdit;
import io.sablewire.launcher.local.ClusterFile;
import io.sablewire.systemtests.harness.CommandResult;
import io.sablewire.systemtests.harness.DnsQueries;
import io.sablewire.systemtests.harness.TestCluster;
import io.sablewire.systemtests.harness.TestDatabases;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.xbill.DNS.Type;

/** {@code backup} and {@code restore}, through the command line. */
class BackupCommandsTest {
  private static final List<String> DOMAINS =
      List.of("edited.test", "deleted.test", "damaged.test", "intact.test", "large.test");

  @TempDir private Path backup;

  @AutoClose
  private final TestCluster cluster =
      TestCluster.start("--small", "--tls", "--shards=2", "--set=api:packed-import-records=1000");

  @AutoClose private final TestCluster newCluster = TestCluster.create();
  @AutoClose private final ApiClient api = cluster.createApiClient();

  private final Map<String, String> zoneIds = new HashMap<>();

  @Test
  void restoresIntoSameEmptiedAndNewDeployment() throws Exception {
    for (String domain : DOMAINS) {
      zoneIds.put(domain, api.createActiveZone(domain, "acme").join().get("id").asText());
      setAddress(domain, "192.0.2.1");
    }
    importLargeZone("192.0.2.1");
    JsonNode keptToken = createToken();
    JsonNode revokedToken = createToken();
    cluster.runSablewire("backup", backup + "/first").requireOutput();
    Map<String, List<JsonNode>> expectedRecords = readRecords(cluster);

    long servedVersion = setAddress("edited.test", "192.0.2.2");
    importLargeZone("192.0.2.2");
    api.deleteZone(zoneIds.get("deleted.test")).join();
    api.createActiveZone("later.test", "acme").join();
    cluster
        .runSablewire("tokens", "revoke", "acme", revokedToken.get("id").asText())
        .requireOutput();
    JsonNode laterToken = createToken();
    cluster.runSablewire("shards", "move", "0-255", "--to=0").requireOutput();
    runSql(
        "DELETE FROM rrsets WHERE generation = (SELECT generation FROM zones WHERE domain = 'damaged.test.')");

    assertRefusals();
    assertThat(getVersion("edited.test")).isEqualTo(servedVersion);
    assertThat(cluster.runSablewire("restore", backup + "/first", "--yes").requireOutput())
        .contains("5 domains differed");
    assertRestored(cluster, expectedRecords);
    assertThat(getVersion("edited.test")).isGreaterThan(servedVersion);
    assertThat(getVersion("intact.test")).isEqualTo(2);
    assertThat(listStatusCodes(cluster, keptToken, revokedToken, laterToken))
        .containsExactly(200, 401, 401);

    cluster.runSablewire("backup", backup + "/second").requireOutput();
    restoreEmptiedShard();
    assertRestored(cluster, expectedRecords);

    cluster.killAll();
    restoreIntoNewCluster();
    assertRestored(newCluster, expectedRecords);
    // A new deployment cannot know what was revoked after the backup.
    assertThat(listStatusCodes(newCluster, keptToken)).containsExactly(401);
    // The first backup has revokedToken, and the second has carried its revocation here.
    newCluster
        .runSablewire("restore", backup + "/first", "--yes", "--trust-credentials")
        .requireOutput();
    await().atMost(TIMEOUT).until(() -> listStatusCodes(newCluster, keptToken).contains(200));
    assertThat(listStatusCodes(newCluster, keptToken, revokedToken)).containsExactly(200, 401);
    newCluster.runSablewire("zones", "rollback", "large.test", "--wait").requireOutput();
    assertThat(resolveAddresses(newCluster, "host1.large.test")).isEmpty();
  }

  private void assertRefusals() throws Exception {
    String directory = backup + "/first";
    assertRefused("is not empty", "backup", directory);
    assertRefused("confirm with --yes", "restore", directory);
    assertRefused("is not a complete backup", "restore", backup.toString(), "--yes");
    Path dump = Path.of(directory, "shard-1.dump");
    byte[] content = Files.readAllBytes(dump);
    Files.write(dump, Arrays.copyOf(content, content.length - 1));
    assertRefused("shard-1.dump does not match", "restore", directory, "--yes");
    Files.write(dump, content);
  }

  /** Afterward only the edge knows the last version, and a zone that has no domain key. */
  private void restoreEmptiedShard() throws Exception {
    String pendingId =
        api.createZone(Map.of("name", "pending.test", "account", "acme")).join().get("id").asText();
    api.waitUntilInSync(pendingId, 1, TIMEOUT);
    // Its keys must return after a range delete.
    String largeId = zoneIds.get("large.test");
    api.waitUntilInSync(largeId, api.deleteZone(largeId).join(), TIMEOUT);
    long servedVersion = setAddress("edited.test", "192.0.2.3");
    String serverUrl =
        cluster.readFile().databaseUrls().getFirst().replace("/sablewire?", "/postgres?");
    TestDatabases.runSql(serverUrl, "DROP DATABASE sablewire WITH (FORCE)");
    TestDatabases.runSql(serverUrl, "CREATE DATABASE sablewire");
    assertRefused("shard=0 is empty", "shards", "add");
    cluster.runSablewire("restore", backup + "/second", "--shard=0", "--yes").requireOutput();
    assertThat(getVersion("edited.test")).isGreaterThan(servedVersion);
  }

  /** Uses the flags for servers that Sablewire does not manage. */
  private void restoreIntoNewCluster() throws Exception {
    newCluster.startAll("--small");
    ClusterFile file = newCluster.readFile();
    CommandResult.runSablewire(
            "restore",
            backup + "/second",
            "--database-url=" + file.databaseUrls().getFirst(),
            "--kafka-bootstrap=" + file.kafkaBootstrap(),
            "--store-addresses=" + file.storeAddresses().getFirst(),
            "--cluster-token-file="
                + Files.writeString(backup.resolve("token"), file.clusterToken()))
        .requireOutput();
  }

  private static void assertRestored(
      TestCluster target, Map<String, List<JsonNode>> expectedRecords) {
    for (String domain : DOMAINS) {
      assertThat(resolveAddresses(target, "www." + domain)).as(domain).containsExactly("192.0.2.1");
    }
    assertThat(readRecords(target)).isEqualTo(expectedRecords);
    target.assertVerified();
  }

  /** Returns the A records of every zone by its id. */
  private static Map<String, List<JsonNode>> readRecords(TestCluster target) {
    try (ApiClient client = target.createApiClient()) {
      return Maps.toMap(
          client
              .streamPages("/v1/zones", Map.of(), "zones")
              .map(zone -> zone.get("id").asText())
              .toList(),
          id ->
              client
                  .streamPages(ApiClient.getZonePath(id) + "/rrsets", Map.of("type", "A"), "rrsets")
                  .toList());
    }
  }

  private static List<Integer> listStatusCodes(TestCluster target, JsonNode... tokens) {
    ClusterFile file = target.readFile();
    ClientOptions options =
        ClientOptions.DEFAULT.withCaFile(file.tlsCa() == null ? null : Path.of(file.tlsCa()));
    List<Integer> statusCodes = new ArrayList<>();
    for (JsonNode token : tokens) {
      try (ApiClient client = new ApiClient(file.apiUrls(), token.get("token").asText(), options)) {
        statusCodes.add(client.send(ApiRequest.get("/v1/zones")).join().status());
      }
    }
    return statusCodes;
  }

  private static List<String> resolveAddresses(TestCluster target, String name) {
    DnsProbe dns = new DnsProbe(target.readFile().findNode("edge-1").dnsAddress());
    return DnsQueries.queryRdata(dns, name, Type.A);
  }

  /** The zone is large enough for a packed generation and an image. */
  private void importLargeZone(String address) throws IOException {
    String text =
        IntStream.range(0, 25_000)
            .mapToObj(
                index -> "%s 60 A %s\n".formatted(index == 0 ? "www" : "host" + index, address))
            .collect(Collectors.joining());
    String zoneId = zoneIds.get("large.test");
    JsonNode reply =
        api.importZoneFile(zoneId, new ByteArrayInputStream(text.getBytes(UTF_8)), false);
    api.waitUntilInSync(zoneId, reply.get("version").asLong(), TIMEOUT);
  }

  private long setAddress(String domain, String address) {
    List<RRsetEdit> edits = List.of(RRsetEdit.replace("www." + domain, "A", 60, address));
    long version = api.editRRsets(zoneIds.get(domain), edits).join();
    api.waitUntilInSync(zoneIds.get(domain), version, TIMEOUT);
    return version;
  }

  private long getVersion(String domain) {
    return api.getZone(zoneIds.get(domain)).join().get("version").asLong();
  }

  private JsonNode createToken() {
    return api.fetchJson(new ApiRequest("POST", "/v1/accounts/acme/tokens", null)).join();
  }

  private void runSql(String sql) throws Exception {
    TestDatabases.runSql(cluster.readFile().databaseUrls().getFirst(), sql);
  }

  private void assertRefused(String expectedMessage, String... arguments) throws Exception {
    CommandResult result = cluster.runSablewire(arguments);
    assertThat(result.errors()).contains(expectedMessage);
    assertThat(result.exitCode()).isEqualTo(2);
  }
}
