package io.sablewire.core.rdata;

/** The character strings of RFC 1035 section 3.3 in presentation format. */
public final class CharacterStrings {
  public static final int MAX_BYTES = 255;

  private CharacterStrings() {}

  /**
   * Divides each quoted string of {@code text} into strings of at most {@link #MAX_BYTES}. The text
   * has one character per byte; the result is ASCII, because a division may fall inside a UTF-8
   * sequence. Syntax errors are left for the parser.
   */
  public static String splitLongStrings(String text) {
    StringBuilder result = new StringBuilder(text.length() + 16);
    boolean isQuoted = false;
    int byteCount = 0;
    for (int index = 0; index < text.length(); ) {
      char character = text.charAt(index++);
      if (character == '"') {
        isQuoted = !isQuoted;
        byteCount = 0;
      } else if (isQuoted && ++byteCount > MAX_BYTES) {
        result.append("\"\"");
        byteCount = 1;
      }
      boolean isEscape = character == '\\' && index < text.length();
      char value = isEscape ? text.charAt(index++) : character;
      if (value > 0x7f) {
        result.append('\\').append((int) value);
      } else {
        result.append(isEscape ? "\\" : "").append(value);
      }
      for (int digitCount = 1;
          isEscape
              && isDigit(value)
              && digitCount < 3
              && index < text.length()
              && isDigit(text.charAt(index));
          digitCount++) {
        result.append(text.charAt(index++));
      }
    }
    return result.toString();
  }

  private static boolean isDigit(char character) {
    return character >= '0' && character <= '9';
  }
}
