package io.sablewire.core.store;

/** An applied position of the edge log {@code logId}, with the checksum of the frame there. */
public record LogHead(long logId, long position, int frameChecksum) {
  public static final LogHead NONE = new LogHead(0, 0, 0);
}
