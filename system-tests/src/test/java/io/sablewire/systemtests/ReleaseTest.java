package io.sablewire.systemtests;

import static io.sablewire.systemtests.harness.TestCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.io.MoreFiles;
import io.sablewire.cli.client.ApiClient;
import io.sablewire.cli.client.ApiRequest;
import io.sablewire.cli.client.DnsProbe;
import io.sablewire.cli.client.RRsetEdit;
import io.sablewire.launcher.node.ClusterLayout;
import io.sablewire.launcher.node.Commands;
import io.sablewire.launcher.node.Installation;
import io.sablewire.systemtests.harness.CommandResult;
import io.sablewire.systemtests.harness.DnsQueries;
import io.sablewire.systemtests.harness.TestCluster;
import io.sablewire.systemtests.harness.TestDatabases;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.xbill.DNS.Message;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Section;
import org.xbill.DNS.SimpleResolver;
import org.xbill.DNS.TSIG;
import org.xbill.DNS.Type;

/**
 * The release archive, unpacked outside the checkout, opens the data of every earlier release. See
 * scripts/write-release-data.sh for that data.
 */
class ReleaseTest {
  private static final ObjectMapper JSON = new ObjectMapper();

  @TempDir private static Path releaseDirectory;
  @AutoClose private final TestCluster cluster = TestCluster.create();

  @BeforeAll
  static void unpackRelease(@TempDir Path output) throws Exception {
    String archive = runProgram(Installation.getHome() + "/scripts/package.sh", output.toString());
    runProgram("tar", "-xf", archive.strip(), "--strip-components=1", "-C" + releaseDirectory);
  }

  static List<Path> listReleaseData() throws IOException {
    return MoreFiles.listFiles(Path.of("src/test/resources/release-data"));
  }

  @ParameterizedTest
  @MethodSource("listReleaseData")
  void opensDataOfRelease(Path archive, @TempDir Path data) throws Exception {
    runProgram("tar", "-xf", archive.toString(), "-C" + data);
    runRelease("local", "up", "--small", "--base-port=" + cluster.getBasePort());
    replaceClusterData(data);
    if (archive.endsWith("9b5ac332.tar.gz")) {
      assertHalfRewrittenZoneIsRebuilt();
    }
    runRelease("local", "up");

    String accountToken = JSON.readTree(data.resolve("token.json").toFile()).get("token").asText();
    DnsProbe dns = new DnsProbe(cluster.readFile().findNode("edge-1").dnsAddress());
    try (ApiClient api = new ApiClient(cluster.readFile().apiUrls(), accountToken)) {
      List<JsonNode> zones = api.streamPages("/v1/zones", Map.of(), "zones").toList();
      assertThat(zones).map(zone -> zone.get("name").asText()).containsExactly("release.test.");
      String zoneId = zones.getFirst().get("id").asText();
      List<RRsetEdit> edits = List.of(RRsetEdit.replace("new.release.test", "A", 300, "192.0.2.3"));
      api.waitUntilInSync(zoneId, api.editRRsets(zoneId, edits).join(), TIMEOUT);
      // The edge store continued from the release's state instead of being rebuilt.
      assertThat(api.listBuilds(zoneId).join())
          .filteredOn(build -> build.get("to_version").asLong() > 4)
          .isNotEmpty()
          .allMatch(build -> build.get("scope").asText().equals("names"));
    }
    assertThat(resolveRecords(dns, "www.release.test", Type.A)).containsExactly("120 192.0.2.1");
    assertThat(resolveRecords(dns, "a.wild.release.test", Type.TXT))
        .containsExactly("120 wildcard");
    assertThat(resolveRecords(dns, "unbuilt.release.test", Type.A))
        .singleElement()
        .asString()
        .endsWith("192.0.2.2");
    assertThat(DnsQueries.sendQuery(dns, "deleted.test", Type.MX).getRcode())
        .isEqualTo(Rcode.REFUSED);
    cluster.assertVerified();
    assertUsage(1, 9);
    if (Files.exists(data.resolve("tsig-token.json"))) {
      assertTsigKeyIsAccepted(data.resolve("tsig-token.json"));
    }

    // The first release had neither backups nor rollback points.
    boolean hasBackup = !archive.endsWith("0.1.0.tar.gz");
    if (hasBackup) {
      runRelease("zones", "rollback", "deleted.test", "--wait");
      assertThat(resolveRecords(dns, "deleted.test", Type.MX))
          .containsExactly("30 10 mail.deleted.test.");
      assertUsage(2, 15);
      assertTokenLimits(data);
    }

    runRelease("backup", data + "/new-backup");
    runRelease("local", "up", "--shards=2");
    runRelease("shards", "add");
    runRelease("shards", "move", "0-255", "--to=1");
    runRelease("records", "set", "release.test", "moved", "A", "192.0.2.4", "--wait");
    cluster.assertVerified();

    // The backup has the release's generation ids, which are valid only on shard 0.
    runRelease("restore", data + "/new-backup", "--yes");
    assertThat(resolveRecords(dns, "moved.release.test", Type.A)).isEmpty();
    assertThat(resolveRecords(dns, "www.release.test", Type.A)).containsExactly("120 192.0.2.1");

    if (hasBackup) {
      runRelease("restore", data + "/backup", "--yes");
      assertThat(resolveRecords(dns, "new.release.test", Type.A)).isEmpty();
      assertThat(resolveRecords(dns, "www.release.test", Type.A)).containsExactly("120 192.0.2.1");
      assertTokenLimits(data);
      runRelease("zones", "rollback", "deleted.test", "--wait");
      assertThat(resolveRecords(dns, "deleted.test", Type.MX)).hasSize(1);
      assertUsage(2, 13);
      cluster.assertVerified();
    }
  }

  /** That release's builder was stopped while it changed h100 to h399 from .1 to .2, in place. */
  private void assertHalfRewrittenZoneIsRebuilt() throws Exception {
    for (String node : List.of("log-1", "edge-1", "api-1")) {
      runRelease("local", "start", node);
    }
    DnsProbe dns = new DnsProbe(cluster.readFile().findNode("edge-1").dnsAddress());
    dns.waitUntil("www.release.test", Type.A, reply -> reply.getRcode() == Rcode.NOERROR, TIMEOUT);
    for (String name : List.of("h100.swept.test", "h399.swept.test")) {
      assertThat(DnsQueries.sendQuery(dns, name, Type.A).getRcode()).isEqualTo(Rcode.SERVFAIL);
    }
    runRelease("local", "start", "builder-1");
    dns.waitUntil("h100.swept.test", Type.A, reply -> reply.getRcode() != Rcode.SERVFAIL, TIMEOUT);
    assertThat(resolveRecords(dns, "h399.swept.test", Type.A)).containsExactly("30 192.0.2.2");
  }

  private void assertTsigKeyIsAccepted(Path keyFile) throws IOException {
    JsonNode key = JSON.readTree(keyFile.toFile());
    String address = cluster.readFile().findNode("api-1").dnsUpdateAddress();
    SimpleResolver primary = new SimpleResolver(DnsProbe.parseAddress(address));
    primary.setTCP(true);
    primary.setTimeout(TIMEOUT);
    primary.setTSIGKey(
        new TSIG(TSIG.HMAC_SHA256, key.get("name").asText(), key.get("secret").asText()));
    Message query = DnsProbe.createQuery("release.test", Type.SOA);

    // An overloaded node answers SERVFAIL.
    Message reply =
        await()
            .atMost(TIMEOUT)
            .until(() -> primary.send(query), message -> message.getRcode() != Rcode.SERVFAIL);

    assertThat(reply.isVerified()).isTrue();
    assertThat(reply.getRcode()).isEqualTo(Rcode.NOERROR);
  }

  private void assertUsage(int zoneCount, int recordCount) {
    try (ApiClient api = cluster.createApiClient()) {
      assertThat(api.fetchJson(ApiRequest.get("/v1/accounts/customer")).join().toString())
          .contains("\"limits\":{\"zones\":null,\"records\":null,\"requests_per_second\":null}")
          .contains("\"usage\":{\"zones\":%d,\"records\":%d}".formatted(zoneCount, recordCount));
    }
  }

  private void assertTokenLimits(Path data) throws IOException {
    for (var expected : Map.of("read-only-token.json", 403, "revoked-token.json", 401).entrySet()) {
      String token = JSON.readTree(data.resolve(expected.getKey()).toFile()).get("token").asText();
      try (ApiClient api = new ApiClient(cluster.readFile().apiUrls(), token)) {
        ApiRequest request = new ApiRequest("POST", "/v1/zones", Map.of("name", "refused.test"));
        assertThat(api.send(request).join().status()).isEqualTo(expected.getValue());
      }
    }
  }

  private void replaceClusterData(Path data) throws Exception {
    for (String node : List.of("api-1", "builder-1", "edge-1", "log-1")) {
      cluster.killNode(node);
    }
    cluster.replaceDataDirectory("edge-1", data.resolve("edge-1"));
    cluster.replaceDataDirectory("log-1", data.resolve("log-1"));
    File layoutFile = cluster.getDirectory().resolve(ClusterLayout.FILE_NAME).toFile();
    ObjectNode layout = (ObjectNode) JSON.readTree(layoutFile);
    layout.put("cluster_id", ClusterLayout.read(data).clusterId());
    JSON.writeValue(layoutFile, layout);
    TestDatabases.runProgram(
            "psql",
            cluster.readFile().databaseUrls().getFirst(),
            "--set=ON_ERROR_STOP=1",
            "--command=DROP SCHEMA public CASCADE; CREATE SCHEMA public",
            "--file=" + data.resolve("database.sql"))
        .requireOutput();
  }

  private static List<String> resolveRecords(DnsProbe dns, String name, int type) {
    return DnsQueries.sendQuery(dns, name, type).getSection(Section.ANSWER).stream()
        .map(record -> record.getTTL() + " " + record.rdataToString())
        .toList();
  }

  private void runRelease(String... arguments) throws Exception {
    List<String> launcher = List.of(releaseDirectory + "/bin/sablewire");
    List<String> directory = List.of("--dir=" + cluster.getDirectory());
    CommandResult.runProgram(Commands.concatenate(launcher, List.of(arguments), directory), "")
        .requireOutput();
  }

  private static String runProgram(String... command) throws Exception {
    return CommandResult.runProgram(List.of(command), "").requireOutput();
  }
}
