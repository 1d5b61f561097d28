package io.sablewire.store.image;

import io.sablewire.core.keys.ImageFile;
import io.sablewire.core.model.Bytes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * The end of an image file: the SHA-256 of each chunk of the bytes before it. The image's hash is
 * the SHA-256 of the manifest, so each chunk can be verified alone, whichever peer sent it.
 */
public final class ImageManifest {
  /** The length of every chunk but the last. */
  public static final int CHUNK_BYTES = 256 << 10;

  private final ImageFile file;
  private final byte[] chunkHashes;

  /**
   * @param bytes the file from {@link #getManifestOffset} to its end
   * @throws DamagedImageException if they are not the manifest of {@code file}
   */
  public ImageManifest(ImageFile file, byte[] bytes) {
    if (bytes.length != getManifestLength(file)
        || !Bytes.wrap(createDigest().digest(bytes)).equals(file.hash())) {
      throw new DamagedImageException("The manifest does not match hash=" + file.hash());
    }
    this.file = file;
    chunkHashes = bytes;
  }

  public static int getChunkCount(ImageFile file) {
    return Math.toIntExact(Math.ceilDiv(file.sizeBytes(), CHUNK_BYTES + ImageFile.HASH_BYTES));
  }

  public static int getManifestLength(ImageFile file) {
    return Math.multiplyExact(getChunkCount(file), ImageFile.HASH_BYTES);
  }

  /** Returns the offset of the manifest, which is the total length of the chunks. */
  public static long getManifestOffset(ImageFile file) {
    return file.sizeBytes() - getManifestLength(file);
  }

  public static long getChunkOffset(int chunkIndex) {
    return (long) chunkIndex * CHUNK_BYTES;
  }

  public static int getChunkLength(ImageFile file, int chunkIndex) {
    return (int) Math.min(CHUNK_BYTES, getManifestOffset(file) - getChunkOffset(chunkIndex));
  }

  /** Throws {@link DamagedImageException} if the file has another size or manifest. */
  public static ImageManifest readManifest(FileChannel channel, ImageFile file) throws IOException {
    if (channel.size() != file.sizeBytes() || getManifestOffset(file) <= 0) {
      throw new DamagedImageException(
          "The file of hash=%s has sizeBytes=%d instead of %d"
              .formatted(file.hash(), channel.size(), file.sizeBytes()));
    }
    ByteBuffer bytes = ByteBuffer.allocate(getManifestLength(file));
    readFully(channel, getManifestOffset(file), bytes);
    return new ImageManifest(file, bytes.array());
  }

  /**
   * Verifies every byte of the file at {@code path}, or throws {@link DamagedImageException}.
   *
   * @param pacer receives the length of each chunk before it is read, and may block
   */
  public static void verifyFile(Path path, ImageFile file, IntConsumer pacer) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      ImageManifest manifest = readManifest(channel, file);
      ByteBuffer chunk = ByteBuffer.allocate(CHUNK_BYTES);
      for (int index = 0; index < getChunkCount(file); index++) {
        pacer.accept(getChunkLength(file, index));
        readFully(channel, getChunkOffset(index), chunk.clear().limit(getChunkLength(file, index)));
        if (!manifest.isChunkIntact(index, chunk.flip())) {
          throw new DamagedImageException(
              "chunkIndex=%d does not match the manifest of hash=%s".formatted(index, file.hash()));
        }
      }
    }
  }

  private static void readFully(FileChannel channel, long offset, ByteBuffer target)
      throws IOException {
    while (target.hasRemaining()) {
      if (channel.read(target, offset + target.position()) < 0) {
        throw new DamagedImageException("The file ends at offset=" + (offset + target.position()));
      }
    }
  }

  /** Returns whether the remaining bytes of {@code chunk}, which are not consumed, are intact. */
  public boolean isChunkIntact(int chunkIndex, ByteBuffer chunk) {
    if (chunkIndex < 0 || chunkIndex >= getChunkCount(file)) {
      return false;
    }
    MessageDigest digest = createDigest();
    digest.update(chunk.duplicate());
    int from = chunkIndex * ImageFile.HASH_BYTES;
    return Arrays.equals(
        digest.digest(), Arrays.copyOfRange(chunkHashes, from, from + ImageFile.HASH_BYTES));
  }

  static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("Every Java platform has SHA-256", e);
    }
  }
}
