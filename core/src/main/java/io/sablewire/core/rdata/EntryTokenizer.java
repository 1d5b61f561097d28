package io.sablewire.core.rdata;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.sablewire.core.model.InvalidInputException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Splits master-file text (RFC 1035 section 5.1) into entries and tokens. A token keeps its quotes
 * and escapes and has one character per input byte. Lines end with LF, CRLF or CR.
 */
public final class EntryTokenizer {
  private final byte[] text;
  private final int end;
  private int offset;
  private int lineBreakCount;
  private int commentStart;
  private int commentEnd;
  private int attachedCommentStart;
  private int attachedCommentEnd;

  public EntryTokenizer(byte[] text, int start, int end) {
    this.text = text;
    this.offset = start;
    this.end = end;
  }

  /** Splits a value that stands alone, in which a comment or a second line would lose data. */
  public static List<String> splitValue(byte[] text) {
    EntryTokenizer tokenizer = new EntryTokenizer(text, 0, text.length);
    List<String> tokens = tokenizer.readEntry();
    if (!tokenizer.getComment().isEmpty()) {
      throw new InvalidInputException("';' starts a comment; put the text in double quotes");
    }
    if (tokenizer.hasRemaining()) {
      throw new InvalidInputException("the value has more than one line");
    }
    return tokens;
  }

  /** Makes each quoted part a token of its own, so that {@code "a""b"} is two strings. */
  static List<String> splitAtQuotes(List<String> tokens) {
    List<String> parts = new ArrayList<>(tokens.size());
    for (String token : tokens) {
      int start = 0;
      boolean isQuoted = false;
      for (int i = 0; i < token.length(); i += token.charAt(i) == '\\' ? 2 : 1) {
        if (token.charAt(i) == '"') {
          int partEnd = isQuoted ? i + 1 : i;
          if (partEnd > start) {
            parts.add(token.substring(start, partEnd));
          }
          start = partEnd;
          isQuoted = !isQuoted;
        }
      }
      if (start < token.length()) {
        parts.add(token.substring(start));
      }
    }
    return parts;
  }

  public boolean hasRemaining() {
    return offset < end;
  }

  /** Returns the number of line breaks consumed so far. */
  public int getLineBreakCount() {
    return lineBreakCount;
  }

  /** Returns whether the next entry starts with a blank, which repeats the previous owner. */
  public boolean isNextEntryIndented() {
    return text[offset] == ' ' || text[offset] == '\t';
  }

  public int getOffset() {
    return offset;
  }

  /** Returns the last comment of the last entry, with its semicolon; empty if there is none. */
  public String getComment() {
    return commentStart == commentEnd
        ? ""
        : new String(text, commentStart, commentEnd - commentStart, ISO_8859_1);
  }

  /**
   * Returns the last entry's first comment that directly follows unquoted text, as in {@code a;b};
   * empty if there is none.
   */
  public String getAttachedComment() {
    return attachedCommentStart == attachedCommentEnd
        ? ""
        : new String(
            text, attachedCommentStart, attachedCommentEnd - attachedCommentStart, ISO_8859_1);
  }

  /** Reads one line, or several inside parentheses. A blank line has no tokens. */
  public List<String> readEntry() {
    List<String> tokens = new ArrayList<>(8);
    if (!scanEntry(tokens)) {
      throw new InvalidInputException("'(' has no matching ')'");
    }
    return tokens;
  }

  /** Skips an entry. Returns false if the text ends inside parentheses. */
  public boolean skipEntry() {
    return scanEntry(null);
  }

  private boolean scanEntry(@Nullable List<String> tokens) {
    int depth = 0;
    commentStart = commentEnd;
    attachedCommentStart = attachedCommentEnd;
    int tokenEnd = -1;
    while (offset < end) {
      switch (text[offset]) {
        case ' ', '\t' -> offset++;
        case '\r', '\n' -> {
          boolean isCrlf = text[offset] == '\r' && offset + 1 < end && text[offset + 1] == '\n';
          offset += isCrlf ? 2 : 1;
          lineBreakCount++;
          if (depth == 0) {
            return true;
          }
        }
        case ';' -> {
          commentStart = offset;
          while (!isAtLineEnd()) {
            offset++;
          }
          commentEnd = offset;
          if (commentStart == tokenEnd
              && text[tokenEnd - 1] != '"'
              && attachedCommentStart == attachedCommentEnd) {
            attachedCommentStart = commentStart;
            attachedCommentEnd = commentEnd;
          }
        }
        case '(' -> {
          depth++;
          offset++;
        }
        case ')' -> {
          if (--depth < 0) {
            throw new InvalidInputException("')' has no matching '('");
          }
          offset++;
        }
        default -> {
          int start = offset;
          skipToken();
          tokenEnd = offset;
          if (tokens != null) {
            tokens.add(new String(text, start, offset - start, ISO_8859_1));
          }
        }
      }
    }
    return depth == 0;
  }

  private boolean isAtLineEnd() {
    return offset == end || text[offset] == '\n' || text[offset] == '\r';
  }

  /** Skips a token, which may contain quoted parts, as in {@code alpn="h2,h3"}. */
  private void skipToken() {
    boolean isQuoted = false;
    for (; !isAtLineEnd(); offset++) {
      byte character = text[offset];
      if (character == '\\') {
        offset++;
        if (isAtLineEnd()) {
          throw new InvalidInputException("the line ends with a backslash");
        }
      } else if (character == '"') {
        isQuoted = !isQuoted;
      } else if (character <= ';' && !isQuoted && isDelimiter(character)) {
        break;
      }
    }
    if (isQuoted) {
      throw new InvalidInputException("a quoted string is not closed on its line");
    }
  }

  private static boolean isDelimiter(byte character) {
    return switch (character) {
      case ' ', '\t', ';', '(', ')' -> true;
      default -> false;
    };
  }
}
