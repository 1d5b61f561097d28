package io.sablewire.edge.transfer;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The bytes of a transferred file. */
interface SliceReader extends Closeable {
  /** Throws an {@link EOFException} if the range is not stored yet. */
  byte[] readBytes(long offset, int length) throws IOException;

  /** Returns false for an image or a patch, whose bytes are counted apart. */
  default boolean isCheckpoint() {
    return false;
  }

  /** Returns null if there is no file at {@code path}, as after its move or deletion. */
  static @Nullable SliceReader tryOpenFile(@Nullable Path path) throws IOException {
    try {
      return path == null ? null : new ChannelReader(FileChannel.open(path));
    } catch (NoSuchFileException e) {
      return null;
    }
  }

  /** Reads one open file. */
  record ChannelReader(FileChannel channel) implements SliceReader {
    @Override
    public byte[] readBytes(long offset, int length) throws IOException {
      ByteBuffer bytes = ByteBuffer.allocate(length);
      fillBuffer(offset, bytes);
      return bytes.array();
    }

    void fillBuffer(long offset, ByteBuffer bytes) throws IOException {
      while (bytes.hasRemaining()) {
        if (channel.read(bytes, offset + bytes.position()) < 0) {
          throw new EOFException("The file ends at offset=" + (offset + bytes.position()));
        }
      }
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }
  }
}
