package io.sablewire.systemtests;

import static io.sablewire.systemtests.harness.TestCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sablewire.cli.client.ApiClient;
import io.sablewire.cli.client.ClientOptions;
import io.sablewire.cli.client.DnsProbe;
import io.sablewire.cli.client.RRsetEdit;
import io.sablewire.systemtests.harness.DnsQueries;
import io.sablewire.systemtests.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.xbill.DNS.Type;

/** A restore from backup forks the history of domains that changed after the backup. */
class RestoreFromBackupTest {
  private static final List<String> DATABASES = List.of("database-1", "database-2", "database-3");

  @AutoClose
  private final TestCluster cluster = TestCluster.start("--small", "--tls", "--standbys=2");

  @AutoClose
  private final ApiClient api =
      ApiClient.forCluster(
          cluster.readFile(),
          cluster.readFile().apiUrls(),
          ClientOptions.DEFAULT.withRetries(true, true));

  private final DnsProbe dns = new DnsProbe(cluster.readFile().findNode("edge-1").dnsAddress());

  @Test
  void keepsEdgeDataUntilOperatorAcceptsForkedHistory(@TempDir Path dumpDirectory)
      throws Exception {
    String forkedZone = api.createActiveZone("forked.test", "a").join().get("id").asText();
    String intactZone = api.createActiveZone("intact.test", "a").join().get("id").asText();
    setAddress(forkedZone, "www.forked.test", "192.0.2.1");
    Path backup = cluster.backUpDatabase("database-1");
    setAddress(forkedZone, "www.forked.test", "192.0.2.2");
    long lostVersion = setAddress(forkedZone, "www.forked.test", "192.0.2.3");
    api.waitUntilInSync(forkedZone, lostVersion, TIMEOUT);

    for (String node : DATABASES) {
      cluster.killNode(node);
    }
    cluster.replaceDataDirectory("database-1", backup);
    cluster.emptyDataDirectory("database-2");
    cluster.emptyDataDirectory("database-3");
    Files.createFile(cluster.getContext("database-1").resolveFile("force-promotion"));
    cluster.startAll();
    long nextVersion = setAddress(forkedZone, "new.forked.test", "192.0.2.4");

    assertThat(nextVersion).isGreaterThan(lostVersion);
    await().atMost(TIMEOUT).until(() -> getBuildState(forkedZone).equals("failed"));
    assertThat(api.getChangeStatus(forkedZone, nextVersion, 0).join().get("status").asText())
        .isEqualTo("failed");
    assertThat(resolveAddresses("www.forked.test")).containsExactly("192.0.2.3");
    assertThat(resolveAddresses("new.forked.test")).isEmpty();
    api.waitUntilInSync(
        intactZone, setAddress(intactZone, "www.intact.test", "192.0.2.5"), TIMEOUT);

    cluster.runSablewire("backup", dumpDirectory.toString()).requireOutput();
    assertThat(cluster.runSablewire("restore", dumpDirectory.toString(), "--yes").errors())
        .contains("accept-history --all");
    cluster.runSablewire("accept-history", "forked.test", "--yes").requireOutput();

    await().atMost(TIMEOUT).until(() -> getBuildState(forkedZone).equals("in_sync"));
    assertThat(api.getZone(forkedZone).join().get("version").asLong()).isGreaterThan(nextVersion);
    assertThat(resolveAddresses("www.forked.test")).containsExactly("192.0.2.1");
    assertThat(resolveAddresses("new.forked.test")).containsExactly("192.0.2.4");
    cluster.assertVerified();
  }

  private long setAddress(String zoneId, String name, String address) {
    return api.editRRsets(zoneId, List.of(RRsetEdit.replace(name, "A", 60, address))).join();
  }

  private String getBuildState(String zoneId) {
    return api.getZone(zoneId).join().at("/build/state").asText();
  }

  private List<String> resolveAddresses(String name) {
    return DnsQueries.queryRdata(dns, name, Type.A);
  }
}
