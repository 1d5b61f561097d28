package io.sablewire.edge.transfer;

import static java.util.Objects.requireNonNull;

import io.sablewire.core.keys.ImageFile;
import io.sablewire.store.image.DamagedImageException;
import io.sablewire.store.image.ImageManifest;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The verified pieces of a file that is being downloaded. A piece is a chunk or the manifest, whose
 * index follows the chunks' and which comes first. The file is its own record of progress.
 *
 * <p>One thread writes. Others may call {@link #listChunksAfter}, and read those chunks.
 */
final class PartialFile {
  final ImageFile file;
  final int chunkCount;
  final DownloadTarget output;

  private final BitSet missingChunks = new BitSet();
  // The indexes of the first verifiedCount chunks that were verified, in that order.
  private final int[] verifiedChunks;
  private volatile int verifiedCount;
  private @Nullable ImageManifest manifest;

  /** Keeps the intact chunks that an earlier download has left in {@code output}. */
  PartialFile(ImageFile file, DownloadTarget output) throws IOException {
    this.file = file;
    this.output = output;
    chunkCount = ImageManifest.getChunkCount(file);
    verifiedChunks = new int[chunkCount];
    missingChunks.set(0, chunkCount);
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
    for (int index = 0; index < chunkCount; index++) {
      try {
        byte[] chunk = output.readBytes(getOffset(index), getLength(index));
        if (manifest.isChunkIntact(index, ByteBuffer.wrap(chunk))) {
          markVerified(index);
        }
      } catch (EOFException _) {
        // The chunk is missing.
      }
    }
    return true;
  }

  long getOffset(int piece) {
    return piece == chunkCount
        ? ImageManifest.getManifestOffset(file)
        : ImageManifest.getChunkOffset(piece);
  }

  int getLength(int piece) {
    return piece == chunkCount
        ? ImageManifest.getManifestLength(file)
        : ImageManifest.getChunkLength(file, piece);
  }

  boolean isComplete() {
    return verifiedCount == chunkCount;
  }

  double getVerifiedFraction() {
    return (double) verifiedCount / chunkCount;
  }

  long estimateMissingBytes() {
    return Math.min(file.sizeBytes(), ImageManifest.getChunkOffset(chunkCount - verifiedCount));
  }

  boolean needsPiece(int piece) {
    return manifest == null ? piece == chunkCount : missingChunks.get(piece);
  }

  /** Returns a new set of the pieces that {@link #tryAddPiece} can take now. */
  BitSet copyNeededPieces() {
    BitSet pieces = new BitSet();
    if (manifest == null) {
      pieces.set(chunkCount);
    } else {
      pieces.or(missingChunks);
    }
    return pieces;
  }

  /** Stores a needed piece, or returns false if {@code bytes} do not match its hash. */
  boolean tryAddPiece(int piece, ByteBuffer bytes) throws IOException {
    if (piece == chunkCount) {
      byte[] copy = new byte[bytes.remaining()];
      bytes.duplicate().get(copy);
      if (!tryUseManifest(copy)) {
        return false;
      }
    } else if (!requireNonNull(manifest).isChunkIntact(piece, bytes)) {
      return false;
    }
    output.writeBytes(getOffset(piece), bytes);
    if (piece < chunkCount) {
      markVerified(piece);
    }
    return true;
  }

  private void markVerified(int index) {
    missingChunks.clear(index);
    int count = verifiedCount;
    verifiedChunks[count] = index;
    verifiedCount = count + 1;
  }

  /** Lists the chunks that were verified after the first {@code knownCount}. */
  List<Integer> listChunksAfter(int knownCount) {
    return Arrays.stream(verifiedChunks, knownCount, verifiedCount).boxed().toList();
  }
}
