package io.sablewire.edge.transfer;

import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.sablewire.core.keys.ImageFile;
import io.sablewire.runtime.ThreadPriority;
import io.sablewire.store.format.FileIds;
import io.sablewire.store.format.FormatException;
import io.sablewire.store.image.ImageManifest;
import io.sablewire.store.proto.TransferRpc.ExchangeReply;
import io.sablewire.store.proto.TransferRpc.ExchangeRequest;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves slices of complete files, and of those that this node is downloading. One thread serves
 * all peers, under one rate limit.
 */
final class ChunkServer {
  private static final Logger LOG = LoggerFactory.getLogger(ChunkServer.class);
  private static final int MAX_SESSIONS = 1024;
  private static final int MAX_QUEUED_REQUESTS = 64;
  private static final Duration OFFER_POLL_INTERVAL = Duration.ofMillis(20);

  /** Slices carry announcements too. Without slices, each costs both nodes a message. */
  private static final Duration ANNOUNCEMENT_INTERVAL = Duration.ofMillis(100);

  private static final Duration IDLE_POLL_TIMEOUT = Duration.ofMinutes(1);

  /** The downloads of this node, whose verified chunks it serves. */
  private final Map<ImageFile, PartialFile> partialFiles = new ConcurrentHashMap<>();

  private final List<SharedFiles> catalogs;
  private final Topology topology;
  private final UploadPacer pacer;
  private final BooleanSupplier isLagging;
  private final ObjIntConsumer<SliceReader> sentBytesListener;
  private final Set<Session> sessions = ConcurrentHashMap.newKeySet();
  private final Semaphore wakeups = new Semaphore(0);

  ChunkServer(
      List<SharedFiles> catalogs,
      Topology topology,
      long bytesPerSecond,
      BooleanSupplier isLagging,
      ObjIntConsumer<SliceReader> sentBytesListener) {
    this.catalogs = catalogs;
    this.topology = topology;
    this.isLagging = isLagging;
    this.sentBytesListener = sentBytesListener;
    pacer = new UploadPacer(bytesPerSecond, System.nanoTime());
  }

  /** Serves the verified chunks of {@code partial} until the result is closed. */
  Closeable offerFile(PartialFile partial) {
    partialFiles.put(partial.file, partial);
    return () -> partialFiles.remove(partial.file, partial);
  }

  boolean isDownloading(ImageFile file) {
    return partialFiles.containsKey(file);
  }

  private void requestScrub(ImageFile file) {
    catalogs.forEach(catalog -> catalog.requestScrub(file));
  }

  /** Starts an {@code Exchange} call. */
  StreamObserver<ExchangeRequest> openSession(StreamObserver<ExchangeReply> responses) {
    Session session = new Session((ServerCallStreamObserver<ExchangeReply>) responses);
    if (sessions.size() < MAX_SESSIONS) {
      sessions.add(session);
      session.responses.request(MAX_QUEUED_REQUESTS);
    } else {
      session.endCall(
          Status.UNAVAILABLE.withDescription("maxSessions=" + MAX_SESSIONS + " reached"));
    }
    return session;
  }

  /**
   * Serves the sessions until interrupted, by equal bytes. With equal turns, a small window would
   * take its wait for the others' chunks for congestion, and stay small.
   */
  void runSender() throws InterruptedException {
    ThreadPriority.makeCurrentThreadBatch();
    long minServedBytes = 0;
    while (!Thread.interrupted()) {
      wakeups.drainPermits();
      Session next = null;
      for (Session session : sessions) {
        session.servedBytes = Math.max(session.servedBytes, minServedBytes);
        if (!session.hasRequest()) {
          session.serveNextRequest();
        } else if (next == null || session.servedBytes < next.servedBytes) {
          next = session;
        }
      }
      if (next != null) {
        minServedBytes = next.servedBytes;
        next.serveNextRequest();
      } else {
        Duration timeout = sessions.isEmpty() ? IDLE_POLL_TIMEOUT : OFFER_POLL_INTERVAL;
        var _ = wakeups.tryAcquire(timeout.toNanos(), TimeUnit.NANOSECONDS);
      }
    }
  }

  private final class Session implements StreamObserver<ExchangeRequest> {
    private final ServerCallStreamObserver<ExchangeReply> responses;
    // Flow control bounds it.
    private final Queue<ExchangeRequest> requests = new ConcurrentLinkedQueue<>();
    private volatile boolean hasCallerLeft;
    // Only the sender uses the fields below.
    private @Nullable ImageFile file;
    // Either the complete file, or that of partial.
    private @Nullable SliceReader reader;
    private @Nullable PartialFile partial;
    private long servedBytes;
    private int announcedCount;
    private long nextAnnouncementNanos = System.nanoTime();

    Session(ServerCallStreamObserver<ExchangeReply> responses) {
      this.responses = responses;
      responses.disableAutoRequest();
      responses.setOnReadyThreshold(4 * ImageManifest.CHUNK_BYTES);
      responses.setOnReadyHandler(wakeups::release);
      responses.setOnCancelHandler(this::onCompleted);
    }

    @Override
    public void onNext(ExchangeRequest request) {
      requests.add(request);
      wakeups.release();
    }

    @Override
    public void onError(Throwable error) {
      onCompleted();
    }

    @Override
    public void onCompleted() {
      hasCallerLeft = true;
      wakeups.release();
    }

    boolean hasRequest() {
      return !hasCallerLeft && !requests.isEmpty() && responses.isReady();
    }

    /** Sends at most one reply. */
    void serveNextRequest() {
      try {
        if (hasCallerLeft) {
          endCall(Status.OK);
        } else if (responses.isReady()) {
          ExchangeRequest request = requests.poll();
          if (request != null) {
            responses.request(1);
            serveRequest(request);
          } else if (file != null && System.nanoTime() - nextAnnouncementNanos >= 0) {
            ExchangeReply reply = addAnnouncements(file, ExchangeReply.newBuilder()).build();
            if (reply.getHasAllChunks() || reply.getNewChunksCount() > 0) {
              responses.onNext(reply);
            }
          }
        }
      } catch (FormatException e) {
        endCall(Status.INVALID_ARGUMENT.withDescription(e.getMessage()));
      } catch (IOException e) {
        if (file != null && reader != null) {
          requestScrub(file);
        }
        endCall(Status.UNAVAILABLE.withDescription(e.toString()));
      }
    }

    private void serveRequest(ExchangeRequest request) throws IOException {
      ExchangeReply.Builder reply = ExchangeReply.newBuilder();
      if (file == null) {
        file = FileIds.decode(request.getSubscription().getFile());
        reply
            .setIsRoot(topology.isRoot())
            .addAllPeerAddresses(
                Lists.transform(
                    topology.listPeerAddresses(request.getSubscription().getPathDelayMicros()),
                    HostAndPort::toString));
      } else if (request.getReportsWrongBytes()) {
        endCall(Status.OK);
        requestScrub(file);
        return;
      } else {
        reply.setSlice(UnsafeByteOperations.unsafeWrap(readSlice(file, request)));
      }
      responses.onNext(addAnnouncements(file, reply).build());
    }

    private byte[] readSlice(ImageFile subscribed, ExchangeRequest request) throws IOException {
      int length = request.getLength();
      long offset = request.getOffset();
      if (length == 0) {
        return new byte[0];
      }
      if (reader == null
          || length < 0
          || length > ImageManifest.CHUNK_BYTES
          || offset < 0
          || offset > subscribed.sizeBytes() - length) {
        throw new FormatException(
            "The node has announced no slice at offset=%d of length=%d".formatted(offset, length));
      }
      // A node that downloads a checkpoint lags, but receives no frames.
      boolean hasFrames = partial == null || !reader.isCheckpoint();
      Uninterruptibles.sleepUninterruptibly(
          pacer.reserveBytes(length, hasFrames && isLagging.getAsBoolean(), System.nanoTime()));
      servedBytes += length;
      byte[] slice = reader.readBytes(offset, length);
      sentBytesListener.accept(reader, length);
      return slice;
    }

    private ExchangeReply.Builder addAnnouncements(
        ImageFile subscribed, ExchangeReply.Builder reply) throws IOException {
      // A small file passes a level of the tree with its first announcement.
      Duration interval = announcedCount == 0 ? OFFER_POLL_INTERVAL : ANNOUNCEMENT_INTERVAL;
      nextAnnouncementNanos = System.nanoTime() + interval.toNanos();
      PartialFile current = partialFiles.get(subscribed);
      if (reader == null || (partial != null && !partial.equals(current))) {
        for (SharedFiles catalog : catalogs) {
          SliceReader complete = catalog.tryOpenFile(subscribed);
          if (complete != null) {
            replaceSource(complete, null);
            return reply.setHasAllChunks(true);
          }
        }
        if (partial != null) {
          replaceSource(null, null);
          throw new IOException("The node's own download has ended");
        }
        reader = current == null ? null : current.output.tryOpenReader();
        partial = reader == null ? null : current;
      }
      if (partial != null) {
        reply.addAllNewChunks(partial.listChunksAfter(announcedCount));
        announcedCount += reply.getNewChunksCount();
      }
      return reply;
    }

    private void replaceSource(@Nullable SliceReader newReader, @Nullable PartialFile newPartial) {
      try {
        if (reader != null) {
          reader.close();
        }
      } catch (IOException e) {
        LOG.warn("Cannot close a file that was being served", e);
      }
      reader = newReader;
      partial = newPartial;
    }

    private void endCall(Status status) {
      sessions.remove(this);
      replaceSource(null, null);
      if (file != null && requests.stream().anyMatch(ExchangeRequest::getReportsWrongBytes)) {
        requestScrub(file);
      }
      if (status.isOk()) {
        responses.onCompleted();
      } else {
        responses.onError(status.asException());
      }
    }
  }
}
