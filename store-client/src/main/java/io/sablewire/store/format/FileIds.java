package io.sablewire.store.format;

import io.sablewire.core.keys.ImageFile;
import io.sablewire.store.proto.TransferRpc.FileId;

/** Converts between {@link ImageFile} and its message. */
public final class FileIds {
  private static final long MAX_SIZE_BYTES = 1L << 40;

  private FileIds() {}

  public static FileId encode(ImageFile file) {
    return FileId.newBuilder()
        .setHash(StoreCodec.encodeBytes(file.hash()))
        .setSizeBytes(file.sizeBytes())
        .build();
  }

  /** Throws a {@link FormatException} if no file can have {@code id}. */
  public static ImageFile decode(FileId id) {
    if (id.getHash().size() != ImageFile.HASH_BYTES
        || id.getSizeBytes() <= ImageFile.HASH_BYTES
        || id.getSizeBytes() > MAX_SIZE_BYTES) {
      throw new FormatException(
          "A file id has hashLength=%d and sizeBytes=%d"
              .formatted(id.getHash().size(), id.getSizeBytes()));
    }
    return new ImageFile(StoreCodec.decodeBytes(id.getHash()), id.getSizeBytes());
  }
}
