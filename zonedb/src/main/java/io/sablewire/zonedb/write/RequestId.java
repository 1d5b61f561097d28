package io.sablewire.zonedb.write;

import java.util.UUID;

/**
 * Identifies a request that is saved at most once. Stored in its row of {@code changes}.
 *
 * @param fingerprint a checksum of the request, which tells a copy from a reuse of {@code id}
 */
public record RequestId(UUID id, int fingerprint) {}
