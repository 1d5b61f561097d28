package io.sablewire.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.net.HostAndPort;
import io.grpc.ManagedChannel;
import io.sablewire.cli.client.ApiRequest;
import io.sablewire.cli.client.ApiResponse;
import io.sablewire.cli.client.DnsProbe;
import io.sablewire.launcher.node.NodeProcess;
import io.sablewire.launcher.node.Secret;
import io.sablewire.runtime.Token;
import io.sablewire.store.DrainProof;
import io.sablewire.store.StoreTransport;
import io.sablewire.store.proto.DrainGrpc;
import io.sablewire.store.proto.StoreRpc.DrainRequest;
import io.sablewire.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.EDNSOption;
import org.xbill.DNS.Message;
import org.xbill.DNS.NSIDOption;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.SimpleResolver;
import org.xbill.DNS.Type;

final class DrainSiteTest {
  private static final String RELAY = "edge-2";

  @Test
  void failsReadinessAndKeepsAnswering() throws Exception {
    try (TestCluster cluster =
        TestCluster.start(
            "--small", "--edges=2", "--root-edges=1", "--set=edge:stop-delay-seconds=600")) {
      String domain = TestCluster.createDomainName();
      cluster.runSablewire("zones", "create", domain, "--status=active").requireOutput();
      waitUntilListed(cluster, List.of(0.0, 0.0));
      assertRelayCannotDrainRoot(cluster);
      cluster.runSablewire("sites", "drain", RELAY).requireOutput();
      assertThat(checkReadiness(cluster).status()).isEqualTo(503);
      waitUntilListed(cluster, List.of(0.0, 1.0));

      // No health check has succeeded, so the stop has no delay.
      cluster.stopNode(RELAY);
      assertThat(cluster.readLog(RELAY)).contains("after delay=PT0S");
      cluster.startNode(RELAY);
      assertThat(checkReadiness(cluster).status()).isEqualTo(503);
      waitUntilAnswered(cluster, domain);
      cluster.runSablewire("sites", "undrain", RELAY).requireOutput();
      waitUntilStatus(cluster, 200);

      Files.createFile(cluster.getDataDirectory(RELAY).resolve("drained"));
      waitUntilStatus(cluster, 503);
      Files.delete(cluster.getDataDirectory(RELAY).resolve("drained"));
      waitUntilStatus(cluster, 200);

      new NodeProcess(cluster.getContext(RELAY)).sendSignal("TERM");
      waitUntilStatus(cluster, 503);
      String laterDomain = TestCluster.createDomainName();
      cluster.runSablewire("zones", "create", laterDomain, "--status=active").requireOutput();
      waitUntilAnswered(cluster, laterDomain);
      cluster.killNode(RELAY);
    }
  }

  private static void assertRelayCannotDrainRoot(TestCluster cluster) throws IOException {
    Path relayDirectory = cluster.getContext(RELAY).getDirectory();
    Token clusterToken = new Token(Secret.CLUSTER_TOKEN.readValue(relayDirectory));
    Token relayToken = Token.read("drain-token", relayDirectory.resolve("drain-token"));
    HostAndPort rootAddress =
        HostAndPort.fromString(cluster.getContext("edge-1").node().formatAddress("store"));
    DrainRequest request =
        DrainRequest.newBuilder()
            .setName("edge-1")
            .setIsDrained(true)
            .addProofs(DrainProof.computeProof(clusterToken, rootAddress, true).value())
            .addProofs(DrainProof.computeProof(relayToken, rootAddress, true).value())
            .build();
    ManagedChannel channel = new StoreTransport(clusterToken, null).openChannel(rootAddress);
    try {
      assertThatThrownBy(
              () ->
                  DrainGrpc.newBlockingStub(channel)
                      .withDeadlineAfter(TestCluster.TIMEOUT)
                      .setDrained(request))
          .hasMessageStartingWith("PERMISSION_DENIED");
    } finally {
      channel.shutdownNow();
    }
  }

  private static ApiResponse checkReadiness(TestCluster cluster) {
    return cluster.sendAdminRequest(RELAY, ApiRequest.get("/ready"));
  }

  private static void waitUntilStatus(TestCluster cluster, int status) {
    await().atMost(TestCluster.TIMEOUT).until(() -> checkReadiness(cluster).status() == status);
  }

  private static void waitUntilListed(TestCluster cluster, List<Double> expectedSamples) {
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(
            () -> cluster.listSamples("sablewire_site_drained{", "api-1"), expectedSamples::equals);
  }

  private static void waitUntilAnswered(TestCluster cluster, String domain) {
    SimpleResolver resolver =
        new SimpleResolver(DnsProbe.parseAddress(cluster.readFile().findNode(RELAY).dnsAddress()));
    resolver.setEDNS(0, 1232, 0, new NSIDOption(new byte[0]));
    Message response =
        await()
            .atMost(TestCluster.TIMEOUT)
            .ignoreExceptionsInstanceOf(IOException.class)
            .until(
                () -> resolver.send(DnsProbe.createQuery(domain, Type.SOA)),
                reply -> reply.getRcode() == Rcode.NOERROR);
    assertThat(response.getOPT().getOptions(EDNSOption.Code.NSID))
        .containsExactly(new NSIDOption(RELAY.getBytes(UTF_8)));
  }
}
