package io.sablewire.edge.transfer;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.BitSet;
import java.util.Collection;
import java.util.random.RandomGenerator;

/**
 * Chooses the piece to request from a peer: the rarest one that no cheaper peer offers. So a root
 * or a long link carries only what the near relays lack. Not thread-safe.
 */
final class PieceSelector {
  /** A peer is far if its round trip exceeds the nearest one's by this much. */
  private static final long FAR_MARGIN_NANOS = Duration.ofMillis(15).toNanos();

  /** The offers of a peer below this rate, or this many times slower, exclude no other peer. */
  private static final double MIN_PREFERRED_BYTES_PER_SECOND = 1 << 20;

  private static final int MAX_PREFERRED_SLOWDOWN = 8;

  /** A piece is requested again after this time, and this multiple of what a new request takes. */
  private static final long MIN_HEDGE_NANOS = Duration.ofMillis(300).toNanos();

  private static final int HEDGE_FACTOR = 4;

  private final Pieces partial;
  private final Collection<PeerSession> sessions;
  private final Ticker clock;
  private final RandomGenerator random;
  private final long[] requestNanos;

  /** {@code sessions} is a view of the open sessions. */
  PieceSelector(
      Pieces partial, Collection<PeerSession> sessions, Ticker clock, RandomGenerator random) {
    this.clock = clock;
    this.random = random;
    this.partial = partial;
    this.sessions = sessions;
    requestNanos = new long[partial.chunkCount + 1];
  }

  /** Returns 0 for a near relay, 1 for a near root, and 2 and 3 for far ones. */
  int computeCost(PeerSession session) {
    long nearestNanos = Long.MAX_VALUE;
    for (PeerSession other : sessions) {
      nearestNanos = Math.min(nearestNanos, other.window.getBaseRoundTripNanos());
    }
    boolean isFar = session.window.getBaseRoundTripNanos() - nearestNanos > FAR_MARGIN_NANOS;
    return (isFar ? 2 : 0) + (session.isRoot ? 1 : 0);
  }

  /** Returns the piece that the caller requests next, or {@link PeerSession#NO_PIECE}. */
  int selectPiece(PeerSession session) {
    BitSet needed = partial.copyNeededPieces();
    needed.and(session.offeredPieces);
    needed.andNot(session.requestedPieces);
    if (needed.isEmpty()) {
      return PeerSession.NO_PIECE;
    }
    BitSet requested = new BitSet();
    sessions.forEach(other -> requested.or(other.requestedPieces));
    requested.and(needed);
    needed.andNot(requested);
    int piece = selectRarestPiece(session, needed);
    piece = piece == PeerSession.NO_PIECE ? selectOverduePiece(session, requested) : piece;
    if (piece != PeerSession.NO_PIECE) {
      requestNanos[piece] = clock.read();
    }
    return piece;
  }

  private int selectRarestPiece(PeerSession session, BitSet candidates) {
    int cost = computeCost(session);
    double minRate =
        Math.max(
            MIN_PREFERRED_BYTES_PER_SECOND,
            session.window.estimateBytesPerSecond() / MAX_PREFERRED_SLOWDOWN);
    BitSet offeredOnce = new BitSet();
    BitSet offeredTwice = new BitSet();
    for (PeerSession other : sessions) {
      if (cost > 0
          && other.window.estimateBytesPerSecond() >= minRate
          && computeCost(other) < cost) {
        candidates.andNot(other.offeredPieces);
      } else if (!other.equals(session)) {
        BitSet repeated = (BitSet) offeredOnce.clone();
        repeated.and(other.offeredPieces);
        offeredTwice.or(repeated);
        offeredOnce.or(other.offeredPieces);
      }
    }
    BitSet rarest = preferAbsent(preferAbsent(candidates, offeredTwice), offeredOnce);
    int piece = rarest.nextSetBit(random.nextInt(partial.chunkCount));
    return piece >= 0 ? piece : rarest.nextSetBit(0);
  }

  /** Returns the {@code candidates} that are not in {@code pieces}, or all if there are none. */
  private static BitSet preferAbsent(BitSet candidates, BitSet pieces) {
    BitSet absent = (BitSet) candidates.clone();
    absent.andNot(pieces);
    return absent.isEmpty() ? candidates : absent;
  }

  private int selectOverduePiece(PeerSession session, BitSet requested) {
    long nowNanos = clock.read();
    for (int piece = requested.nextSetBit(0); piece >= 0; piece = requested.nextSetBit(piece + 1)) {
      double expectedNanos =
          session.window.getRoundTripNanos()
              + 1e9 * partial.getLength(piece) / session.window.estimateBytesPerSecond();
      if (nowNanos - requestNanos[piece]
          > Math.max((double) MIN_HEDGE_NANOS, HEDGE_FACTOR * expectedNanos)) {
        return piece;
      }
    }
    return PeerSession.NO_PIECE;
  }
}
