package io.sablewire.checker.analysis;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.google.common.base.Preconditions;
import com.google.common.base.Splitter;
import com.google.common.collect.Multiset;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeMultiset;
import com.google.common.collect.TreeRangeSet;
import io.sablewire.checker.history.Event;
import io.sablewire.checker.history.Event.Count;
import io.sablewire.checker.history.Event.DatabaseRead;
import io.sablewire.checker.history.Event.Fault;
import io.sablewire.checker.history.Event.KeptEditCount;
import io.sablewire.checker.history.Event.Propagation;
import io.sablewire.checker.history.Event.Violation;
import io.sablewire.checker.history.Event.Write;
import io.sablewire.checker.history.History;
import io.sablewire.checker.history.Operation.RollBackZone;
import io.sablewire.checker.history.Promise;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The result of checking a recorded history. */
public final class Report {
  private static final long ISOLATION_LIMIT_MICROS = 10_000_000;
  private static final int MAX_EXAMPLES_PER_PROMISE = 8;

  private final Multiset<String> eventCounts = TreeMultiset.create();
  private final Map<String, Long> counts = new TreeMap<>();
  private final Multiset<Promise> violationCounts = TreeMultiset.create();
  private final List<Violation> examples = new ArrayList<>();
  private final List<String> latencyRows = new ArrayList<>();

  private final List<Fault> faults = new ArrayList<>();

  private Report() {}

  /** {@code faultLog} lists the faults of another program as lines of {@code START END KIND}. */
  public static Report checkHistory(Path directory, @Nullable Path faultLog) throws IOException {
    Report report = new Report();
    if (faultLog != null) {
      Files.readAllLines(faultLog).stream()
          .filter(line -> !line.isBlank())
          .forEach(line -> report.faults.add(parseFault(line)));
    }
    for (int index = 0; index < History.FILE_COUNT; index++) {
      History.readFile(directory, index).stream()
          .peek(report::countEvent)
          .collect(groupingBy(Event::domain))
          .forEach(
              (domain, events) ->
                  report.checkEvents(new DomainEvents(domain, events, report::addViolation)));
    }
    for (String required :
        List.of("Write SAVED", "KeyRead", "OwnerRead", "DnsRead", "SyncClaim", "Propagation")) {
      if (!report.eventCounts.contains(required)) {
        report.addViolation(new Violation(Promise.RECOVERY, "the history has no " + required));
      }
    }
    return report;
  }

  public Set<Promise> listBrokenPromises() {
    return violationCounts.elementSet();
  }

  /** {@code label} is as in the summary's line of events, such as "Fault" or "Write SAVED". */
  public int getEventCount(String label) {
    return eventCounts.count(label);
  }

  /** {@code name} is as in the summary's line of counts. */
  public long getCount(String name) {
    return counts.getOrDefault(name, 0L);
  }

  public void printSummary(PrintWriter output) {
    output.println("events: " + eventCounts);
    output.println("counts: " + counts);
    output.printf(
        "%-42s %6s %7s %12s %14s %14s%n",
        "window", "faults", "edits", "saved p99 ms", "visible p99 ms", "visible max ms");
    latencyRows.forEach(output::println);
    examples.stream()
        .sorted(Comparator.comparing(Violation::promise))
        .forEach(example -> output.println(example.promise() + ": " + example.message()));
    output.println(violationCounts.isEmpty() ? "no violations" : "violations: " + violationCounts);
    output.flush();
  }

  private static Fault parseFault(String line) {
    List<String> fields = Splitter.onPattern("\\s+").limit(3).splitToList(line.strip());
    Preconditions.checkArgument(fields.size() == 3, "Expected 'START END KIND', got '%s'", line);
    return new Fault(
        fields.get(2),
        "",
        (long) (Double.parseDouble(fields.get(0)) * 1e6),
        (long) (Double.parseDouble(fields.get(1)) * 1e6));
  }

  private void countEvent(Event event) {
    String suffix = event instanceof Write write ? " " + write.outcome() : "";
    eventCounts.add(event.getClass().getSimpleName() + suffix);
    if (event instanceof Count count) {
      addCount(count);
    } else if (event instanceof KeptEditCount kept) {
      counts.merge("kept_edits", kept.rrsetCount(), Long::sum);
    } else if (event instanceof Write write
        && write.operation() instanceof RollBackZone
        && write.outcome() == Event.Outcome.SAVED) {
      counts.merge("rollbacks", 1L, Long::sum);
    } else if (event instanceof Write write && write.detail().contains("\"status\":429")) {
      counts.merge("refused_as_overloaded", 1L, Long::sum);
    }
  }

  private void addCount(Count count) {
    counts.merge(count.name(), count.amount(), Long::sum);
  }

  private void addViolation(Violation violation) {
    if (violationCounts.add(violation.promise(), 1) < MAX_EXAMPLES_PER_PROMISE) {
      examples.add(violation);
    }
  }

  private void checkEvents(DomainEvents events) {
    if (events.domain().equals(Event.NO_DOMAIN)) {
      events.selectEvents(Violation.class).forEach(this::addViolation);
      checkLatency(events);
      return;
    }
    DatabaseRead database = events.selectEvents(DatabaseRead.class).findAny().orElse(null);
    if (database == null) {
      events.reportViolation(Promise.RECOVERY, "the final database state could not be read");
      return;
    }
    WriteOrder.buildModel(events, database)
        .ifPresent(
            model -> {
              new KeyChecks(events, model).checkFinalState(database);
              new ImportChecks(events, model).checkImports();
              new OrderChecks(events, model).checkReads().forEach(this::addCount);
            });
  }

  private void checkLatency(DomainEvents events) {
    List<Propagation> samples = events.selectEvents(Propagation.class).toList();
    events.selectEvents(Fault.class).forEach(faults::add);
    List<Propagation> samplesWithoutFault = selectSamples(samples, faults, false);
    List<Propagation> duringRebuild =
        samplesWithoutFault.stream().filter(Propagation::duringRebuild).toList();
    // Without a fault, a node that does not answer counts as behind.
    addLatencyRow("no fault", 0, samplesWithoutFault, Propagation::complete);
    addLatencyRow("no fault, oversized rebuild", 0, duringRebuild, Propagation::complete);
    faults.stream()
        .collect(groupingBy(Fault::kind, TreeMap::new, toList()))
        .forEach(
            (kind, group) ->
                addLatencyRow(
                    kind, group.size(), selectSamples(samples, group, true), Propagation::visible));
    if (duringRebuild.isEmpty()) {
      latencyRows.add(
          "ISOLATION was not checked: no edit ran beside a rebuild and without a fault");
    }
    long p99Micros = computeQuantile(duringRebuild, Propagation::complete, 0.99);
    if (p99Micros > ISOLATION_LIMIT_MICROS) {
      addViolation(
          new Violation(
              Promise.ISOLATION, "p99Millis=%d beside a rebuild".formatted(p99Micros / 1000)));
    }
  }

  private static List<Propagation> selectSamples(
      List<Propagation> samples, List<Fault> faults, boolean isOverlapping) {
    RangeSet<Long> windows = TreeRangeSet.create();
    faults.forEach(fault -> windows.add(Range.closed(fault.start(), fault.end())));
    // A slow sample belongs to the fault during which it was sent, not to the next one.
    return samples.stream()
        .filter(
            sample ->
                isOverlapping
                    ? windows.contains(sample.scheduled())
                    : !windows.intersects(Range.closed(sample.scheduled(), sample.complete())))
        .toList();
  }

  private void addLatencyRow(
      String window,
      int faultCount,
      List<Propagation> samples,
      ToLongFunction<Propagation> visibleTime) {
    latencyRows.add(
        "%-42s %6d %7d %12d %14d %14d"
            .formatted(
                window,
                faultCount,
                samples.size(),
                computeQuantile(samples, Propagation::saved, 0.99) / 1000,
                computeQuantile(samples, visibleTime, 0.99) / 1000,
                computeQuantile(samples, visibleTime, 1) / 1000));
  }

  private static long computeQuantile(
      List<Propagation> samples, ToLongFunction<Propagation> endTime, double quantile) {
    long[] latencies =
        samples.stream()
            .mapToLong(sample -> endTime.applyAsLong(sample) - sample.scheduled())
            .sorted()
            .toArray();
    return latencies.length == 0 ? 0 : latencies[(int) Math.ceil(quantile * latencies.length) - 1];
  }
}
