package io.sablewire.changelog;

import java.util.List;

/**
 * The builders' progress through the change log, by partition.
 *
 * @param committed each event below this offset is applied or covered by durable follow-up work
 * @param end the offset of the next event
 */
public record LogOffsets(List<Long> committed, List<Long> end) {
  /** Reads the current offsets. */
  @FunctionalInterface
  public interface Reader {
    /** Throws an unchecked exception if the log is unavailable. */
    LogOffsets readOffsets() throws InterruptedException;
  }
}
