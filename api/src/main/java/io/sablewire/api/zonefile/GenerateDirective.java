package io.sablewire.api.zonefile;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import io.sablewire.core.model.InvalidInputException;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** BIND's {@code $GENERATE start-stop[/step] owner [ttl] [class] type rdata}. */
record GenerateDirective(int start, int step, int recordCount, List<String> template) {
  static final String NAME = "$GENERATE";
  private static final Pattern RANGE = Pattern.compile("(\\d{1,9})-(\\d{1,9})(?:/(\\d{1,9}))?");

  /** An escape, {@code $$}, {@code ${offset,width,base}}, a malformed modifier, or {@code $}. */
  private static final Pattern PLACEHOLDER =
      Pattern.compile(
          "\\\\.|\\$\\$|\\$\\{([+-]?\\d{1,9})(?:,(\\d{1,2})(?:,([doxXnN]))?)?}|\\$\\{|\\$");

  static GenerateDirective parse(List<String> tokens) {
    Matcher range = RANGE.matcher(tokens.size() < 5 ? "" : tokens.get(1));
    if (range.matches()) {
      int start = Integer.parseInt(range.group(1));
      int stop = Integer.parseInt(range.group(2));
      int step = range.group(3) == null ? 1 : Integer.parseInt(range.group(3));
      if (start <= stop && step > 0) {
        return new GenerateDirective(
            start, step, (stop - start) / step + 1, tokens.subList(2, tokens.size()));
      }
    }
    throw new InvalidInputException(
        "Expected $GENERATE start-stop[/step] owner [ttl] [class] type data, with start <= stop");
  }

  /** Returns the tokens of the record at {@code index}. */
  List<String> expandRecord(int index) {
    long value = start + (long) index * step;
    return template.stream()
        .map(
            token ->
                PLACEHOLDER
                    .matcher(token)
                    .replaceAll(match -> Matcher.quoteReplacement(expandMatch(match, value))))
        .toList();
  }

  private static String expandMatch(MatchResult match, long value) {
    if (match.group(1) == null) {
      return switch (match.group()) {
        case "$" -> Long.toString(value);
        case "$$" -> "\\$";
        case "${" -> throw new InvalidInputException("Expected ${offset[,width[,base]]}");
        default -> match.group();
      };
    }
    long number = value + Integer.parseInt(match.group(1));
    if (number < 0) {
      throw new InvalidInputException(
          "The offset in %s gives a negative value".formatted(match.group()));
    }
    int width = match.group(2) == null ? 0 : Integer.parseInt(match.group(2));
    char base = match.group(3) == null ? 'd' : match.group(3).charAt(0);
    String text =
        switch (base) {
          case 'd' -> Strings.padStart(Long.toString(number), width, '0');
          case 'o' -> Strings.padStart(Long.toOctalString(number), width, '0');
          case 'x', 'X' -> Strings.padStart(Long.toHexString(number), width, '0');
          default -> formatNibbles(number, width);
        };
    return Ascii.isUpperCase(base) ? Ascii.toUpperCase(text) : text;
  }

  /** Returns one label for each nibble, lowest first. {@code width} includes the dots. */
  private static String formatNibbles(long number, int width) {
    StringBuilder text = new StringBuilder();
    do {
      if (text.length() % 2 == 1) {
        text.append('.');
      } else {
        text.append(Character.forDigit((int) (number & 15), 16));
        number >>= 4;
      }
    } while (number != 0 || text.length() < width);
    return text.toString();
  }
}
