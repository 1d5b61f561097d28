package io.sablewire.launcher.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sablewire.launcher.node.ClusterLayout;
import io.sablewire.launcher.node.NodeSettings;
import io.sablewire.launcher.node.NodeSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class SitesTest {
  @TempDir Path directory;

  @Test
  void acceptsShippedExample() throws IOException {
    ClusterLayout layout = parseLayout(readExample());

    assertThat(SiteCheck.listOutages(layout)).isEmpty();
    assertThat(layout.findRoots()).map(NodeSpec::site).containsExactly("ams", "fra", "lon");
  }

  @Test
  void spreadsShardsAndControllersOverSites() throws IOException {
    ClusterLayout layout =
        parseLayout(readExample().replaceAll("(database|log) +\\S+", "$0 count=2"));

    assertThat(layout.findShardNodes(1)).map(NodeSpec::site).containsExactly("ams", "fra", "lon");
    assertThat(layout.findControllers()).map(NodeSpec::number).containsExactly(1, 3, 5);
    assertThat(SiteCheck.listOutages(layout)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "'database +db.lon.*', 'database db.ams.example.net\nrelay db.lon.example.net site=lon', role=database shard=0: the loss of site=ams leaves 1 of 3",
    "coordinator db.lon, coordinator db.fra, role=coordinator: the loss of site=fra leaves 1 of 3",
    "log +db.ams, log db.lon, role=log (controllers): the loss of site=lon leaves 1 of 3",
    "api +app.(ams|fra), builder app.$1, role=api: the loss of site=lon leaves 0 of 1",
    "builder +app.(ams|lon), builder app.fra, role=builder: the loss of site=fra leaves 0 of 3",
    "edge +app.(fra|lon), relay app.$1, role=edge: the loss of site=ams leaves 0 of 1",
  })
  void namesRoleAndSiteOfAnOutage(String pattern, String replacement, String expected)
      throws IOException {
    String hosts = readExample().replace("client=8443", "").replaceAll(pattern, replacement);

    assertThat(SiteCheck.listOutages(parseLayout(hosts)))
        .singleElement()
        .asString()
        .startsWith(expected);
  }

  @Test
  void spreadsWitnessesOverSitesAndHosts() throws IOException {
    String relays =
        """
        relay a1 site=a count=3
        relay a2 site=a count=3
        relay b count=3
        relay c site=c
        """;
    ClusterLayout layout = parseLayout(readExample().replaceAll("(?m)^relay.*", "") + relays);

    assertThat(layout.findWitnesses())
        .map(NodeSpec::host)
        .containsExactly("a1", "b", "c", "a1", "b");
  }

  @Test
  void needsAMajorityOfRootsOnlyForTheirLog() throws IOException {
    ClusterLayout layout = parseLayout(readExample().replaceAll("edge +app.lon.*", ""));
    NodeSettings rootLog = new NodeSettings(List.of("edge:edge-log=roots"), List.of());

    assertThat(SiteCheck.listOutages(layout)).isEmpty();
    assertThat(SiteCheck.listOutages(layout.addOverrides(rootLog))).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({
    "api x, host=x needs site=NAME",
    "api app.ams.example.net site=fra, host=app.ams.example.net is already in site=ams",
    "api x site=, expected one site=NAME",
    "api x site=a site=b, expected one site=NAME",
  })
  void namesCauseOfInvalidLine(String line, String expected) throws IOException {
    String hosts = readExample() + line;

    assertThatThrownBy(() -> parseLayout(hosts))
        .hasMessageContaining("line %d: %s", hosts.lines().count(), expected);
  }

  @Test
  void keepsControllersWhenSitesAreAddedToAnExistingCluster() throws Exception {
    String hosts = readExample().replaceAll("log +\\S+", "$0 count=2");
    runGenerate(hosts.replaceAll("site=\\w+", ""), false);
    assertThat(directory.resolve(ClusterLayout.FILE_NAME))
        .content()
        .doesNotContain("site", "controllers");

    assertThatThrownBy(() -> runGenerate(hosts, false))
        .hasMessageContainingAll(
            "role=log (controllers): the loss of site=ams", "--allow-site-outage");
    runGenerate(hosts, true);

    assertThat(ClusterLayout.read(directory).findControllers())
        .map(NodeSpec::site)
        .containsExactly("ams", "ams", "fra");
  }

  private void runGenerate(String hosts, boolean allowSiteOutage) throws Exception {
    Path hostsFile = Files.writeString(directory.resolve("hosts.txt"), hosts);
    GenerateCommand command =
        CommandLine.populateCommand(
            new GenerateCommand(),
            "--hosts=" + hostsFile,
            "--output=" + directory,
            "--allow-insecure");
    command.allowSiteOutage = allowSiteOutage;
    command.call();
  }

  private static String readExample() throws IOException {
    return Files.readString(Path.of("../deploy/examples/hosts-three-sites.txt"));
  }

  private static ClusterLayout parseLayout(String text) {
    return HostList.parseLayout(
        ClusterLayout.createEmpty(8000, false, true), text.lines().toList());
  }
}
