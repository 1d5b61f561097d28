package io.sablewire.systemtests.builder;

import static io.sablewire.systemtests.builder.BuilderFixture.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.sablewire.cli.client.DnsProbe;
import io.sablewire.systemtests.builder.BuilderFixture.TestZone;
import io.sablewire.systemtests.harness.DnsQueries;
import io.sablewire.systemtests.harness.EditLoad;
import io.sablewire.systemtests.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.xbill.DNS.Message;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Type;

/** The edge log moves from Kafka to three roots, which then fail. A relay follows them. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RootLogTest {
  private static final List<String> ROOTS = List.of("edge-1", "edge-2", "edge-3");
  private static final String RELAY = "edge-4";
  private static final String LOSS_MESSAGE = "has lost records";

  private static BuilderFixture fixture;
  private static TestCluster cluster;
  private static TestZone zone;

  @BeforeAll
  static void startCluster() {
    fixture = new BuilderFixture("--small", "--edges=4");
    cluster = fixture.cluster;
    zone = fixture.createZone();
  }

  @AfterAll
  static void stopCluster() {
    fixture.close();
  }

  @Test
  @Order(1)
  void continuesTheLogOfKafkaAlsoOnARootThatWasBehind() throws Exception {
    cluster.stopNode("edge-1");
    writeAddress("192.0.2.1");
    cluster.stopNode("edge-2");
    cluster.stopNode("edge-3");

    cluster.startAll("--set=edge:edge-log=roots");

    assertNoOlderAnswer("192.0.2.1");
    assertNoLoss();
  }

  @Test
  @Order(2)
  void servesEveryEditAfterTheLeaderIsKilled() throws Exception {
    String leader = findLeader();
    try (EditLoad load = new EditLoad(cluster.readFile())) {
      cluster.killNode(leader);
      writeAddress("192.0.2.2");
      cluster.startNode(leader);
      load.assertSavedEditsVisible();
    }
    assertNoLoss();
  }

  /** Plain Raft would elect the root that missed the edit, with the vote of the old disk. */
  @Test
  @Order(3)
  void waitsForTheOnlyCopyWhenTheOtherReturnsWithAnOldDisk() throws Exception {
    String leader = findLeader();
    List<String> followers = new ArrayList<>(ROOTS);
    followers.remove(leader);
    String restored = followers.getFirst();
    cluster.pauseNode(restored);
    Path oldDisk = cluster.copyDataDirectory(restored);
    cluster.resumeNode(restored);
    cluster.killNode(followers.getLast());
    writeAddress("192.0.2.3");
    cluster.killNode(leader);
    cluster.killNode(restored);
    cluster.replaceDataDirectory(restored, oldDisk);
    int logLength = cluster.readLog(restored).length();

    for (String name : followers) {
      cluster.startNodeWithoutWaiting(name);
    }

    awaitCondition()
        .until(() -> cluster.readLog(restored).indexOf("Waiting for roots=", logLength) >= 0);
    assertThat(sendQuery(restored).getRcode()).isEqualTo(Rcode.SERVFAIL);
    cluster.startAll();
    assertNoOlderAnswer("192.0.2.3");
    assertNoLoss();
  }

  @Test
  @Order(4)
  void startsBesideAStoppedRootOnceItsDiskIsConfirmed() throws Exception {
    cluster.killNode("edge-3");
    cluster.killNode("edge-2");
    int logLength = cluster.readLog("edge-2").length();
    cluster.startNodeWithoutWaiting("edge-2");
    awaitCondition()
        .until(() -> cluster.readLog("edge-2").indexOf("Waiting for roots=", logLength) >= 0);

    Files.createFile(cluster.getDataDirectory("edge-2").resolve("disk-is-current"));

    writeAddress("192.0.2.5");
    cluster.startAll();
    assertNoOlderAnswer("192.0.2.5");
    assertNoLoss();
  }

  @Test
  @Order(5)
  void refusesAnEmptyRootThatWouldReadKafka() throws Exception {
    cluster.killNode("edge-3");
    cluster.emptyDataDirectory("edge-3");

    assertThatThrownBy(() -> cluster.startAll("--set=edge-3:edge-log=kafka"));

    assertThat(cluster.readLog("edge-3")).contains("runs with --edge-log=roots");
    cluster.startAll("--set=edge-3:edge-log=roots");
  }

  @Test
  @Order(6)
  void refillsTheStoreWhenAllRootsHaveLostTheirDisks() throws Exception {
    writeAddress("192.0.2.4");
    for (String name : ROOTS) {
      cluster.killNode(name);
      cluster.emptyDataDirectory(name);
    }

    cluster.startAll();

    assertNoOlderAnswer("192.0.2.4");
    cluster.assertVerified();
  }

  private static String findLeader() {
    return awaitCondition()
        .until(
            () ->
                ROOTS.stream()
                    .filter(name -> cluster.readMetric("sablewire_edge_log_leader", name) == 1)
                    .toList(),
            leaders -> leaders.size() == 1)
        .getFirst();
  }

  /** Until a new zone is in sync, every node must answer with {@code address} or SERVFAIL. */
  private static void assertNoOlderAnswer(String address) {
    CompletableFuture<TestZone> laterZone =
        CompletableFuture.supplyAsync(fixture::createZone, Thread::startVirtualThread);
    awaitCondition()
        .until(
            () -> {
              boolean isRecovered = laterZone.isDone();
              for (String name : Iterables.concat(ROOTS, List.of(RELAY))) {
                Message answer = sendQuery(name);
                if (!DnsProbe.getAnswerRdata(answer).equals(List.of(address))) {
                  assertThat(answer.getRcode())
                      .as("%s: %s", name, answer)
                      .isEqualTo(Rcode.SERVFAIL);
                  isRecovered = false;
                }
              }
              return isRecovered;
            });
    laterZone.join();
  }

  private static void assertNoLoss() throws Exception {
    for (String name : ROOTS) {
      assertThat(cluster.readLog(name)).doesNotContain(LOSS_MESSAGE);
    }
  }

  private static Message sendQuery(String node) {
    return DnsQueries.sendQuery(
        new DnsProbe(cluster.readFile().findNode(node).dnsAddress()), zone.qualify("www"), Type.A);
  }

  private static void writeAddress(String address) {
    fixture.waitUntilInSync(zone, fixture.setAddress(zone, "www", address).join());
    awaitCondition().until(() -> DnsProbe.getAnswerRdata(sendQuery(RELAY)).contains(address));
  }
}
