package io.sablewire.api.zonefile;

import com.google.common.base.Ascii;
import io.sablewire.core.model.InvalidInputException;
import io.sablewire.core.rdata.Periods;
import java.util.List;
import org.xbill.DNS.Name;
import org.xbill.DNS.TextParseException;

/**
 * The state that {@code $ORIGIN} and {@code $TTL} set, and the parsers of their arguments.
 *
 * @param defaultTtl {@link #NO_TTL} before the first {@code $TTL}
 */
record Directives(Name origin, int defaultTtl) {
  static final int NO_TTL = -1;

  /** Returns the state after the directive {@code tokens}. */
  Directives applyDirective(List<String> tokens) {
    String directive = Ascii.toUpperCase(tokens.getFirst());
    return switch (directive) {
      case "$ORIGIN" -> new Directives(parseName(getArgument(tokens)), defaultTtl);
      case "$TTL" -> new Directives(origin, parseTtl(getArgument(tokens)));
      case GenerateDirective.NAME -> this;
      case "$INCLUDE" ->
          throw new InvalidInputException(
              "$INCLUDE is not allowed; insert the content of the included file");
      default -> throw new InvalidInputException("Unknown directive " + quoteToken(directive));
    };
  }

  private static String getArgument(List<String> tokens) {
    if (tokens.size() != 2) {
      throw new InvalidInputException(
          "%s takes one argument, not %d".formatted(tokens.getFirst(), tokens.size() - 1));
    }
    return tokens.get(1);
  }

  /** Parses a name that is absolute or relative to the origin. */
  Name parseName(String token) {
    for (int i = 0; i < token.length(); i++) {
      char character = token.charAt(i);
      if (character < ' ' || character > '~') {
        throw new InvalidInputException(
            "Invalid name %s: byte 0x%02X is not printable ASCII; use an xn-- label or a \\DDD escape"
                .formatted(quoteToken(token), (int) character));
      }
      if (character == '"' && (i == 0 || token.charAt(i - 1) != '\\')) {
        throw new InvalidInputException(
            "Invalid name %s: a name cannot be quoted".formatted(quoteToken(token)));
      }
    }
    try {
      return Name.fromString(token, origin);
    } catch (TextParseException e) {
      throw new InvalidInputException(
          "Invalid name " + Ascii.truncate(String.valueOf(e.getMessage()), 400, "..."), e);
    }
  }

  /** Parses seconds, or BIND's form with units, such as {@code 1h30m}. */
  static int parseTtl(String token) {
    try {
      return Math.toIntExact(Periods.parseSeconds(token));
    } catch (InvalidInputException | ArithmeticException e) {
      throw new InvalidInputException(
          "Invalid TTL %s: expected 0 to 2147483647 seconds, or a form such as 1h30m"
              .formatted(quoteToken(token)),
          e);
    }
  }

  static String quoteToken(String token) {
    return "'" + Ascii.truncate(token, 100, "...").replaceAll("[^ -~]", "?") + "'";
  }
}
