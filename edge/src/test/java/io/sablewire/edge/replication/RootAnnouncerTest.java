package io.sablewire.edge.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.sablewire.edge.replica.EdgeStore;
import io.sablewire.edge.replica.RocksSettings;
import io.sablewire.runtime.SecretCipher;
import io.sablewire.store.proto.StoreRpc.Site;
import java.nio.file.Path;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RootAnnouncerTest {
  /** An API node that starts while a root is down knows that root only by its announcement. */
  @Test
  void announcesTheDnssecKeyIds(@TempDir Path directory) {
    SecretCipher cipher = SecretCipher.parseKeyFile("key", SecretCipher.generateKeyFile());
    try (EdgeStore store = new EdgeStore(directory, new RocksSettings(64 << 20, 1 << 20, true))) {
      NodeStatus status =
          new NodeStatus(
              "root",
              HostAndPort.fromString("root:1"),
              true,
              store,
              new CpuMeter(() -> 0),
              new EdgeMetrics(new PrometheusRegistry()));
      status.setDnssecCipher(cipher);

      assertThat(RootAnnouncer.listRoots(RootAnnouncer.createAnnouncement(status)))
          .flatMap(Site::getDnssecKeyIdsList)
          .containsExactly(HexFormat.fromHexDigitsToLong(cipher.getPrimaryKeyId()));
    }
  }
}
