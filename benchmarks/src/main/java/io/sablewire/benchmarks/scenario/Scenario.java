package io.sablewire.benchmarks.scenario;

import com.google.common.base.Ascii;
import io.sablewire.runtime.UsageException;
import java.io.IOException;

/** The scenarios of the command line. docs/benchmarks.md describes each. */
public enum Scenario {
  SEED,
  STEADY,
  THROUGHPUT,
  SATURATION,
  MIXED,
  HEADLINE,
  SETTING_FLIP,
  BURST,
  ZONE_FILE,
  FULL_BUILD,
  MANY_REBUILDS,
  FAIRNESS,
  BACKLOG,
  FAULT,
  BACKFILL,
  EDGE_RESTORE,
  RESHARD,
  DNS,
  DNSSEC,
  WIDTH;

  public void runScenario(BenchRun run) throws IOException, InterruptedException {
    if (run.options.generator.count() > 1 && this != THROUGHPUT && this != SATURATION) {
      throw new UsageException("--generator applies only to throughput and saturation");
    }
    int nodeCount = run.target.getDnsAddresses().size();
    if (run.options.joiningNodeCount < 0 || run.options.joiningNodeCount >= nodeCount) {
      throw new UsageException("--joining-nodes must be from 0 to %d", nodeCount - 1);
    }
    switch (this) {
      case SEED -> RecoveryScenarios.runSeed(run);
      case STEADY -> LoadScenarios.runSteady(run);
      case THROUGHPUT -> ThroughputScenarios.runThroughput(run);
      case SATURATION -> ThroughputScenarios.runSaturation(run);
      case MIXED -> new MixedScenario(run).runMixed();
      case HEADLINE -> HeadlineScenario.runHeadline(run);
      case SETTING_FLIP -> GiantScenarios.runSettingFlip(run);
      case BURST -> LoadScenarios.runBurst(run);
      case ZONE_FILE -> GiantScenarios.runZoneFile(run);
      case FULL_BUILD -> GiantScenarios.runFullBuild(run);
      case MANY_REBUILDS -> GiantScenarios.runManyRebuilds(run);
      case FAIRNESS -> new FairnessScenario(run).runFairness();
      case BACKLOG -> BacklogScenario.runBacklog(run);
      case FAULT -> LoadScenarios.runFault(run);
      case BACKFILL -> RecoveryScenarios.runBackfill(run);
      case EDGE_RESTORE -> RecoveryScenarios.runEdgeRestore(run);
      case RESHARD -> ReshardScenario.runReshard(run);
      case DNS -> DnsScenario.runDns(run);
      case DNSSEC -> DnssecScenario.runDnssec(run);
      case WIDTH -> new WidthScenario(run).runWidth();
    }
  }

  @Override
  public String toString() {
    return Ascii.toLowerCase(name()).replace('_', '-');
  }
}
