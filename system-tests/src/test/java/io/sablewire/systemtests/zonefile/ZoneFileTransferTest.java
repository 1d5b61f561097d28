package io.sablewire.systemtests.zonefile;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.sablewire.cli.client.ApiClient;
import io.sablewire.cli.client.DnsProbe;
import io.sablewire.cli.client.RRsetEdit;
import io.sablewire.launcher.node.Role;
import io.sablewire.systemtests.harness.DnsQueries;
import io.sablewire.systemtests.harness.TestCluster;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.ZoneDatabase;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/** Imports and exports through a cluster that packs every import of at least 100 records. */
class ZoneFileTransferTest {
  private static final Path TEST_DATA = Path.of("../../shared/testdata/zonefiles");
  private static final String GENERATED = "$GENERATE 1-%d host-$ 60 TXT %s$\n";
  private static TestCluster cluster;
  private static ApiClient api;
  private static ZoneFiles files;
  private static ZoneDatabase database;

  private final String zoneName = TestCluster.createDomainName();

  @BeforeAll
  static void startCluster() {
    cluster =
        TestCluster.start(
            "--small", "--set=api:packed-import-records=100", "--set=api:rollback-retention=PT0S");
    api = cluster.createApiClient();
    files = new ZoneFiles(api);
    database = ZoneDatabase.open(cluster.readFile().databaseUrls());
  }

  @AfterAll
  static void stopCluster() {
    try (TestCluster stopped = cluster) {
      database.close();
      api.close();
      stopped.assertVerified();
    }
  }

  @Test
  void declaresTheLengthOfAnExportOverHttp10() throws Exception {
    String zoneId = files.createZone(zoneName);
    files.importText(zoneId, GENERATED.formatted(10_000, "text"));
    String expected = files.exportText(zoneId);
    URI url = URI.create(cluster.readFile().apiUrls().getFirst());
    try (Socket socket = new Socket(url.getHost(), url.getPort())) {
      socket.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
      String request =
          "GET /v1/zones/%s/zonefile HTTP/1.0\r\nAuthorization: Bearer %s\r\n\r\n"
              .formatted(zoneId, cluster.readFile().operatorToken());
      socket.getOutputStream().write(request.getBytes(UTF_8));
      String[] reply =
          new String(socket.getInputStream().readAllBytes(), UTF_8).split("(?<=\r\n)\r\n", 2);

      assertThat(reply[0]).containsIgnoringCase("Content-Length: " + expected.length() + "\r\n");
      assertThat(reply[1]).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "dnscontrol/example.org.zone, example.org, 349",
    "dnscontrol/simple.com.zone, simple.com, 19",
    "dnspython/example, example, 167",
    "cli53/basic.txt, example.com, 17",
    "cli53/big.txt, example.com, 109",
    "cpanel/example.db, example.com, 16",
    "cloudflare-templates/office-365.txt, example.com, 11",
    "octodns-bind/unit.tests.tst, unit.tests, 37"
  })
  void exportLoadsInBindAndReimportChangesNoKey(String file, String origin, int recordCount)
      throws Exception {
    assumeTrue(Files.isDirectory(TEST_DATA), TEST_DATA + " is absent");
    String zoneId = files.createZone(origin);
    byte[] text = Files.readAllBytes(TEST_DATA.resolve(file));
    // BIND requires addresses for in-zone nameservers, and the default ones are below "example".
    boolean importsApex = origin.equals("example");
    JsonNode result = api.importZoneFile(zoneId, new ByteArrayInputStream(text), importsApex);
    assertThat(result.get("record_count").asInt() + result.get("skipped").size())
        .isEqualTo(recordCount);
    api.waitUntilInSync(zoneId, result.get("version").asLong(), TestCluster.TIMEOUT);

    String exported = files.exportText(zoneId);
    // BIND refuses these three records in dnspython's own file too.
    ZoneFiles.checkWithBind(
        origin, exported.replaceAll("(?m)^(naptr02|nsec30[12])\\.example\\..*", ""));
    files.importText(zoneId, exported);
    assertThat(files.getLastBuild(zoneId).get("keys_written").asLong()).isZero();
    api.deleteZone(zoneId).join();
  }

  @Test
  void editsAndReimportsAPackedZoneAndRemovesItsRows() throws Exception {
    String zoneId = files.createZone(zoneName);
    String text = GENERATED.formatted(20_000, "a") + "*.any 60 A 192.0.2.1\n";
    assertThat(files.importText(zoneId, text).get("record_count").asInt()).isEqualTo(20_001);
    long generation = queryNumber("SELECT generation FROM zones WHERE id = " + zoneId);
    assertThat(countRows("name_segments", generation)).isBetween(100L, 500L);

    long version =
        api.editRRsets(
                zoneId,
                List.of(
                    RRsetEdit.replace("host-1." + zoneName, "A", 60, "192.0.2.2"),
                    RRsetEdit.remove("host-2." + zoneName, "TXT")))
            .join();
    api.waitUntilInSync(zoneId, version, TestCluster.TIMEOUT);
    assertThat(queryEdge("host-1", Type.TXT)).hasSize(1);
    assertThat(queryEdge("host-1", Type.A)).containsExactly("192.0.2.2");
    assertThat(queryEdge("host-2", Type.TXT)).isEmpty();
    assertThat(queryEdge("x.any", Type.A)).containsExactly("192.0.2.1");
    assertThat(countRows("rrsets", generation)).isEqualTo(2);
    assertThatThrownBy(
            () ->
                api.editRRsets(
                        zoneId, List.of(RRsetEdit.replace("host-3." + zoneName, "CNAME", 60, "a.")))
                    .join())
        .hasMessageContaining("cannot coexist");
    assertThat(files.exportText(zoneId).lines().filter(line -> line.startsWith("host-")))
        .hasSize(20_000);

    files.importText(zoneId, text);
    // The two edited names.
    assertThat(files.getLastBuild(zoneId).get("keys_written").asLong()).isEqualTo(2);
    long nextGeneration = queryNumber("SELECT generation FROM zones WHERE id = " + zoneId);
    api.deleteZone(zoneId).join();
    awaitRemoval(zoneId);
    for (long removed : List.of(generation, nextGeneration)) {
      assertThat(countRows("name_segments", removed) + countRows("rrsets", removed)).isZero();
    }
  }

  @Test
  void stalledExportHoldsNoSnapshotAndShowsOneVersion() throws Exception {
    String zoneId = files.createZone(zoneName);
    // About 40 MB, which is more than the socket buffers hold.
    files.importText(
        zoneId,
        GENERATED.formatted(10_000, "\\000".repeat(240) + (" " + "\\000".repeat(240)).repeat(3)));
    String before = files.exportText(zoneId);
    HttpRequest request = createFileRequest(zoneId).build();
    try (HttpClient http = HttpClient.newHttpClient();
        InputStream body = http.send(request, HttpResponse.BodyHandlers.ofInputStream()).body()) {
      String sql =
          "SELECT count(xact_start) FROM pg_stat_activity WHERE application_name = 'sablewire-export'";
      await().atMost(TestCluster.TIMEOUT).until(() -> queryNumber(sql) == 0);
      api.deleteZone(zoneId).join();
      assertThat(new String(body.readAllBytes(), UTF_8).equals(before))
          .as("the export is unchanged")
          .isTrue();
    }
  }

  @Test
  void resumedUploadChangesNothing() throws Exception {
    String zoneId = files.createZone(zoneName);
    files.importText(zoneId, "a 60 TXT a\nb 60 TXT b\n");
    String before = files.exportText(zoneId);
    HttpRequest request =
        createFileRequest(zoneId)
            .header("Content-Range", "bytes 11-21/22")
            .PUT(HttpRequest.BodyPublishers.ofString("b 60 TXT b\n"))
            .build();

    try (HttpClient http = HttpClient.newHttpClient()) {
      HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
      assertThat(response.statusCode()).isEqualTo(400);
      assertThat(response.body()).contains("Content-Range");
    }
    assertThat(files.exportText(zoneId)).isEqualTo(before);
  }

  @Test
  void failedImportChangesNothingAndLeavesNoRows() throws Exception {
    String zoneId = files.createZone(zoneName);
    files.importText(zoneId, "www 60 A 192.0.2.1");
    String before = files.exportText(zoneId);
    // The first error is found during the upload, and the second after batches were committed.
    assertThatThrownBy(
            () -> files.importText(zoneId, "a 1 A x\n" + "b 1 TXT c\n".repeat(2_000_000)))
        .hasMessageContaining("line 1: Invalid A data");
    assertThatThrownBy(
            () ->
                files.importText(
                    zoneId, GENERATED.formatted(50_000, "a") + "z 1 TXT a\nz 1 CNAME a"))
        .hasMessageContaining("line 3: Invalid CNAME");
    try (Socket socket = startUpload(zoneId, "other 60 A 192.0.2.2\n", 1)) {
      socket.shutdownOutput();
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .doesNotContain("200 OK");
    }
    awaitRemoval(zoneId);
    assertThat(files.exportText(zoneId)).isEqualTo(before);
  }

  /** The second type is the default of {@code curl --data-binary} and of Python's urllib. */
  @ParameterizedTest
  @ValueSource(strings = {"text/dns", "application/x-www-form-urlencoded"})
  void importTakesItsVersionWhenTheUploadEndsAndKeepsEdits(String contentType) throws Exception {
    String zoneId =
        api.createZone(Map.of("name", zoneName, "account", "a")).join().get("id").asText();
    try (Socket socket = startUpload(zoneId, "www 60 A 192.0.2.1", 1, contentType)) {
      awaitJob(zoneId);
      api.updateZone(zoneId, Map.of("status", "active")).join();
      api.editRRsets(zoneId, List.of(RRsetEdit.replace("edit." + zoneName, "A", 60, "192.0.2.2")))
          .join();
      socket.getOutputStream().write('\n');
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .contains("\"version\":4,", "\"kept_edit_count\":1,");
    }
    api.waitUntilInSync(zoneId, 4, TestCluster.TIMEOUT);
    assertThat(queryEdge("www", Type.A)).containsExactly("192.0.2.1");
    assertThat(queryEdge("edit", Type.A)).containsExactly("192.0.2.2");
  }

  @Test
  void importOfAKilledNodeIsRemoved() throws Exception {
    String zoneId = files.createZone(zoneName);
    files.importText(zoneId, "www 60 A 192.0.2.1");
    String before = files.exportText(zoneId);
    String node = cluster.readFile().findNodes(Role.API).getFirst().name();
    try (Connection connection = database.getShards().getFirst().getPrimaryConnection()) {
      connection.setAutoCommit(false);
      try (Socket socket = startUpload(zoneId, GENERATED.formatted(5_000, "a"), 1)) {
        awaitJob(zoneId);
        // The domain lock holds the import back between its load and its switch.
        new Pipeline()
            .addCommand("SELECT FROM domains WHERE name = ? FOR UPDATE", zoneName + ".")
            .execute(connection);
        socket.getOutputStream().write('\n');
        await().atMost(TestCluster.TIMEOUT).until(() -> countImportedSegments(zoneId) > 0);
        cluster.killNode(node);
      }
      connection.rollback();
    }
    // This stands in for the minute after which an import without a heartbeat expires.
    queryNumber(
        "UPDATE detached_generations SET updated_at = now() - interval '1 minute' RETURNING generation");
    cluster.startNode(node);
    awaitRemoval(zoneId);
    assertThat(files.exportText(zoneId)).isEqualTo(before);
    assertThat(cluster.getDataDirectory(node)).isDirectoryNotContaining("glob:**/spill-*");
    await()
        .atMost(Duration.ofSeconds(30))
        .pollInterval(Duration.ofSeconds(1))
        .ignoreExceptions()
        .until(() -> files.importText(zoneId, "www 60 A 192.0.2.2").has("version"));
  }

  private static void awaitJob(String zoneId) {
    String sql = "SELECT count(*) FROM import_jobs WHERE ended_at IS NULL AND zone_id = " + zoneId;
    await().atMost(TestCluster.TIMEOUT).until(() -> queryNumber(sql) == 1);
  }

  private static HttpRequest.Builder createFileRequest(String zoneId) {
    return HttpRequest.newBuilder(
            URI.create(
                cluster.readFile().apiUrls().getFirst()
                    + ApiClient.getZonePath(zoneId)
                    + "/zonefile"))
        .header("Authorization", "Bearer " + cluster.readFile().operatorToken());
  }

  /** Sends an import whose last {@code missingByteCount} bytes the caller sends, or does not. */
  private static Socket startUpload(String zoneId, String text, int missingByteCount)
      throws IOException {
    return startUpload(zoneId, text, missingByteCount, "text/dns");
  }

  private static Socket startUpload(
      String zoneId, String text, int missingByteCount, String contentType) throws IOException {
    URI url = URI.create(cluster.readFile().apiUrls().getFirst());
    Socket socket = new Socket(url.getHost(), url.getPort());
    socket.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
    String head =
        "PUT /v1/zones/%s/zonefile HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nAuthorization: Bearer %s\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n"
            .formatted(
                zoneId,
                cluster.readFile().operatorToken(),
                contentType,
                text.length() + missingByteCount);
    socket.getOutputStream().write((head + text).getBytes(UTF_8));
    return socket;
  }

  private List<String> queryEdge(String label, int type) {
    DnsProbe probe = new DnsProbe(cluster.readFile().findNodes(Role.EDGE).getFirst().dnsAddress());
    return DnsQueries.queryRdata(probe, label + "." + zoneName, type);
  }

  private static void awaitRemoval(String zoneId) throws SQLException {
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(
            () ->
                queryNumber("SELECT count(*) FROM detached_generations WHERE zone_id = " + zoneId)
                    == 0);
    assertThat(countOrphanRows("name_segments") + countOrphanRows("rrsets")).isZero();
  }

  private static long countRows(String table, long generation) throws SQLException {
    return queryNumber(
        "SELECT count(*) FROM %s WHERE generation = %d".formatted(table, generation));
  }

  private static long countImportedSegments(String zoneId) throws SQLException {
    return queryNumber(
        """
        SELECT count(*) FROM name_segments JOIN detached_generations USING (generation)
        WHERE state = 'importing' AND zone_id = %s"""
            .formatted(zoneId));
  }

  /** Counts the rows whose generation is neither live nor awaiting its switch or deletion. */
  private static long countOrphanRows(String table) throws SQLException {
    return queryNumber(
        """
        SELECT count(*) FROM %s WHERE generation NOT IN (
          SELECT generation FROM zones UNION SELECT generation FROM detached_generations)"""
            .formatted(table));
  }

  private static long queryNumber(String sql) throws SQLException {
    List<Long> numbers = new ArrayList<>();
    try (Connection connection = database.getShards().getFirst().getPrimaryConnection()) {
      new Pipeline().addQuery(sql, row -> numbers.add(row.getLong(1))).execute(connection);
    }
    return numbers.getFirst();
  }
}
