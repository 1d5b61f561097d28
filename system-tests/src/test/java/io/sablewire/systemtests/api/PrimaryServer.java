package io.sablewire.systemtests.api;

import io.sablewire.cli.client.DnsProbe;
import io.sablewire.systemtests.api.RawClient.TestZone;
import io.sablewire.systemtests.api.SecondaryServer.Software;
import io.sablewire.systemtests.harness.PortRange;
import io.sablewire.systemtests.harness.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Type;

/**
 * BIND or Knot DNS as the primary of one zone on a loopback port. It sends only to one listener.
 */
final class PrimaryServer implements AutoCloseable {
  static final String KEY_NAME = "customer-key";
  static final String SECRET = "c2VjcmV0LW9mLXRoZS1wcmltYXJ5LWZvci10ZXN0cw==";

  private static final String BIND_CONFIGURATION =
      """
      options {
        directory "%1$s"; pid-file none; session-keyfile none;
        listen-on port %2$d { 127.0.0.1; }; listen-on-v6 { none; };
        recursion no; dnssec-validation no; notify explicit; notify-delay 0; max-ixfr-ratio unlimited;
      };
      controls { };
      key "%3$s" { algorithm hmac-sha256; secret "%4$s"; };
      zone "%5$s" {
        type primary; file "zone.db"; also-notify { 127.0.0.1 port %6$d; }; check-names ignore;
        allow-transfer { key "%3$s"; }; allow-update { key "%3$s"; };
      };
      """;

  /** Unlike BIND's above, this server's NOTIFY is signed. */
  private static final String KNOT_CONFIGURATION =
      """
      server:
        listen: 127.0.0.1@%2$d
        rundir: "%1$s"
        tcp-io-timeout: 60000
        tcp-remote-io-timeout: 60000
        udp-workers: 1
        tcp-workers: 2
        background-workers: 2
      database:
        storage: "%1$s"
      log:
        - target: stdout
          any: info
      key:
        - id: %3$s
          algorithm: hmac-sha256
          secret: %4$s
      remote:
        - id: sablewire
          address: 127.0.0.1@%6$d
          key: %3$s
      acl:
        - id: signed
          key: %3$s
          action: [transfer, update]
      zone:
        - domain: %5$s
          file: "%1$s/zone.db"
          notify: sablewire
          acl: signed
      """;

  private final PortRange ports = PortRange.reserve();
  private final String zoneName;
  private final Process process;

  /** Returns once the server has loaded the zone. */
  PrimaryServer(Software software, Path directory, String zoneName, String zoneFile, int notifyPort)
      throws IOException {
    this.zoneName = zoneName;
    Files.writeString(directory.resolve("zone.db"), zoneFile);
    String configuration =
        (software == Software.BIND ? BIND_CONFIGURATION : KNOT_CONFIGURATION)
            .formatted(directory, getPort(), KEY_NAME, SECRET, zoneName, notifyPort);
    process = software.startProcess(directory, configuration);
    try {
      new DnsProbe(createClient().address())
          .waitUntil(
              zoneName, Type.SOA, reply -> reply.getRcode() == Rcode.NOERROR, TestCluster.TIMEOUT);
    } catch (IllegalStateException e) {
      close();
      throw new IOException(Files.readString(directory.resolve("server.log")), e);
    }
  }

  int getPort() {
    return ports.getBasePort();
  }

  /** Returns the address of a reserved port on which nothing listens. */
  String formatUnusedAddress() {
    return "127.0.0.1:" + (getPort() + 1);
  }

  /** Returns an element of {@code primaries}. */
  String formatPrimary(String secret) {
    return "{'address':'127.0.0.1:%d','tsig':{'name':'%s','algorithm':'hmac-sha256','secret':'%s'}}"
        .formatted(getPort(), KEY_NAME, secret);
  }

  /** Returns a client of this server for nsupdate and dig. */
  UpdateTarget createClient() {
    return new UpdateTarget(
        new TestZone("", zoneName, ""),
        "",
        KEY_NAME,
        SECRET,
        new InetSocketAddress(InetAddress.getLoopbackAddress(), getPort()));
  }

  @Override
  public void close() throws IOException {
    process.destroyForcibly().onExit().join();
    ports.close();
  }
}
