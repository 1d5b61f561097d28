package io.sablewire.api.cloudflare;

import com.google.common.collect.ImmutableMap;
import java.util.Locale;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/** The operators of a zone list's text filters, as in {@code name=contains:shop}. */
final class TextFilter {
  private static final String CASE_SENSITIVE = "_case_sensitive";

  private static final ImmutableMap<String, BiPredicate<String, String>> OPERATORS =
      ImmutableMap.of(
          "equal", String::equals,
          "not_equal", (value, operand) -> !value.equals(operand),
          "starts_with", String::startsWith,
          "ends_with", String::endsWith,
          "contains", String::contains);

  private TextFilter() {}

  /** Returns whether {@code filter} starts with a word and a colon. */
  static boolean hasOperator(String filter) {
    return filter.matches("(?s)[a-z_]+:.*");
  }

  static boolean hasKnownOperator(String filter) {
    return hasOperator(filter)
        && OPERATORS.containsKey(filter.split(":", 2)[0].replace(CASE_SENSITIVE, ""));
  }

  /** Parses a filter that {@link #hasOperator}. */
  static Predicate<String> parseFilter(String filter) {
    String name = filter.substring(0, filter.indexOf(':'));
    String operand = filter.substring(name.length() + 1);
    BiPredicate<String, String> operator = OPERATORS.get(name.replace(CASE_SENSITIVE, ""));
    if (operator == null) {
      throw new IllegalArgumentException(
          "unknown operator %s; expected one of %s".formatted(name, OPERATORS.keySet()));
    }
    if (operand.isEmpty()) {
      throw new IllegalArgumentException("operator %s has an empty operand".formatted(name));
    }
    return name.endsWith(CASE_SENSITIVE)
        ? value -> operator.test(value, operand)
        : value -> operator.test(value.toLowerCase(Locale.ROOT), operand.toLowerCase(Locale.ROOT));
  }
}
