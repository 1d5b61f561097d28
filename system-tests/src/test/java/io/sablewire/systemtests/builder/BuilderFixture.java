package io.sablewire.systemtests.builder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.net.HostAndPort;
import io.sablewire.cli.client.ApiClient;
import io.sablewire.cli.client.DnsProbe;
import io.sablewire.cli.client.RRsetEdit;
import io.sablewire.cli.verify.Verifier;
import io.sablewire.cli.verify.VerifyReport;
import io.sablewire.core.build.StoreReader;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.store.DomainState;
import io.sablewire.launcher.local.ClusterFile;
import io.sablewire.runtime.Token;
import io.sablewire.store.StoreClient;
import io.sablewire.store.StoreTransport;
import io.sablewire.systemtests.harness.DnsQueries;
import io.sablewire.systemtests.harness.TestCluster;
import io.sablewire.zonedb.ZoneDatabase;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.awaitility.core.ConditionFactory;
import org.xbill.DNS.Type;

/** A private cluster with the clients that builder tests observe it through. */
final class BuilderFixture implements AutoCloseable {
  final TestCluster cluster;
  final ApiClient api;
  final ZoneDatabase database;
  final StoreClient store;

  /** A zone of the fixture's cluster. */
  record TestZone(String id, String domain) {
    String qualify(String label) {
      return label + "." + domain;
    }
  }

  BuilderFixture(String... flags) {
    cluster = TestCluster.start(flags);
    ClusterFile file = cluster.readFile();
    api = cluster.createApiClient();
    database = ZoneDatabase.open(file.databaseUrls());
    store = openStoreClient();
  }

  StoreClient openStoreClient() {
    ClusterFile file = cluster.readFile();
    return new StoreClient(
        file.storeAddresses().stream().map(HostAndPort::fromString).toList(),
        new StoreTransport(new Token(file.clusterToken()), null));
  }

  static ConditionFactory awaitCondition() {
    return await()
        .atMost(TestCluster.TIMEOUT)
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(20));
  }

  static String formatHost(int index) {
    return "h%05d".formatted(index);
  }

  TestZone createZone() {
    return createZone(TestCluster.createDomainName(), "first", "active");
  }

  TestZone createZone(String domain, String account, String status) {
    JsonNode reply =
        api.createZone(Map.of("name", domain, "account", account, "status", status)).join();
    TestZone zone = new TestZone(reply.get("id").asText(), domain);
    waitUntilInSync(zone, reply.get("version").asLong());
    return zone;
  }

  /** Imports {@code hostCount} names with {@code address}, and returns the version. */
  long importHosts(TestZone zone, int hostCount, String address) throws IOException {
    String zoneFile =
        IntStream.range(0, hostCount)
            .mapToObj(i -> formatHost(i) + " 300 IN A " + address + "\n")
            .collect(Collectors.joining());
    return api.importZoneFile(
            zone.id(), new ByteArrayInputStream(zoneFile.getBytes(StandardCharsets.UTF_8)), false)
        .get("version")
        .asLong();
  }

  CompletableFuture<Long> setAddress(TestZone zone, String label, String address) {
    return api.editRRsets(
        zone.id(), List.of(RRsetEdit.replace(zone.qualify(label), "A", 300, address)));
  }

  /** Waits until every edge node serves {@code version}, and returns the zone's newest build. */
  JsonNode waitUntilInSync(TestZone zone, long version) {
    api.waitUntilInSync(zone.id(), version, TestCluster.TIMEOUT);
    return listBuilds(zone).getFirst();
  }

  List<JsonNode> listBuilds(TestZone zone) {
    return api.listBuilds(zone.id()).join().valueStream().toList();
  }

  List<String> queryAddresses(TestZone zone, String label) {
    DnsProbe probe = new DnsProbe(cluster.readFile().findNode("edge-1").dnsAddress());
    return DnsQueries.queryRdata(probe, zone.qualify(label), Type.A);
  }

  DomainState readState(TestZone zone) {
    return readState(store, zone);
  }

  static DomainState readState(StoreClient client, TestZone zone) {
    return client
        .read(StoreReader.Query.ofDomains(0, List.of(DnsName.parse(zone.domain()))))
        .states()
        .getFirst();
  }

  void executeSql(TestZone zone, String sql) throws SQLException {
    try (Connection connection =
            database.getShard(Long.parseLong(zone.id())).getPrimaryConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  VerifyReport verifyCluster(Duration settleTimeout) throws InterruptedException {
    return Verifier.verifyCluster(
        cluster.readFile(), Verifier.Options.DEFAULT.withSettleTimeout(settleTimeout));
  }

  void assertIdentical() throws InterruptedException {
    VerifyReport report = verifyCluster(TestCluster.TIMEOUT);
    assertThat(report.getExitCode()).as("%s", report).isZero();
  }

  @Override
  public void close() {
    try (cluster;
        api;
        database;
        store) {}
  }
}
