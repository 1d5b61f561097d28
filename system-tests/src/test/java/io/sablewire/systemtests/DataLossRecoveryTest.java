package io.sablewire.systemtests;

import static io.sablewire.systemtests.harness.TestCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import io.sablewire.api.auth.RevocationLog;
import io.sablewire.cli.client.ApiClient;
import io.sablewire.cli.client.ApiRequest;
import io.sablewire.cli.client.ClientOptions;
import io.sablewire.cli.client.DnsProbe;
import io.sablewire.cli.client.RRsetEdit;
import io.sablewire.cli.verify.Verifier;
import io.sablewire.launcher.local.ClusterFile;
import io.sablewire.runtime.KafkaTopics;
import io.sablewire.store.StoreClient;
import io.sablewire.systemtests.harness.CommandResult;
import io.sablewire.systemtests.harness.DnsQueries;
import io.sablewire.systemtests.harness.TestCluster;
import io.sablewire.systemtests.harness.TestDatabases;
import io.sablewire.zonedb.query.RevocationKeys;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.xbill.DNS.Type;

/** The recovery procedures after Kafka, the edge store or the database has lost data. */
class DataLossRecoveryTest {
  @TempDir private Path directory;
  @AutoClose private final TestCluster cluster = TestCluster.start("--small");

  @AutoClose
  private final ApiClient api =
      ApiClient.forCluster(
          cluster.readFile(),
          cluster.readFile().apiUrls(),
          ClientOptions.DEFAULT.withRetries(true, true));

  private final DnsProbe dns = new DnsProbe(cluster.readFile().findNode("edge-1").dnsAddress());

  @Test
  void keepsARevocationThroughTheLossOfKafkaAndThenOfTheDatabase() throws Exception {
    String zoneId = createZone("a.test");
    setAddress(zoneId, "www.a.test", "192.0.2.1");
    JsonNode keptToken = createToken();
    JsonNode revokedToken = createToken();
    cluster.runSablewire("backup", directory + "/backup").requireOutput();
    cluster
        .runSablewire("tokens", "revoke", "acme", revokedToken.get("id").asText())
        .requireOutput();

    for (String node : List.of("api-1", "builder-1", "edge-1", "log-1")) {
      cluster.killNode(node);
    }
    cluster.emptyDataDirectory("edge-1");
    cluster.emptyDataDirectory("log-1");
    cluster.runSablewire("deploy", "start", "--bootstrap", "--wait", "log").requireOutput();
    cluster.startAll();
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                new RevocationLog(cluster.readFile().createKafkaOptions()).readKeys().size() == 2);

    emptyFirstShard();
    cluster.killNode("api-1");
    assertThat(cluster.runSablewire("deploy", "start", "--wait", "api").errors())
        .contains("shard=0 is empty");
    cluster.runSablewire("restore", directory + "/backup", "--shard=0", "--yes").requireOutput();
    cluster.startAll();

    await().atMost(TIMEOUT).until(() -> getStatusCode(keptToken) == 200);
    assertThat(getStatusCode(revokedToken)).isEqualTo(401);
  }

  @Test
  void acceptsOnlyForksAndRepeatsARestoreUntilItIsServed() throws Exception {
    String forkedZone = createZone("forked.test");
    String intactZone = createZone("intact.test");
    setAddress(forkedZone, "www.forked.test", "192.0.2.1");
    Path copy = cluster.backUpDatabase("database-1");
    long lostVersion = setAddress(forkedZone, "www.forked.test", "192.0.2.2");
    setAddress(createZone("lost.test"), "www.lost.test", "192.0.2.2");
    cluster.stopNode("database-1");
    cluster.replaceDataDirectory("database-1", copy);
    cluster.startAll();
    long intactVersion = setAddress(intactZone, "www.intact.test", "192.0.2.3");

    assertThat(cluster.runSablewire("accept-history", "--all", "--yes").requireOutput())
        .contains("2 domains");
    await().atMost(TIMEOUT).until(() -> resolveAddresses("www.forked.test").contains("192.0.2.1"));
    await().atMost(TIMEOUT).until(() -> resolveAddresses("www.lost.test").isEmpty());
    assertThat(api.getZone(intactZone).join().get("version").asLong()).isEqualTo(intactVersion);
    assertThat(getChangeStatusCode(forkedZone, lostVersion)).isEqualTo(410);
    assertThat(getChangeStatusCode(forkedZone, lostVersion - 1)).isEqualTo(200);

    // As after an interrupted restore, the database equals the backup and the edge lacks a domain.
    cluster.killNode("builder-1");
    api.editRRsets(
            createZone("unbuilt.test"),
            List.of(RRsetEdit.replace("www.unbuilt.test", "A", 60, "192.0.2.4")))
        .join();
    cluster.runSablewire("backup", directory + "/backup").requireOutput();
    FutureTask<CommandResult> restore =
        new FutureTask<>(() -> cluster.runSablewire("restore", directory + "/backup", "--yes"));
    Thread.ofPlatform().start(restore);
    assertThatThrownBy(() -> restore.get(12, TimeUnit.SECONDS))
        .isInstanceOf(TimeoutException.class);
    cluster.startAll();
    assertThat(restore.get().requireOutput()).contains("0 domains differed");
    assertThat(resolveAddresses("www.unbuilt.test")).containsExactly("192.0.2.4");
  }

  @Test
  void skipsTheVersionsThatALostShardHadSavedButNoBuilderHadBuilt() throws Exception {
    String zoneId = createZone("a.test");
    setAddress(zoneId, "www.a.test", "192.0.2.1");
    String idleZoneId = createZone("idle.test");
    long idleVersion = setAddress(idleZoneId, "www.idle.test", "192.0.2.1");
    cluster.runSablewire("backup", directory + "/backup").requireOutput();
    cluster.killNode("builder-1");
    long lostVersion =
        api.editRRsets(zoneId, List.of(RRsetEdit.replace("www.a.test", "A", 60, "192.0.2.2")))
            .join();
    cluster.killNode("api-1");
    emptyFirstShard();

    restoreAndStartNodes("--shard=0");

    assertThat(setAddress(zoneId, "new.a.test", "192.0.2.3")).isEqualTo(lostVersion + 3);
    assertThat(getChangeStatusCode(zoneId, lostVersion)).isEqualTo(410);
    assertThat(api.getZone(idleZoneId).join().get("version").asLong()).isEqualTo(idleVersion);
  }

  @Test
  void refusesToRestoreShard0WithoutAShardThatWasAddedAfterTheBackup() throws Exception {
    String zoneId = createZone("a.test");
    setAddress(zoneId, "www.a.test", "192.0.2.1");
    cluster.runSablewire("backup", directory + "/backup").requireOutput();
    Path clusterFile = cluster.getDirectory().resolve(ClusterFile.FILE_NAME);
    String oldConfiguration = Files.readString(clusterFile);
    addShard("added");
    String newConfiguration = Files.readString(clusterFile);
    cluster.runSablewire("shards", "move", "0-255", "--to=1").requireOutput();
    setAddress(zoneId, "www.a.test", "192.0.2.2");
    cluster.killNode("api-1");
    cluster.killNode("builder-1");
    emptyFirstShard();

    Files.writeString(clusterFile, oldConfiguration);
    assertThat(
            cluster.runSablewire("restore", directory + "/backup", "--shard=0", "--yes").errors())
        .contains("has 2 shards, but this command knows only 1");

    Files.writeString(clusterFile, newConfiguration);
    cluster.runSablewire("restore", directory + "/backup", "--shard=0", "--yes").requireOutput();
    cluster.startAll();
    assertThat(resolveAddresses("www.a.test")).containsExactly("192.0.2.2");
    setAddress(zoneId, "www.a.test", "192.0.2.3");
  }

  @Test
  void restoresOntoFewerShardsBesideTheSameKafka() throws Exception {
    String zoneId = createZone("a.test");
    setAddress(zoneId, "www.a.test", "192.0.2.1");
    Path clusterFile = cluster.getDirectory().resolve(ClusterFile.FILE_NAME);
    String oldConfiguration = Files.readString(clusterFile);
    addShard("added");
    cluster.runSablewire("shards", "move", "0-255", "--to=1").requireOutput();
    cluster.runSablewire("backup", directory + "/backup").requireOutput();
    setAddress(zoneId, "www.a.test", "192.0.2.2");
    cluster.killNode("api-1");
    cluster.killNode("builder-1");
    emptyFirstShard();
    Files.writeString(clusterFile, oldConfiguration);

    assertThat(cluster.runSablewire("restore", directory + "/backup", "--yes").errors())
        .contains("--fewer-shards");
    restoreAndStartNodes("--fewer-shards");

    assertThat(resolveAddresses("www.a.test")).containsExactly("192.0.2.1");
    setAddress(zoneId, "www.a.test", "192.0.2.3");
    awaitLoggedShardCount(1);
    addShard("added_again");
  }

  /** Returns once Kafka has the new shard count. */
  private void addShard(String databaseName) throws Exception {
    String firstUrl = cluster.readFile().databaseUrls().getFirst();
    TestDatabases.runSql(firstUrl, "CREATE DATABASE " + databaseName);
    Path clusterFile = cluster.getDirectory().resolve(ClusterFile.FILE_NAME);
    Files.writeString(
        clusterFile,
        Files.readString(clusterFile)
            .replace(firstUrl, firstUrl + "\", \"" + formatDatabaseUrl(databaseName)));
    cluster.runSablewire("shards", "add").requireOutput();
    awaitLoggedShardCount(2);
  }

  private void awaitLoggedShardCount(int count) {
    RevocationLog log = new RevocationLog(cluster.readFile().createKafkaOptions());
    await().atMost(TIMEOUT).until(() -> RevocationKeys.findShardCount(log.readKeys()) == count);
  }

  @Test
  void keepsAnsweringAndRaisesSerialsAfterTheLossOfBothDatabaseAndKafka() throws Exception {
    String zoneId = createZone("a.test");
    setAddress(zoneId, "www.a.test", "192.0.2.1");
    cluster.runSablewire("backup", directory + "/backup").requireOutput();
    long servedVersion = setAddress(zoneId, "www.a.test", "192.0.2.2");
    for (String node : List.of("api-1", "builder-1", "log-1")) {
      cluster.killNode(node);
    }
    emptyFirstShard();
    cluster.emptyDataDirectory("log-1");
    cluster.runSablewire("deploy", "start", "--bootstrap", "--wait", "log").requireOutput();
    assertThat(new RevocationLog(cluster.readFile().createKafkaOptions()).readKeysIfPresent())
        .isEmpty();
    // Any node that starts creates the topics, and the root then begins an empty store.
    KafkaTopics.ensureTopics(cluster.readFile().createKafkaOptions());
    try (StoreClient store =
        new StoreClient(
            Lists.transform(cluster.readFile().storeAddresses(), HostAndPort::fromString),
            Verifier.createTransport(cluster.readFile()))) {
      await()
          .atMost(TIMEOUT)
          .ignoreExceptions()
          .until(() -> store.listStates(0, null, 1).isEmpty());
    }

    assertThat(cluster.runSablewire("deploy", "start", "--wait", "api").errors())
        .contains("shard=0 is empty");
    assertThat(resolveAddresses("www.a.test")).containsExactly("192.0.2.2");

    restoreAndStartNodes("--shard=0");
    assertThat(resolveAddresses("www.a.test")).containsExactly("192.0.2.1");
    assertThat(api.getZone(zoneId).join().get("version").asLong()).isGreaterThan(servedVersion);
    assertThat(getChangeStatusCode(zoneId, servedVersion)).isEqualTo(410);
  }

  private void restoreAndStartNodes(String flag) throws Exception {
    FutureTask<CommandResult> restore =
        new FutureTask<>(
            () -> cluster.runSablewire("restore", directory + "/backup", flag, "--yes"));
    Thread.ofPlatform().start(restore);
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(
            () -> {
              TestDatabases.runSql(
                  formatDatabaseUrl("sablewire"), "SELECT 1 / count(*) FROM zones");
              return true;
            });
    cluster.startAll();
    restore.get().requireOutput();
  }

  private void emptyFirstShard() throws Exception {
    TestDatabases.runSql(formatDatabaseUrl("postgres"), "DROP DATABASE sablewire WITH (FORCE)");
    TestDatabases.runSql(formatDatabaseUrl("postgres"), "CREATE DATABASE sablewire");
  }

  private String formatDatabaseUrl(String name) {
    return cluster
        .readFile()
        .databaseUrls()
        .getFirst()
        .replaceFirst("/sablewire(\\?|$)", "/" + name + "$1");
  }

  private String createZone(String name) {
    return api.createActiveZone(name, "acme").join().get("id").asText();
  }

  private JsonNode createToken() {
    return api.fetchJson(new ApiRequest("POST", "/v1/accounts/acme/tokens", null)).join();
  }

  private int getStatusCode(JsonNode token) {
    try (ApiClient client =
        new ApiClient(cluster.readFile().apiUrls(), token.get("token").asText())) {
      return client.send(ApiRequest.get("/v1/zones")).join().status();
    }
  }

  private int getChangeStatusCode(String zoneId, long version) {
    String path = "/v1/zones/%s/changes/%d?wait_ms=10000".formatted(zoneId, version);
    return api.send(ApiRequest.get(path)).join().status();
  }

  private long setAddress(String zoneId, String name, String address) {
    long version =
        api.editRRsets(zoneId, List.of(RRsetEdit.replace(name, "A", 60, address))).join();
    api.waitUntilInSync(zoneId, version, TIMEOUT);
    return version;
  }

  private List<String> resolveAddresses(String name) {
    return DnsQueries.queryRdata(dns, name, Type.A);
  }
}
