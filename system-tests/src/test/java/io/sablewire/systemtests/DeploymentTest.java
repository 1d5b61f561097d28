package io.sablewire.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.sablewire.cli.SablewireCommand;
import io.sablewire.cli.parser.Parsers;
import io.sablewire.launcher.local.ClusterFile;
import io.sablewire.launcher.node.ClusterLayout;
import io.sablewire.launcher.node.Installation;
import io.sablewire.launcher.node.NodeGroup;
import io.sablewire.systemtests.harness.CommandResult;
import io.sablewire.systemtests.harness.EditLoad;
import io.sablewire.systemtests.harness.TestCluster;
import io.sablewire.systemtests.harness.TestDatabases;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Properties;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A generated deployment with TLS. Loopback addresses stand in for two hosts. */
class DeploymentTest {
  private static final List<String> HOSTS = List.of("localhost", "127.0.0.2");

  private static TestCluster workspace;
  private static ClusterFile file;

  @BeforeAll
  static void generateAndStart() throws Exception {
    workspace = TestCluster.create();
    Path hostsFile =
        Files.writeString(
            workspace.getDirectory().resolve("hosts.txt"),
            """
            database localhost count=3
            coordinator localhost count=3
            log localhost
            api localhost
            builder localhost
            edge localhost
            relay 127.0.0.2
            """);
    CommandResult.runSablewire(
            "deploy",
            "generate",
            "--set=api:default-nameservers=ns.host.test",
            "--small",
            "--hosts=" + hostsFile,
            "--output=" + workspace.getDirectory(),
            "--base-port=" + workspace.getBasePort())
        .requireOutput();
    for (String host : HOSTS) {
      CommandResult.runSablewire(
              "deploy", "start", "--bootstrap", "--wait", "--dir=" + resolveHostDirectory(host))
          .requireOutput();
    }
    file = workspace.readFile();
  }

  @AfterAll
  static void killNodes() throws Exception {
    ClusterLayout layout = ClusterLayout.read(workspace.getDirectory());
    for (String host : HOSTS) {
      NodeGroup nodes =
          NodeGroup.create(
              layout,
              layout.nodes().stream().filter(node -> node.host().equals(host)).toList(),
              resolveHostDirectory(host));
      nodes.killAll();
    }
    workspace.close();
  }

  @Test
  void deliversEditsToRootAndRelay() throws Exception {
    try (EditLoad load = new EditLoad(file)) {
      load.assertSavedEditsVisible();
    }
    workspace.assertVerified();
  }

  @Test
  void givesRelayNoCredentialForKafkaOrDatabase() throws IOException {
    try (var paths = Files.walk(resolveHostDirectory("127.0.0.2"))) {
      assertThat(paths.map(path -> path.getFileName().toString()))
          .contains("cluster-token", "identity.pem")
          .doesNotContain("append-token", "kafka-password", "database-password", "ca-key.pem");
    }
  }

  @Test
  void refusesDatabaseClientWithoutTlsOrPassword() throws Exception {
    String url = TestDatabases.formatUrl(file, "database-1");

    assertThat(TestDatabases.runSql(url, "SELECT 1")).isEqualTo("1");
    assertThat(TestDatabases.runProgram("psql", url.replace("verify-full", "disable")).errors())
        .contains("no encryption");
    assertThat(TestDatabases.runProgram("psql", url.replace("@", "0@")).errors())
        .contains("password authentication failed");
  }

  @Test
  void refusesKafkaClientWithWrongPassword() {
    Properties properties = file.createKafkaOptions().createAdminProperties("test");
    String login = properties.getProperty("sasl.jaas.config");
    properties.put("sasl.jaas.config", login.replace("password=\"", "password=\"0"));

    try (Admin admin = Admin.create(properties)) {
      assertThatThrownBy(() -> admin.listTopics().names().get())
          .hasCauseInstanceOf(SaslAuthenticationException.class);
    }
  }

  @Test
  void exportsTheExpiryOfTheCertificateThatTheBrokerPresents() throws Exception {
    URI url = URI.create(file.findNode("api-1").adminUrl() + "/metrics");
    try (HttpClient client = file.createHttpClientBuilder().build()) {
      await()
          .atMost(Duration.ofMinutes(2))
          .untilAsserted(
              () ->
                  assertThat(
                          client
                              .send(
                                  HttpRequest.newBuilder(url).build(),
                                  HttpResponse.BodyHandlers.ofString())
                              .body())
                      .containsPattern(
                          "sablewire_tls_expiry_timestamp_seconds.certificate=.broker.. \\d"));
    }
  }

  @Test
  void refusesHttpClientWithoutTlsOrToken() throws Exception {
    String url = file.apiUrls().getFirst() + "/v1/zones";
    try (HttpClient client = file.createHttpClientBuilder().build()) {
      assertThat(fetchStatus(client, url)).isEqualTo(401);
      assertThatThrownBy(() -> fetchStatus(client, url.replace("https:", "http:")))
          .isInstanceOf(IOException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"api", "builder", "edge"})
  void parsesExampleConfiguration(String role) {
    Path example = Installation.getHome().resolve("deploy/examples/" + role + ".conf");

    var result =
        Parsers.createParser(SablewireCommand.class).parseArgs(role, "--config=" + example);

    assertThat(result.subcommand().matchedOptionValue("--name", "")).isEqualTo(role + "-1");
  }

  private static int fetchStatus(HttpClient client, String url) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(url)).timeout(TestCluster.TIMEOUT).build();
    return client.send(request, BodyHandlers.discarding()).statusCode();
  }

  private static Path resolveHostDirectory(String host) {
    return workspace.getDirectory().resolve("hosts").resolve(host);
  }
}
