package io.sablewire.cli.commands;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import com.google.common.collect.Iterators;
import java.io.PrintWriter;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Prints API replies as text or JSON. */
record Printer(PrintWriter output, boolean printsJson) {
  private static final int ROWS_PER_BLOCK = 1000;

  void printResult(JsonNode json, String text) {
    output.println(printsJson ? json.toString() : text);
    output.flush();
  }

  /** Prints one line for each member. A nested member is named by its path. */
  void printObject(JsonNode json) {
    printResult(json, formatMembers("", json).collect(Collectors.joining("\n")));
  }

  private static Stream<String> formatMembers(String prefix, JsonNode json) {
    return json.propertyStream()
        .flatMap(
            member ->
                member.getValue().isObject()
                    ? formatMembers(prefix + member.getKey() + ".", member.getValue())
                    : Stream.of(
                        "%-24s %s"
                            .formatted(prefix + member.getKey(), formatValue(member.getValue()))));
  }

  /** Prints a table in constant memory. A column is a member name or a path like build/state. */
  void printRows(Stream<JsonNode> rows, String... columns) {
    if (printsJson) {
      rows.takeWhile(_ -> !output.checkError()).forEach(output::println);
    } else {
      Stream<List<String>> header =
          Stream.of(
              Stream.of(columns)
                  .map(column -> Ascii.toUpperCase(column).replace('/', '_'))
                  .toList());
      Stream<List<String>> cells =
          rows.map(
              row -> Stream.of(columns).map(column -> formatValue(row.at("/" + column))).toList());
      int[] widths = new int[columns.length];
      for (Iterator<List<List<String>>> blocks =
              Iterators.partition(Stream.concat(header, cells).iterator(), ROWS_PER_BLOCK);
          blocks.hasNext() && !output.checkError(); ) {
        printBlock(blocks.next(), widths);
      }
    }
    output.flush();
  }

  private void printBlock(List<List<String>> block, int[] widths) {
    block.forEach(row -> Arrays.setAll(widths, i -> Math.max(widths[i], row.get(i).length())));
    for (List<String> row : block) {
      output.println(
          IntStream.range(0, widths.length)
              .mapToObj(i -> Strings.padEnd(row.get(i), widths[i], ' '))
              .collect(Collectors.joining("  "))
              .stripTrailing());
    }
  }

  static String formatValue(JsonNode value) {
    if (value.isArray()) {
      return value.valueStream().map(Printer::formatValue).collect(Collectors.joining(", "));
    }
    // Another user's text must not reach the terminal as control sequences.
    String text = value.isObject() ? value.toString() : value.asText();
    return CharMatcher.javaIsoControl().replaceFrom(value.isNull() ? "-" : text, '?');
  }
}
