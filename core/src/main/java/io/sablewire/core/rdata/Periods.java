package io.sablewire.core.rdata;

import static io.sablewire.core.rdata.FieldText.checkInput;

import com.google.common.base.Ascii;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses TTLs and the timers of an SOA record. */
public final class Periods {
  private static final Pattern TERM = Pattern.compile("(\\d+)([smhdw])");
  private static final String UNITS = "smhdw";
  private static final long[] UNIT_SECONDS = {1, 60, 3_600, 86_400, 604_800};

  private Periods() {}

  /** Parses an unsigned 32-bit number of seconds, or BIND's form with units, such as 1h30m. */
  public static long parseSeconds(String token) {
    if (FieldText.DIGITS.matchesAllOf(token)) {
      return FieldText.parseUnsigned(token, 32);
    }
    Matcher term = TERM.matcher(Ascii.toLowerCase(token));
    long seconds = 0;
    for (int index = 0; index < token.length(); index = term.end()) {
      checkInput(
          term.region(index, token.length()).lookingAt(),
          "expected seconds or a form such as 1h30m, not '%s'",
          token);
      seconds +=
          FieldText.parseUnsigned(term.group(1), 32) * UNIT_SECONDS[UNITS.indexOf(term.group(2))];
      checkInput(seconds >> 32 == 0, "the period '%s' exceeds 32 bits", token);
    }
    return seconds;
  }
}
