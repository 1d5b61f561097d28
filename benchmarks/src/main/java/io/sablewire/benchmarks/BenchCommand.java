package io.sablewire.benchmarks;

import com.google.common.collect.ImmutableMap;
import io.sablewire.benchmarks.load.Findings;
import io.sablewire.benchmarks.report.Report;
import io.sablewire.benchmarks.scenario.BenchRun;
import io.sablewire.benchmarks.scenario.Scenario;
import io.sablewire.benchmarks.scenario.ScenarioOptions;
import io.sablewire.benchmarks.system.Target;
import io.sablewire.benchmarks.write.WritePathCommand;
import io.sablewire.cli.SablewireCommand;
import io.sablewire.runtime.UsageException;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The entry point of {@code bin/sablewire bench}. */
@Command(
    name = "sablewire bench",
    description =
        "Measures the time from a change's scheduled send time until every edge node serves it.",
    footer =
        "Exit code: 0 with a result; 1 after a lost change, a regression or a wrong answer; 2 on any other error.",
    subcommands = {
      ProbeCommand.class,
      WritePathCommand.class,
      PrimitivesCommand.class,
      ApplyCommand.class
    },
    mixinStandardHelpOptions = true,
    sortOptions = false)
public final class BenchCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(
      arity = "0..1",
      paramLabel = "SCENARIO",
      description = "One of ${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
  private Scenario scenario = Scenario.STEADY;

  @Mixin private ScenarioOptions scenarioOptions;
  @Mixin private TargetOptions targetOptions;

  @Option(
      names = "--json",
      paramLabel = "FILE",
      description = "Also writes per-second timelines and each node's histograms and peak RSS.")
  private @Nullable Path jsonFile;

  public static void main(String[] arguments) {
    System.exit(SablewireCommand.createCommandLine(new BenchCommand()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (jsonFile != null && !Files.isWritable(jsonFile.toAbsolutePath().resolveSibling("."))) {
      throw new UsageException("The directory of --json %s is not writable", jsonFile);
    }
    PrintWriter output = spec.commandLine().getOut();
    Report report =
        new Report(
            ImmutableMap.of(
                "scenario", scenario.toString(),
                "target", targetOptions.getTargetName(),
                "arguments", spec.commandLine().getParseResult().originalArgs(),
                "processor_count", Runtime.getRuntime().availableProcessors()));
    Findings findings = new Findings();
    try (Target target = targetOptions.openTarget(scenarioOptions.createDataset());
        BenchRun run = new BenchRun(scenarioOptions, target, report, findings, output)) {
      scenario.runScenario(run);
      run.checkFinalState();
    }
    report.printSummary(output, findings);
    if (jsonFile != null) {
      report.writeJson(jsonFile, findings);
    }
    return findings.hasViolation() ? 1 : 0;
  }
}
