package io.sablewire.benchmarks.edge;

import com.google.common.base.Splitter;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.io.MoreFiles;
import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import io.sablewire.launcher.node.Installation;
import io.sablewire.runtime.Token;
import io.sablewire.runtime.TokenHash;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A relay in its own process, and the processes that take its CPU time and its page cache. */
final class RelayProcess implements AutoCloseable {
  private static final String HOST = "127.0.0.1";
  private static final String EVICTION_LOOP =
      "while sleep 0.1; do for file in \"$0\"/*.sst; do"
          + " dd if=\"$file\" iflag=nocache count=0 status=none; done; done";

  final InetSocketAddress dnsAddress;

  private final Path directory;
  private final List<Process> processes = new ArrayList<>();

  /** The relay listens on {@code firstPort} and the next two, and runs on the list {@code cpus}. */
  RelayProcess(
      Path directory,
      HostAndPort parent,
      Token token,
      int firstPort,
      String cpus,
      int cacheMegabytes)
      throws IOException {
    this.directory = directory;
    dnsAddress = new InetSocketAddress(InetAddresses.forString(HOST), firstPort);
    Path tokenFile = Files.writeString(directory.resolve("cluster.token"), token.value());
    // No zone is signed, so any key will do.
    Path dnssecKeyFile =
        Files.writeString(directory.resolve("dnssec.key"), TokenHash.compute("unused") + "\n");
    List<String> command = new ArrayList<>(List.of("setsid", "taskset", "-c", cpus));
    // As the launcher runs an edge node with two cores.
    command.addAll(
        Installation.createJavaCommand(
            List.of("-Xmx1g", "-Xms512m", "-XX:+UseSerialGC", "-XX:ActiveProcessorCount=2"),
            "io.sablewire.cli.SablewireCommand"));
    command.addAll(
        List.of(
            "edge",
            "--name=relay",
            "--parents=" + parent,
            "--data-directory=" + directory,
            "--cache-megabytes=" + cacheMegabytes,
            "--dns-listen=" + HOST + ":" + firstPort,
            "--store-listen=" + HOST + ":" + (firstPort + 1),
            "--admin-listen=" + HOST + ":" + (firstPort + 2),
            "--dnssec-key-file=" + dnssecKeyFile,
            "--cluster-token-file=" + tokenFile,
            "--operator-token-sha256=" + TokenHash.compute(token.value())));
    startProcess(command);
  }

  /** Each has its own session, so that Linux's autogroups give it as much CPU time as the relay. */
  void startCompetitors(int count, String cpus) throws IOException {
    for (int index = 0; index < count; index++) {
      startProcess(List.of("setsid", "taskset", "-c", cpus, "sh", "-c", "while :; do :; done"));
    }
  }

  /** Drops the table files from the page cache continuously, as if the store were far larger. */
  void startEviction() throws IOException {
    startProcess(List.of("sh", "-c", EVICTION_LOOP, directory.resolve("replica").toString()));
  }

  private void startProcess(List<String> command) throws IOException {
    processes.add(
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(
                ProcessBuilder.Redirect.appendTo(directory.resolve("output.log").toFile()))
            .start());
  }

  /** Returns the CPU time of the running threads in microseconds, by name without digits. */
  Multiset<String> measureThreadMicros() throws IOException {
    Multiset<String> micros = HashMultiset.create();
    for (Path thread :
        MoreFiles.listFiles(Path.of("/proc/" + processes.getFirst().pid() + "/task"))) {
      try {
        String name = Files.readString(thread.resolve("comm")).strip().replaceAll("[-#0-9]+$", "");
        String nanos =
            Splitter.on(' ').splitToList(Files.readString(thread.resolve("schedstat"))).getFirst();
        micros.add(name, (int) (Long.parseLong(nanos) / 1000));
      } catch (NoSuchFileException _) {
        // The thread has ended.
      }
    }
    return micros;
  }

  @Override
  public void close() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
  }
}
