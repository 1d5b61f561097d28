package io.sablewire.benchmarks.scenario;

import io.sablewire.benchmarks.data.SeededZone;
import io.sablewire.benchmarks.load.Findings.Kind;
import io.sablewire.benchmarks.peer.OnlineSigningKnot;
import io.sablewire.benchmarks.system.NodeProcesses;
import io.sablewire.benchmarks.system.SablewireTarget;
import io.sablewire.cli.client.DnsProbe;
import io.sablewire.launcher.local.ClusterFile.NodeEntry;
import io.sablewire.launcher.node.Role;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import org.xbill.DNS.ExtendedFlags;
import org.xbill.DNS.Message;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Section;
import org.xbill.DNS.SimpleResolver;
import org.xbill.DNS.Type;

/**
 * Measures signed and unsigned answers per CPU second of the whole process, on the first edge node
 * and on Knot's mod-onlinesign in turn. Both run on this machine and serve the same zones.
 */
final class DnssecScenario {
  private static final int ROUND_COUNT = 3;
  private static final int HOT_NAME_COUNT = 10_000;
  private static final int SMALL_ZONE_RECORD_COUNT = 1000;

  private record Server(String name, InetSocketAddress address, List<ProcessHandle> processes) {
    double getCpuSeconds() {
      return processes.stream().mapToDouble(NodeProcesses::getCpuSeconds).sum();
    }
  }

  private final BenchRun run;
  private final SeededZone zone;
  private final Dnsperf dnsperf;
  private final Server edge;
  private final Server knot;

  private DnssecScenario(BenchRun run, SeededZone zone, Dnsperf dnsperf, Server edge, Server knot) {
    this.run = run;
    this.zone = zone;
    this.dnsperf = dnsperf;
    this.edge = edge;
    this.knot = knot;
  }

  static void runDnssec(BenchRun run) throws IOException, InterruptedException {
    LargeZone large = LargeZone.load(run, LargeZone.defineGiant(run, "signed"));
    LargeZone small =
        LargeZone.load(run, run.dataset.defineZone("signed-small", SMALL_ZONE_RECORD_COUNT));
    run.startMeasurement();
    measureZone(run, large, "", true);
    measureZone(run, small, "small_", false);
    run.endMeasurement();
  }

  private static void measureZone(
      BenchRun run, LargeZone loaded, String mixPrefix, boolean includesSignedMixes)
      throws IOException, InterruptedException {
    SablewireTarget target = run.getSablewire();
    SeededZone zone = loaded.zone();
    target.waitUntilInSync(
        zone,
        target.getClient().updateSettings(target.getZoneId(zone), Map.of("dnssec", true)).join());
    NodeEntry node = target.getController().readClusterFile().findNodes(Role.EDGE).getFirst();
    Server edge =
        new Server("edge", target.getDnsAddresses().getFirst(), NodeProcesses.listProcesses(node));
    try (Dnsperf dnsperf = new Dnsperf();
        OnlineSigningKnot peer = new OnlineSigningKnot(zone, loaded.revision())) {
      Server knot = new Server("knot", peer.getAddress(), List.of(peer.getProcess()));
      new DnssecScenario(run, zone, dnsperf, edge, knot)
          .measureMixes(mixPrefix, includesSignedMixes);
    }
  }

  private void measureMixes(String prefix, boolean includesSignedMixes)
      throws IOException, InterruptedException {
    checkSignature(edge);
    checkSignature(knot);
    SplittableRandom random = new SplittableRandom(run.options.seed);
    long nameCount = zone.recordCount();
    LongSupplier absentIndexes = () -> nameCount + random.nextInt(1 << 30, Integer.MAX_VALUE);
    if (includesSignedMixes) {
      measureMix(
          "hot", true, "NOERROR", () -> random.nextLong(Math.min(HOT_NAME_COUNT, nameCount)));
      measureMix("uniform", true, "NOERROR", () -> random.nextLong(nameCount));
      measureMix("absent", true, "NOERROR", absentIndexes);
    }
    measureMix(prefix + "unsigned", false, "NOERROR", () -> random.nextLong(nameCount));
    measureMix(prefix + "unsigned_absent", false, "NXDOMAIN", absentIndexes);
  }

  private void checkSignature(Server server) throws IOException {
    new DnsProbe(server.address())
        .waitUntil(
            zone.getOwnerName(0),
            Type.A,
            reply -> reply.getRcode() == Rcode.NOERROR,
            BenchRun.SEEDING_TIMEOUT);
    SimpleResolver resolver = new SimpleResolver(server.address());
    resolver.setEDNS(0, 1232, ExtendedFlags.DO);
    Message reply = resolver.send(DnsProbe.createQuery(zone.getOwnerName(0), Type.A));
    if (reply.getSection(Section.ANSWER).stream().noneMatch(rr -> rr.getType() == Type.RRSIG)) {
      run.findings.add(Kind.WRONG_ANSWER, "server=%s does not sign".formatted(server.name()));
    }
  }

  /** Round 0 warms up. Each round has new queries, so that no cache has its absent names. */
  private void measureMix(
      String mix, boolean isSigned, String expectedRcode, LongSupplier nameIndexes)
      throws IOException, InterruptedException {
    run.markEvent(mix);
    List<Long> edgeRates = new ArrayList<>();
    List<Long> knotRates = new ArrayList<>();
    for (int round = 0; round <= ROUND_COUNT; round++) {
      dnsperf.writeQueries(() -> zone.getOwnerName(nameIndexes.getAsLong()));
      long edgeRate = measureRate(edge, isSigned, expectedRcode);
      if (round > 0) {
        edgeRates.add(edgeRate);
        knotRates.add(measureRate(knot, isSigned, expectedRcode));
      }
    }
    run.logProgress("%s: edge=%s knot=%s answers per CPU second", mix, edgeRates, knotRates);
    Collections.sort(edgeRates);
    Collections.sort(knotRates);
    run.report.addResult(mix + "_per_core", edgeRates.get(ROUND_COUNT / 2));
    run.report.addResult(mix + "_knot_per_core", knotRates.get(ROUND_COUNT / 2));
    run.report.addMetric(mix + "_min_per_core", edgeRates.getFirst());
  }

  private long measureRate(Server server, boolean isSigned, String expectedRcode)
      throws IOException, InterruptedException {
    Duration duration = run.options.getDuration(5);
    double startCpuSeconds = server.getCpuSeconds();
    String output =
        dnsperf.sendQueries(
            server.address(), duration, List.of(isSigned ? "-D" : "-e", "-c", "4", "-q", "128"));
    double cpuSeconds = server.getCpuSeconds() - startCpuSeconds;
    String responseCodes = Dnsperf.findValue(Dnsperf.RESPONSE_CODES, output);
    if (!responseCodes.startsWith(expectedRcode) || responseCodes.contains(",")) {
      run.findings.add(
          Kind.WRONG_ANSWER, "server=%s responseCodes=%s".formatted(server.name(), responseCodes));
    }
    return Math.round(
        Long.parseLong(Dnsperf.findValue(Dnsperf.COMPLETED_COUNT, output)) / cpuSeconds);
  }
}
