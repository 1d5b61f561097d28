package io.sablewire.zonedb.write;

import java.util.UUID;

/**
 * Identifies a request that is saved at most once. Stored in its row of {@code changes}.
 *
 * @param fingerprint a checksum of the request, which tells a copy from a reuse of {@code id}
 * @param fileChecksum the CRC of a streamed body, which {@code fingerprint} does not cover;
 *     otherwise 0
 */
public record RequestId(UUID id, int fingerprint, int fileChecksum) {
  public RequestId(UUID id, int fingerprint) {
    this(id, fingerprint, 0);
  }

  public RequestId withFileChecksum(int checksum) {
    return new RequestId(id, fingerprint, checksum);
  }

  int getStoredFingerprint() {
    return fingerprint ^ fileChecksum;
  }

  /**
   * Also accepts the row of an import that an earlier release stored without the file's checksum.
   */
  public boolean matchesFingerprint(int storedFingerprint) {
    return storedFingerprint == getStoredFingerprint() || storedFingerprint == fingerprint;
  }
}
