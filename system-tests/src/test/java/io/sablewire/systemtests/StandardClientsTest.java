package io.sablewire.systemtests;

import static io.sablewire.systemtests.harness.TestCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.sablewire.cli.client.ApiClient;
import io.sablewire.cli.client.DnsProbe;
import io.sablewire.cli.client.RRsetEdit;
import io.sablewire.launcher.local.ClusterFile;
import io.sablewire.runtime.KafkaTopics;
import io.sablewire.systemtests.harness.CommandResult;
import io.sablewire.systemtests.harness.DnsQueries;
import io.sablewire.systemtests.harness.TestCluster;
import io.sablewire.systemtests.harness.TestDatabases;
import java.nio.file.Files;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** dig, psql and kcat against the addresses in cluster.json. */
class StandardClientsTest {
  private final TestCluster cluster = TestCluster.getSharedSmall();
  private final ClusterFile file = cluster.readFile();
  private final String domain = TestCluster.createDomainName();
  @AutoClose private final ApiClient api = cluster.createApiClient();
  private String zoneId;

  @BeforeEach
  void createZone() {
    zoneId = api.createActiveZone(domain, "clients").join().get("id").asText();
    List<RRsetEdit> edits = List.of(RRsetEdit.replace("www." + domain, "A", 30, "192.0.2.7"));
    api.waitUntilInSync(zoneId, api.editRRsets(zoneId, edits).join(), TIMEOUT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"+notcp", "+tcp"})
  void answersDig(String transport) throws Exception {
    assertThat(runDig(transport))
        .contains("status: NOERROR", "flags: qr aa")
        .containsPattern("www." + domain + ".\\s+30\\s+IN\\s+A\\s+192.0.2.7");
  }

  @Test
  void appliesEventFromPsqlAndKcat() throws Exception {
    String sql =
        "SELECT update_zone_settings(zone_id => %s, patch => '{\"min_ttl\": 600}'::jsonb)"
            .formatted(zoneId);
    String event = TestDatabases.runSql(file.databaseUrls().getFirst(), sql);
    JsonNode fields = new ObjectMapper().readTree(event);

    runKcat("-P", "-K|", fields.get("domain").asText() + "|" + event + "\n");

    api.waitUntilInSync(zoneId, fields.get("version").asLong(), TIMEOUT);
    assertThat(runDig("+notcp")).containsPattern("\\s600\\s+IN\\s+A\\s+192.0.2.7");
    assertThat(runKcat("-C", "-e", "").lines()).contains(event);
  }

  @Test
  void reportsStatusAsJson() throws Exception {
    String output =
        cluster.runSablewire("local", "status", "--json", "--zone", zoneId).requireOutput();
    JsonNode status = new ObjectMapper().readTree(output);

    assertThat(status.get("database_primaries"))
        .map(JsonNode::asText)
        .containsExactly("database-1");
    assertThat(status.get("log_leader").asText()).isEqualTo("log-1");
    assertThat(status.get("builder").asText()).isEqualTo("builder-1");
    assertThat(status.get("nodes").findValuesAsText("role"))
        .containsExactlyInAnyOrder("api", "builder", "edge", "log", "database");
    assertThat(Files.getPosixFilePermissions(cluster.getDirectory().resolve(ClusterFile.FILE_NAME)))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  private String runDig(String transport) throws Exception {
    return DnsQueries.runDig(
        DnsProbe.parseAddress(file.findNode("edge-1").dnsAddress()), transport, "www." + domain);
  }

  private String runKcat(String mode, String option, String input) throws Exception {
    return CommandResult.runProgram(
            List.of("kcat", mode, option, "-b", file.kafkaBootstrap(), "-t", KafkaTopics.CHANGES),
            input)
        .requireOutput();
  }
}
