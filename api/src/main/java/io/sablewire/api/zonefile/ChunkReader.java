package io.sablewire.api.zonefile;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.sablewire.core.model.InvalidInputException;
import io.sablewire.core.rdata.EntryTokenizer;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Name;

/**
 * Cuts a zone file between entries and tracks its directives, so that the chunks can be parsed in
 * parallel. It leaves a syntax error to the chunk's parser, and may end the file with that chunk.
 */
final class ChunkReader {
  /** Holds the largest record, 65,535 bytes, with every byte escaped. */
  static final int MAX_ENTRY_BYTES = 1 << 20;

  /** Most zone files are smaller, and then need no larger buffer. */
  private static final int FIRST_CHUNK_BYTES = 64 << 10;

  private static final byte[] UTF8_BYTE_ORDER_MARK = {(byte) 0xef, (byte) 0xbb, (byte) 0xbf};

  /** The entries in {@code text} up to {@code end}, and the state in which they start. */
  @SuppressWarnings("ArrayRecordComponent")
  record Chunk(byte[] text, int end, long firstLine, Directives directives) {
    /** Returns whether a line starts as {@code $GENERATE} does. */
    boolean mayGenerateRecords() {
      if (ByteCounts.countByte(text, end, '$') == 0) {
        return false;
      }
      for (int i = 0; i + 1 < end; i++) {
        if (text[i] == '$'
            && (text[i + 1] == 'G' || text[i + 1] == 'g')
            && (i == 0 || text[i - 1] == '\n' || text[i - 1] == '\r')) {
          return true;
        }
      }
      return false;
    }
  }

  private final InputStream input;
  private final int chunkBytes;
  private byte @Nullable [] remainder;
  private Directives directives;
  private long line = 1;
  private boolean isFinished;

  ChunkReader(InputStream input, Name origin, int chunkBytes) {
    this.input = input;
    this.chunkBytes = chunkBytes;
    directives = new Directives(origin, Directives.NO_TTL);
  }

  /** Returns the next chunk, which may be empty, or null at the end of the file. */
  @Nullable Chunk readChunk() throws IOException {
    if (isFinished) {
      return null;
    }
    byte[] prefix = remainder == null ? readFileStart() : remainder;
    int readBytes = remainder == null ? Math.min(FIRST_CHUNK_BYTES, chunkBytes) : chunkBytes;
    byte[] text = Arrays.copyOf(prefix, prefix.length + readBytes);
    int length = prefix.length + input.readNBytes(text, prefix.length, readBytes);
    isFinished = length < text.length;
    Chunk whole = new Chunk(text, length, line, directives);
    if (isFinished) {
      if (remainder == null && new String(text, 0, length, ISO_8859_1).isBlank()) {
        // A failed export or download leaves such a file.
        throw new ZoneFileException(
            1,
            "the file is empty; to delete every record, import a comment with ?allow_mass_deletion=true");
      }
      return whole;
    }
    try {
      int end = findChunkEnd(text);
      if (end == 0 && text.length > MAX_ENTRY_BYTES) {
        throw new ZoneFileException(
            line, "the entry exceeds %d bytes; a ')' may be missing".formatted(MAX_ENTRY_BYTES));
      }
      remainder = Arrays.copyOfRange(text, end, text.length);
      return new Chunk(text, end, whole.firstLine(), whole.directives());
    } catch (ZoneFileException e) {
      throw e;
    } catch (InvalidInputException e) {
      isFinished = true;
      return whole;
    }
  }

  private byte[] readFileStart() throws IOException {
    byte[] start = input.readNBytes(UTF8_BYTE_ORDER_MARK.length);
    if (start.length > 1 && (start[0] & 0xfe) == 0xfe && (start[1] & 0xfe) == 0xfe) {
      throw new ZoneFileException(1, "the file is UTF-16; save it as UTF-8 or ASCII");
    }
    return Arrays.equals(start, UTF8_BYTE_ORDER_MARK) ? new byte[0] : start;
  }

  /** Returns the offset after the last complete entry, and advances the state to it. */
  private int findChunkEnd(byte[] text) {
    // A final CR may be the first half of a CRLF.
    int limit = text.length - (text[text.length - 1] == '\r' ? 1 : 0);
    while (limit > 0 && text[limit - 1] != '\n' && text[limit - 1] != '\r') {
      limit--;
    }
    if (ByteCounts.countByte(text, limit, '(') == 0
        && ByteCounts.countByte(text, limit, '$') == 0) {
      // Each line is an entry, and none is a directive.
      line += ByteCounts.countLineBreaks(text, limit);
      return limit;
    }
    EntryTokenizer tokenizer = new EntryTokenizer(text, 0, limit);
    int end = 0;
    int lineCount = 0;
    while (tokenizer.hasRemaining() && tokenizer.skipEntry()) {
      if (text[end] == '$') {
        directives = directives.applyDirective(new EntryTokenizer(text, end, limit).readEntry());
      }
      end = tokenizer.getOffset();
      lineCount = tokenizer.getLineBreakCount();
    }
    line += lineCount;
    return end;
  }
}
