package io.sablewire.core.keys;

import io.sablewire.core.model.Bytes;

/**
 * Identifies the content of an image: an immutable sorted file with a zone's names below the apex.
 * It holds no zone id, so several zones can share one file.
 *
 * @param hash the 32 bytes that name the file and from which each of its bytes can be verified
 */
public record ImageFile(Bytes hash, long sizeBytes) {
  public static final int HASH_BYTES = 32;
}
