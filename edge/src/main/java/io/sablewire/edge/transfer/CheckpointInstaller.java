package io.sablewire.edge.transfer;

import com.google.common.base.Stopwatch;
import com.google.common.net.HostAndPort;
import io.grpc.ManagedChannel;
import io.sablewire.core.keys.ImageFile;
import io.sablewire.edge.replica.Directories;
import io.sablewire.edge.replica.EdgeStore;
import io.sablewire.edge.replica.ReplicaException;
import io.sablewire.store.StoreTransport;
import io.sablewire.store.format.FileIds;
import io.sablewire.store.format.FormatException;
import io.sablewire.store.proto.TransferRpc.CheckpointReply;
import io.sablewire.store.proto.TransferRpc.CheckpointRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Downloads a peer's checkpoint and installs it as the replica.
 *
 * <p>Table files are immutable, so they are kept by source until the node serves again. An
 * interrupted download, or one that the log has outrun, then fetches only what is missing.
 */
public final class CheckpointInstaller {
  private static final Logger LOG = LoggerFactory.getLogger(CheckpointInstaller.class);

  /** A serving node that has not asked for a checkpoint for this long has caught up without it. */
  static final Duration ABANDON_TIMEOUT = Duration.ofMinutes(5);

  private final Path directory;
  private final EdgeStore store;
  private final DiskReserve reserve;
  private final StoreTransport transport;
  private final ChunkServer server;
  private final CheckpointSource checkpoints;
  private final Topology topology;
  private final IntConsumer receivedBytesListener;
  private final Lock directoryLock = new ReentrantLock();
  private volatile long attemptEndNanos = System.nanoTime();

  CheckpointInstaller(
      Path directory,
      EdgeStore store,
      DiskReserve reserve,
      StoreTransport transport,
      ChunkServer server,
      CheckpointSource checkpoints,
      Topology topology,
      IntConsumer receivedBytesListener) {
    this.directory = directory;
    this.store = store;
    this.reserve = reserve;
    this.transport = transport;
    this.server = server;
    this.checkpoints = checkpoints;
    this.topology = topology;
    this.receivedBytesListener = receivedBytesListener;
  }

  /** Returns whether a checkpoint was installed. The old replica answers until the last step. */
  public boolean tryInstallCheckpoint(CheckpointPeer proposedSource) throws InterruptedException {
    CheckpointPeer source = proposedSource;
    directoryLock.lockInterruptibly();
    try {
      source = selectSource(proposedSource);
      installCheckpoint(source);
      return true;
    } catch (DiskReserve.DiskFullException e) {
      LOG.error("Cannot download a checkpoint: {}", e.getMessage());
      deleteDownloads();
    } catch (IOException | ExecutionException | FormatException | IllegalArgumentException e) {
      LOG.warn("Cannot download a checkpoint from address={}: {}", source.address(), e.toString());
    } catch (ReplicaException e) {
      LOG.warn(
          "Cannot install the checkpoint from address={}: {}", source.address(), e.getMessage());
      deleteDownloads();
    } finally {
      attemptEndNanos = System.nanoTime();
      directoryLock.unlock();
    }
    return false;
  }

  public void deleteDownloads() {
    directoryLock.lock();
    try {
      Directories.deleteDirectory(directory);
    } finally {
      directoryLock.unlock();
    }
  }

  void deleteAbandonedDownloads(long nowNanos) {
    if (store.isReady()
        && nowNanos - attemptEndNanos > ABANDON_TIMEOUT.toNanos()
        && directoryLock.tryLock()) {
      try {
        deleteDownloads();
      } catch (ReplicaException e) {
        LOG.warn("{}", e.getMessage());
      } finally {
        directoryLock.unlock();
      }
    }
  }

  private Path getSourceFile() {
    return directory.resolve("source-address");
  }

  /** The previous source is tried once more, because its files are partly here. */
  private CheckpointPeer selectSource(CheckpointPeer proposedSource) throws IOException {
    if (!Files.exists(getSourceFile())) {
      return proposedSource;
    }
    String previous = Files.readString(getSourceFile());
    Files.delete(getSourceFile());
    HostAndPort address = HostAndPort.fromString(previous);
    // A full disk or a power loss can truncate the file.
    return address.hasPort()
        ? new CheckpointPeer(address, proposedSource.linkDelayMicros())
        : proposedSource;
  }

  private void installCheckpoint(CheckpointPeer source)
      throws IOException, InterruptedException, ExecutionException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    ManagedChannel channel = transport.openChannel(source.address());
    try (PeerChannels peerChannels = new PeerChannels(transport);
        CheckpointSubscription subscription =
            new CheckpointSubscription(
                source,
                channel,
                CheckpointRequest.newBuilder()
                    .setMinPosition(store.getCursor().position() + 1)
                    .setLogId(store.getLogId())
                    .setAddress(topology.getAddress().toString())
                    .setLinkDelayMicros(source.linkDelayMicros())
                    .build())) {
      CheckpointReply checkpoint = subscription.awaitCheckpoint();
      ImageFile id = FileIds.decode(checkpoint.getId());
      LOG.info(
          "Downloading a checkpoint from address={}: bytes={} waited={}",
          source.address(),
          id.sizeBytes(),
          stopwatch.elapsed());
      CheckpointFiles files = prepareFiles(checkpoint, id);
      // The reserve is the replica's, so a node that answers nothing may use it for a new one.
      DiskReserve limit = store.canAnswer() ? reserve : _ -> {};
      limit.checkSpace(files.estimateMissingBytes());
      Files.writeString(getSourceFile(), source.address().toString());
      PartialFile partial = new PartialFile(id, files, limit);
      try (var _ = server.offerFile(partial)) {
        new Download(partial, subscription, peerChannels, receivedBytesListener)
            .fetchPieces(() -> false);
        LOG.info("Downloaded the checkpoint after duration={}", stopwatch.elapsed());
        Path assembly = directory.resolve("assembly");
        Directories.deleteDirectory(assembly);
        files.copyFiles(assembly);
        checkpoints.addDownload(id, files);
        store.installCheckpoint(assembly);
      }
      LOG.info(
          "Installed a checkpoint from address={}: position={} duration={}",
          source.address(),
          checkpoint.getPosition(),
          stopwatch.elapsed());
    } finally {
      channel.shutdownNow();
    }
  }

  private CheckpointFiles prepareFiles(CheckpointReply checkpoint, ImageFile id)
      throws IOException {
    // The replica may share these table files, so those of another source must not overwrite them.
    Path tables =
        directory.resolve(CheckpointFiles.checkName("tables-" + checkpoint.getSourceId()));
    CheckpointFiles files = new CheckpointFiles(tables, checkpoint.getFilesList());
    if (files.getSizeBytes() != id.sizeBytes()) {
      throw new IOException("The checkpoint's files do not have sizeBytes=" + id.sizeBytes());
    }
    if (!Files.exists(tables)) {
      deleteDownloads();
    }
    Files.createDirectories(tables);
    files.prepareDownload();
    return files;
  }
}
