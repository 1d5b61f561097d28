package io.sablewire.core.rdata;

import static io.sablewire.core.rdata.FieldText.checkInput;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Checks the syntax of a NAPTR record's expression (RFC 3402 section 3.2), whose pattern is a POSIX
 * extended regular expression.
 */
final class SubstitutionExpression {
  private static final int MAX_REPETITION_COUNT = 255;
  private static final String CHARACTER_CLASS =
      "\\[:(?:alnum|alpha|blank|cntrl|digit|graph|lower|print|punct|space|upper|xdigit):]|\\[=[^=]+=]|\\[\\.[^.]+\\.]";
  private static final String RANGE_ENDPOINT = "((?!\\[[:=.]).)";
  private static final Pattern BRACKET_ITEM =
      Pattern.compile(
          CHARACTER_CLASS + "|" + RANGE_ENDPOINT + "(?:-(?!])" + RANGE_ENDPOINT + ")?",
          Pattern.DOTALL);
  private static final Pattern QUANTIFIER =
      Pattern.compile("[*+?]|\\{(\\d{1,3})(?:,(\\d{1,3})?)?}");
  private static final Pattern ESCAPE = Pattern.compile("\\\\(?:(\\d)|.)", Pattern.DOTALL);

  private final String pattern;
  private int index;
  private int groupCount;

  private SubstitutionExpression(String pattern) {
    this.pattern = pattern;
  }

  static void checkSyntax(String expression) {
    if (expression.isEmpty()) {
      return;
    }
    char delimiter = expression.charAt(0);
    List<String> parts = new ArrayList<>();
    int start = 1;
    for (int i = 1; i < expression.length(); i += expression.charAt(i) == '\\' ? 2 : 1) {
      if (expression.charAt(i) == delimiter) {
        parts.add(expression.substring(start, i));
        start = i + 1;
      }
    }
    checkInput(
        "0123456789\\i".indexOf(delimiter) < 0
            && expression.indexOf(0) < 0
            && parts.size() == 2
            && expression.substring(start).matches("i*"),
        "the expression must be empty or have the form !pattern!replacement! or !pattern!replacement!i");
    SubstitutionExpression parser = new SubstitutionExpression(parts.getFirst());
    parser.parseAlternatives(false);
    Matcher escape = ESCAPE.matcher(parts.getLast());
    while (escape.find()) {
      if (escape.group(1) != null) {
        parser.checkBackreference(Integer.parseInt(escape.group(1)));
      }
    }
  }

  private void checkBackreference(int group) {
    checkInput(group > 0 && group <= groupCount, "the expression has no group %d", group);
  }

  private void checkPattern(boolean isValid, String problem) {
    checkInput(isValid, "the regular expression has %s near offset %d", problem, index);
  }

  private boolean isNext(String text) {
    return pattern.startsWith(text, index);
  }

  private boolean skipText(String text) {
    boolean isPresent = isNext(text);
    index += isPresent ? text.length() : 0;
    return isPresent;
  }

  private void parseAlternatives(boolean isInGroup) {
    do {
      int start = index;
      while (index < pattern.length() && !isNext("|") && !(isInGroup && isNext(")"))) {
        if (!skipText("^") && !skipText("$")) {
          parseAtom();
          parseQuantifier();
        }
      }
      checkPattern(index > start, "an empty alternative");
    } while (skipText("|"));
  }

  private void parseAtom() {
    char character = pattern.charAt(index++);
    int nextDigit = index < pattern.length() ? Character.digit(pattern.charAt(index), 10) : -1;
    checkPattern(
        "*+?".indexOf(character) < 0 && (character != '{' || nextDigit < 0),
        "a misplaced or malformed quantifier");
    if (character == '(') {
      groupCount++;
      if (!isNext(")")) {
        parseAlternatives(true);
      }
      checkPattern(skipText(")"), "an unclosed group");
    } else if (character == '[') {
      parseBracketExpression();
    } else if (character == '\\') {
      index++;
      if (nextDigit > 0) {
        checkBackreference(nextDigit);
      }
    }
  }

  private void parseQuantifier() {
    Matcher quantifier = QUANTIFIER.matcher(pattern).region(index, pattern.length());
    if (quantifier.lookingAt()) {
      int minimum = quantifier.group(1) == null ? 0 : Integer.parseInt(quantifier.group(1));
      int maximum = quantifier.group(2) == null ? minimum : Integer.parseInt(quantifier.group(2));
      checkPattern(minimum <= maximum && maximum <= MAX_REPETITION_COUNT, "invalid bounds");
      index = quantifier.end();
    }
  }

  private void parseBracketExpression() {
    skipText("^");
    do {
      Matcher item = BRACKET_ITEM.matcher(pattern).region(index, pattern.length());
      checkPattern(item.lookingAt(), "an unclosed bracket or an unknown character class");
      index = item.end();
      boolean isRange = item.group(2) != null;
      checkPattern(
          isRange
              ? item.group(1).compareTo(item.group(2)) <= 0 && !isNext("-")
              : !isNext("-") || isNext("-]"),
          "an invalid range");
    } while (!skipText("]"));
  }
}
