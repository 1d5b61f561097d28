package io.sablewire.edge.replication;

import com.google.common.net.HostAndPort;
import io.sablewire.edge.replica.LogCursor;
import io.sablewire.edge.replica.PriorityBatches;
import io.sablewire.runtime.Timeouts;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Where a node gets the edge log from: Kafka for a root, a parent for any other node. */
public interface Upstream extends AutoCloseable {
  /** The longest time that {@link #poll} waits for frames. */
  Duration POLL_TIMEOUT = Timeouts.scaleMillis(100);

  /**
   * The outcome of a poll.
   *
   * @param frames the intact frames that follow the cursor; possibly none
   * @param priorityBatches batches to apply before {@code frames}, in the order of their positions
   * @param checkpointSource a node to bootstrap from, because the next frame is not retained
   */
  record Poll(
      List<byte[]> frames,
      List<PriorityBatches> priorityBatches,
      @Nullable CheckpointPeer checkpointSource) {
    static final Poll EMPTY = new Poll(List.of(), null);

    Poll(List<byte[]> frames, @Nullable CheckpointPeer checkpointSource) {
      this(frames, List.of(), checkpointSource);
    }
  }

  /** Returns what follows {@code cursor}. Only the replication thread calls it. */
  Poll poll(LogCursor cursor) throws InterruptedException;

  /** Appends a barrier to the edge log and returns its position. Thread-safe. */
  CompletableFuture<Long> appendBarrier();

  /** Returns the known store addresses of roots. Thread-safe. */
  List<HostAndPort> listRootAddresses();

  @Override
  void close();
}
