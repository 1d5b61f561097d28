package io.sablewire.core.build;

/** A batch exceeds {@link BuildLimits#maxBatchBytes}. */
final class BatchLimitException extends RuntimeException {
  BatchLimitException(long sizeBytes, long maxBytes) {
    super(
        "The batch has up to sizeBytes=%d, above maxBatchBytes=%d".formatted(sizeBytes, maxBytes));
  }
}
