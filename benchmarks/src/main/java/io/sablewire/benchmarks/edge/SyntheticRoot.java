package io.sablewire.benchmarks.edge;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.Server;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.sablewire.edge.bound.ServedBound;
import io.sablewire.edge.replica.EdgeStore;
import io.sablewire.edge.replica.FrameCache;
import io.sablewire.edge.replica.LogCursor;
import io.sablewire.edge.replica.RocksSettings;
import io.sablewire.edge.replication.CpuMeter;
import io.sablewire.edge.replication.EdgeMetrics;
import io.sablewire.edge.replication.NodeStatus;
import io.sablewire.edge.replication.ReplicationService;
import io.sablewire.edge.replication.Replicator;
import io.sablewire.edge.replication.ReportedHeads;
import io.sablewire.edge.replication.StartupGate;
import io.sablewire.edge.replication.Subtree;
import io.sablewire.edge.replication.TreeTopology;
import io.sablewire.edge.replication.Upstream;
import io.sablewire.edge.transfer.CheckpointInstaller;
import io.sablewire.edge.transfer.DiskReserve;
import io.sablewire.edge.transfer.FileTransfers;
import io.sablewire.edge.transfer.ReplicaDemand;
import io.sablewire.runtime.Node;
import io.sablewire.runtime.Token;
import io.sablewire.store.StoreTransport;
import io.sablewire.store.format.Frames;
import io.sablewire.store.proto.StoreRpc.Report;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** A root in this process, whose edge log is a queue in memory. */
final class SyntheticRoot implements Upstream {
  private static final int MAX_POLL_FRAMES = 256;

  private final BlockingQueue<byte[]> queue = new LinkedBlockingQueue<>();
  private final HostAndPort address;
  private final EdgeStore store;
  private final FrameCache frames;
  private final Server server;
  private final List<Thread> threads = new ArrayList<>();
  // The fields below are guarded by this.
  private final NavigableMap<Long, Long> unconfirmedNanosByPosition = new TreeMap<>();
  private final List<Double> confirmationMillis = new ArrayList<>();
  private long endPosition;

  SyntheticRoot(Path directory, HostAndPort address, Token token) throws IOException {
    this.address = address;
    RocksSettings settings = new RocksSettings(1L << 30, 1L << 30, true);
    store = new EdgeStore(directory.resolve("replica"), settings);
    store.ensureOpen();
    endPosition = store.getCursor().position();
    frames = new FrameCache(directory.resolve("frames"), settings);
    EdgeMetrics metrics = new EdgeMetrics(new PrometheusRegistry());
    NodeStatus status =
        new NodeStatus("root", address, true, store, new CpuMeter(() -> 0), metrics);
    Subtree subtree = new Subtree(status, 16, metrics);
    subtree.addWatcher(this::recordReport).requestPosition(Long.MAX_VALUE);
    ReportedHeads heads = new ReportedHeads(status, frames);
    StoreTransport transport = new StoreTransport(token, null);
    server =
        transport.startServer(
            address,
            Optional.empty(),
            List.of(new ReplicationService(status, subtree, heads, frames, this)));
    CheckpointInstaller installer =
        new FileTransfers(
                store,
                new ReplicaDemand(store),
                new TreeTopology(status, subtree, this),
                transport,
                new FileTransfers.Limits(directory, DiskReserve.create(directory), 1, () -> false),
                new PrometheusRegistry())
            .getCheckpointInstaller();
    StartupGate gate = new StartupGate(ServedBound.createUnstored(), frames, directory);
    startThread("heartbeat", subtree::runHeartbeats);
    startThread(
        "replication",
        new Replicator(this, status, frames, subtree, heads, installer, gate, metrics)
            ::runReplication);
  }

  private void startThread(String name, Node.Task task) {
    Runnable body =
        () -> {
          try {
            task.run();
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          } catch (Exception e) {
            throw new IllegalStateException("The root's thread=" + name + " has failed", e);
          }
        };
    threads.add(Thread.ofPlatform().name(name).daemon().start(body));
  }

  /** Returns the position of {@code frame}. */
  synchronized long appendFrame(byte[] frame) {
    queue.add(frame);
    unconfirmedNanosByPosition.put(++endPosition, System.nanoTime());
    return endPosition;
  }

  private synchronized void recordReport(Report report) {
    if (report.getServingCount() > 1) {
      confirmFrames(report.getSubtreePosition());
    }
  }

  private void confirmFrames(long position) {
    var confirmed = unconfirmedNanosByPosition.headMap(position, true);
    confirmed.values().forEach(nanos -> confirmationMillis.add((System.nanoTime() - nanos) / 1e6));
    confirmed.clear();
  }

  /**
   * Returns, for each frame since the last call, the time until the relay reported it as applied,
   * or until now. Unlike a query, this also works while the relay drops queries.
   */
  synchronized List<Double> takeConfirmationMillis() {
    confirmFrames(endPosition);
    List<Double> result = List.copyOf(confirmationMillis);
    confirmationMillis.clear();
    return result;
  }

  @Override
  public Poll poll(LogCursor cursor) throws InterruptedException {
    List<byte[]> polled = new ArrayList<>();
    byte[] first = queue.poll(POLL_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
    if (first != null) {
      polled.add(first);
      queue.drainTo(polled, MAX_POLL_FRAMES);
    }
    return new Poll(polled, null);
  }

  @Override
  public CompletableFuture<Long> appendBarrier() {
    return CompletableFuture.completedFuture(appendFrame(Frames.encodeFrame(new byte[0])));
  }

  @Override
  public List<HostAndPort> listRootAddresses() {
    return List.of(address);
  }

  @Override
  public void close() {
    server.shutdownNow();
    threads.forEach(Thread::interrupt);
    threads.forEach(Uninterruptibles::joinUninterruptibly);
    store.close();
    frames.close();
  }
}
