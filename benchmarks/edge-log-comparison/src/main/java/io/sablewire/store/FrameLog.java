package io.sablewire.store;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One builder's connection to a replicated log. */
interface FrameLog {
  /** Sends one request, and returns each frame's index in {@link ArrivalTimes}. */
  List<CompletableFuture<Long>> appendFrames(List<byte[]> frames);
}
