package io.sablewire.systemtests.api;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import io.sablewire.cli.client.DnsProbe;
import io.sablewire.systemtests.harness.DnsQueries;
import io.sablewire.systemtests.harness.PortRange;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/** BIND or Knot DNS as a secondary on a loopback port, with its default quotas and workers. */
final class SecondaryServer implements AutoCloseable {
  enum Software {
    BIND,
    KNOT;

    Process startProcess(Path directory, String configuration) throws IOException {
      String file = Files.writeString(directory.resolve("server.conf"), configuration).toString();
      return new ProcessBuilder(
              this == BIND
                  ? List.of("/usr/sbin/named", "-g", "-4", "-n2", "-c", file)
                  : List.of("/usr/sbin/knotd", "-c", file))
          .redirectErrorStream(true)
          .redirectOutput(directory.resolve("server.log").toFile())
          .start();
    }
  }

  private final Software software;
  private final Path directory;
  private final PortRange ports = PortRange.reserve();
  private @Nullable Process process;

  SecondaryServer(Software software, Path directory) throws IOException {
    this.software = software;
    this.directory = directory;
  }

  InetSocketAddress getAddress() {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), ports.getBasePort());
  }

  String formatAddress() {
    return "127.0.0.1:" + ports.getBasePort();
  }

  /**
   * Starts to follow {@code zoneNames}, and returns once the port is open. {@code key} has the
   * members of a new TSIG key.
   */
  void startServer(List<InetSocketAddress> primaries, JsonNode key, List<String> zoneNames)
      throws IOException {
    String configuration =
        switch (software) {
          case BIND -> formatBindConfiguration(primaries, key, zoneNames);
          case KNOT -> formatKnotConfiguration(primaries, key, zoneNames);
        };
    process = software.startProcess(directory, configuration);
    DnsQueries.sendQuery(new DnsProbe(getAddress()), zoneNames.getFirst(), Type.SOA);
  }

  /** Without recursion, validation and NOTIFY, BIND sends only to its primaries. */
  private String formatBindConfiguration(
      List<InetSocketAddress> primaries, JsonNode key, List<String> zoneNames) {
    String keyName = key.get("name").asText();
    return """
        options {
          directory "%s"; pid-file none; session-keyfile none;
          listen-on port %d { 127.0.0.1; }; listen-on-v6 { none; };
          recursion no; dnssec-validation no; notify no; allow-transfer { 127.0.0.1; };
        };
        controls { };
        key "%s" { algorithm %s; secret "%s"; };
        primaries sablewire { %s };
        %s
        """
        .formatted(
            directory,
            ports.getBasePort(),
            keyName,
            key.get("algorithm").asText(),
            key.get("secret").asText(),
            primaries.stream()
                .map(
                    primary ->
                        "127.0.0.1 port %d key \"%s\";".formatted(primary.getPort(), keyName))
                .collect(joining(" ")),
            zoneNames.stream()
                .map(
                    "zone \"%1$s\" { type secondary; file \"%1$s.db\"; primaries { sablewire; }; };"
                        ::formatted)
                .collect(joining("\n")));
  }

  private String formatKnotConfiguration(
      List<InetSocketAddress> primaries, JsonNode key, List<String> zoneNames) {
    return """
        server:
          listen: 127.0.0.1@%d
          tcp-io-timeout: 60000
          tcp-remote-io-timeout: 60000
          rundir: "%2$s"
        database:
          storage: "%2$s"
        log:
          - target: stdout
            any: info
        key:
          - id: %3$s
            algorithm: %4$s
            secret: %5$s
        remote:
          - id: sablewire
            address: [%6$s]
            key: %3$s
        acl:
          - id: loopback
            address: 127.0.0.1
            action: [notify, transfer]
        template:
          - id: default
            storage: "%2$s"
            master: sablewire
            acl: loopback
            zonefile-sync: -1
        zone:
        %7$s
        """
        .formatted(
            ports.getBasePort(),
            directory,
            key.get("name").asText(),
            key.get("algorithm").asText(),
            key.get("secret").asText(),
            primaries.stream()
                .map(primary -> "127.0.0.1@" + primary.getPort())
                .collect(joining(", ")),
            zoneNames.stream().map(name -> "  - domain: " + name).collect(joining("\n")));
  }

  String readLog() throws IOException {
    return Files.readString(directory.resolve("server.log"));
  }

  @Override
  public void close() throws IOException {
    if (process != null) {
      process.destroyForcibly().onExit().join();
    }
    ports.close();
  }
}
