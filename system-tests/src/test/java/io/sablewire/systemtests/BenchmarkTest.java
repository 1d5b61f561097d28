package io.sablewire.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.sablewire.benchmarks.BenchCommand;
import io.sablewire.cli.parser.Parsers;
import io.sablewire.systemtests.harness.PortRange;
import io.sablewire.systemtests.harness.TestCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs short benchmarks and checks their counts, never their times. */
final class BenchmarkTest {
  /** Not the shared one, whose other tests would get 429s and late builds under these loads. */
  @AutoClose private static final TestCluster CLUSTER = TestCluster.start("--small");

  @TempDir Path directory;

  @Test
  void headlineTimesEveryStream() throws IOException, InterruptedException {
    JsonNode report =
        runBenchmark(
            "headline",
            "--records=5000",
            "--mixed-types",
            "--burst-size=200",
            "--duration=3",
            "--no-verify",
            "--cluster=" + CLUSTER.getDirectory());
    for (String stream :
        List.of("edits", "settings", "neighbor_edits", "giant_edits", "giant_settings")) {
      assertThat(report.at("/latencies/" + stream + "/count").asInt()).as(stream).isPositive();
    }
    assertThat(report.at("/samples/giant_edits"))
        .hasSize(report.at("/latencies/giant_edits/count").asInt());
    assertThat(report.at("/node_latencies/0/count").asInt()).isPositive();
    assertThat(report.at("/latencies/burst/count").asInt()).isEqualTo(200);
    assertThat(report.at("/timelines/edits")).isNotEmpty();
    assertThat(report.at("/nodes/builder-1/peak_rss_bytes").asLong()).isPositive();
    assertThat(report.at("/site_rewrites/0/switch_s").asDouble()).isPositive().isFinite();
    assertThat(report.at("/tables").findValuesAsText("title"))
        .contains("Changes on each site", "What the machines did", "Stages");
  }

  @Test
  void mixedTimesEveryKindOfChangeBesideImports() throws IOException, InterruptedException {
    // Deletions of short-lived records and zones begin after about 5 seconds.
    JsonNode report =
        runBenchmark(
            "mixed",
            "--seed=2",
            "--records=5000",
            "--importers=1",
            "--duration=8",
            "--no-verify",
            "--cluster=" + CLUSTER.getDirectory());
    for (String stream :
        List.of(
            "addresses",
            "other_types",
            "batches",
            "settings",
            "hot_zones",
            "challenges",
            "zones")) {
      assertThat(report.at("/latencies/" + stream + "/count").asInt()).as(stream).isPositive();
    }
    assertThat(report.at("/results/imported_records").asLong()).isGreaterThanOrEqualTo(40_000);
    assertThat(report.at("/metrics/builder_us_per_change").asLong()).isPositive();
  }

  @Test
  void fairnessTimesTheSteadyLoadBesideEachHeavyLoad() throws IOException, InterruptedException {
    JsonNode report =
        runBenchmark(
            "fairness",
            "--seed=3",
            "--duration=1",
            "--import-records=100",
            "--no-verify",
            "--cluster=" + CLUSTER.getDirectory());
    for (String load : List.of("large_names", "many_accounts", "many_zones", "rebuilds")) {
      assertThat(report.at("/results/" + load + "_served_per_s").asDouble()).as(load).isPositive();
    }
    assertThat(report.at("/latencies/beside large-names/count").asInt()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(strings = {"bind", "knot"})
  void measuresPeer(String peer) throws IOException, InterruptedException {
    try (PortRange ports = PortRange.reserve()) {
      JsonNode report =
          runBenchmark(
              "steady", "--target=" + peer, "--duration=1", "--base-port=" + ports.getBasePort());
      assertThat(report.at("/latencies/all/count").asInt()).isPositive();
    }
  }

  private JsonNode runBenchmark(String... arguments) throws IOException {
    Path jsonFile = directory.resolve("report.json");
    Stream<String> command =
        Stream.of("--zones=100", "--rate=200", "--warmup=0", "--json=" + jsonFile);
    StringWriter output = new StringWriter();
    int exitCode =
        Parsers.createParser(new BenchCommand())
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(output))
            .execute(Stream.concat(Stream.of(arguments), command).toArray(String[]::new));
    assertThat(exitCode).as("%s", output).isZero();
    assertThat(output.toString().lines().toList().getLast()).startsWith("RESULT scenario=");
    JsonNode report = new ObjectMapper().readTree(jsonFile.toFile());
    assertThat(report.at("/latencies/all/infinite_count").asInt(-1)).isZero();
    assertThat(report.at("/metrics/registers_read_back").asInt()).isPositive();
    return report;
  }
}
