package io.sablewire.benchmarks;

import com.google.common.collect.ImmutableMap;
import com.google.common.util.concurrent.Uninterruptibles;
import io.sablewire.benchmarks.edge.ApplyCommand;
import io.sablewire.benchmarks.edge.RelayCommand;
import io.sablewire.benchmarks.load.Findings;
import io.sablewire.benchmarks.report.Report;
import io.sablewire.benchmarks.scenario.BenchRun;
import io.sablewire.benchmarks.scenario.Scenario;
import io.sablewire.benchmarks.scenario.ScenarioOptions;
import io.sablewire.benchmarks.system.Target;
import io.sablewire.benchmarks.write.WritePathCommand;
import io.sablewire.cli.parser.Parsers;
import io.sablewire.runtime.UsageException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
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
      ApplyCommand.class,
      RelayCommand.class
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
      description =
          "Also writes the tables, per-second timelines and each node's histograms and peak RSS.")
  private @Nullable Path jsonFile;

  @Option(
      names = "--markdown",
      paramLabel = "FILE",
      description = "Also writes the tables, as a page for the journal.")
  private @Nullable Path markdownFile;

  private boolean isReported;

  public static void main(String[] arguments) {
    System.exit(Parsers.createParser(new BenchCommand()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    checkWritable("--json", jsonFile);
    checkWritable("--markdown", markdownFile);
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
      Thread stopHook = new Thread(() -> reportPartialRun(run, report, findings));
      Runtime.getRuntime().addShutdownHook(stopHook);
      try {
        scenario.runScenario(run);
        run.checkFinalState();
      } catch (IOException | RuntimeException e) {
        if (run.hasMeasurement()) {
          reportPartialRun(run, report, findings);
        }
        throw e;
      } finally {
        removeHook(stopHook);
      }
    }
    publishReport(report, findings);
    return findings.hasViolation() ? 1 : 0;
  }

  private static void checkWritable(String option, @Nullable Path file) {
    if (file != null && !Files.isWritable(file.toAbsolutePath().resolveSibling("."))) {
      throw new UsageException("The directory of %s %s is not writable", option, file);
    }
  }

  private static void removeHook(Thread hook) {
    try {
      Runtime.getRuntime().removeShutdownHook(hook);
    } catch (IllegalStateException _) {
      // The hook is running, and needs the run to stay open.
      Uninterruptibles.joinUninterruptibly(hook);
    }
  }

  private synchronized void reportPartialRun(BenchRun run, Report report, Findings findings) {
    run.abortMeasurement();
    publishReport(report, findings);
  }

  private synchronized void publishReport(Report report, Findings findings) {
    if (isReported) {
      return;
    }
    isReported = true;
    report.printSummary(spec.commandLine().getOut(), findings);
    try {
      if (markdownFile != null) {
        Files.writeString(markdownFile, report.formatMarkdown(findings));
      }
      if (jsonFile != null) {
        report.writeJson(jsonFile, findings);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot write the report", e);
    }
  }
}
