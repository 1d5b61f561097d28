package io.sablewire.edge.transfer;

import com.google.common.base.Stopwatch;
import com.google.common.net.HostAndPort;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.sablewire.core.keys.ImageFile;
import io.sablewire.edge.replica.ImageDirectory;
import io.sablewire.runtime.Timeouts;
import io.sablewire.store.format.FileIds;
import io.sablewire.store.image.ImagePatch;
import io.sablewire.store.image.ImageReader;
import io.sablewire.store.proto.TransferGrpc;
import io.sablewire.store.proto.TransferRpc.PatchReply;
import io.sablewire.store.proto.TransferRpc.PatchRequest;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Builds an image from the zone's previous one and a downloaded patch. Thread-safe. */
record PatchFetcher(ImageDirectory images, PatchCatalog catalog, FileExchange exchange) {
  private static final Logger LOG = LoggerFactory.getLogger(PatchFetcher.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration CALL_TIMEOUT = Timeouts.scaleMillis(2000);

  /** A node waits this long for a patch, plus the time to compare the images at a low rate. */
  private static final Duration MIN_PATCH_TIMEOUT = Timeouts.scaleMillis(5000);

  private static final long MIN_COMPARED_BYTES_PER_SECOND = 20 << 20;

  /** Returns false if the whole {@code target} must be downloaded instead. */
  boolean tryInstallImage(ImageFile base, ImageFile target, BooleanSupplier isCancelled)
      throws InterruptedException {
    PatchRequest request =
        PatchRequest.newBuilder()
            .setBase(FileIds.encode(base))
            .setTarget(FileIds.encode(target))
            .build();
    PatchReply reply = catalog.findRecordedReply(request);
    if (reply == null) {
      reply = awaitReply(request, isCancelled);
      catalog.recordReply(request, reply);
    }
    if (!reply.hasPatch() || reply.getPatch().getSizeBytes() >= target.sizeBytes()) {
      return false;
    }
    try {
      ImageFile patch = FileIds.decode(reply.getPatch());
      applyPatch(base, patch, fetchPatch(patch, target, isCancelled), target);
      return true;
    } catch (IOException | RuntimeException e) {
      // The patch comes from a peer, so decoding it may fail in any way.
      LOG.warn("Cannot patch the image hash={}; downloading it: {}", target.hash(), e.toString());
      catalog.recordReply(request, PatchCatalog.NO_PATCH);
      return false;
    }
  }

  private PatchReply awaitReply(PatchRequest request, BooleanSupplier isCancelled)
      throws InterruptedException {
    Duration timeout =
        MIN_PATCH_TIMEOUT.plusSeconds(
            request.getTarget().getSizeBytes() / MIN_COMPARED_BYTES_PER_SECOND);
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (!isCancelled.getAsBoolean() && stopwatch.elapsed().compareTo(timeout) < 0) {
      for (HostAndPort address : exchange.topology().listUpstreamAddresses()) {
        PatchReply reply = requestPatch(address, request);
        if (!reply.getIsPending()) {
          return reply;
        }
      }
      Thread.sleep(POLL_INTERVAL);
    }
    return PatchCatalog.NO_PATCH;
  }

  private PatchReply requestPatch(HostAndPort address, PatchRequest request) {
    try {
      return TransferGrpc.newBlockingStub(exchange.channels().getChannel(address))
          .withDeadlineAfter(CALL_TIMEOUT)
          .findPatch(request);
    } catch (StatusRuntimeException e) {
      exchange.channels().discardChannel(address);
      return e.getStatus().getCode() == Status.Code.UNIMPLEMENTED
          ? PatchCatalog.NO_PATCH
          : PatchCatalog.PENDING;
    }
  }

  private Path fetchPatch(ImageFile patch, ImageFile target, BooleanSupplier isCancelled)
      throws IOException, InterruptedException {
    Path path = exchange.workDirectory().createTemporaryPath();
    try {
      exchange.downloadFile(
          patch,
          path,
          isCancelled,
          fraction -> images.recordProgress(target, fraction / 2),
          _ -> catalog.addPatchFile(patch, path));
      return path;
    } catch (IOException e) {
      WorkDirectory.deleteFile(path);
      throw e;
    }
  }

  private void applyPatch(ImageFile base, ImageFile patch, Path patchPath, ImageFile target)
      throws IOException {
    Path basePath = images.findFile(base);
    if (basePath == null) {
      throw new IOException("The previous image hash=%s was deleted".formatted(base.hash()));
    }
    exchange.workDirectory().reserve.checkSpace(target.sizeBytes());
    Path path = exchange.workDirectory().createTemporaryPath();
    try (ImageReader baseReader = new ImageReader(basePath, base);
        ImageReader patchReader = new ImageReader(patchPath, patch);
        BulkFile output = exchange.workDirectory().openFile(path)) {
      // The patch's download was the first half of the progress.
      OutputStream stream =
          output.openStream(
              length -> images.recordProgress(target, 0.5 + 0.5 * length / target.sizeBytes()));
      ImageFile result = ImagePatch.applyPatch(baseReader, patchReader, stream);
      if (!result.equals(target)) {
        throw new IOException("The patched image has hash=" + result.hash());
      }
      output.syncFile();
      images.installFile(path, target);
    } finally {
      WorkDirectory.deleteFile(path);
    }
  }
}
