package io.sablewire.edge.replica;

import io.sablewire.store.format.Frames;

/** A log position, with the checksum of the last frame before it. */
public record LogCursor(long position, int frameChecksum) {
  public static final LogCursor START = new LogCursor(0, 0);

  public LogCursor advance(byte[] frame) {
    return new LogCursor(position + 1, Frames.getChecksum(frame));
  }
}
