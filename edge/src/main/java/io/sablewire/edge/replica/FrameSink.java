package io.sablewire.edge.replica;

import java.util.List;

/** Receives frames once they are guarded, before they are written to the replica. */
public interface FrameSink {
  FrameSink DISCARD = (_, _) -> {};

  /** {@code frames} follow {@code position}. After a failed write they are passed again. */
  void appendFrames(long position, List<GuardedFrame> frames);
}
