package io.sablewire.edge.transfer;

import com.google.common.base.Ticker;
import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.sablewire.runtime.Timeouts;
import io.sablewire.store.format.FileIds;
import io.sablewire.store.format.FormatException;
import io.sablewire.store.proto.TransferRpc.ExchangeReply;
import io.sablewire.store.proto.TransferRpc.ExchangeRequest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** The download of one file from one peer. Only the download's thread calls it. */
final class PeerSession {
  static final int NO_PIECE = -1;

  private static final Duration REPLY_TIMEOUT = Timeouts.scaleMillis(3000);
  private static final Duration MIN_RAMP_UP_TIME = Duration.ofSeconds(1);
  private static final int RAMP_UP_ROUND_TRIPS = 12;

  /** The bytes of a piece, all from this peer and not yet verified. */
  record ReceivedPiece(int index, ByteString bytes) {}

  private record Slice(int piece, int start, int length, long requestNanos) {}

  final PeerCall call;
  final HostAndPort address;
  final RequestWindow window;

  /** The pieces that the peer has announced. */
  final BitSet offeredPieces = new BitSet();

  /** The pieces that were requested in whole or in part, and have not arrived. */
  final BitSet requestedPieces = new BitSet();

  boolean isRoot;

  /** The bytes that the peer has sent, halved in each rotation of the peers. */
  long recentBytes;

  /** Whether the peer had no piece to send when the window last had room. */
  boolean isIdle = true;

  private final Pieces partial;
  private final Ticker clock;
  private final long openNanos;
  private final Deque<Slice> openSlices = new ArrayDeque<>();
  private int currentPiece = NO_PIECE;
  private int currentStart;
  private ByteString receivedBytes = ByteString.EMPTY;
  private boolean hasReplied;
  private long progressNanos;

  /** Subscribes to the file. */
  PeerSession(PeerCall call, Pieces partial, int pathDelayMicros, Ticker clock) {
    this.call = call;
    this.partial = partial;
    this.clock = clock;
    address = call.getAddress();
    progressNanos = clock.read();
    openNanos = progressNanos;
    window = new RequestWindow(progressNanos);
    call.sendRequest(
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
        isIdle = currentPiece == NO_PIECE;
        if (isIdle) {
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
    long nowNanos = clock.read();
    progressNanos = openSlices.isEmpty() ? nowNanos : progressNanos;
    openSlices.add(new Slice(piece, start, length, nowNanos));
    window.recordRequest(length);
    call.sendRequest(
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
    progressNanos = clock.read();
    window.recordReply(slice.length(), slice.requestNanos(), progressNanos, frameDelay.toNanos());
    recentBytes += slice.length();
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

  /** Returns whether the window has had time to grow, so that {@link #recentBytes} is fair. */
  boolean isRampedUp() {
    return window.isMeasured()
        && clock.read() - openNanos
            > MIN_RAMP_UP_TIME.toNanos() + RAMP_UP_ROUND_TRIPS * window.getBaseRoundTripNanos();
  }

  boolean hasTimedOut(long nowNanos) {
    return (!hasReplied || !openSlices.isEmpty())
        && nowNanos - progressNanos > REPLY_TIMEOUT.toNanos();
  }

  /** Makes the peer check its copy. */
  void reportWrongBytes() {
    call.sendRequest(ExchangeRequest.newBuilder().setReportsWrongBytes(true).build());
  }
}
