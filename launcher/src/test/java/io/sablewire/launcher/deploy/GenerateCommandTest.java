package io.sablewire.launcher.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.launcher.local.ClusterFile;
import io.sablewire.launcher.node.ClusterLayout;
import io.sablewire.launcher.node.FlushRecorder;
import io.sablewire.launcher.node.NodeProcess;
import io.sablewire.launcher.node.NodeSpec;
import io.sablewire.launcher.node.Role;
import io.sablewire.runtime.SecretCipher;
import io.sablewire.runtime.UsageException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class GenerateCommandTest {
  private static final String HOSTS =
      "database a\nlog a\napi a\nbuilder a\nedge a\ncoordinator b\n";

  @TempDir Path output;

  @Test
  void assignsNodeWithoutCredentialsToItsHost() throws IOException {
    assertThat(runGenerate(HOSTS, "--allow-insecure")).isZero();

    HostNodes nodes = CommandLine.populateCommand(new HostNodes(), "--dir=" + output + "/hosts/b");
    assertThat(nodes.openNodes().processes())
        .map(NodeProcess::getName)
        .containsExactly("coordinator-1");
  }

  @Test
  void keepsIdentityAndCredentialsWhenNodesAreAdded() throws IOException {
    runGenerate(HOSTS, "--small");
    String clusterId = ClusterLayout.read(output).clusterId();
    String token = ClusterFile.read(output).clusterToken();
    Path authority = output.resolve("hosts/a/nodes/edge-1/ca.pem");
    String certificate = Files.readString(authority);

    assertThat(runGenerate(HOSTS + "relay c\n", "--small")).isZero();

    assertThat(ClusterLayout.read(output).clusterId()).isEqualTo(clusterId);
    assertThat(output.resolve("hosts/c/nodes/edge-2/cluster-token")).hasContent(token);
    assertThat(output.resolve("hosts/c/nodes/edge-2/ca.pem")).hasContent(certificate);
  }

  @Test
  void neverReplacesTheEncryptionKey() throws IOException {
    runGenerate(HOSTS, "--allow-insecure");
    Path source = output.resolve("secrets/encryption-key");
    Path copy = output.resolve("hosts/a/nodes/api-1/encryption-key");
    String key = Files.readString(source);

    Files.delete(source);
    assertThat(runGenerate(HOSTS, "--allow-insecure")).isEqualTo(2);
    assertThat(source).doesNotExist();
    String otherKey = SecretCipher.generateKeyFile();
    Files.writeString(source, otherKey);
    assertThat(runGenerate(HOSTS, "--allow-insecure")).isEqualTo(2);
    assertThat(copy).hasContent(key);

    Files.writeString(source, otherKey + key);
    assertThat(runGenerate(HOSTS, "--allow-insecure")).isZero();
    assertThat(copy).hasContent(otherKey + key);
    assertThat(output.resolve("hosts/a/nodes/edge-1/encryption-key")).doesNotExist();
  }

  @Test
  void flushesACopiedConfigurationBeforeANodeStarts() throws Throwable {
    runGenerate(
        "database 127.0.0.1\nlog 127.0.0.1\napi 127.0.0.1\nbuilder 127.0.0.1 admin=29987\nedge 127.0.0.1\n",
        "--small");
    Path host = output.resolve("hosts/127.0.0.1");
    HostNodes nodes = CommandLine.populateCommand(new HostNodes(), "--dir=" + host, "builder");

    assertThat(
            FlushRecorder.listFlushedPaths(
                output, () -> nodes.openNodes().processes().getFirst().prepareScript(false)))
        .contains(
            host.resolve("layout.json"),
            host.resolve("nodes/builder-1/cluster-token"),
            host.resolve("nodes/builder-1/ca.pem"),
            host.resolve("nodes"),
            host.getParent());
  }

  @Test
  void copiesOperatorTokenToNoHost() throws IOException {
    runGenerate(HOSTS + "relay c\n", "--small");
    String token = ClusterFile.read(output).operatorToken();

    try (Stream<Path> paths = Files.walk(output.resolve("hosts"))) {
      assertThat(paths.filter(Files::isRegularFile))
          .isNotEmpty()
          .allSatisfy(file -> assertThat(file).content().doesNotContain(token));
    }
  }

  @Test
  void certifiesLoopbackHostAsLocalhost() throws Exception {
    runGenerate(HOSTS.replace(" a\n", " 127.0.0.1\n"), "--small");

    String pem = Files.readString(output.resolve("hosts/127.0.0.1/nodes/database-1/identity.pem"));
    byte[] encoded = pem.substring(pem.indexOf("-----BEGIN CERTIFICATE")).getBytes(UTF_8);
    X509Certificate certificate =
        (X509Certificate)
            CertificateFactory.getInstance("X.509")
                .generateCertificate(new ByteArrayInputStream(encoded));
    assertThat(certificate.getSubjectAlternativeNames())
        .map(name -> name.get(1).toString())
        .containsExactly("127.0.0.1", "localhost");
  }

  @Test
  void refusesToMoveStatefulServers() throws IOException {
    runGenerate(HOSTS, "--small");

    assertThat(runGenerate(HOSTS.replace("log a", "log c"), "--small")).isEqualTo(2);
    assertThat(ClusterLayout.read(output).findNode("log-1").host()).isEqualTo("a");
  }

  @Test
  void addsAShardButRemovesNone() throws IOException {
    runGenerate(HOSTS, "--small");

    assertThat(runGenerate(HOSTS + "database c shard=1\n", "--small")).isZero();

    assertThat(ClusterFile.read(output).databaseUrls())
        .hasSize(2)
        .last()
        .asString()
        .contains("@c:");
    assertThat(runGenerate(HOSTS, "--small")).isEqualTo(2);
  }

  @Test
  void movesOnlyTheNodesOfTheReplacedHost() throws IOException {
    String hosts = "database d\nlog l\napi a\nbuilder a\nedge a\n";
    String moved = hosts.replace("database d", "database n");
    assertThat(runGenerate(moved, "--replace=d")).isEqualTo(2);
    runGenerate(hosts, "--small");

    assertThat(runGenerate(hosts, "--replace=d")).isEqualTo(2);
    assertThat(runGenerate(moved, "--replace=x")).isEqualTo(2);
    assertThat(runGenerate(moved.replace("log l", "log n"), "--replace=d")).isEqualTo(2);
    assertThat(runGenerate(moved, "--replace=D")).isZero();

    assertThat(ClusterLayout.read(output).findNode("database-1").host()).isEqualTo("n");
  }

  @Test
  void tellsEachMachineOnlyItsPredecessors() throws IOException {
    String hosts = "database d\nlog l\napi a\nbuilder a\nedge a\n";
    runGenerate(hosts, "--small");
    runGenerate(hosts.replace("database d", "database e"), "--replace=D");
    runGenerate(hosts.replace("database d", "database f"), "--replace=e");
    runGenerate(hosts.replace("database d", "database f"), "--small");

    assertThat(output.resolve("hosts/d/nodes/database-1/former-hosts")).doesNotExist();
    assertThat(output.resolve("hosts/e/nodes/database-1/former-hosts")).hasContent("d");
    assertThat(output.resolve("hosts/f/nodes/database-1/former-hosts")).hasContent("d\ne");
  }

  @Test
  void keepsPortsWhenALineIsRemoved() throws IOException {
    String lastLines = "edge c\napi c client=9443\napi c\ndatabase c shard=1\n";
    runGenerate(HOSTS + "builder c\n" + lastLines, "--small");
    List<NodeSpec> keptNodes =
        Stream.of("edge-2", "api-3", "database-2")
            .map(ClusterLayout.read(output)::findNode)
            .toList();

    assertThat(
            runGenerate(
                HOSTS + "relay c\n" + lastLines.replace("api c client=9443\n", ""), "--small"))
        .isZero();

    assertThat(ClusterLayout.read(output).nodes()).containsAll(keptNodes);
  }

  @ParameterizedTest
  @CsvSource({
    "edge c dns=53;api c, edge c;api c, edge-2, dns, 8005",
    "api c client=8443, api c, api-2, client, 8002",
    "api c client=8443, api c;api c client=8443, api-2, client, 8443",
    "api c client=8443;api c, api c, api-3, client, 8002",
    "builder c, builder c;api c client=8004;builder c;builder c, builder-4, admin, 8005"
  })
  void followsChangedPortOptions(
      String before, String after, String name, String portName, int expectedPort)
      throws IOException {
    for (boolean isFromEarlierRelease : List.of(false, true)) {
      Files.deleteIfExists(output.resolve(ClusterLayout.FILE_NAME));
      runGenerate(HOSTS + before.replace(';', '\n'), "--allow-insecure");
      if (isFromEarlierRelease) {
        Files.deleteIfExists(output.resolve("port-options"));
      }
      assertThat(runGenerate(HOSTS + after.replace(';', '\n'), "--allow-insecure")).isZero();
      assertThat(ClusterLayout.read(output).findNode(name).findPort(portName))
          .isEqualTo(expectedPort);
    }
  }

  @Test
  void refusesToSwitchTlsOnOrOff() throws IOException {
    runGenerate(HOSTS, "--small");
    assertThat(runGenerate(HOSTS, "--allow-insecure")).isEqualTo(2);
    assertThat(ClusterLayout.read(output).tls()).isTrue();
  }

  @Test
  void selectsNoNodeWhoseNameHasGoneToAnotherHost() throws IOException {
    runGenerate(HOSTS + "builder b\n", "--small");
    runGenerate(HOSTS, "--small");
    runGenerate(HOSTS + "builder c\n", "--small");

    HostNodes nodes = CommandLine.populateCommand(new HostNodes(), "--dir=" + output + "/hosts/b");
    assertThat(nodes.openNodes().processes())
        .map(NodeProcess::getName)
        .containsExactly("coordinator-1");
  }

  @Test
  void keepsNodeNamesWhenALineIsRemoved() throws IOException {
    runGenerate(HOSTS + "relay c\nrelay d\napi c\napi d\n", "--allow-insecure");

    assertThat(runGenerate(HOSTS + "relay e\nrelay d\napi d\napi e\n", "--allow-insecure"))
        .isZero();

    assertThat(listNodeHosts(Role.EDGE)).containsExactly("edge-1 a", "edge-4 e", "edge-3 d");
    assertThat(listNodeHosts(Role.API)).containsExactly("api-1 a", "api-3 d", "api-4 e");
  }

  @Test
  void transfersNodeNamesOnlyFromTheReplacedHost() throws IOException {
    runGenerate(HOSTS + "relay c\nrelay d\n", "--small");

    assertThat(runGenerate(HOSTS + "relay e\nrelay f\n", "--replace=c")).isZero();

    assertThat(listNodeHosts(Role.EDGE)).containsExactly("edge-1 a", "edge-2 e", "edge-4 f");
  }

  private List<String> listNodeHosts(Role role) {
    return ClusterLayout.read(output).findNodes(role).stream()
        .map(node -> node.name() + " " + node.host())
        .toList();
  }

  private int runGenerate(String hosts, String flag) throws IOException {
    Path hostsFile = Files.writeString(output.resolve("hosts.txt"), hosts);
    return new CommandLine(new GenerateCommand())
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExecutionExceptionHandler(
            (exception, _, _) -> {
              assertThat(exception).isInstanceOf(UsageException.class);
              return CommandLine.ExitCode.USAGE;
            })
        .execute("--hosts=" + hostsFile, "--output=" + output, flag);
  }
}
