package io.sablewire.systemtests.api;

import static io.sablewire.systemtests.harness.TestCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sablewire.cli.client.ApiClient;
import io.sablewire.cli.client.ApiRequest;
import io.sablewire.cli.client.ApiResponse;
import io.sablewire.cli.client.ClientOptions;
import io.sablewire.cli.client.DnsProbe;
import io.sablewire.systemtests.harness.DnsQueries;
import io.sablewire.systemtests.harness.InTestNetwork;
import io.sablewire.systemtests.harness.TestCluster;
import io.sablewire.systemtests.harness.TestPartitions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Type;

/** An API node that its clients reach, but that cannot save their writes. */
@ExtendWith(InTestNetwork.class)
class CutOffNodeTest {
  @Test
  void turnsClientsAwayOnlyWhileAnotherNodeCanServeThem() throws Exception {
    try (TestCluster cluster = TestCluster.start("--small", "--tls", "--apis=2");
        ApiClient client =
            ApiClient.forCluster(
                cluster.readFile(),
                cluster.readFile().apiUrls().subList(0, 1),
                ClientOptions.DEFAULT.withTimeouts(TIMEOUT, Duration.ZERO))) {
      TestPartitions partitions = new TestPartitions(cluster);
      String zoneId = client.createActiveZone("cut.test", "shop").join().get("id").asText();
      for (var cut : Map.of("database-1", "the primary of shard=0", "log-1", "Kafka").entrySet()) {
        partitions.cutLinks("api-1", List.of(cut.getKey()));
        CompletableFuture<ApiResponse> write =
            client.send(ApiClient.createSettingsRequest(zoneId, Map.of("min_ttl", 60)));
        waitForReply(client, "cannot reach " + cut.getValue());
        assertThat(cluster.isNodeReady("api-1")).isFalse();
        assertThat(
                RawClient.createOperator(cluster, 0)
                    .get("/v1/zones")
                    .headers()
                    .firstValue("Retry-After"))
            .hasValue("1");
        DnsProbe listener = new DnsProbe(cluster.readFile().findNode("api-1").dnsUpdateAddress());
        assertThat(DnsQueries.sendQuery(listener, "cut.test", Type.SOA).getRcode())
            .isEqualTo(Rcode.SERVFAIL);
        // Closed or refused, and not left to the node's write timeout.
        assertThat(write.handle((reply, _) -> reply == null ? "closed" : reply.body()).join())
            .containsPattern("closed|cannot reach");

        partitions.cutLinks("api-2", List.of(cut.getKey()));
        waitForReply(client, "stages");

        partitions.healLinks();
        for (String node : List.of("api-1", "api-2")) {
          await()
              .atMost(TIMEOUT)
              .until(
                  () -> cluster.sendAdminRequest(node, ApiRequest.get("/connected")).isSuccess());
        }
        waitForReply(client, "stages");
      }
      partitions.isolateNode("api-1");
      waitForReply(client, "cannot reach");
    }
  }

  private static void waitForReply(ApiClient client, String expectedText) {
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(
            () -> client.send(ApiRequest.get("/v1/cluster")).join().body().contains(expectedText));
  }
}
