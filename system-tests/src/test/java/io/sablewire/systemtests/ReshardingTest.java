package io.sablewire.systemtests;

import static io.sablewire.systemtests.harness.TestCluster.TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.sablewire.cli.client.ApiClient;
import io.sablewire.cli.client.ApiRequest;
import io.sablewire.cli.client.ClientOptions;
import io.sablewire.cli.client.RRsetEdit;
import io.sablewire.launcher.local.ClusterFile;
import io.sablewire.launcher.node.Commands;
import io.sablewire.launcher.node.Installation;
import io.sablewire.systemtests.harness.EditLoad;
import io.sablewire.systemtests.harness.TestCluster;
import io.sablewire.systemtests.harness.TestDatabases;
import io.sablewire.systemtests.harness.TestShard;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Grows a replicated cluster under load. PartitionMoverTest interrupts each step of a move. */
class ReshardingTest {
  private static final String LARGE_DOMAIN = "large.test";

  @AutoClose
  private final TestCluster cluster =
      TestCluster.start("--small", "--tls", "--standbys=2", "--apis=2", "--builders=2");

  @Test
  void movesPartitionsThroughCrashesOfEveryRole() throws Exception {
    try (EditLoad load = new EditLoad(cluster.readFile());
        ApiClient api = cluster.createApiClient()) {
      String zoneId = api.createActiveZone(LARGE_DOMAIN, "a").join().get("id").asText();
      byte[] zoneFile = "$GENERATE 1-150000 host-$ 60 TXT text-$".getBytes(UTF_8);
      api.importZoneFile(zoneId, new ByteArrayInputStream(zoneFile), false);
      List<String> records = exportRecords(api, zoneId);
      cluster.runSablewire("local", "up", "--shards=2").requireOutput();
      cluster.runSablewire("shards", "add").requireOutput();

      try (Mover mover = new Mover("move", "0-255", "--to=1", "--rate=0.01")) {
        mover.awaitOutput("copied_rows");
      }
      load.waitForMoreSavedEdits();
      assertThat(readStatus().at("/moves/0/state").asText()).isEqualTo("copying");
      cluster.runSablewire("shards", "abort").requireOutput();
      assertThat(countRows(1)).isZero();

      try (Mover mover = new Mover("move", "0-255", "--to=1", "--rate=0.01")) {
        mover.awaitOutput("copied_rows");
        cluster.killNode(new TestShard(cluster).waitForPrimary());
        cluster.killNode("builder-1");
        load.waitForMoreSavedEdits();
      }
      // This node sleeps through the switch, and wakes with the old map.
      cluster.pauseNode("api-2");
      try (Mover mover = new Mover("resume")) {
        mover.awaitOutput("switched");
      }
      cluster.resumeNode("api-2");
      cluster.killNode("api-1");
      load.waitForMoreSavedEdits();
      cluster.runSablewire("shards", "resume").requireOutput();
      assertThat(readStatus().get("version").asInt()).isEqualTo(256);
      assertThat(countRows(0)).isZero();
      assertThat(exportRecords(api, zoneId)).isEqualTo(records);

      cluster.startAll();
      assertNoRequestFailsDuringMove(zoneId);
      cluster.runSablewire("shards", "rebalance").requireOutput();
      assertThat(readStatus().get("shard_indexes"))
          .filteredOn(index -> index.asInt() == 1)
          .hasSize(128);
      load.waitForMoreSavedEdits();
      load.assertSavedEditsVisible();
    }
    cluster.assertVerified();
  }

  private void assertNoRequestFailsDuringMove(String zoneId) throws Exception {
    ClusterFile file = cluster.readFile();
    ClientOptions withoutRetries = ClientOptions.DEFAULT.withTimeouts(TIMEOUT, Duration.ZERO);
    String path = ApiClient.getZonePath(zoneId);
    try (ApiClient api = ApiClient.forCluster(file, file.apiUrls(), withoutRetries);
        Mover mover = new Mover("move", "0-255", "--to=0")) {
      long zoneCount = api.streamPages("/v1/zones", Map.of(), "zones").count();
      long version = api.updateSettings(zoneId, Map.of("min_ttl", 1)).join();
      for (int index = 1; mover.process.isAlive(); index++) {
        String name = "host-%d.%s".formatted(index * 71 % 150_000, LARGE_DOMAIN);
        String address = "10.0.%d.%d".formatted(index >> 8 & 255, index & 255);
        assertThat(
                api.editRRsets(zoneId, List.of(RRsetEdit.replace(name, "A", 60, address))).join())
            .isEqualTo(++version);
        assertThat(api.fetchJson(ApiRequest.get(path + "/rrsets?name=" + name)).join().toString())
            .contains(address, "text-");
        assertThat(api.streamPages("/v1/zones", Map.of(), "zones").count()).isEqualTo(zoneCount);
      }
      mover.awaitOutput("finished");
      api.waitUntilInSync(zoneId, version, TIMEOUT);
    }
  }

  private static List<String> exportRecords(ApiClient api, String zoneId) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    api.exportZoneFile(zoneId, output);
    return output.toString(UTF_8).lines().toList();
  }

  private JsonNode readStatus() throws Exception {
    return new ObjectMapper()
        .readTree(cluster.runSablewire("shards", "status", "--json").requireOutput());
  }

  private long countRows(int shard) throws Exception {
    String sql =
        """
        SELECT count(*) FROM (SELECT FROM domains UNION ALL SELECT FROM zones
          UNION ALL SELECT FROM changes UNION ALL SELECT FROM rrsets
          UNION ALL SELECT FROM name_segments) AS all_rows""";
    return Long.parseLong(TestDatabases.runSql(cluster.readFile().databaseUrls().get(shard), sql));
  }

  /** A {@code sablewire shards} process, which {@link #close} kills. */
  private final class Mover implements AutoCloseable {
    private final Path outputFile = Files.createTempFile(cluster.getDirectory(), "mover", ".log");
    private final Process process;

    Mover(String... arguments) throws IOException {
      List<String> command =
          Commands.concatenate(
              Installation.createSablewireCommand(),
              List.of("shards"),
              List.of(arguments),
              List.of("--dir=" + cluster.getDirectory()));
      process =
          new ProcessBuilder(command)
              .redirectErrorStream(true)
              .redirectOutput(outputFile.toFile())
              .start();
    }

    void awaitOutput(String event) {
      await()
          .atMost(TIMEOUT)
          .pollInterval(Duration.ofMillis(5))
          .untilAsserted(() -> assertThat(outputFile).content().contains(": " + event));
    }

    @Override
    public void close() {
      process.destroyForcibly().onExit().join();
    }
  }
}
