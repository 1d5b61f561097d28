package io.sablewire.systemtests.api;

import static io.sablewire.systemtests.api.RawClient.formatRRset;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sablewire.systemtests.api.RawClient.TestZone;
import io.sablewire.systemtests.harness.TestCluster;
import io.sablewire.zonedb.ZoneDatabase;
import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Reads across two shards, and status while parts of the pipeline are down. */
class ShardedStatusTest {
  private static TestCluster cluster;
  private static RawClient operator;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.start("--small", "--shards=2");
    operator = RawClient.createOperator(cluster, 0);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void mergesPagesOfAllShardsInIdOrder() {
    List<Long> ids =
        IntStream.range(0, 12)
            .mapToObj(
                index -> Long.valueOf(operator.createZone(index + ".test", "pager", "active").id()))
            .toList();

    assertThat(ids.stream().map(id -> id % 2)).as("shard indexes").contains(0L, 1L);
    assertThat(operator.createCustomer("pager").readPages("/v1/zones?limit=5", "zones"))
        .extracting(zone -> zone.get("id").asLong())
        .containsExactlyElementsOf(ids);
  }

  @Test
  void reportsPendingUntilEdgeServesChange() throws Exception {
    TestZone zone = operator.createZone();
    cluster.stopNode("builder-1");
    JsonNode saved =
        operator.patchRRsets(zone, formatRRset("~", "A", "192.0.2.1")).expectStatus(200);

    assertThat(readStatus(zone, "2?wait_ms=200")).isEqualTo("pending 0 1 0");
    assertThat(readStatus(zone, "1?wait_ms=60000")).isEqualTo("in_sync 1 1 0");
    assertThat(operator.readPages("/v1/zones?build_state=pending", "zones"))
        .extracting(found -> found.get("id").asText())
        .containsExactly(zone.id());
    assertThat(operator.get("/v1/cluster").expectStatus(200).get("partitions").findValues("lag"))
        .anyMatch(lag -> lag.asLong() > 0);

    cluster.stopNode("edge-1");

    assertThat(readStatus(zone, "1")).isEqualTo("pending 0 1 1");
    operator.send("PATCH", zone.getPath(), "{'settings':{'min_ttl':1}}").expectStatus(200);

    cluster.startNodeWithoutWaiting("builder-1");
    cluster.startNode("edge-1");

    operator.waitUntilInSync(zone, saved);
    assertThat(readStatus(zone, "3?wait_ms=180000")).isEqualTo("in_sync 1 1 0");
  }

  @Test
  void reportsChangeThatRetentionRemoved() throws Exception {
    TestZone zone = operator.createZone();
    JsonNode saved =
        operator.patchRRsets(zone, formatRRset("~", "A", "192.0.2.1")).expectStatus(200);
    operator.waitUntilInSync(zone, saved);
    long zoneId = Long.parseLong(zone.id());
    try (ZoneDatabase database = ZoneDatabase.open(cluster.readFile().databaseUrls());
        Connection connection = database.getShard(zoneId).getPrimaryConnection();
        Statement statement = connection.createStatement()) {
      assertThat(statement.executeUpdate("DELETE FROM changes WHERE zone_id = " + zoneId))
          .isEqualTo(2);
    }

    assertThat(readStatus(zone, "1?wait_ms=60000")).isEqualTo("in_sync 1 1 0");
    assertThat(readStatus(zone, "2?wait_ms=60000")).isEqualTo("in_sync 1 1 0");
  }

  /** Returns "status edges_in_sync edges_total edges_unreachable". */
  private static String readStatus(TestZone zone, String versionAndQuery) {
    return operator
        .get(zone.getPath() + "/changes/" + versionAndQuery)
        .expectStatus(200)
        .valueStream()
        .map(JsonNode::asText)
        .collect(Collectors.joining(" "));
  }
}
