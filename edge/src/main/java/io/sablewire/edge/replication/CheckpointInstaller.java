package io.sablewire.edge.replication;

import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.common.net.HostAndPort;
import io.grpc.ManagedChannel;
import io.grpc.StatusException;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.BlockingClientCall;
import io.sablewire.edge.replica.Directories;
import io.sablewire.edge.replica.EdgeStore;
import io.sablewire.edge.replica.ReplicaException;
import io.sablewire.store.StoreTransport;
import io.sablewire.store.proto.ReplicationGrpc;
import io.sablewire.store.proto.ReplicationRpc.CheckpointManifest;
import io.sablewire.store.proto.ReplicationRpc.CheckpointRequest;
import io.sablewire.store.proto.ReplicationRpc.FileChunk;
import io.sablewire.store.proto.ReplicationRpc.FileRequest;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.regex.Pattern;
import java.util.stream.Stream;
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
  private static final Pattern FILE_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9.-]{0,63}");
  private static final Duration MANIFEST_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration CHUNK_TIMEOUT = Duration.ofSeconds(15);
  private static final int PARALLEL_FILES = 4;

  private final Path directory;
  private final EdgeStore store;
  private final StoreTransport transport;

  public CheckpointInstaller(Path directory, EdgeStore store, StoreTransport transport) {
    this.directory = directory;
    this.store = store;
    this.transport = transport;
  }

  static boolean isValidFileName(String name) {
    return FILE_NAME.matcher(name).matches();
  }

  /** Returns whether a checkpoint was installed. The old replica answers until the last step. */
  boolean tryInstallCheckpoint(CheckpointPeer proposedSource) throws InterruptedException {
    Path sourceFile = directory.resolve("source-address");
    Path assembly = directory.resolve("assembly");
    CheckpointPeer source = proposedSource;
    try {
      // The previous source is tried once more, because its files are partly here.
      if (Files.exists(sourceFile)) {
        String previous = Files.readString(sourceFile);
        Files.delete(sourceFile);
        HostAndPort address = HostAndPort.fromString(previous);
        // A full disk or a power loss can truncate the file.
        if (address.hasPort()) {
          source = CheckpointPeer.withoutUploadLimit(address);
        }
      }
      long startNanos = System.nanoTime();
      CheckpointManifest manifest = downloadCheckpoint(source, sourceFile, assembly);
      store.installCheckpoint(assembly);
      LOG.info(
          "Installed a checkpoint from address={}: position={} bytes={} duration={}",
          source.address(),
          manifest.getPosition(),
          CheckpointSource.computeSizeBytes(manifest),
          Duration.ofNanos(System.nanoTime() - startNanos));
      return true;
    } catch (IOException
        | ExecutionException
        | StatusRuntimeException
        | IllegalArgumentException e) {
      LOG.warn("Cannot download a checkpoint from address={}: {}", source.address(), e.toString());
    } catch (ReplicaException e) {
      LOG.warn(
          "Cannot install the checkpoint from address={}: {}", source.address(), e.getMessage());
      deleteDownloads();
    }
    return false;
  }

  void deleteDownloads() {
    Directories.deleteDirectory(directory);
  }

  private CheckpointManifest downloadCheckpoint(
      CheckpointPeer source, Path sourceFile, Path assembly)
      throws IOException, InterruptedException, ExecutionException {
    // The kernel's send buffer limits each connection to a few MiB per round trip.
    List<ManagedChannel> channels =
        Stream.generate(() -> transport.openBulkChannel(source.address()))
            .limit(PARALLEL_FILES)
            .toList();
    BlockingQueue<ManagedChannel> idleChannels =
        new ArrayBlockingQueue<>(PARALLEL_FILES, false, channels);
    ExecutorService workers = Executors.newFixedThreadPool(PARALLEL_FILES);
    try {
      CheckpointManifest manifest =
          ReplicationGrpc.newFutureStub(channels.getFirst())
              .withDeadlineAfter(MANIFEST_TIMEOUT)
              .openCheckpoint(
                  CheckpointRequest.newBuilder()
                      .setMinPosition(store.getCursor().position() + 1)
                      .setLogId(store.getLogId())
                      .setMaxUploadCount(source.maxUploadCount())
                      .build())
              .get();
      LOG.info("Downloading a checkpoint from address={}", source.address());
      Path tables = resolveFile(directory, "tables-" + manifest.getSourceId());
      if (!Files.exists(tables)) {
        deleteDownloads();
      }
      Files.createDirectories(tables);
      Directories.deleteDirectory(assembly);
      Files.createDirectories(assembly);
      deleteObsoleteTables(tables, manifest);
      Files.writeString(sourceFile, source.address().toString());
      List<Future<Path>> downloads = new ArrayList<>();
      for (CheckpointManifest.File file : manifest.getFilesList()) {
        downloads.add(
            workers.submit(
                () -> {
                  Path target = resolveFile(assembly, file.getName());
                  ManagedChannel channel = idleChannels.remove();
                  try {
                    if (!file.getName().endsWith(".sst")) {
                      return downloadFile(channel, manifest, file, target);
                    }
                    return Files.createLink(
                        target,
                        downloadFile(channel, manifest, file, tables.resolve(file.getName())));
                  } finally {
                    idleChannels.add(channel);
                  }
                }));
      }
      for (Future<Path> download : downloads) {
        download.get();
      }
      return manifest;
    } finally {
      channels.forEach(ManagedChannel::shutdownNow);
      workers.shutdownNow();
      workers.close();
    }
  }

  /** Deletes the files of earlier attempts that the source has compacted since. */
  private static void deleteObsoleteTables(Path tables, CheckpointManifest manifest)
      throws IOException {
    Set<String> names =
        Set.copyOf(Lists.transform(manifest.getFilesList(), CheckpointManifest.File::getName));
    for (Path file : MoreFiles.listFiles(tables)) {
      if (!names.contains(file.getFileName().toString())) {
        Files.delete(file);
      }
    }
  }

  private static Path resolveFile(Path parent, String name) throws IOException {
    if (!isValidFileName(name)) {
      throw new IOException("The manifest has an invalid name=" + name);
    }
    return parent.resolve(name);
  }

  /** Appends what {@code target} lacks, and returns it. */
  private static Path downloadFile(
      ManagedChannel channel,
      CheckpointManifest manifest,
      CheckpointManifest.File file,
      Path target)
      throws IOException, InterruptedException, StatusException, TimeoutException {
    try (FileChannel output =
        FileChannel.open(target, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
      if (output.size() < file.getSizeBytes()) {
        BlockingClientCall<?, FileChunk> call =
            ReplicationGrpc.newBlockingV2Stub(channel)
                .readCheckpointFile(
                    FileRequest.newBuilder()
                        .setCheckpointId(manifest.getCheckpointId())
                        .setUploadId(manifest.getUploadId())
                        .setName(file.getName())
                        .setOffset(output.size())
                        .build());
        OutputStream stream = Channels.newOutputStream(output);
        FileChunk chunk;
        while ((chunk = call.read(CHUNK_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)) != null) {
          if (CheckpointSource.computeChecksum(chunk.getData()) != chunk.getChecksum()) {
            throw new IOException(
                "Wrong checksum in file=%s at offset=%d".formatted(target, output.size()));
          }
          chunk.getData().writeTo(stream);
        }
      }
      if (output.size() != file.getSizeBytes()) {
        Files.delete(target);
        throw new IOException(
            "file=%s does not have sizeBytes=%d".formatted(target, file.getSizeBytes()));
      }
      output.force(true);
    }
    return target;
  }
}
