package io.sablewire.systemtests;

import static io.sablewire.systemtests.harness.TestCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sablewire.cli.client.ApiClient;
import io.sablewire.cli.client.ApiRequest;
import io.sablewire.cli.client.ClientOptions;
import io.sablewire.cli.client.DnsProbe;
import io.sablewire.cli.client.RRsetEdit;
import io.sablewire.launcher.node.Commands;
import io.sablewire.systemtests.harness.DnsQueries;
import io.sablewire.systemtests.harness.TestCluster;
import io.sablewire.systemtests.harness.TestDatabases;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.xbill.DNS.Type;

/** No version number is given twice after the database has lost commits. */
class VersionSkipTest {
  @AutoClose private final TestCluster cluster = TestCluster.start("--small");

  @AutoClose
  private final ApiClient api =
      ApiClient.forCluster(
          cluster.readFile(),
          cluster.readFile().apiUrls(),
          ClientOptions.DEFAULT.withRetries(true, true));

  private final DnsProbe dns = new DnsProbe(cluster.readFile().findNode("edge-1").dnsAddress());

  @Test
  void skipsTheLostVersionsOfEveryDomainAfterEachFork() throws Exception {
    String forkedId = createZone("forked.test");
    String productId = createZone("product.test");
    String intactId = createZone("intact.test");
    Path copy = cluster.backUpDatabase("database-1");
    Path secondCopy = Path.of(copy + "-second");
    Commands.run(List.of("cp", "-a", copy.toString(), secondCopy.toString()), "");
    long lostProductVersion = updateSettings(productId);
    api.waitUntilInSync(productId, lostProductVersion, TIMEOUT);
    long lostVersion = setAddress(forkedId, "forked.test", "192.0.2.1");
    api.waitUntilInSync(forkedId, lostVersion, TIMEOUT);

    replaceDatabase(copy);

    long nextVersion = setAddress(forkedId, "forked.test", "192.0.2.2");
    assertThat(nextVersion).isGreaterThan(lostVersion);
    assertThat(updateSettings(productId)).isGreaterThan(lostProductVersion);
    for (String zoneId : List.of(forkedId, productId)) {
      await()
          .atMost(TIMEOUT)
          .until(() -> api.getZone(zoneId).join().toString().contains("History forked"));
    }
    assertThat(resolveAddresses("forked.test")).containsExactly("192.0.2.1");
    long intactVersion = setAddress(intactId, "intact.test", "192.0.2.3");
    api.waitUntilInSync(intactId, intactVersion, TIMEOUT);
    assertThat(setAddress(intactId, "intact.test", "192.0.2.4")).isEqualTo(intactVersion + 1);
    String newId = createZone("new.test");
    assertThat(setAddress(newId, "new.test", "192.0.2.5")).isEqualTo(2);
    cluster.runSablewire("accept-history", "--all", "--yes").requireOutput();
    await().atMost(TIMEOUT).until(() -> resolveAddresses("forked.test").contains("192.0.2.2"));
    assertThat(getChangeStatusCode(forkedId, lostVersion)).isEqualTo(410);
    cluster.assertVerified();
    long acceptedVersion = api.getZone(forkedId).join().get("version").asLong();

    replaceDatabase(secondCopy);

    assertThat(setAddress(forkedId, "forked.test", "192.0.2.6")).isGreaterThan(acceptedVersion);
  }

  @Test
  void skipsNoVersionAfterACrash() throws Exception {
    String zoneId = createZone("a.test");
    long version = setAddress(zoneId, "a.test", "192.0.2.1");

    cluster.killNode("database-1");
    cluster.startAll();

    assertThat(setAddress(zoneId, "a.test", "192.0.2.2")).isEqualTo(version + 1);
  }

  @Test
  void skipsVersionsThatOnlyALostDeploymentKnew(@TempDir Path backup) throws Exception {
    String zoneId = createZone("a.test");
    cluster.runSablewire("backup", backup.toString()).requireOutput();
    long lostVersion = setAddress(zoneId, "a.test", "192.0.2.1");
    cluster.killAll();

    try (TestCluster replacement = TestCluster.start("--small");
        ApiClient client = replacement.createApiClient()) {
      replacement.runSablewire("restore", backup.toString()).requireOutput();

      long version =
          client
              .editRRsets(zoneId, List.of(RRsetEdit.replace("a.test", "A", 60, "192.0.2.2")))
              .join();
      assertThat(version).isGreaterThan(lostVersion);
      client.waitUntilInSync(zoneId, version, TIMEOUT);
      replacement.assertVerified();
    }
  }

  /** Also restarts the API node, which then knows of the lost changes only from its file. */
  private void replaceDatabase(Path copy) throws Exception {
    cluster.stopNode("database-1");
    cluster.stopNode("api-1");
    cluster.replaceDataDirectory("database-1", copy);
    cluster.startAll();
  }

  private String createZone(String name) {
    String zoneId = api.createActiveZone(name, "acme").join().get("id").asText();
    api.waitUntilInSync(zoneId, 1, TIMEOUT);
    return zoneId;
  }

  private long setAddress(String zoneId, String name, String address) {
    return api.editRRsets(zoneId, List.of(RRsetEdit.replace(name, "A", 60, address))).join();
  }

  private long updateSettings(String zoneId) throws Exception {
    return Long.parseLong(
        TestDatabases.runSql(
            cluster.readFile().databaseUrls().getFirst(),
            "SELECT update_zone_settings(%s, jsonb_build_object('min_ttl', 5)) ->> 'version'"
                .formatted(zoneId)));
  }

  private int getChangeStatusCode(String zoneId, long version) {
    return api.send(ApiRequest.get("/v1/zones/%s/changes/%d".formatted(zoneId, version)))
        .join()
        .status();
  }

  private List<String> resolveAddresses(String name) {
    return DnsQueries.queryRdata(dns, name, Type.A);
  }
}
