package io.sablewire.systemtests.api;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Stopwatch;
import io.sablewire.systemtests.harness.CommandResult;
import io.sablewire.systemtests.harness.DnsQueries;
import io.sablewire.systemtests.harness.PortRange;
import io.sablewire.systemtests.harness.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Flags;
import org.xbill.DNS.Message;
import org.xbill.DNS.Name;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Record;
import org.xbill.DNS.Type;

/** Unbound and delv with one trust anchor. Both send every query to one edge node on loopback. */
final class Validators implements AutoCloseable {
  /** All IPv4 addresses outside 127.0.0.0/8. */
  private static final String FORBIDDEN_NETWORKS =
      Stream.of(
              "0.0.0.0/2",
              "64.0.0.0/3",
              "96.0.0.0/4",
              "112.0.0.0/5",
              "120.0.0.0/6",
              "124.0.0.0/7",
              "126.0.0.0/8",
              "128.0.0.0/1")
          .map(network -> "  do-not-query-address: " + network)
          .collect(joining("\n"));

  /** NS records cannot name the edge node's port. */
  private static final String STUB_ZONE = "stub-zone:\n  name: \"%s\"\n  stub-addr: 127.0.0.1@%d\n";

  private final PortRange ports;
  private final Path directory;
  private final int edgePort;
  private final String anchorName;
  private final Process unbound;

  /** Unbound listens on the base port of {@code ports}, and keeps no RRset for over two seconds. */
  Validators(
      PortRange ports,
      Path directory,
      int edgePort,
      String anchorName,
      String ds,
      List<String> childNames)
      throws IOException {
    this.ports = ports;
    this.directory = directory;
    this.edgePort = edgePort;
    this.anchorName = anchorName;
    Files.writeString(
        directory.resolve("anchors.conf"),
        "trust-anchors { %s static-ds %s; };"
            .formatted(anchorName, ds.replaceFirst("^(\\d+ \\d+ \\d+) (.*)", "$1 \"$2\"")));
    Path configuration =
        Files.writeString(
            directory.resolve("unbound.conf"),
            """
            server:
              interface: 127.0.0.1@%d
              outgoing-interface: 127.0.0.1
              # Lower ports may be reserved for the nodes of other tests.
              outgoing-port-avoid: 0-32767
              # With the defaults, an edge node's pause of two seconds causes SERVFAIL.
              infra-cache-min-rtt: 5000
              unknown-server-time-limit: 5000
              tcp-auth-query-timeout: 60000
              do-ip6: no
              do-not-query-localhost: no
            %s
              username: ""
              chroot: ""
              pidfile: ""
              directory: "%s"
              use-syslog: no
              val-log-level: 2
              log-servfail: yes
              cache-max-ttl: 1
              aggressive-nsec: yes
              use-caps-for-id: yes
              trust-anchor-signaling: no
              local-zone: "test." nodefault
              trust-anchor: "%s DS %s"
            %s
            """
                .formatted(
                    ports.getBasePort(),
                    FORBIDDEN_NETWORKS,
                    directory,
                    anchorName,
                    ds,
                    Stream.concat(Stream.of(".", anchorName), childNames.stream())
                        .map(name -> STUB_ZONE.formatted(name, edgePort))
                        .collect(joining())));
    unbound =
        new ProcessBuilder("/usr/sbin/unbound", "-d", "-c", configuration.toString())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("unbound.log").toFile())
            .start();
    await()
        .atMost(TestCluster.TIMEOUT)
        .ignoreExceptions()
        .until(() -> !unbound.isAlive() || queryUnbound(anchorName, Type.SOA) != null);
    assertThat(unbound.isAlive()).as(readLog()).isTrue();
  }

  Message queryUnbound(String name, int type) throws IOException {
    return DnsQueries.sendDnssecQuery(
        new InetSocketAddress(InetAddress.getLoopbackAddress(), ports.getBasePort()),
        Message.newQuery(Record.newRecord(Name.fromString(name), type, DClass.IN)));
  }

  /** Asserts that both validators accept the answer or the denial as secure. */
  void assertSecure(String name, int type) throws IOException, InterruptedException {
    assertSecure(name, type, Rcode.NOERROR);
  }

  void assertSecure(String name, int type, int rcode) throws IOException, InterruptedException {
    Message reply = queryUnbound(name, type);
    assertThat(reply.getRcode() == rcode && reply.getHeader().getFlag(Flags.AD))
        .as("%s%n%s", reply, readLog())
        .isTrue();
    assertThat(runDelv(name, type))
        .as("delv %s %s", name, Type.string(type))
        .contains("fully validated")
        .doesNotContain("unsigned answer")
        .doesNotContainPattern("resolution failed: (?!ncache)");
  }

  /** Asserts that both validators accept the answer as provably unsigned. */
  void assertInsecure(String name, int type) throws IOException, InterruptedException {
    Message reply = queryUnbound(name, type);
    assertThat(reply.getRcode() == Rcode.NOERROR && !reply.getHeader().getFlag(Flags.AD))
        .as("%s%n%s", reply, readLog())
        .isTrue();
    assertThat(runDelv(name, type)).contains("unsigned answer");
  }

  private String runDelv(String name, int type) throws IOException, InterruptedException {
    List<String> command =
        List.of(
            "delv",
            "@127.0.0.1",
            "-p" + edgePort,
            "-a" + directory.resolve("anchors.conf"),
            "+root=" + anchorName,
            "-q" + name,
            "-t" + Type.string(type));
    Stopwatch stopwatch = Stopwatch.createStarted();
    String output;
    // delv has no option for its timeout.
    do {
      CommandResult result = CommandResult.runProgram(command, "");
      output = result.output() + result.errors();
    } while (output.contains("timed out")
        && stopwatch.elapsed().compareTo(TestCluster.TIMEOUT) < 0);
    return output;
  }

  private String readLog() throws IOException {
    return Files.readString(directory.resolve("unbound.log"));
  }

  @Override
  public void close() {
    unbound.destroyForcibly().onExit().join();
  }
}
