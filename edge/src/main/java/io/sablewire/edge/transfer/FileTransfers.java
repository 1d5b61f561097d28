package io.sablewire.edge.transfer;

import io.grpc.BindableService;
import io.grpc.stub.StreamObserver;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.sablewire.core.keys.ImageFile;
import io.sablewire.edge.replica.EdgeStore;
import io.sablewire.edge.replica.ImageDirectory;
import io.sablewire.edge.rpc.Calls;
import io.sablewire.runtime.Counters;
import io.sablewire.runtime.Token;
import io.sablewire.store.StoreTransport;
import io.sablewire.store.format.FileIds;
import io.sablewire.store.proto.TransferGrpc.TransferImplBase;
import io.sablewire.store.proto.TransferRpc.CheckpointReply;
import io.sablewire.store.proto.TransferRpc.CheckpointRequest;
import io.sablewire.store.proto.TransferRpc.ExchangeReply;
import io.sablewire.store.proto.TransferRpc.ExchangeRequest;
import io.sablewire.store.proto.TransferRpc.PatchReply;
import io.sablewire.store.proto.TransferRpc.PatchRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's part in the distribution of images and checkpoints: its downloads, and its service to
 * peers.
 */
public final class FileTransfers extends TransferImplBase {
  /**
   * The resources that transfers may use.
   *
   * @param directory holds incomplete files and checkpoints, on the file system of the replica
   * @param isLagging whether uploads must slow down, because they compete with frames
   */
  public record Limits(
      Path directory, DiskReserve reserve, long uploadBytesPerSecond, BooleanSupplier isLagging) {}

  private final ImageDirectory images;
  private final WorkDirectory workDirectory;
  private final PatchCatalog catalog;
  private final ChunkServer server;
  private final ImageFetcher fetcher;
  private final CheckpointSource checkpoints;
  private final CheckpointInstaller installer;

  public FileTransfers(
      EdgeStore store,
      ImageDemand demand,
      Topology topology,
      StoreTransport transport,
      Limits limits,
      PrometheusRegistry registry)
      throws IOException {
    Counter receivedBytes =
        Counters.registerCounter(
            registry,
            "sablewire_edge_image_bytes_received_total",
            "Bytes of images and patches downloaded from peers.");
    Counter sentBytes =
        Counters.registerCounter(
            registry,
            "sablewire_edge_image_bytes_sent_total",
            "Bytes of images and patches sent to peers.");
    Counter receivedCheckpointBytes =
        Counters.registerCounter(
            registry,
            "sablewire_edge_checkpoint_bytes_received_total",
            "Bytes of checkpoints downloaded from peers.");
    Counter sentCheckpointBytes =
        Counters.registerCounter(
            registry,
            "sablewire_edge_checkpoint_bytes_sent_total",
            "Bytes of checkpoints sent to peers.");
    images = store.getImages();
    checkpoints = new CheckpointSource(limits.directory().resolve("checkpoints"), store);
    workDirectory =
        new WorkDirectory(limits.directory().resolve("image-downloads"), limits.reserve());
    catalog = new PatchCatalog(images, workDirectory);
    server =
        new ChunkServer(
            List.of(new ImagesAndPatches(images, catalog), checkpoints),
            topology,
            limits.uploadBytesPerSecond(),
            limits.isLagging(),
            (reader, length) ->
                (reader.isCheckpoint() ? sentCheckpointBytes : sentBytes).inc(length));
    installer =
        new CheckpointInstaller(
            limits.directory().resolve("download"),
            store,
            limits.reserve(),
            transport,
            server,
            checkpoints,
            topology,
            receivedCheckpointBytes::inc);
    FileExchange exchange =
        new FileExchange(
            server, topology, new PeerChannels(transport), workDirectory, receivedBytes::inc);
    fetcher = new ImageFetcher(demand, images, exchange, catalog);
  }

  /**
   * Returns a root's service for builders. Without {@code appendToken} the cluster token suffices,
   * because a file has no effect until the log names its hash.
   */
  public BindableService createUploadService(@Nullable Token appendToken) {
    UploadService service = new UploadService(images, workDirectory);
    return appendToken == null ? service : StoreTransport.requireAppendToken(service, appendToken);
  }

  /** Fetches missing images until interrupted. */
  public void runDownloads() throws InterruptedException {
    fetcher.runDownloads();
  }

  public CheckpointInstaller getCheckpointInstaller() {
    return installer;
  }

  /** Deletes the checkpoints that no peer downloads, and abandoned downloads, until interrupted. */
  public void runCheckpointExpiry() throws InterruptedException {
    while (true) {
      Thread.sleep(CheckpointSource.PEER_TIMEOUT);
      checkpoints.deleteIdleCheckpoints();
      installer.deleteAbandonedDownloads(System.nanoTime());
    }
  }

  @Override
  public void openCheckpoint(CheckpointRequest request, StreamObserver<CheckpointReply> responses) {
    Calls.sendReply(responses, () -> checkpoints.openCheckpoint(request));
  }

  /** Serves peers until interrupted. */
  public void runSender() throws InterruptedException {
    server.runSender();
  }

  @Override
  public StreamObserver<ExchangeRequest> exchange(StreamObserver<ExchangeReply> responses) {
    return server.openSession(responses);
  }

  @Override
  public void findPatch(PatchRequest request, StreamObserver<PatchReply> responses) {
    Calls.sendReply(
        responses,
        () ->
            CompletableFuture.completedFuture(
                catalog.findPatch(
                    request, server.isDownloading(FileIds.decode(request.getTarget())))));
  }

  private record ImagesAndPatches(ImageDirectory images, PatchCatalog catalog)
      implements SharedFiles {
    @Override
    public @Nullable SliceReader tryOpenFile(ImageFile file) throws IOException {
      Path path = images.findFile(file);
      SliceReader reader =
          SliceReader.tryOpenFile(path != null ? path : catalog.findPatchFile(file));
      if (reader == null && path != null) {
        // A mapping outlives its file, so the node would report an image that no peer can get.
        images.requestScrub(file);
      }
      return reader;
    }

    @Override
    public void requestScrub(ImageFile file) {
      images.requestScrub(file);
    }
  }
}
