package io.sablewire.launcher.node;

import io.sablewire.runtime.UsageException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The user's overrides. A target is a role or a node name; later entries win.
 *
 * @param settings {@code TARGET:KEY=VALUE}: a flag, a Kafka property or a PostgreSQL parameter
 * @param javaOptions {@code TARGET:OPTION}
 */
public record NodeSettings(List<String> settings, List<String> javaOptions) {
  public static final NodeSettings NONE = new NodeSettings(List.of(), List.of());

  private static final String TARGET = "((?:api|builder|edge|log|database|coordinator)(?:-\\d+)?):";

  public NodeSettings {
    settings.forEach(entry -> parseSetting(entry));
    javaOptions.forEach(entry -> parseJavaOption(entry));
  }

  public Map<String, String> findSettings(NodeSpec node) {
    Map<String, String> values = new LinkedHashMap<>();
    selectForNode(settings.stream().map(NodeSettings::parseSetting), node)
        .forEach(match -> values.put(match.group(2), match.group(3)));
    return values;
  }

  public List<String> findJavaOptions(NodeSpec node) {
    return selectForNode(javaOptions.stream().map(NodeSettings::parseJavaOption), node)
        .map(match -> match.group(2))
        .toList();
  }

  public NodeSettings append(NodeSettings later) {
    return new NodeSettings(
        appendDistinct(settings, later.settings), appendDistinct(javaOptions, later.javaOptions));
  }

  /**
   * Returns these overrides without the one named {@code TARGET:KEY} or {@code TARGET:OPTION}.
   *
   * @throws UsageException if there is none
   */
  public NodeSettings removeOverride(String name) {
    NodeSettings remaining =
        new NodeSettings(
            settings.stream().filter(entry -> !isSettingName(name, entry)).toList(),
            javaOptions.stream().filter(entry -> !entry.equals(name)).toList());
    if (remaining.equals(this)) {
      throw new UsageException("--unset=%s names none of the overrides=%s", name, listNames());
    }
    return remaining;
  }

  /** Returns the arguments for {@link #removeOverride}. They hold no value of a setting. */
  public List<String> listNames() {
    return Stream.concat(settings.stream().map(NodeSettings::formatName), javaOptions.stream())
        .distinct()
        .toList();
  }

  /** As in {@code --set}, the key may have leading dashes. */
  private static boolean isSettingName(String name, String entry) {
    return name.replaceFirst(":--", ":").equals(formatName(entry));
  }

  private static String formatName(String entry) {
    Matcher match = parseSetting(entry);
    return match.group(1) + ":" + match.group(2);
  }

  private static List<String> appendDistinct(List<String> earlier, List<String> later) {
    List<String> entries = new ArrayList<>(earlier);
    entries.removeAll(later);
    entries.addAll(later);
    return entries;
  }

  private static Stream<Matcher> selectForNode(Stream<Matcher> matches, NodeSpec node) {
    List<String> targets = List.of(node.name(), node.role().toString());
    return matches.filter(match -> targets.contains(match.group(1)));
  }

  private static Matcher parseSetting(String entry) {
    return parseEntry(entry, "(?:--)?([\\w.-]+)=(.*)", "ROLE:KEY=VALUE");
  }

  private static Matcher parseJavaOption(String entry) {
    return parseEntry(entry, "(-.+)", "ROLE:-OPTION");
  }

  private static Matcher parseEntry(String entry, String valuePattern, String expectedForm) {
    Matcher match = Pattern.compile(TARGET + valuePattern).matcher(entry);
    if (!match.matches()) {
      throw new UsageException("Expected %s, got '%s'", expectedForm, entry);
    }
    return match;
  }
}
