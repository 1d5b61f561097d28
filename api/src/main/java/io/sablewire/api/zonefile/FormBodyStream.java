package io.sablewire.api.zonefile;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;

/**
 * Refuses a form body that has a comment but no line break: {@code curl -d @FILE} removes line
 * breaks, so the first comment would hide all later records. It does not read ahead, because an
 * import's job must begin before its body is read.
 */
final class FormBodyStream extends FilterInputStream {
  private static final int LINE_BREAK_SEARCH_BYTES = 64 << 10;

  private int searchedByteCount;
  private boolean hasComment;
  private boolean hasLineBreak;

  FormBodyStream(InputStream body) {
    super(body);
  }

  @Override
  public int read() throws IOException {
    byte[] single = new byte[1];
    return read(single, 0, 1) < 0 ? -1 : single[0] & 0xff;
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    int count = in.read(buffer, offset, length);
    for (int i = 0; i < count && searchedByteCount < LINE_BREAK_SEARCH_BYTES; i++) {
      byte value = buffer[offset + i];
      hasComment |= value == ';';
      hasLineBreak |= value == '\n' || value == '\r';
      searchedByteCount++;
    }
    boolean isSearchComplete = count < 0 || searchedByteCount == LINE_BREAK_SEARCH_BYTES;
    if (isSearchComplete && hasComment && !hasLineBreak) {
      throw new ZoneFileException(
          1,
          "the file has a comment but no line break; use curl -T instead of -d, or send text/dns");
    }
    return count;
  }
}
