package io.sablewire.edge.transfer;

import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.grpc.Channel;
import io.grpc.Status;
import io.grpc.stub.ClientCallStreamObserver;
import io.grpc.stub.ClientResponseObserver;
import io.sablewire.runtime.Timeouts;
import io.sablewire.store.format.FileIds;
import io.sablewire.store.format.FormatException;
import io.sablewire.store.proto.TransferGrpc;
import io.sablewire.store.proto.TransferRpc.ExchangeReply;
import io.sablewire.store.proto.TransferRpc.ExchangeRequest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.Queue;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** The download of one file from one peer. Only the download's thread calls it. */
final class PeerSession {
  static final int NO_PIECE = -1;

  private static final Duration REPLY_TIMEOUT = Timeouts.scaleMillis(3000);
  private static final int MAX_QUEUED_REPLIES = 64;

  /** A reply, or else the end of the stream. */
  record Event(PeerSession session, @Nullable ExchangeReply reply, Status status) {}

  /** The bytes of a piece, all from this peer and not yet verified. */
  record ReceivedPiece(int index, ByteString bytes) {}

  private record Slice(int piece, int start, int length, long requestNanos) {}

  final HostAndPort address;
  final RequestWindow window;

  /** The pieces that the peer has announced. */
  final BitSet offeredPieces = new BitSet();

  /** The pieces that were requested in whole or in part, and have not arrived. */
  final BitSet requestedPieces = new BitSet();

  boolean isRoot;

  private final PartialFile partial;
  private final ClientCallStreamObserver<ExchangeRequest> requests;
  private final Deque<Slice> openSlices = new ArrayDeque<>();
  private int currentPiece = NO_PIECE;
  private int currentStart;
  private ByteString receivedBytes = ByteString.EMPTY;
  private boolean hasReplied;
  private long progressNanos = System.nanoTime();

  /** Subscribes, and then adds what the peer sends to {@code events}, on an event loop. */
  PeerSession(
      HostAndPort address,
      Channel channel,
      PartialFile partial,
      int pathDelayMicros,
      Queue<Event> events) {
    this.address = address;
    this.partial = partial;
    window = new RequestWindow(progressNanos);
    requests =
        (ClientCallStreamObserver<ExchangeRequest>)
            TransferGrpc.newStub(channel).exchange(new Receiver(events));
    requests.onNext(
        ExchangeRequest.newBuilder()
            .setSubscription(
                ExchangeRequest.Subscription.newBuilder()
                    .setFile(FileIds.encode(partial.file))
                    .setPathDelayMicros(pathDelayMicros))
            .build());
  }

  /** Fills the window. {@code pieceSelector} returns the next piece, or {@link #NO_PIECE}. */
  void requestSlices(IntSupplier pieceSelector) {
    int limit;
    while (window.isMeasured() && (limit = window.getSliceLimit()) > 0) {
      if (currentPiece == NO_PIECE || !partial.needsPiece(currentPiece)) {
        currentPiece = pieceSelector.getAsInt();
        currentStart = 0;
        if (currentPiece == NO_PIECE) {
          return;
        }
        requestedPieces.set(currentPiece);
      }
      int remainingBytes = partial.getLength(currentPiece) - currentStart;
      int length = Math.min(limit, remainingBytes);
      sendRequest(currentPiece, currentStart, length);
      currentStart += length;
      currentPiece = length == remainingBytes ? NO_PIECE : currentPiece;
    }
  }

  private void sendRequest(int piece, int start, int length) {
    long nowNanos = System.nanoTime();
    progressNanos = openSlices.isEmpty() ? nowNanos : progressNanos;
    openSlices.add(new Slice(piece, start, length, nowNanos));
    window.recordRequest(length);
    requests.onNext(
        ExchangeRequest.newBuilder()
            .setOffset(partial.getOffset(piece) + start)
            .setLength(length)
            .build());
  }

  /**
   * Returns the piece that {@code reply} completes, if any.
   *
   * @throws FormatException if the reply violates the protocol
   */
  @Nullable ReceivedPiece handleReply(ExchangeReply reply, Duration frameDelay) {
    requests.request(1);
    if (!hasReplied) {
      hasReplied = true;
      isRoot = reply.getIsRoot();
      // The subscription's round trip included the handshakes.
      sendRequest(0, 0, 0);
    }
    recordOffers(reply);
    if (!reply.hasSlice()) {
      return null;
    }
    Slice slice = openSlices.poll();
    if (slice == null || slice.length() != reply.getSlice().size()) {
      throw new FormatException("no slice of length=%d was due".formatted(reply.getSlice().size()));
    }
    progressNanos = System.nanoTime();
    window.recordReply(slice.length(), slice.requestNanos(), progressNanos, frameDelay.toNanos());
    receivedBytes = slice.start() == 0 ? reply.getSlice() : receivedBytes.concat(reply.getSlice());
    if (receivedBytes.size() < partial.getLength(slice.piece())) {
      return null;
    }
    requestedPieces.clear(slice.piece());
    return new ReceivedPiece(slice.piece(), receivedBytes);
  }

  private void recordOffers(ExchangeReply reply) {
    if (reply.getHasAllChunks()) {
      offeredPieces.set(0, partial.chunkCount + 1);
    }
    for (int index : reply.getNewChunksList()) {
      if (index < 0 || index >= partial.chunkCount) {
        throw new FormatException("the file has no chunkIndex=" + index);
      }
      offeredPieces.set(index);
      offeredPieces.set(partial.chunkCount);
    }
  }

  boolean hasTimedOut(long nowNanos) {
    return (!hasReplied || !openSlices.isEmpty())
        && nowNanos - progressNanos > REPLY_TIMEOUT.toNanos();
  }

  /** Makes the peer check its copy. */
  void reportWrongBytes() {
    requests.onNext(ExchangeRequest.newBuilder().setReportsWrongBytes(true).build());
  }

  void cancelCall() {
    requests.cancel("The download no longer needs this peer", null);
  }

  private final class Receiver implements ClientResponseObserver<ExchangeRequest, ExchangeReply> {
    private final Queue<Event> events;

    Receiver(Queue<Event> events) {
      this.events = events;
    }

    @Override
    public void beforeStart(ClientCallStreamObserver<ExchangeRequest> stream) {
      stream.disableAutoRequestWithInitial(MAX_QUEUED_REPLIES);
    }

    @Override
    public void onNext(ExchangeReply reply) {
      events.add(new Event(PeerSession.this, reply, Status.OK));
    }

    @Override
    public void onError(Throwable error) {
      events.add(new Event(PeerSession.this, null, Status.fromThrowable(error)));
    }

    @Override
    public void onCompleted() {
      events.add(new Event(PeerSession.this, null, Status.OK));
    }
  }
}
