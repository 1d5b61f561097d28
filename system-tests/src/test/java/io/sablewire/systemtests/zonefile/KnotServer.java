package io.sablewire.systemtests.zonefile;

import static org.awaitility.Awaitility.await;

import io.sablewire.systemtests.harness.PortRange;
import io.sablewire.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.regex.Pattern;

/** Knot DNS on a loopback port, serving the files {@code NAME.zone} of a directory. */
final class KnotServer implements AutoCloseable {
  private static final Pattern LOAD_OUTCOME = Pattern.compile("loaded, serial|failed to load zone");
  private final PortRange ports = PortRange.reserve();
  private final Process process;
  private final Path logFile;

  KnotServer(Path directory, Collection<String> zoneNames) throws IOException {
    StringBuilder configuration =
        new StringBuilder(
            """
            server:
              listen: 127.0.0.1@%d
              rundir: "%2$s"
              udp-workers: 1
              tcp-workers: 1
              background-workers: 1
            database:
              storage: "%2$s"
            log:
              - target: stdout
                any: info
            template:
              - id: default
                storage: "%2$s"
                zonefile-sync: -1
                journal-content: none
            zone:
            """
                .formatted(ports.getBasePort(), directory));
    zoneNames.forEach(name -> configuration.append("  - domain: ").append(name).append('\n'));
    Path file = Files.writeString(directory.resolve("knot.conf"), configuration);
    logFile = directory.resolve("knot.log");
    process =
        new ProcessBuilder("/usr/sbin/knotd", "-c", file.toString())
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(
            () ->
                !process.isAlive()
                    || LOAD_OUTCOME.matcher(readLog()).results().count() >= zoneNames.size());
  }

  String getAddress() {
    return "127.0.0.1:" + ports.getBasePort();
  }

  String readLog() throws IOException {
    return Files.readString(logFile);
  }

  @Override
  public void close() throws IOException {
    process.destroyForcibly().onExit().join();
    ports.close();
  }
}
