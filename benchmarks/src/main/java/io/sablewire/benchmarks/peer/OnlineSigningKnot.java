package io.sablewire.benchmarks.peer;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.sablewire.benchmarks.data.SeededZone;
import io.sablewire.benchmarks.data.ZoneFileStream;
import io.sablewire.benchmarks.system.Programs;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** One Knot DNS process with one UDP worker, which signs one zone with mod-onlinesign and P-256. */
public final class OnlineSigningKnot implements AutoCloseable {
  private final Path directory;
  private final InetSocketAddress address;
  private final Process process;

  public OnlineSigningKnot(SeededZone zone, int revision) throws IOException {
    String knotd = Programs.findProgram("knotd", "knot");
    directory = Files.createTempDirectory("sablewire-knot");
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = new InetSocketAddress(socket.getInetAddress(), socket.getLocalPort());
    }
    Path zoneFile =
        Files.writeString(
            directory.resolve("signed.zone"),
            """
            @ 3600 SOA ns1.sablewire.example. hostmaster.sablewire.example. 1 7200 3600 1209600 300
            @ 3600 NS ns1.sablewire.example.
            """);
    try (InputStream records = ZoneFileStream.open(zone, revision);
        OutputStream output = Files.newOutputStream(zoneFile, StandardOpenOption.APPEND)) {
      records.transferTo(output);
    }
    Path configuration =
        Files.writeString(
            directory.resolve("knot.conf"),
            """
            server:
              rundir: "%1$s"
              listen: 127.0.0.1@%2$d
              udp-workers: 1
            log:
              - target: stderr
                any: error
            database:
              storage: "%1$s"
            zone:
              - domain: %3$s
                file: "%4$s"
                module: mod-onlinesign
            """
                .formatted(directory, address.getPort(), zone.name(), zoneFile));
    process = new ProcessBuilder(knotd, "-c", configuration.toString()).inheritIO().start();
  }

  public InetSocketAddress getAddress() {
    return address;
  }

  public ProcessHandle getProcess() {
    return process.toHandle();
  }

  @Override
  public void close() throws IOException {
    process.destroyForcibly().onExit().join();
    MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
  }
}
