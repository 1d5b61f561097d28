package io.sablewire.benchmarks.scenario;

import io.sablewire.benchmarks.data.SeededZone;
import io.sablewire.benchmarks.load.Findings.Kind;
import io.sablewire.benchmarks.load.LatencySeries.Window;
import io.sablewire.benchmarks.system.Target.AcceptedImport;
import io.sablewire.cli.client.DnsProbe;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Type;

/** A zone that is loaded from zone files, and the revision that it holds. */
record LargeZone(SeededZone zone, int revision) {
  private static final int DEFAULT_RECORD_COUNT = 1_000_000;
  private static final int MIN_LOGGED_RECORD_COUNT = 100_000;
  private static final int SAMPLE_COUNT = 300;
  private static final int NO_REVISION = -1;

  static SeededZone defineGiant(BenchRun run) {
    return defineGiant(run, "giant");
  }

  static SeededZone defineGiant(BenchRun run, String label) {
    int recordCount = run.options.getRecordCount(DEFAULT_RECORD_COUNT);
    return run.options.hasMixedTypes
        ? run.dataset.defineZone(label + "-mixed", recordCount).withMixedTypes()
        : run.dataset.defineZone(label, recordCount);
  }

  /** Creates {@code zone} if necessary, and finds the revision that an earlier run has left. */
  static LargeZone open(BenchRun run, SeededZone zone) throws IOException, InterruptedException {
    run.target.createZone(zone);
    if (run.target.isFreshData()) {
      return new LargeZone(zone, NO_REVISION);
    }
    // An earlier run may have edited a name, least probably one of the last.
    return new LargeZone(
        zone,
        LongStream.range(Math.max(0, zone.recordCount() - 4), zone.recordCount())
            .mapToInt(nameIndex -> findRevision(run, zone, nameIndex))
            .max()
            .orElse(NO_REVISION));
  }

  private static int findRevision(BenchRun run, SeededZone zone, long nameIndex) {
    List<String> rdata = queryAddress(run.target.getDnsAddresses().getFirst(), zone, nameIndex);
    return IntStream.rangeClosed(0, SeededZone.MAX_REVISION)
        .filter(revision -> rdata.equals(getRdata(zone, nameIndex, revision)))
        .findFirst()
        .orElse(NO_REVISION);
  }

  /** Returns {@code zone} with all its records visible. */
  static LargeZone load(BenchRun run, SeededZone zone) throws IOException, InterruptedException {
    LargeZone existing = open(run, zone);
    if (existing.revision != NO_REVISION) {
      return existing;
    }

    LargeZone loaded = existing.getNextRevision();
    long startNanos = System.nanoTime();
    AcceptedImport accepted = loaded.importFile(run);
    double uploadSeconds = Window.since(startNanos).getSeconds();
    accepted.waitUntilVisible();
    if (zone.recordCount() >= MIN_LOGGED_RECORD_COUNT) {
      run.logProgress(
          "%s uploaded in %.1f s, visible after %.1f s",
          zone.name(), uploadSeconds, Window.since(startNanos).getSeconds());
    }
    return loaded;
  }

  /** Returns a revision in which every record differs. */
  LargeZone getNextRevision() {
    return new LargeZone(zone, (revision + 1) % (SeededZone.MAX_REVISION + 1));
  }

  AcceptedImport importFile(BenchRun run) throws IOException, InterruptedException {
    return run.target.importZone(zone, revision);
  }

  /** Confirms with queries, for random names on rotating nodes, that this revision is served. */
  void checkRevisionServed(BenchRun run) {
    SplittableRandom random = new SplittableRandom(revision);
    List<InetSocketAddress> nodes = run.target.getDnsAddresses();
    for (int i = 0; i < SAMPLE_COUNT; i++) {
      long nameIndex = random.nextLong(zone.recordCount());
      InetSocketAddress node = nodes.get(i % nodes.size());
      List<String> rdata = queryAddress(node, zone, nameIndex);
      if (!rdata.equals(getRdata(zone, nameIndex, revision))) {
        run.findings.add(
            Kind.WRONG_ANSWER,
            "name=%s node=%s answer=%s expectedRevision=%d"
                .formatted(zone.getOwnerName(nameIndex), node, rdata, revision));
      }
    }
  }

  private static List<String> getRdata(SeededZone zone, long nameIndex, int revision) {
    return List.of(SeededZone.formatAddress(zone.getAddress(nameIndex, revision)));
  }

  private static List<String> queryAddress(
      InetSocketAddress node, SeededZone zone, long nameIndex) {
    return DnsProbe.getAnswerRdata(
        new DnsProbe(node)
            .waitUntil(
                zone.getOwnerName(nameIndex),
                Type.A,
                response -> response.getRcode() != Rcode.SERVFAIL,
                Duration.ofMinutes(1)));
  }
}
