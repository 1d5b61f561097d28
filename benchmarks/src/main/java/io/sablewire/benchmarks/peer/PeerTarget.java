package io.sablewire.benchmarks.peer;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.sablewire.benchmarks.data.Dataset;
import io.sablewire.benchmarks.data.SeededZone;
import io.sablewire.benchmarks.data.ZoneFileStream;
import io.sablewire.benchmarks.load.ChangeWriter;
import io.sablewire.benchmarks.system.Target;
import io.sablewire.benchmarks.system.UpdateChangeWriter;
import io.sablewire.cli.client.DnsProbe;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Base64;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.xbill.DNS.Message;
import org.xbill.DNS.SOARecord;
import org.xbill.DNS.Section;
import org.xbill.DNS.TSIG;
import org.xbill.DNS.Type;

/** One primary and three secondaries of BIND or Knot, with NOTIFY and IXFR, on loopback. */
public final class PeerTarget implements Target {
  // Each import raises the serial by more than the updates in between can.
  private static final long SERIALS_PER_IMPORT = 10_000_000;
  private static final Duration LOAD_TIMEOUT = Duration.ofMinutes(30);
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

  private final PeerSoftware software;
  private final Dataset dataset;
  private final Path directory;
  private final List<PeerServer> servers;
  private final Set<String> domains = new LinkedHashSet<>();
  private final List<Process> processes = new CopyOnWriteArrayList<>();
  private long importCount;

  public static PeerTarget createBind(Dataset dataset, Path parentDirectory, int basePort)
      throws IOException {
    return new PeerTarget(new BindSoftware(), dataset, parentDirectory, basePort);
  }

  public static PeerTarget createKnot(Dataset dataset, Path parentDirectory, int basePort)
      throws IOException {
    return new PeerTarget(new KnotSoftware(), dataset, parentDirectory, basePort);
  }

  private PeerTarget(PeerSoftware software, Dataset dataset, Path parentDirectory, int basePort)
      throws IOException {
    this.software = software;
    this.dataset = dataset;
    directory =
        Files.createTempDirectory(Files.createDirectories(parentDirectory), "sablewire-peer")
            .toAbsolutePath();
    byte[] secret = new byte[32];
    new SecureRandom().nextBytes(secret);
    servers =
        IntStream.rangeClosed(0, PeerServer.SECONDARY_COUNT)
            .mapToObj(
                index ->
                    new PeerServer(
                        index, directory, basePort, Base64.getEncoder().encodeToString(secret)))
            .toList();
    for (PeerServer server : servers) {
      Files.createDirectory(server.getDirectory());
    }
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  @Override
  public List<InetSocketAddress> getDnsAddresses() {
    return servers.stream().skip(1).map(PeerServer::getDnsAddress).toList();
  }

  @Override
  public void seedDataset() throws IOException, InterruptedException {
    for (int index = 0; index < dataset.zoneCount(); index++) {
      SeededZone zone = dataset.getZone(index);
      writeZoneFile(PeerSoftware.getZoneFile(servers.getFirst(), zone.name()), zone, 0, 1);
      domains.add(zone.name());
    }
    applyConfiguration(dataset.getZone(dataset.zoneCount() - 1));
  }

  @Override
  public void createZone(SeededZone zone) throws IOException, InterruptedException {
    if (domains.add(zone.name())) {
      writeZoneFile(
          PeerSoftware.getZoneFile(servers.getFirst(), zone.name()),
          new SeededZone(zone.name(), zone.account(), zone.index(), zone.salt(), 0),
          0,
          1);
      applyConfiguration(zone);
      servers.forEach(server -> waitForSerial(server, zone, 1, START_TIMEOUT));
    }
  }

  @Override
  public AcceptedImport importZone(SeededZone zone, int revision)
      throws IOException, InterruptedException {
    long serial = ++importCount * SERIALS_PER_IMPORT;
    Path newFile = directory.resolve("import.zone");
    writeZoneFile(newFile, zone, revision, serial);
    software.replaceZoneFile(servers.getFirst(), zone.name(), newFile);
    return () -> servers.forEach(server -> waitForSerial(server, zone, serial, LOAD_TIMEOUT));
  }

  private static void writeZoneFile(Path file, SeededZone zone, int revision, long serial)
      throws IOException {
    try (OutputStream output = Files.newOutputStream(file);
        InputStream records = ZoneFileStream.open(zone, revision)) {
      output.write(
          "@ 3600 SOA ns.invalid. admin.invalid. %d 7200 3600 1209600 300\n@ 3600 NS ns.invalid.\n"
              .formatted(serial)
              .getBytes(US_ASCII));
      records.transferTo(output);
    }
  }

  /** Starts or reconfigures the primary and, once it serves {@code newZone}, the secondaries. */
  private void applyConfiguration(SeededZone newZone) throws IOException, InterruptedException {
    for (PeerServer server : servers) {
      software.writeConfiguration(server, domains);
      if (server.index() < processes.size()) {
        software.reloadConfiguration(server);
      } else {
        processes.add(
            new ProcessBuilder(software.getStartCommand(server))
                .redirectErrorStream(true)
                .redirectOutput(server.getDirectory().resolve("server.log").toFile())
                .start());
      }
      if (server.isPrimary()) {
        waitForSerial(server, newZone, 1, START_TIMEOUT);
      }
    }
  }

  private static void waitForSerial(
      PeerServer server, SeededZone zone, long serial, Duration timeout) {
    new DnsProbe(server.getDnsAddress())
        .waitUntil(zone.name(), Type.SOA, response -> hasSerial(response, serial), timeout);
  }

  private static boolean hasSerial(Message response, long minSerial) {
    return response.getSection(Section.ANSWER).stream()
        .anyMatch(answer -> answer instanceof SOARecord soa && soa.getSerial() >= minSerial);
  }

  @Override
  public boolean isFreshData() {
    return true;
  }

  @Override
  public boolean supportsSettings() {
    return false;
  }

  @Override
  public ChangeWriter openWriter(Duration requestTimeout) throws IOException {
    PeerServer primary = servers.getFirst();
    TSIG key = new TSIG(TSIG.HMAC_SHA256, PeerServer.KEY_NAME + ".", primary.secret());
    return new UpdateChangeWriter(List.of(primary.getDnsAddress()), _ -> key, requestTimeout);
  }

  @Override
  public synchronized void close() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
    // The shutdown hook closes again, and onExit would wait for any process that has reused a pid.
    processes.clear();
    try {
      if (Files.exists(directory)) {
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
