package io.sablewire.systemtests.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sablewire.systemtests.harness.TestCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A restore from backup brings back the rows of revoked credentials, but not their validity. */
class RevocationRestoreTest {
  private static final String TOKENS = "/v1/accounts/acme/tokens";
  private static final String TSIG_KEYS = "/v1/accounts/acme/tsig-keys";

  @AutoClose private final TestCluster cluster = TestCluster.start("--small");

  @Test
  void keepsCredentialsRevoked() throws Exception {
    RawClient operator = RawClient.createOperator(cluster, 0);
    JsonNode kept = operator.send("POST", TOKENS, "").expectStatus(201);
    JsonNode revoked = operator.send("POST", TOKENS, "").expectStatus(201);
    JsonNode key = operator.send("POST", TSIG_KEYS, "").expectStatus(201);
    Path backup = cluster.backUpDatabase("database-1");
    operator.send("DELETE", TOKENS + "/" + revoked.get("id").asText(), "").expectStatus(200);
    operator.send("DELETE", TSIG_KEYS + "/" + key.get("id").asText(), "").expectStatus(200);

    cluster.killNode("api-1");
    cluster.stopNode("database-1");
    cluster.replaceDataDirectory("database-1", backup);
    cluster.startAll();

    RawClient keptClient = operator.withToken(kept.get("token").asText());
    // The first request to a node that has just become ready.
    keptClient.get("/v1/zones").expectStatus(200);
    operator.withToken(revoked.get("token").asText()).get("/v1/zones").expectStatus(401);
    assertThat(operator.readPages(TOKENS + "?limit=1", "tokens"))
        .extracting(token -> token.get("id"))
        .containsExactly(kept.get("id"));
    assertThat(operator.readPages(TSIG_KEYS + "?limit=1", "tsig_keys")).isEmpty();
  }
}
