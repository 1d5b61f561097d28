package io.sablewire.systemtests;

import static io.sablewire.systemtests.harness.TestCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.net.HostAndPort;
import io.sablewire.store.EdgeLogWriter;
import io.sablewire.store.KafkaLogWriter;
import io.sablewire.systemtests.harness.TestCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.HexFormat;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A producer starts while its broker's TLS handshakes fail, as with an expired certificate. */
class BrokerHandshakeTest {
  /** A TLS record with the fatal alert {@code handshake_failure}. */
  private static final byte[] FATAL_ALERT = HexFormat.of().parseHex("15030300020228");

  private static final int FAILED_HANDSHAKE_COUNT = 5;

  @AutoClose private final TestCluster cluster = TestCluster.start("--small", "--tls");

  @Test
  void appendsOnceTheBrokerIsRepaired() throws Exception {
    for (String name : new String[] {"api-1", "builder-1", "edge-1"}) {
      cluster.killNode(name);
    }
    cluster.stopNode("log-1");
    try (EdgeLogWriter writer =
        new KafkaLogWriter(cluster.readFile().createKafkaOptions(), "test", 1, Duration.ZERO)) {
      var _ = writer.appendBarrier();
      failHandshakes(HostAndPort.fromString(cluster.readFile().kafkaBootstrap()));
      cluster.startNode("log-1");

      await()
          .atMost(TIMEOUT)
          .untilAsserted(() -> assertThat(writer.appendBarrier()).succeedsWithin(TIMEOUT));
    }
  }

  private static void failHandshakes(HostAndPort address) throws IOException {
    try (ServerSocket server =
        new ServerSocket(address.getPort(), 0, InetAddress.getByName(address.getHost()))) {
      server.setSoTimeout((int) TIMEOUT.toMillis());
      for (int index = 0; index < FAILED_HANDSHAKE_COUNT; index++) {
        try (Socket client = server.accept()) {
          client.setSoTimeout((int) TIMEOUT.toMillis());
          client.getOutputStream().write(FATAL_ALERT);
          client.getInputStream().transferTo(OutputStream.nullOutputStream());
        }
      }
    }
  }
}
