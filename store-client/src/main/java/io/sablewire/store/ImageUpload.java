package io.sablewire.store;

import static java.util.Objects.checkFromIndexSize;
import static java.util.Objects.requireNonNull;

import com.google.common.net.HostAndPort;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.stub.ClientCallStreamObserver;
import io.grpc.stub.ClientResponseObserver;
import io.sablewire.core.keys.ImageFile;
import io.sablewire.runtime.Timeouts;
import io.sablewire.runtime.Token;
import io.sablewire.store.format.FileIds;
import io.sablewire.store.image.ImageManifest;
import io.sablewire.store.proto.ImageUploadsGrpc;
import io.sablewire.store.proto.ImageUploadsGrpc.ImageUploadsStub;
import io.sablewire.store.proto.TransferRpc.UploadReply;
import io.sablewire.store.proto.TransferRpc.UploadRequest;
import java.io.OutputStream;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Streams one image file to a root, on a connection of its own. Writes block while the root is
 * behind. After a {@link StoreUnavailableException}, start a new upload. Not thread-safe.
 */
public final class ImageUpload extends OutputStream {
  private static final Duration ACCEPT_TIMEOUT = Timeouts.scaleMillis(3000);
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration COMMIT_TIMEOUT = Duration.ofMinutes(2);
  private static final int SEND_BUFFER_BYTES = 8 * ImageManifest.CHUNK_BYTES;

  private final HostAndPort address;
  private final ManagedChannel channel;
  private final Runnable onFailure;
  private final Call call = new Call();
  private byte[] buffer = new byte[ImageManifest.CHUNK_BYTES];
  private int bufferedBytes;

  private ImageUpload(HostAndPort address, ManagedChannel channel, Runnable onFailure) {
    this.address = address;
    this.channel = channel;
    this.onFailure = onFailure;
  }

  /** Returns once the root has accepted the upload, which owns {@code channel}. */
  static ImageUpload open(
      HostAndPort address, ManagedChannel channel, @Nullable Token token, Runnable onFailure) {
    ImageUpload upload = new ImageUpload(address, channel, onFailure);
    ImageUploadsStub stub =
        ImageUploadsGrpc.newStub(channel).withOnReadyThreshold(SEND_BUFFER_BYTES);
    var _ =
        (token == null ? stub : stub.withInterceptors(StoreTransport.attachAppendToken(token)))
            .upload(upload.call);
    upload.call.waitUntil(() -> upload.call.isAccepted, ACCEPT_TIMEOUT);
    return upload;
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    checkFromIndexSize(offset, length, bytes.length);
    for (int copiedBytes = 0; copiedBytes < length; ) {
      int count = Math.min(length - copiedBytes, buffer.length - bufferedBytes);
      System.arraycopy(bytes, offset + copiedBytes, buffer, bufferedBytes, count);
      copiedBytes += count;
      bufferedBytes += count;
      if (bufferedBytes == buffer.length) {
        sendBuffer();
      }
    }
  }

  /** Returns once the root has verified the written bytes as {@code file}, and stored them. */
  public void commit(ImageFile file) {
    sendBuffer();
    call.getRequests().onNext(UploadRequest.newBuilder().setCommit(FileIds.encode(file)).build());
    call.waitUntil(() -> call.result != null && call.result.isOk(), COMMIT_TIMEOUT);
  }

  /** Closes the connection. Unless {@link #commit} was called, the root discards the bytes. */
  @Override
  public void close() {
    channel.shutdownNow();
  }

  private void sendBuffer() {
    call.waitUntil(() -> call.result == null && call.getRequests().isReady(), WRITE_TIMEOUT);
    call.getRequests()
        .onNext(
            UploadRequest.newBuilder()
                .setData(UnsafeByteOperations.unsafeWrap(buffer, 0, bufferedBytes))
                .build());
    buffer = new byte[ImageManifest.CHUNK_BYTES];
    bufferedBytes = 0;
  }

  private final class Call implements ClientResponseObserver<UploadRequest, UploadReply> {
    private @Nullable ClientCallStreamObserver<UploadRequest> requests;
    private volatile boolean isAccepted;
    private volatile @Nullable Status result;

    ClientCallStreamObserver<UploadRequest> getRequests() {
      return requireNonNull(requests);
    }

    @Override
    public void beforeStart(ClientCallStreamObserver<UploadRequest> requestStream) {
      requests = requestStream;
      requestStream.setOnReadyHandler(this::wakeWriter);
    }

    @Override
    public void onNext(UploadReply reply) {
      isAccepted = true;
      wakeWriter();
    }

    @Override
    public void onError(Throwable error) {
      result = Status.fromThrowable(error);
      wakeWriter();
    }

    @Override
    public void onCompleted() {
      result = Status.OK;
      wakeWriter();
    }

    private synchronized void wakeWriter() {
      notifyAll();
    }

    synchronized void waitUntil(BooleanSupplier condition, Duration timeout) {
      long deadlineNanos = System.nanoTime() + timeout.toNanos();
      // Read before the condition, which may depend on it.
      for (Status status = result; !condition.getAsBoolean(); status = result) {
        long remainingNanos = deadlineNanos - System.nanoTime();
        if (status != null) {
          throw abortUpload("%s: %s".formatted(status.getCode(), status.getDescription()));
        }
        if (remainingNanos <= 0) {
          throw abortUpload("no progress within timeout=" + timeout);
        }
        try {
          TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
        } catch (InterruptedException e) {
          Thread.currentThread().interrupt();
          throw abortUpload("the thread was interrupted");
        }
      }
    }

    private StoreUnavailableException abortUpload(String reason) {
      close();
      onFailure.run();
      return new StoreUnavailableException(
          "Cannot upload an image to root address=%s: %s".formatted(address, reason), null);
    }
  }
}
