package io.sablewire.benchmarks.report;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;

/**
 * A table of the report. JSON keeps its numbers exact, and Markdown rounds them.
 *
 * @param note how the figures were counted
 * @param rows cells of text, numbers, or lists of numbers such as a p50 and a p99
 */
record Table(String title, String note, List<String> columns, List<List<Object>> rows) {
  Table(String title, String note, String... columns) {
    this(title, note, List.of(columns), new ArrayList<>());
  }

  void addRow(Object... cells) {
    rows.add(List.of(cells));
  }

  String formatMarkdown() {
    StringBuilder text = new StringBuilder("## " + title + "\n\n");
    text.append(formatRow(columns)).append(formatRow(Collections.nCopies(columns.size(), "---")));
    rows.forEach(row -> text.append(formatRow(row)));
    return text + (note.isEmpty() ? "" : "\n" + note + "\n");
  }

  private static String formatRow(List<?> cells) {
    return cells.stream().map(Table::formatCell).collect(joining(" | ", "| ", " |\n"));
  }

  static String formatCell(Object cell) {
    return switch (cell) {
      case List<?> values -> values.stream().map(Table::formatCell).collect(joining(" / "));
      case Double value when value.isNaN() -> "-";
      case Double value when value.isInfinite() -> "never";
      case Double value when value == 0 -> "0";
      case Double value ->
          String.format(Locale.ROOT, value >= 100 ? "%,.0f" : value >= 1 ? "%.1f" : "%.2f", value);
      default -> cell.toString();
    };
  }
}
