package io.sablewire.systemtests.builder;

import static io.sablewire.systemtests.builder.BuilderFixture.awaitCondition;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sablewire.cli.client.ApiClient;
import io.sablewire.cli.client.ApiRequest;
import io.sablewire.core.store.StagedImage;
import io.sablewire.systemtests.builder.BuilderFixture.TestZone;
import io.sablewire.systemtests.harness.BlockedImages;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Import jobs whose image two of the three edge nodes cannot store for a while. */
class StagingFaultTest {
  private static final int HOST_COUNT = 21_000;
  private static BuilderFixture fixture;

  @BeforeAll
  static void startCluster() throws IOException {
    fixture =
        new BuilderFixture(
            "--small", "--edges=3", "--root-edges=1", "--set=api:import-staging-timeout=PT10M");
    // This creates each node's directory of images.
    TestZone zone = fixture.createZone();
    fixture.waitUntilInSync(zone, fixture.importHosts(zone, HOST_COUNT, "192.0.2.9"));
  }

  @AfterAll
  static void stopCluster() {
    fixture.close();
  }

  @Test
  void discardsTheImageOfACancelledJobBeforeTheNodesHaveIt() throws Exception {
    TestZone zone = fixture.createZone();
    try (var _ = new BlockedImages(fixture.cluster, "edge-2", "edge-3")) {
      String jobPath = startImport(zone, "192.0.2.1");
      awaitCondition().until(() -> readStagedImage(zone) != null);

      fixture.api.fetchJson(new ApiRequest("DELETE", jobPath, null)).join();

      awaitCondition().until(() -> readStagedImage(zone) == null);
    }
  }

  @Test
  void keepsAJobWaitingForItsImageAfterAnOutageOfTheOnlyRoot() throws Exception {
    TestZone zone = fixture.createZone();
    String jobPath;
    try (var _ = new BlockedImages(fixture.cluster, "edge-2", "edge-3")) {
      jobPath = startImport(zone, "192.0.2.2");
      awaitCondition().until(() -> readStagedImage(zone) != null);
      fixture.cluster.killNode("edge-1");
      awaitCondition().until(() -> countFailures(zone) > 3);

      fixture.cluster.startNode("edge-1");

      for (int count = 0; count < 3; count++) {
        String heartbeatTime = readHeartbeatTime(zone);
        awaitCondition().until(() -> !readHeartbeatTime(zone).equals(heartbeatTime));
      }
    }
    JsonNode job =
        awaitCondition()
            .until(
                () -> fixture.api.fetchJson(ApiRequest.get(jobPath)).join(),
                reply -> reply.get("state").asText().equals("committed"));
    fixture.waitUntilInSync(zone, job.get("version").asLong());
    assertThat(fixture.queryAddresses(zone, "h00001")).containsExactly("192.0.2.2");
  }

  @Test
  void commitsAJobOnceARootCanStoreItsImageAgain() throws Exception {
    TestZone zone = fixture.createZone();
    String jobPath;
    try (var _ = new BlockedImages(fixture.cluster, "edge-1")) {
      jobPath = startImport(zone, "192.0.2.5");
      awaitCondition().until(() -> countFailures(zone) > 3 || hasEnded(fetchJob(jobPath)));
    }

    JsonNode job = waitUntilEnded(jobPath);

    assertThat(job.get("state").asText()).as("%s", job).isEqualTo("committed");
    fixture.waitUntilInSync(zone, job.get("version").asLong());
    assertThat(fixture.queryAddresses(zone, "h00001")).containsExactly("192.0.2.5");
  }

  @Test
  void failsAJobWhoseImageNoRootCanStoreAndKeepsServingTheZone() throws Exception {
    TestZone zone = fixture.createZone();
    restartBuilder("--set=builder:distribution-timeout-seconds=2");
    try (var _ = new BlockedImages(fixture.cluster, "edge-1")) {
      String jobPath = startImport(zone, "192.0.2.3");

      JsonNode job = waitUntilEnded(jobPath);

      assertThat(job.get("error").toString()).contains("No edge node could store");
      fixture.waitUntilInSync(zone, fixture.setAddress(zone, "www", "192.0.2.4").join());
    } finally {
      restartBuilder("--set=builder:distribution-timeout-seconds=120");
    }
  }

  @Test
  void failsAJobWhoseImageDoesNotSpreadAndKeepsServingTheZone() throws Exception {
    TestZone zone = fixture.createZone();
    restartBuilder("--set=builder:distribution-timeout-seconds=2");
    try (var _ = new BlockedImages(fixture.cluster, "edge-2", "edge-3")) {
      String jobPath = startImport(zone, "192.0.2.3");

      JsonNode job = waitUntilEnded(jobPath);

      assertThat(job.get("error").toString()).contains("of 3 edge nodes could fetch");
      awaitCondition().until(() -> readStagedImage(zone) == null);
      fixture.waitUntilInSync(zone, fixture.setAddress(zone, "www", "192.0.2.4").join());
    } finally {
      restartBuilder("--set=builder:distribution-timeout-seconds=120");
    }
  }

  private static void restartBuilder(String flag) throws Exception {
    fixture.cluster.stopNode("builder-1");
    fixture.cluster.startAll(flag);
  }

  /** Returns the path of the job. */
  private static String startImport(TestZone zone, String address) throws IOException {
    String zoneFile =
        IntStream.range(0, HOST_COUNT)
            .mapToObj(index -> BuilderFixture.formatHost(index) + " 300 IN A " + address + "\n")
            .collect(Collectors.joining());
    JsonNode reply =
        fixture.api.uploadFile(
            ApiClient.createImportRequest(zone.id(), Map.of())
                .withHeader("Prefer", "respond-async"),
            new ByteArrayInputStream(zoneFile.getBytes(UTF_8)));
    return ApiClient.getZonePath(zone.id()) + "/imports/" + reply.get("import_id").asText();
  }

  private static JsonNode fetchJob(String jobPath) {
    return fixture.api.fetchJson(ApiRequest.get(jobPath)).join();
  }

  private static boolean hasEnded(JsonNode job) {
    return !job.get("state").asText().equals("staging");
  }

  private static JsonNode waitUntilEnded(String jobPath) {
    return awaitCondition().until(() -> fetchJob(jobPath), StagingFaultTest::hasEnded);
  }

  private static StagedImage readStagedImage(TestZone zone) {
    return fixture.readState(zone).getZone(Long.parseLong(zone.id())).staging();
  }

  private static long countFailures(TestZone zone) throws IOException {
    return fixture
        .cluster
        .readLog("builder-1")
        .lines()
        .filter(line -> line.contains("Cannot stage the zone") && line.contains(zone.domain()))
        .count();
  }

  private static String readHeartbeatTime(TestZone zone) throws SQLException {
    try (Connection connection =
            fixture.database.getShard(Long.parseLong(zone.id())).getPrimaryConnection();
        Statement statement = connection.createStatement();
        ResultSet row =
            statement.executeQuery(
                "SELECT builder_active_at FROM import_jobs WHERE NOT is_staged AND zone_id = "
                    + zone.id())) {
      assertThat(row.next()).as("the job waits for its image").isTrue();
      return row.getString(1);
    }
  }
}
