package io.sablewire.edge.transfer;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.sablewire.core.keys.ImageFile;
import io.sablewire.store.image.DamagedImageException;
import io.sablewire.store.image.ImageManifest;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Verifies and stores the pieces of a download. The file is its own record of progress. */
final class PartialFile extends Pieces {
  final DownloadTarget output;

  private final DiskReserve reserve;
  private @Nullable ImageManifest manifest;

  /** Keeps the intact chunks that an earlier download has left in {@code output}. */
  PartialFile(ImageFile file, DownloadTarget output, DiskReserve reserve) throws IOException {
    super(file);
    this.output = output;
    this.reserve = reserve;
    try {
      tryUseManifest(output.readBytes(getOffset(chunkCount), getLength(chunkCount)));
    } catch (EOFException _) {
      // The chunks are checked when the manifest arrives.
    }
  }

  /** Returns false if {@code bytes} are not the manifest. Otherwise it finds the intact chunks. */
  private boolean tryUseManifest(byte[] bytes) throws IOException {
    try {
      manifest = new ImageManifest(file, bytes);
    } catch (DamagedImageException e) {
      return false;
    }
    markVerified(chunkCount);
    for (int index = 0; index < chunkCount; index++) {
      try {
        byte[] stored = output.readBytes(getOffset(index), getLength(index));
        if (manifest.isChunkIntact(index, ByteBuffer.wrap(stored))) {
          markVerified(index);
        }
      } catch (EOFException _) {
        // The chunk is missing.
      }
    }
    return true;
  }

  @Override
  boolean tryAddPiece(int piece, ByteString bytes) throws IOException {
    ByteBuffer buffer = bytes.asReadOnlyByteBuffer();
    if (piece == chunkCount
        ? !tryUseManifest(bytes.toByteArray())
        : !requireNonNull(manifest).isChunkIntact(piece, buffer)) {
      return false;
    }
    reserve.checkSpace(bytes.size());
    output.writeBytes(getOffset(piece), buffer);
    if (piece < chunkCount) {
      markVerified(piece);
    }
    return true;
  }

  @Override
  boolean isCheckpoint() {
    return output.isCheckpoint();
  }
}
