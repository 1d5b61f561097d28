package io.sablewire.edge.replica;

import com.google.common.base.Stopwatch;
import io.sablewire.store.format.Frames;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens the replica and applies the cached frames that it lost in a crash, while the rest of the
 * node starts (journal/edge-throughput.md). The upstream then checks the last frame against its
 * log, as after any restart.
 */
public final class CachedFrameReplay {
  private static final Logger LOG = LoggerFactory.getLogger(CachedFrameReplay.class);
  private static final int PAGE_BYTES = 1 << 20;

  private final EdgeStore store;
  private final FrameCache frameCache;
  private final CountDownLatch completion = new CountDownLatch(1);

  public CachedFrameReplay(EdgeStore store, FrameCache frameCache) {
    this.store = store;
    this.frameCache = frameCache;
  }

  public void runReplay() {
    Stopwatch stopwatch = Stopwatch.createStarted();
    try {
      store.ensureOpen();
      frameCache.ensureOpen();
      LogCursor start = store.getCursor();
      byte[] lastApplied = frameCache.findFrame(start.position());
      boolean hasSameFrame =
          lastApplied != null && Frames.getChecksum(lastApplied) == start.frameChecksum();
      // A replica that was never flushed has served these frames too.
      if (hasSameFrame || start.position() == 0) {
        List<GuardedFrame> page = readNextPage();
        while (!Thread.currentThread().isInterrupted() && !page.isEmpty()) {
          store.applyFrames(page, FrameSink.DISCARD, _ -> {});
          page = readNextPage();
        }
      }
      // Nothing compares later frames with the log, which may have replaced them.
      if ((lastApplied != null && !hasSameFrame)
          || (!Thread.currentThread().isInterrupted()
              && frameCache.hasFrameAfter(store.getCursor().position()))) {
        frameCache.deleteFrames();
        frameCache.ensureOpen();
      }
      LOG.info(
          "Opened the replica at position={} and applied cached frames up to position={} in {}",
          start.position(),
          store.getCursor().position(),
          stopwatch);
    } catch (ReplicaException e) {
      // The replication thread opens both again, and recovers if the failure recurs.
      LOG.warn("Cannot apply the cached frames: {}", e.getMessage());
      store.close();
      frameCache.close();
    }
    completion.countDown();
  }

  /** No other thread may open or write the replica before this returns. */
  public void awaitCompletion() throws InterruptedException {
    completion.await();
  }

  private List<GuardedFrame> readNextPage() {
    List<GuardedFrame> page = new ArrayList<>();
    for (long byteCount = 0; byteCount < PAGE_BYTES; byteCount += page.getLast().bytes().length) {
      GuardedFrame frame =
          frameCache.findGuardedFrame(store.getCursor().position() + page.size() + 1);
      if (frame == null) {
        break;
      }
      page.add(frame);
    }
    return page;
  }
}
