package io.sablewire.benchmarks.peer;

import io.sablewire.benchmarks.system.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Knot DNS 3.2 with a synchronous journal and without zone file writes after each change. */
final class KnotSoftware implements PeerSoftware {
  private final String knotd = Programs.findProgram("knotd", "knot");
  private final String knotc = Programs.findProgram("knotc", "knot");

  @Override
  public void writeConfiguration(PeerServer server, Collection<String> domains) throws IOException {
    IntStream remotePorts =
        server.isPrimary() ? server.streamSecondaryPorts() : IntStream.of(server.basePort());
    List<String> remotes = remotePorts.mapToObj(Integer::toString).toList();
    String options =
        """
        server:
          rundir: "%1$s"
          listen: 127.0.0.1@%2$d
          udp-workers: %3$d
          tcp-workers: %3$d
          background-workers: %4$d
          tcp-io-timeout: 60000
          tcp-remote-io-timeout: 60000
          remote-pool-limit: 64
        control:
          timeout: 0
        log:
          - target: stderr
            any: error
        database:
          storage: "%1$s"
          journal-db-mode: robust
        key:
          - id: %5$s
            algorithm: hmac-sha256
            secret: %6$s
        remote:
        %7$s
        acl:
          - id: replication
            address: 127.0.0.1
            action: [transfer, notify]
          - id: updates
            key: %5$s
            action: update
        template:
          - id: default
            storage: "%1$s"
            file: "%%s.zone"
            %8$s: %9$s
            acl: [replication, updates]
            zonefile-sync: -1
            journal-content: changes
            retry-max-interval: 1
        zone:
        """
            .formatted(
                server.getDirectory(),
                server.getDnsAddress().getPort(),
                PeerServer.THREAD_COUNT,
                2 * PeerServer.THREAD_COUNT,
                PeerServer.KEY_NAME,
                server.secret(),
                remotes.stream()
                    .map(port -> "  - id: " + port + "\n    address: 127.0.0.1@" + port)
                    .collect(Collectors.joining("\n")),
                server.isPrimary() ? "notify" : "master",
                remotes);
    Files.writeString(
        server.getConfigurationFile(),
        domains.stream()
            .map(domain -> "  - domain: " + domain + "\n")
            .collect(Collectors.joining("", options, "")));
  }

  @Override
  public List<String> getStartCommand(PeerServer server) {
    return List.of(knotd, "-c", server.getConfigurationFile().toString());
  }

  @Override
  public void reloadConfiguration(PeerServer server) throws IOException, InterruptedException {
    Programs.runProgram(List.of(knotc, "-s", getControlSocket(server), "reload"));
  }

  @Override
  public void replaceZoneFile(PeerServer primary, String domain, Path newFile)
      throws IOException, InterruptedException {
    Files.move(
        newFile, PeerSoftware.getZoneFile(primary, domain), StandardCopyOption.REPLACE_EXISTING);
    Programs.runProgram(List.of(knotc, "-s", getControlSocket(primary), "zone-reload", domain));
  }

  private static String getControlSocket(PeerServer server) {
    return server.getDirectory().resolve("knot.sock").toString();
  }
}
