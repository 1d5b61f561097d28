package io.sablewire.benchmarks.report;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.google.common.base.Ascii;
import io.sablewire.benchmarks.load.Findings;
import io.sablewire.benchmarks.load.LatencySeries;
import io.sablewire.benchmarks.load.LatencySeries.Summary;
import io.sablewire.benchmarks.load.LatencySeries.Window;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** The figures of one run, as a short text summary and as JSON. */
public final class Report {
  private final Map<String, Object> parameters;
  private final Map<String, Number> metrics = new LinkedHashMap<>();
  private final Map<String, Summary> latencies = new LinkedHashMap<>();
  private final Map<String, List<Summary>> timelines = new LinkedHashMap<>();
  private final Map<String, Double> events = new LinkedHashMap<>();
  private final Map<String, Object> details = new LinkedHashMap<>();
  private final Map<String, Number> results = new LinkedHashMap<>();
  private final List<String> lines = new ArrayList<>();
  private final List<Table> tables = new ArrayList<>();
  private boolean isPartial;

  public Report(Map<String, Object> parameters) {
    this.parameters = parameters;
  }

  public void addMetric(String name, Number value) {
    metrics.put(name, value);
  }

  /** Adds one of the scenario's main figures, which go on the last line. */
  public void addResult(String name, Number value) {
    results.put(name, value);
  }

  public Summary addLatency(String name, LatencySeries series, Window window) {
    return addLatency(name, series.summarize(window));
  }

  public Summary addLatency(String name, Summary summary) {
    if (summary.count() > 0) {
      latencies.put(name, summary);
    }
    return summary;
  }

  /** Adds per-second percentiles, for the JSON file only. */
  public void addTimeline(String name, LatencySeries series, Window window) {
    timelines.put(name, series.summarizeIntervals(window, Duration.ofSeconds(1)));
  }

  /** Marks a time on the timelines, for the JSON file only. */
  public synchronized void addEvent(String name, double seconds) {
    events.put(name, seconds);
  }

  /** Adds a value for the JSON file only. */
  public void addDetail(String name, Object value) {
    details.put(name, value);
  }

  /** Adds a line before the latency table, for the text summary only. */
  void addLine(String line) {
    lines.add(line);
  }

  void addTable(Table table) {
    if (!table.rows().isEmpty()) {
      tables.add(table);
    }
  }

  /** Records that the run was stopped or has failed, so that it has figures but no result. */
  public void markPartial() {
    isPartial = true;
  }

  private boolean isValid(Findings findings) {
    return !isPartial && !findings.hasViolation();
  }

  /** Returns the tables as a page for the journal. */
  public String formatMarkdown(Findings findings) {
    return "# Where the time goes\n\nArguments: `%s`. %sFindings: %s.\n\n%s"
        .formatted(
            parameters.get("arguments"),
            isPartial ? "**The run ended early: its figures are partial and unchecked.** " : "",
            findings.getCounts().isEmpty() ? "none" : findings.getCounts(),
            tables.stream().map(Table::formatMarkdown).collect(Collectors.joining("\n")));
  }

  /** Prints the summary. Its last line starts with RESULT, or with NO RESULT after a violation. */
  public void printSummary(PrintWriter output, Findings findings) {
    if (!tables.isEmpty()) {
      output.println(formatMarkdown(findings));
    }
    lines.forEach(output::println);
    if (!latencies.isEmpty()) {
      output.printf(
          "%-28s %8s %5s %8s %8s %8s %8s%n",
          "latency (ms)", "count", "inf", "p50", "p99", "p99.9", "max");
    }
    latencies.forEach(
        (name, summary) ->
            output.printf(
                Locale.ROOT,
                "%-28s %8d %5d %8.1f %8.1f %8.1f %8.1f%n",
                name,
                summary.count(),
                summary.infiniteCount(),
                summary.p50Ms(),
                summary.p99Ms(),
                summary.p999Ms(),
                summary.maxMs()));
    output.println(formatValues(metrics));
    findings.getExamples().forEach(example -> output.println(Ascii.truncate(example, 300, "...")));
    if (!findings.getCounts().isEmpty()) {
      output.println("findings: " + findings.getCounts());
    }
    String label =
        "scenario=%s target=%s".formatted(parameters.get("scenario"), parameters.get("target"));
    output.println(
        !isValid(findings)
            ? "NO RESULT " + label
            : "RESULT " + label + " " + formatValues(results));
    output.flush();
  }

  public synchronized void writeJson(Path file, Findings findings) throws IOException {
    Map<String, Object> document = new LinkedHashMap<>();
    document.put("parameters", parameters);
    document.put("valid", isValid(findings));
    document.put("partial", isPartial);
    document.put("results", isValid(findings) ? results : Map.of());
    document.put("metrics", metrics);
    document.put("latencies", latencies);
    document.put(
        "findings", Map.of("counts", findings.getCounts(), "examples", findings.getExamples()));
    document.put("events", events);
    document.put("timelines", timelines);
    document.put("tables", tables);
    document.putAll(details);
    new ObjectMapper()
        .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
        .writeValue(file.toFile(), document);
  }

  public static String formatValues(Map<String, Number> values) {
    return values.entrySet().stream()
        .map(
            entry ->
                entry.getKey()
                    + "="
                    + (entry.getValue() instanceof Double value
                        ? String.format(Locale.ROOT, "%.2f", value)
                        : entry.getValue()))
        .collect(Collectors.joining(" "));
  }
}
