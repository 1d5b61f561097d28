package io.sablewire.edge.transfer;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Where a download stores its pieces. It may hold any bytes of an earlier download. */
interface DownloadTarget extends SliceReader {
  void writeBytes(long offset, ByteBuffer bytes) throws IOException;

  /** Returns a reader that outlives this target, or null if the download has ended. */
  @Nullable SliceReader tryOpenReader() throws IOException;
}
