package io.sablewire.edge.transfer;

import io.grpc.BindableService;
import io.grpc.stub.StreamObserver;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.sablewire.core.keys.ImageFile;
import io.sablewire.edge.replica.ImageDirectory;
import io.sablewire.edge.rpc.Calls;
import io.sablewire.runtime.Counters;
import io.sablewire.runtime.Token;
import io.sablewire.store.StoreTransport;
import io.sablewire.store.format.FileIds;
import io.sablewire.store.proto.TransferGrpc.TransferImplBase;
import io.sablewire.store.proto.TransferRpc.ExchangeReply;
import io.sablewire.store.proto.TransferRpc.ExchangeRequest;
import io.sablewire.store.proto.TransferRpc.PatchReply;
import io.sablewire.store.proto.TransferRpc.PatchRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A node's part in the distribution of images: its downloads, and its service to peers. */
public final class ImageTransfers extends TransferImplBase {
  /**
   * The resources that transfers may use.
   *
   * @param workDirectory holds incomplete files, on the file system of the images
   * @param isLagging whether uploads must slow down, because they compete with frames
   */
  public record Limits(
      Path workDirectory,
      DiskReserve reserve,
      long uploadBytesPerSecond,
      BooleanSupplier isLagging) {}

  private final ImageDirectory images;
  private final WorkDirectory workDirectory;
  private final PatchCatalog catalog;
  private final ChunkServer server;
  private final ImageFetcher fetcher;

  public ImageTransfers(
      ImageDirectory images,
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
    this.images = images;
    workDirectory = new WorkDirectory(limits.workDirectory(), limits.reserve());
    catalog = new PatchCatalog(images, workDirectory);
    server =
        new ChunkServer(
            new ImagesAndPatches(images, catalog),
            topology,
            limits.uploadBytesPerSecond(),
            limits.isLagging(),
            sentBytes::inc);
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
                    request,
                    server.partialFiles.containsKey(FileIds.decode(request.getTarget())))));
  }

  private record ImagesAndPatches(ImageDirectory images, PatchCatalog catalog)
      implements SharedFiles {
    @Override
    public @Nullable Path findFile(ImageFile file) {
      Path path = images.findFile(file);
      return path != null ? path : catalog.findPatchFile(file);
    }

    @Override
    public void requestScrub(ImageFile file) {
      images.requestScrub(file);
    }
  }
}
