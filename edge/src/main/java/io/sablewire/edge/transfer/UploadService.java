package io.sablewire.edge.transfer;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.sablewire.core.keys.ImageFile;
import io.sablewire.core.model.Bytes;
import io.sablewire.edge.replica.ImageDirectory;
import io.sablewire.store.format.FileIds;
import io.sablewire.store.format.FormatException;
import io.sablewire.store.image.DamagedImageException;
import io.sablewire.store.image.ImageManifest;
import io.sablewire.store.proto.ImageUploadsGrpc.ImageUploadsImplBase;
import io.sablewire.store.proto.TransferRpc.UploadReply;
import io.sablewire.store.proto.TransferRpc.UploadRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Receives image files from builders, each on a thread of its own. Only roots have it. */
final class UploadService extends ImageUploadsImplBase {
  private static final Logger LOG = LoggerFactory.getLogger(UploadService.class);
  private static final int MAX_UPLOADS = 64;
  private static final int MAX_QUEUED_REQUESTS = 8;

  /** A builder sends nothing while it waits for its database. */
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);

  private final ImageDirectory images;
  private final WorkDirectory workDirectory;
  private final Semaphore uploads = new Semaphore(MAX_UPLOADS);

  UploadService(ImageDirectory images, WorkDirectory workDirectory) {
    this.images = images;
    this.workDirectory = workDirectory;
  }

  @Override
  public StreamObserver<UploadRequest> upload(StreamObserver<UploadReply> responses) {
    Upload upload = new Upload((ServerCallStreamObserver<UploadReply>) responses);
    if (uploads.tryAcquire()) {
      Thread.ofPlatform().name("image-upload").daemon().start(upload::runUpload);
    } else {
      responses.onError(
          Status.UNAVAILABLE
              .withDescription("maxUploads=" + MAX_UPLOADS + " reached")
              .asException());
    }
    return upload;
  }

  private final class Upload implements StreamObserver<UploadRequest> {
    private final ServerCallStreamObserver<UploadReply> responses;
    // Flow control bounds it. An empty request is the end of the stream.
    private final BlockingQueue<UploadRequest> requests = new LinkedBlockingQueue<>();

    Upload(ServerCallStreamObserver<UploadReply> responses) {
      this.responses = responses;
      responses.disableAutoRequest();
      responses.setOnCancelHandler(this::onCompleted);
    }

    @Override
    public void onNext(UploadRequest request) {
      requests.add(request);
    }

    @Override
    public void onError(Throwable error) {
      onCompleted();
    }

    @Override
    public void onCompleted() {
      requests.add(UploadRequest.getDefaultInstance());
    }

    void runUpload() {
      Path path = workDirectory.createTemporaryPath();
      try {
        try (BulkFile output = workDirectory.openFile(path)) {
          images.installUpload(path, receiveFile(output));
        } finally {
          uploads.release();
          Files.deleteIfExists(path);
        }
        responses.onCompleted();
      } catch (DamagedImageException | FormatException e) {
        refuseUpload(Status.INVALID_ARGUMENT, e);
      } catch (IOException | InterruptedException e) {
        refuseUpload(Status.UNAVAILABLE, e);
      }
    }

    private void refuseUpload(Status status, Exception cause) {
      LOG.warn("Discarding an image upload: {}", cause.toString());
      responses.onError(status.withDescription(cause.getMessage()).asException());
    }

    private ImageFile receiveFile(BulkFile output) throws IOException, InterruptedException {
      workDirectory.reserve.checkSpace(ImageManifest.CHUNK_BYTES);
      responses.onNext(UploadReply.getDefaultInstance());
      responses.request(MAX_QUEUED_REQUESTS);
      List<HashCode> chunkHashes = new ArrayList<>();
      long offset = 0;
      UploadRequest request = takeRequest();
      for (; request.hasData(); request = takeRequest()) {
        if (offset != ImageManifest.getChunkOffset(chunkHashes.size())) {
          throw new FormatException("Data begins inside a chunk, at offset=" + offset);
        }
        responses.request(1);
        chunkHashes.add(Hashing.sha256().hashBytes(request.getData().asReadOnlyByteBuffer()));
        output.writeBytes(offset, request.getData().asReadOnlyByteBuffer());
        offset += request.getData().size();
      }
      ImageFile file = FileIds.decode(request.getCommit());
      verifyFile(output, file, chunkHashes);
      output.syncFile();
      return file;
    }

    private UploadRequest takeRequest() throws IOException, InterruptedException {
      UploadRequest request = requests.poll(IDLE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
      if (request == null || !(request.hasData() || request.hasCommit())) {
        throw new IOException(
            request == null
                ? "The builder has sent nothing for idleTimeout=" + IDLE_TIMEOUT
                : "The builder has ended the upload without a commit");
      }
      return request;
    }
  }

  /** Reads only the last chunk again, whose end was unknown while it arrived. */
  private static void verifyFile(BulkFile output, ImageFile file, List<HashCode> chunkHashes)
      throws IOException {
    var _ = ImageManifest.readManifest(output.channel, file);
    int lastIndex = ImageManifest.getChunkCount(file) - 1;
    byte[] lastChunk =
        output.readBytes(
            ImageManifest.getChunkOffset(lastIndex),
            Math.max(0, ImageManifest.getChunkLength(file, lastIndex)));
    Hasher hasher = Hashing.sha256().newHasher();
    chunkHashes.stream().limit(lastIndex).forEach(hash -> hasher.putBytes(hash.asBytes()));
    hasher.putBytes(Hashing.sha256().hashBytes(lastChunk).asBytes());
    if (!Bytes.wrap(hasher.hash().asBytes()).equals(file.hash())) {
      throw new DamagedImageException("The uploaded chunks do not match hash=" + file.hash());
    }
  }
}
