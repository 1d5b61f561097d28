package io.sablewire.benchmarks.peer;

import io.sablewire.benchmarks.system.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** BIND 9.18 without NOTIFY delays, rate limits or logging. It fsyncs every journal transaction. */
final class BindSoftware implements PeerSoftware {
  private static final int SOURCE_ADDRESS_COUNT = 16;

  private final String named = Programs.findProgram("named", "bind9");
  private final String rndc = Programs.findProgram("rndc", "bind9");

  @Override
  public void writeConfiguration(PeerServer server, Collection<String> domains) throws IOException {
    String key =
        "key %s { algorithm hmac-sha256; secret \"%s\"; };\n"
            .formatted(PeerServer.KEY_NAME, server.secret());
    Files.writeString(getKeyFile(server), key);
    String secondaries =
        server
            .streamSecondaryPorts()
            .mapToObj(port -> "127.0.0.1 port " + port + ";")
            .collect(Collectors.joining(" "));
    String options =
        """
        controls { inet 127.0.0.1 port %d allow { 127.0.0.1; } keys { %s; }; };
        logging {
          channel errors { stderr; severity error; };
          category default { errors; };
        };
        options {
          directory "%s"; pid-file none; session-keyfile none;
          listen-on port %d { 127.0.0.1; }; listen-on-v6 { none; };
          recursion no; dnssec-validation no; minimal-responses yes;
          allow-transfer { 127.0.0.0/8; }; %s
          notify-delay 0; notify-rate 100000; startup-notify-rate 100000; serial-query-rate 100000;
          transfers-in 200; transfers-out 600; transfers-per-ns 200; tcp-clients 2000;
          update-quota 65000; max-ixfr-ratio unlimited; max-journal-size 1g;
          min-retry-time 1; max-retry-time 1;
        };
        """
            .formatted(
                server.getControlPort(),
                PeerServer.KEY_NAME,
                server.getDirectory(),
                server.getDnsAddress().getPort(),
                server.isPrimary()
                    ? "notify explicit; also-notify { " + secondaries + " };"
                    : "notify no;");
    String zoneOptions =
        server.isPrimary()
            ? "type primary; allow-update { key " + PeerServer.KEY_NAME + "; };"
            : "type secondary; primaries { 127.0.0.1 port " + server.basePort() + "; };";
    Files.writeString(
        server.getConfigurationFile(),
        domains.stream()
            .map(
                domain ->
                    "zone \"%s\" { file \"%szone\"; %s %s };\n"
                        .formatted(
                            domain, domain, zoneOptions, formatTransferSource(server, domain)))
            .collect(Collectors.joining("", key + options, "")));
  }

  /** Each transfer is a new TCP connection, and one source address would run out of ports. */
  private static String formatTransferSource(PeerServer server, String domain) {
    int host = 1 + Math.floorMod(domain.hashCode(), SOURCE_ADDRESS_COUNT);
    return server.isPrimary() ? "" : "transfer-source 127.0.%d.%d;".formatted(server.index(), host);
  }

  @Override
  public List<String> getStartCommand(PeerServer server) {
    return List.of(
        named,
        "-f",
        "-4",
        "-n",
        Integer.toString(PeerServer.THREAD_COUNT),
        "-c",
        server.getConfigurationFile().toString());
  }

  @Override
  public void reloadConfiguration(PeerServer server) throws IOException, InterruptedException {
    runRndc(server, "reconfig");
  }

  @Override
  public void replaceZoneFile(PeerServer primary, String domain, Path newFile)
      throws IOException, InterruptedException {
    runRndc(primary, "freeze", domain);
    Files.move(
        newFile, PeerSoftware.getZoneFile(primary, domain), StandardCopyOption.REPLACE_EXISTING);
    runRndc(primary, "thaw", domain);
  }

  private static Path getKeyFile(PeerServer server) {
    return server.getDirectory().resolve("rndc.key");
  }

  private void runRndc(PeerServer server, String... arguments)
      throws IOException, InterruptedException {
    Stream<String> command =
        Stream.of(
            rndc,
            "-s",
            "127.0.0.1",
            "-p",
            Integer.toString(server.getControlPort()),
            "-k",
            getKeyFile(server).toString());
    Programs.runProgram(Stream.concat(command, Stream.of(arguments)).toList());
  }
}
