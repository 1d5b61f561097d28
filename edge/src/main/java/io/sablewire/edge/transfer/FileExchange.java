package io.sablewire.edge.transfer;

import io.sablewire.core.keys.ImageFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleConsumer;
import java.util.function.IntConsumer;

/**
 * Downloads images and patches, and has {@code server} offer their chunks meanwhile. Thread-safe.
 */
record FileExchange(
    ChunkServer server,
    Topology topology,
    PeerChannels channels,
    WorkDirectory workDirectory,
    IntConsumer receivedBytesListener) {
  /** Takes a complete, verified file. Its chunks are offered until this returns. */
  interface Installer {
    void installFile(BulkFile output) throws IOException;
  }

  /**
   * Completes {@code file} at {@code path}. After a {@link Download.NoSourceException} or an
   * interrupt, a later call resumes. Any other failure deletes the path, to free the disk.
   */
  void downloadFile(
      ImageFile file,
      Path path,
      BooleanSupplier isCancelled,
      DoubleConsumer progressListener,
      Installer installer)
      throws IOException, InterruptedException {
    try (BulkFile output = workDirectory.openFile(path)) {
      PartialFile partial = new PartialFile(file, output, workDirectory.reserve);
      workDirectory.reserve.checkSpace(partial.estimateMissingBytes());
      try (var _ = server.offerFile(partial)) {
        IntConsumer listener =
            receivedBytesListener.andThen(
                _ -> progressListener.accept(partial.getVerifiedFraction()));
        new Download(partial, topology, channels, listener).fetchPieces(isCancelled);
        installer.installFile(output);
      }
    } catch (IOException e) {
      if (!(e instanceof Download.NoSourceException) && !Thread.currentThread().isInterrupted()) {
        WorkDirectory.deleteFile(path);
      }
      throw e;
    }
  }
}
