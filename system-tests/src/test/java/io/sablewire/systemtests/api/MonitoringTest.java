package io.sablewire.systemtests.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.sablewire.launcher.node.Role;
import io.sablewire.systemtests.harness.CommandResult;
import io.sablewire.systemtests.harness.TestCluster;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Holds the alert rules and the dashboard against promtool, the docs and running nodes. */
class MonitoringTest {
  private static final Path HOME = Path.of(System.getProperty("sablewire.home"));
  private static final Path ALERTS = HOME.resolve("monitoring/alerts.yml");
  private static final Path DASHBOARD = HOME.resolve("monitoring/grafana-dashboard.json");
  private static final Path ALERT_TESTS = HOME.resolve("monitoring/alerts_test.yml");
  private static final Path GUIDE = HOME.resolve("docs/monitoring.md");
  private static final String PROMTOOL = HOME.resolve("dist/promtool").toString();

  @Test
  void firesEachAlertOnlyOnItsFault() throws Exception {
    List<String> alertNames = new YAMLMapper().readTree(ALERTS.toFile()).findValuesAsText("alert");

    CommandResult.runProgram(List.of(PROMTOOL, "test", "rules", ALERT_TESTS.toString()), "")
        .requireOutput();

    assertThat(alertNames).isNotEmpty();
    assertThat(Files.readString(ALERT_TESTS)).contains(alertNames);
    assertThat(Files.readString(GUIDE)).contains(alertNames);
  }

  @Test
  void parsesEveryDashboardQuery(@TempDir Path directory) throws Exception {
    List<Map<String, String>> rules =
        RawClient.MAPPER.readTree(DASHBOARD.toFile()).findValuesAsText("expr").stream()
            .map(
                query -> Map.of("record", "query", "expr", query.replace("$__rate_interval", "1m")))
            .toList();
    Path file = directory.resolve("rules.yml");
    new YAMLMapper()
        .writeValue(
            file.toFile(), Map.of("groups", List.of(Map.of("name", "dashboard", "rules", rules))));

    assertThat(
            CommandResult.runProgram(
                    List.of(PROMTOOL, "check", "rules", "--lint=none", file.toString()), "")
                .requireOutput())
        .contains(rules.size() + " rules found");
  }

  @ParameterizedTest
  @CsvSource({"api-1, api, receive", "builder-1, builder, hint", "edge-1, edge, fetch"})
  void timesTheStagesBetweenProcesses(String nodeName, String role, String stage) throws Exception {
    TestCluster cluster = TestCluster.getSharedSmall();
    String metric = "sablewire_%s_stage_seconds_count{stage=\"%s\"}".formatted(role, stage);
    long initialCount = cluster.readMetric(metric, nodeName);

    await()
        .atMost(TestCluster.TIMEOUT)
        .untilAsserted(
            () -> {
              RawClient.createOperator(cluster, 0).createZone();
              assertThat(cluster.readMetric(metric, nodeName)).isGreaterThan(initialCount);
            });
  }

  @Test
  void usesOnlyMetricsThatNodesExport() throws Exception {
    TestCluster cluster = TestCluster.getSharedSmall();
    RawClient operator = RawClient.createOperator(cluster, 0);
    operator.createZone();
    String text = Files.readString(ALERTS) + Files.readString(DASHBOARD) + Files.readString(GUIDE);
    List<String> usedNames =
        Pattern.compile("sablewire_\\w+")
            .matcher(text)
            .results()
            .map(MatchResult::group)
            .distinct()
            .toList();

    await()
        .atMost(TestCluster.TIMEOUT)
        .untilAsserted(
            () -> {
              StringBuilder exported = new StringBuilder();
              for (Role role : List.of(Role.API, Role.BUILDER, Role.EDGE)) {
                URI url =
                    URI.create(
                        cluster.readFile().findNodes(role).getFirst().adminUrl() + "/metrics");
                exported.append(
                    operator
                        .http()
                        .send(HttpRequest.newBuilder(url).build(), BodyHandlers.ofString())
                        .body());
              }
              assertThat(usedNames)
                  .filteredOn(name -> !Pattern.compile(name + "[ {]").matcher(exported).find())
                  .isEmpty();
            });
  }
}
