package io.sablewire.benchmarks.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.ObjectArrays;
import io.sablewire.benchmarks.data.SeededZone;
import io.sablewire.benchmarks.load.ChangeStream;
import io.sablewire.benchmarks.load.LatencySeries;
import io.sablewire.benchmarks.load.LatencySeries.Summary;
import io.sablewire.benchmarks.load.LatencySeries.Window;
import io.sablewire.benchmarks.load.LoadDriver;
import io.sablewire.benchmarks.load.Workload;
import io.sablewire.cli.demo.ClusterController.CommandResult;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.Partitions;
import io.sablewire.runtime.UsageException;
import java.io.IOException;
import java.util.List;
import java.util.StringJoiner;

/** Moves a giant zone's partition and a quarter of its shard's others to the next shard. */
final class ReshardScenario {
  private static final int GIANT_EDIT_RATE = 100;

  private ReshardScenario() {}

  static void runReshard(BenchRun run) throws IOException, InterruptedException {
    JsonNode status = new ObjectMapper().readTree(runShardsCommand(run, "status", "--json"));
    int shardCount = status.required("shard_count").asInt();
    if (shardCount < 2) {
      throw new UsageException("reshard needs two shards, as with --up=--shards=2");
    }
    LoadDriver driver = ThroughputScenarios.prepareDriver(run);
    SeededZone giant = LargeZone.load(run, LargeZone.defineGiant(run)).zone();
    int giantPartition = Partitions.getPartition(DnsName.parse(giant.name()));
    JsonNode shardIndexes = status.required("shard_indexes");
    int source = shardIndexes.required(giantPartition).asInt();
    StringJoiner partitions = new StringJoiner(",").add(String.valueOf(giantPartition));
    for (int partition = 0, count = 0; partition < Partitions.COUNT; partition++) {
      if (shardIndexes.required(partition).asInt() == source && count++ % 4 == 0) {
        partitions.add(String.valueOf(partition));
      }
    }
    ChangeStream giantEdits =
        driver.startStream("giant_edits", GIANT_EDIT_RATE, Workload.editRecords(_ -> giant));
    List<ChangeStream> streams = List.of(ThroughputScenarios.startLoad(run, driver), giantEdits);
    run.waitForWarmup();

    long startNanos = run.startMeasurement();
    Thread.sleep(run.options.getDuration(10));
    Window before = Window.since(startNanos);
    long moveStartNanos = run.markEvent("move started");
    String target = "--to=" + (source + 1) % shardCount;
    run.logProgress("%n%s", runShardsCommand(run, "move", partitions.toString(), target));
    Window move = new Window(moveStartNanos, run.markEvent("move finished"));
    run.endMeasurement();

    LatencySeries replies = BenchRun.mergeSeries(streams, ChangeStream::getReplies);
    run.report.addLatency(
        "all, before the move", BenchRun.mergeSeries(streams, ChangeStream::getVisibility), before);
    run.report.addLatency("(reply), before the move", replies, before);
    Summary visibility = run.reportStreams(streams, move);
    run.report.addResult("move_s", move.getSeconds());
    run.report.addResult("failed_writes", replies.summarize(move).infiniteCount());
    run.report.addResult("giant_max_reply_ms", giantEdits.getReplies().summarize(move).maxMs());
    run.report.addResult("max_reply_ms", replies.summarize(move).maxMs());
    run.report.addResult("p99_ms", visibility.p99Ms());
  }

  private static String runShardsCommand(BenchRun run, String... arguments) {
    CommandResult result =
        run.getSablewire().getController().runCommand(ObjectArrays.concat("shards", arguments));
    if (result.exitCode() != 0) {
      throw new UsageException("'shards %s' failed: %s", arguments[0], result.errors());
    }
    return result.output();
  }
}
