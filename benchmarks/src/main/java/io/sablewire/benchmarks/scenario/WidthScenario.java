package io.sablewire.benchmarks.scenario;

import com.google.common.io.CountingOutputStream;
import io.sablewire.benchmarks.data.SeededZone;
import io.sablewire.benchmarks.data.ZoneFileStream;
import io.sablewire.benchmarks.load.Findings.Kind;
import io.sablewire.benchmarks.load.LatencySeries;
import io.sablewire.benchmarks.load.LatencySeries.Window;
import io.sablewire.benchmarks.system.SablewireTarget;
import io.sablewire.cli.client.ApiClient;
import io.sablewire.cli.client.ApiRequest;
import io.sablewire.cli.client.RRsetEdit;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;

/** Times each endpoint, one request at a time, on a tiny and a giant zone and on unusual shapes. */
final class WidthScenario {
  private final BenchRun run;
  private final SablewireTarget sablewire;
  private final ApiClient client;
  private final int repetitionCount;
  private double worstP50Millis;

  WidthScenario(BenchRun run) {
    this.run = run;
    sablewire = run.getSablewire();
    client = sablewire.getClient();
    repetitionCount = run.options.getCount(200);
  }

  void runWidth() throws IOException, InterruptedException {
    run.seedDataset();
    SeededZone tiny = LargeZone.load(run, run.dataset.defineZone("width", 5)).zone();
    SeededZone giant = LargeZone.load(run, LargeZone.defineGiant(run)).zone();
    run.startMeasurement();
    timeZoneEndpoints("tiny", tiny);
    timeZoneEndpoints("giant", giant);
    timeGet("list zones", "/v1/zones?limit=1000");
    timeGet("list failed zones", "/v1/zones?build_state=failed");
    timeGet("list accounts", "/v1/accounts");
    timeRepeatedly("create and delete, live", repetitionCount, _ -> createAndDeleteZone());
    timeExport("giant", giant);
    long recordCount = giant.recordCount();
    timeShape(
        "deep_names",
        recordCount,
        zone ->
            (text, i) ->
                text.append(zone.getLabel(i))
                    .append(".a.b.c.d.e.f.g.h.i.j".repeat(8))
                    .append(" TXT x"));
    timeShape(
        "large_rrsets",
        recordCount,
        zone ->
            (text, i) ->
                text.append(zone.getLabel(i / 1000)).append(" AAAA 2001:db8::").append(i % 1000));
    timeShape(
        "delegations",
        recordCount,
        zone -> (text, i) -> text.append(zone.getLabel(i)).append(" NS ns.example."));
    timeShape(
        "wildcards",
        recordCount,
        zone -> (text, i) -> text.append("*.").append(zone.getLabel(i)).append(" TXT x"));
    run.endMeasurement();
    run.report.addResult("worst_p50_ms", worstP50Millis);
  }

  private void timeZoneEndpoints(String label, SeededZone zone) {
    String zoneId = sablewire.getZoneId(zone);
    String path = ApiClient.getZonePath(zoneId);
    timeEdits(label, zone);
    timeRepeatedly(
        label + " setting, live",
        repetitionCount,
        i ->
            sablewire.waitUntilInSync(
                zone, client.updateSettings(zoneId, Map.of("description", "run " + i)).join()));
    timeRepeatedly(
        label + " 1,000 RRsets, live",
        Math.ceilDiv(repetitionCount, 10),
        i -> editNames(zone, IntStream.range(0, 1000), i));
    timeGet(label + " get zone", path);
    timeGet(label + " find zone", "/v1/zones?name=" + zone.name());
    timeGet(label + " list RRsets", path + "/rrsets");
    timeGet(label + " get RRset", path + "/rrsets?name=" + zone.getOwnerName(1));
    timeRepeatedly(
        label + " absent type",
        Math.ceilDiv(repetitionCount, 10),
        _ -> client.fetchJson(ApiRequest.get(path + "/rrsets?type=MX")).join());
    timeGet(label + " change status", path + "/changes/1");
    timeGet(label + " builds", path + "/builds");
  }

  private void timeEdits(String label, SeededZone zone) {
    timeRepeatedly(
        label + " edit, live", repetitionCount, i -> editNames(zone, IntStream.of(i), i));
  }

  private void editNames(SeededZone zone, IntStream nameIndexes, int value) {
    List<RRsetEdit> edits =
        nameIndexes
            .mapToObj(
                i -> RRsetEdit.replace("width" + i + "." + zone.name(), "TXT", 60, "v" + value))
            .toList();
    sablewire.applyEdits(zone, edits);
  }

  private void createAndDeleteZone() {
    SeededZone zone = run.dataset.defineZone("churn", 0);
    String zoneId =
        client.createActiveZone(zone.name(), zone.account()).join().required("id").asText();
    client.waitUntilInSync(zoneId, client.deleteZone(zoneId).join(), BenchRun.SEEDING_TIMEOUT);
  }

  private void timeShape(
      String label,
      long recordCount,
      Function<SeededZone, ObjLongConsumer<StringBuilder>> lineWriters)
      throws IOException {
    SeededZone zone = run.dataset.defineZone(label.replace('_', '-'), recordCount);
    sablewire.createZone(zone);
    long startNanos = run.markEvent("importing " + label);
    sablewire
        .importFile(zone, ZoneFileStream.open(zone, lineWriters.apply(zone)))
        .waitUntilVisible();
    run.report.addMetric(label + "_import_s", Window.since(startNanos).getSeconds());
    timeEdits(label, zone);
    timeExport(label, zone);
  }

  private void timeExport(String label, SeededZone zone) throws IOException {
    long startNanos = System.nanoTime();
    CountingOutputStream output = new CountingOutputStream(OutputStream.nullOutputStream());
    client.exportZoneFile(sablewire.getZoneId(zone), output);
    run.report.addMetric(label + "_export_s", Window.since(startNanos).getSeconds());
    if (output.getCount() < zone.recordCount() * SeededZone.LABEL_LENGTH) {
      run.findings.add(
          Kind.FAILED_CHECK,
          "Export of %s has only byteCount=%d".formatted(zone.name(), output.getCount()));
    }
  }

  private void timeGet(String name, String path) {
    timeRepeatedly(name, repetitionCount, _ -> client.fetchJson(ApiRequest.get(path)).join());
  }

  /** Ends early after {@code --duration}, so that one slow endpoint does not block the others. */
  private void timeRepeatedly(String name, int count, IntConsumer operation) {
    LatencySeries series = new LatencySeries();
    long startNanos = System.nanoTime();
    for (int i = 0;
        i < count && System.nanoTime() - startNanos < run.options.getDuration(10).toNanos();
        i++) {
      long sentNanos = System.nanoTime();
      operation.accept(i);
      series.addSample(sentNanos, System.nanoTime() - sentNanos);
    }
    worstP50Millis =
        Math.max(
            worstP50Millis, run.report.addLatency(name, series, Window.since(startNanos)).p50Ms());
  }
}
