package io.sablewire.systemtests.builder;

import static io.sablewire.systemtests.builder.BuilderFixture.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.cli.client.ApiRequest;
import io.sablewire.cli.client.DnsProbe;
import io.sablewire.runtime.KafkaOptions;
import io.sablewire.runtime.KafkaTopics;
import io.sablewire.store.EdgeLogWriter;
import io.sablewire.store.KafkaLogWriter;
import io.sablewire.store.proto.LogFormat.DigestRequest;
import io.sablewire.store.proto.LogFormat.LogRecord;
import io.sablewire.systemtests.builder.BuilderFixture.TestZone;
import io.sablewire.systemtests.harness.DnsQueries;
import io.sablewire.systemtests.harness.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Message;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Type;

/** Two roots and a relay recover by themselves when the edge log loses applied records. */
class LostEdgeLogTest {
  private static final List<String> ROOTS = List.of("edge-1", "edge-2");
  private static final String RELAY = "edge-3";
  private static final List<String> EDGES = List.of("edge-1", "edge-2", RELAY);
  private static final String OLD_ADDRESS = "192.0.2.1";
  private static final String SERVED_ADDRESS = "192.0.2.2";

  private static BuilderFixture fixture;
  private static TestCluster cluster;
  private TestZone zone;

  @BeforeAll
  static void startCluster() {
    fixture =
        new BuilderFixture(
            "--small", "--edges=3", "--root-edges=2", "--set=builder:audit-interval-seconds=10000");
    cluster = fixture.cluster;
  }

  @AfterAll
  static void stopCluster() {
    fixture.close();
  }

  @BeforeEach
  void createZone() {
    zone = fixture.createZone();
    writeAddress(OLD_ADDRESS);
  }

  @Test
  void servesLostAndLaterChangesWithoutMovingBackward() throws Exception {
    Path oldDisk = copyBrokerDisk();
    writeServedAddress();
    long sequence = fixture.readState(zone).sequence();

    cluster.killNode("log-1");
    cluster.replaceDataDirectory("log-1", oldDisk);
    cluster.startNode("log-1");

    assertRecovery(EDGES);
    assertThat(fixture.readState(zone).sequence()).isGreaterThan(sequence);
  }

  @Test
  void recoversChangesThatOnlyARelayHasApplied() throws Exception {
    Path oldDisk = copyBrokerDisk();
    writeServedAddress();

    cluster.killNode("log-1");
    emptyRoots();
    cluster.replaceDataDirectory("log-1", oldDisk);
    cluster.startAll();

    assertRecovery(List.of(RELAY));
  }

  @Test
  void refillsANewLogThatBeginsWithoutABarrierAndUpdatesAMissedRelay() throws Exception {
    writeServedAddress();
    cluster.killNode("builder-1");
    emptyRoots();
    KafkaOptions kafka = cluster.readFile().createKafkaOptions();
    try (Admin admin = Admin.create(kafka.createAdminProperties("test"))) {
      admin.deleteTopics(List.of(KafkaTopics.EDGE_LOG)).all().get();
      awaitCondition()
          .until(() -> !admin.listTopics().names().get().contains(KafkaTopics.EDGE_LOG));
    }
    KafkaTopics.ensureTopics(kafka);
    try (EdgeLogWriter writer = new KafkaLogWriter(kafka, "test", 1, Duration.ZERO)) {
      writer
          .appendControlRecord(
              LogRecord.newBuilder().setDigestRequest(DigestRequest.getDefaultInstance()).build())
          .join();
    }

    cluster.startNodeWithoutWaiting("edge-1");
    awaitCondition().ignoreExceptions().until(() -> fixture.readState(zone).batchId() == 0);

    assertThat(sendQuery("edge-1").getRcode()).isEqualTo(Rcode.SERVFAIL);
    assertThat(
            cluster
                .sendAdminRequest("edge-1", ApiRequest.get("/v1/domains/" + zone.domain()))
                .status())
        .isEqualTo(503);
    cluster.startAll();
    assertRecovery(EDGES);
  }

  /**
   * Until a new zone is in sync, {@code checkedNodes} must answer with the served address or
   * SERVFAIL.
   */
  private void assertRecovery(List<String> checkedNodes) {
    CompletableFuture<TestZone> laterZone =
        CompletableFuture.supplyAsync(fixture::createZone, Thread::startVirtualThread);
    awaitCondition()
        .until(
            () -> {
              boolean isRecovered = laterZone.isDone();
              for (String name : EDGES) {
                Message answer = sendQuery(name);
                boolean isServed = DnsProbe.getAnswerRdata(answer).equals(List.of(SERVED_ADDRESS));
                if (checkedNodes.contains(name) && !isServed) {
                  assertThat(answer.getRcode())
                      .as("%s: %s", name, answer)
                      .isEqualTo(Rcode.SERVFAIL);
                }
                isRecovered =
                    isRecovered
                        && isServed
                        && sendQuery(name, laterZone.join().domain()).getRcode() == Rcode.NOERROR;
              }
              return isRecovered;
            });
    cluster.assertVerified();
  }

  private Message sendQuery(String node) {
    return sendQuery(node, zone.qualify("www"));
  }

  private static Message sendQuery(String node, String name) {
    return DnsQueries.sendQuery(
        new DnsProbe(cluster.readFile().findNode(node).dnsAddress()), name, Type.A);
  }

  private void writeServedAddress() {
    for (int index = 0; index < 20; index++) {
      writeAddress("198.51.100." + index);
    }
    writeAddress(SERVED_ADDRESS);
    for (String name : EDGES) {
      awaitCondition()
          .until(() -> DnsProbe.getAnswerRdata(sendQuery(name)).contains(SERVED_ADDRESS));
    }
  }

  private void writeAddress(String address) {
    fixture.waitUntilInSync(zone, fixture.setAddress(zone, "www", address).join());
  }

  private static Path copyBrokerDisk() throws Exception {
    cluster.stopNode("log-1");
    Path copy = cluster.copyDataDirectory("log-1");
    cluster.startNode("log-1");
    return copy;
  }

  private static void emptyRoots() throws Exception {
    for (String name : ROOTS) {
      cluster.killNode(name);
      cluster.emptyDataDirectory(name);
    }
  }
}
