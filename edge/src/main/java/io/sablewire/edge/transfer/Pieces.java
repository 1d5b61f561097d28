package io.sablewire.edge.transfer;

import com.google.protobuf.ByteString;
import io.sablewire.core.keys.ImageFile;
import io.sablewire.store.image.ImageManifest;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Which pieces of a file a download has verified. A piece is a chunk or the manifest, whose index
 * follows the chunks' and which comes first.
 *
 * <p>One thread writes. Others may call {@link #listChunksAfter}, and read those chunks.
 */
abstract class Pieces {
  final ImageFile file;
  final int chunkCount;

  private final BitSet neededPieces = new BitSet();
  // The indexes of the first verifiedCount chunks that were verified, in that order.
  private final int[] verifiedChunks;
  private volatile int verifiedCount;

  Pieces(ImageFile file) {
    this.file = file;
    chunkCount = ImageManifest.getChunkCount(file);
    verifiedChunks = new int[chunkCount];
    neededPieces.set(chunkCount);
  }

  /** Stores a needed piece, or returns false if {@code bytes} do not match its hash. */
  abstract boolean tryAddPiece(int piece, ByteString bytes) throws IOException;

  abstract boolean isCheckpoint();

  final long getOffset(int piece) {
    return piece == chunkCount
        ? ImageManifest.getManifestOffset(file)
        : ImageManifest.getChunkOffset(piece);
  }

  final int getLength(int piece) {
    return piece == chunkCount
        ? ImageManifest.getManifestLength(file)
        : ImageManifest.getChunkLength(file, piece);
  }

  final boolean isComplete() {
    return verifiedCount == chunkCount;
  }

  final double getVerifiedFraction() {
    return (double) verifiedCount / chunkCount;
  }

  final long estimateMissingBytes() {
    return Math.min(file.sizeBytes(), ImageManifest.getChunkOffset(chunkCount - verifiedCount));
  }

  final boolean needsPiece(int piece) {
    return neededPieces.get(piece);
  }

  /** Returns a new set of the pieces that {@link #tryAddPiece} can take now. */
  final BitSet copyNeededPieces() {
    return (BitSet) neededPieces.clone();
  }

  final void markVerified(int piece) {
    neededPieces.clear(piece);
    if (piece == chunkCount) {
      neededPieces.set(0, chunkCount);
    } else {
      int count = verifiedCount;
      verifiedChunks[count] = piece;
      verifiedCount = count + 1;
    }
  }

  /** Lists the chunks that were verified after the first {@code knownCount}. */
  final List<Integer> listChunksAfter(int knownCount) {
    return Arrays.stream(verifiedChunks, knownCount, verifiedCount).boxed().toList();
  }
}
