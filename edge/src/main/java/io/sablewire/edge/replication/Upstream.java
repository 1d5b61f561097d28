package io.sablewire.edge.replication;

import com.google.common.net.HostAndPort;
import io.sablewire.edge.replica.GuardedFrame;
import io.sablewire.edge.replica.LogCursor;
import io.sablewire.edge.transfer.CheckpointPeer;
import io.sablewire.runtime.Timeouts;
import io.sablewire.store.format.Frames;
import io.sablewire.store.proto.StoreRpc.Site;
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
   * @param checkpointSource a node to bootstrap from, because the next frame is not retained
   * @param restart the beginning of a new log, which replaces the replica
   */
  record Poll(
      List<GuardedFrame> frames,
      @Nullable CheckpointPeer checkpointSource,
      @Nullable Restart restart) {
    static final Poll EMPTY = new Poll(List.of(), null);

    /** Creates the outcome for frames from the log itself, which have no verdicts. */
    public Poll(List<byte[]> frames, @Nullable CheckpointPeer checkpointSource) {
      this(GuardedFrame.listWithoutVerdicts(frames), checkpointSource, null);
    }

    /** Returns the outcome for a restart frame of {@code logId} that ends at {@code position}. */
    static Poll createRestart(long logId, long position) {
      LogCursor cursor =
          new LogCursor(position, Frames.getChecksum(Frames.encodePaddingFrame(logId)));
      return new Poll(List.of(), null, new Restart(logId, cursor));
    }
  }

  /** The log {@code logId} begins at {@code cursor}. */
  record Restart(long logId, LogCursor cursor) {}

  /** Returns what follows {@code cursor}. Only the replication thread calls it. */
  Poll poll(LogCursor cursor) throws InterruptedException;

  /** Appends a barrier to the edge log and returns its position. Thread-safe. */
  CompletableFuture<Long> appendBarrier();

  /**
   * Returns whether this node has looked for newer data and found that no reachable node has any.
   * Only the replication thread calls it.
   */
  default boolean hasCaughtUpWithPeers() {
    return false;
  }

  /** Tells a relay of a node that has probed it. Thread-safe. */
  default void rememberPeer(String address) {}

  /** Returns the known store addresses of roots. Thread-safe. */
  List<HostAndPort> listRootAddresses();

  /** Returns the parent, on an orphan some other relays, or on a root all roots. Thread-safe. */
  default List<HostAndPort> listSourceAddresses() {
    return listRootAddresses();
  }

  /** Returns the sites that other roots report to this one; none on a relay. Thread-safe. */
  default List<Site> listPeerSites() {
    return List.of();
  }

  @Override
  void close();
}
