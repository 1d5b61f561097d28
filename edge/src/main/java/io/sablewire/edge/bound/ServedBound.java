package io.sablewire.edge.bound;

import static io.sablewire.store.format.LogIdentity.POSITION_ORDER;

import com.google.common.base.Ticker;
import io.sablewire.store.proto.StoreRpc.AppliedPosition;
import io.sablewire.store.proto.WitnessRpc.WitnessReply;
import io.sablewire.store.proto.WitnessRpc.WitnessRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An upper bound of the positions that this node has ever served. A replica that has reached it may
 * serve without a start-up barrier. Any disk may be old, so the bound is kept only in memory: the
 * machine's, which outlives the process, and while the origin is away that of the node's witnesses,
 * which outlives the machine.
 *
 * <p>Invariant: the highest bound among any read quorum of witnesses is at least every served
 * position. To keep it, the node exceeds a bound that it may have published only after a revocation
 * quorum, which intersects every read quorum, has dropped it, or after its lease has expired.
 *
 * <p>It does no network I/O. Thread-safe. See journal/start-without-origin.md.
 */
public final class ServedBound {
  /** The origin counts as away at this data age. A failover takes less. */
  static final Duration PUBLICATION_AGE = Duration.ofSeconds(5);

  /** A node whose position still rises publishes nothing, so that no change waits for a witness. */
  private static final Duration QUIET_TIME = Duration.ofSeconds(1);

  private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);
  private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(1);

  /** The lease, and a tenth for clocks that run at different rates. */
  static final Duration EXPIRY_TIME = WitnessTable.LEASE_DURATION.multipliedBy(11).dividedBy(10);

  /** What the machine remembers. {@code isPublished} is whether a witness may hold a bound. */
  public record State(AppliedPosition bound, boolean isPublished) {}

  /** A request to send. It belongs to the revocation or publication numbered {@code round}. */
  record Call(int witnessIndex, long round, WitnessRequest request) {}

  /** The numbers of witnesses that must hold a bound to prove it, and that must drop it. */
  record Quorums(int witnessCount, int readCount, int revocationCount) {
    /** Revocations get the smaller quorum, because changes wait for them. */
    static Quorums create(int witnessCount) {
      int revocationCount = Math.max(1, witnessCount / 2);
      return new Quorums(witnessCount, witnessCount - revocationCount + 1, revocationCount);
    }
  }

  private static final class WitnessState {
    // The reply to the last call of the current round; null if that failed.
    @Nullable WitnessReply reply;
    boolean hasRevoked;
    boolean hasCallInProgress;
    long nextCallNanos;
  }

  private final String key;
  private final Quorums quorums;
  private final Consumer<State> storage;
  private final Ticker ticker;
  private final List<WitnessState> witnesses;
  // Null while it is unknown.
  private @Nullable AppliedPosition bound;
  private boolean isPublished;
  private boolean isRevoking;
  private long round;
  private long expiryNanos;
  private long earliestPublicationNanos;

  /** {@code stored} is the last state that {@code storage} has got; null after a reboot. */
  ServedBound(
      String key, Quorums quorums, @Nullable State stored, Consumer<State> storage, Ticker ticker) {
    this.key = key;
    this.quorums = quorums;
    this.storage = storage;
    this.ticker = ticker;
    witnesses =
        IntStream.range(0, quorums.witnessCount()).mapToObj(_ -> new WitnessState()).toList();
    bound = stored == null ? null : stored.bound();
    isPublished = !witnesses.isEmpty() && (stored == null || stored.isPublished());
    expiryNanos = ticker.read() + EXPIRY_TIME.toNanos();
    earliestPublicationNanos = ticker.read() + PUBLICATION_AGE.toNanos();
    startRound();
  }

  /** Returns a bound without witnesses that ends with the process. */
  public static ServedBound createUnstored() {
    return new ServedBound("", Quorums.create(0), null, _ -> {}, Ticker.systemTicker());
  }

  /** Returns null while neither the machine nor the witnesses have provided the bound. */
  public synchronized @Nullable AppliedPosition getBound() {
    return bound;
  }

  /** Returns whether a replica at {@code applied} holds everything that this node has served. */
  public synchronized boolean isCoveredBy(AppliedPosition applied) {
    return bound != null && POSITION_ORDER.compare(applied, bound) >= 0;
  }

  /**
   * Must return true before the node serves {@code position}. After false the witnesses are being
   * told, and the caller retries. While the bound is unknown, the caller needs other proof that
   * {@code position} is not below a served one.
   */
  public synchronized boolean tryRaise(AppliedPosition position) {
    if (bound != null && POSITION_ORDER.compare(position, bound) <= 0) {
      return true;
    }
    long nowNanos = ticker.read();
    earliestPublicationNanos = nowNanos + QUIET_TIME.toNanos();
    if (isPublished) {
      if (!isRevoking) {
        isRevoking = true;
        startRound();
      }
      if (countWitnesses(witness -> witness.hasRevoked) < quorums.revocationCount()
          && nowNanos - expiryNanos < 0) {
        return false;
      }
      isPublished = false;
      isRevoking = false;
      startRound();
    }
    storeBound(position);
    return true;
  }

  /** Ends the wait for a revocation. Safe only if the witnesses that lack it have stopped. */
  public synchronized void expireLease() {
    expiryNanos = ticker.read();
  }

  private void storeBound(AppliedPosition position) {
    storage.accept(new State(position, isPublished));
    bound = position;
  }

  private void startRound() {
    round++;
    for (WitnessState witness : witnesses) {
      witness.reply = null;
      witness.hasRevoked = false;
      witness.hasCallInProgress = false;
      witness.nextCallNanos = ticker.read();
    }
  }

  /** Returns the calls that are due. Each must end with {@link #handleReply}. */
  synchronized List<Call> pollCalls(Duration dataAge) {
    long nowNanos = ticker.read();
    boolean isOriginAway =
        dataAge.compareTo(PUBLICATION_AGE) > 0 && nowNanos - earliestPublicationNanos >= 0;
    if (bound != null && !isRevoking && !isOriginAway && !isPublished) {
      return List.of();
    }
    // With fewer witnesses a publication proves nothing, and would only need a revocation.
    boolean hasReadQuorum = countWitnesses(witness -> witness.reply != null) >= quorums.readCount();
    List<Call> calls = new ArrayList<>();
    for (int index = 0; index < witnesses.size(); index++) {
      WitnessState witness = witnesses.get(index);
      if (witness.hasCallInProgress || witness.hasRevoked || nowNanos - witness.nextCallNanos < 0) {
        continue;
      }
      WitnessRequest.Builder request =
          WitnessRequest.newBuilder().setKey(key).setRevokes(isRevoking);
      if (!isRevoking && isOriginAway && hasReadQuorum && bound != null && witness.reply != null) {
        request.setBound(bound).setTicket(witness.reply.getTicket());
        expiryNanos = nowNanos + EXPIRY_TIME.toNanos();
        isPublished = true;
        storeBound(bound);
      }
      witness.hasCallInProgress = true;
      calls.add(new Call(index, round, request.build()));
    }
    return calls;
  }

  /** {@code reply} is null if the call has failed. */
  synchronized void handleReply(Call call, @Nullable WitnessReply reply) {
    if (call.round() != round) {
      return;
    }
    WitnessState witness = witnesses.get(call.witnessIndex());
    witness.hasCallInProgress = false;
    witness.reply = reply;
    witness.hasRevoked = reply != null && call.request().getRevokes();
    boolean isUpToDate =
        reply != null && reply.hasBound() && Objects.equals(reply.getBound(), bound);
    witness.nextCallNanos =
        ticker.read() + (isUpToDate ? RENEWAL_INTERVAL : RETRY_INTERVAL).toNanos();
    List<AppliedPosition> heldBounds = listHeldBounds();
    if (bound == null && heldBounds.size() >= quorums.readCount()) {
      storeBound(heldBounds.stream().max(POSITION_ORDER).orElseThrow());
    }
  }

  private List<AppliedPosition> listHeldBounds() {
    List<AppliedPosition> bounds = new ArrayList<>();
    for (WitnessState witness : witnesses) {
      if (witness.reply != null && witness.reply.hasBound()) {
        bounds.add(witness.reply.getBound());
      }
    }
    return bounds;
  }

  private long countWitnesses(Predicate<WitnessState> filter) {
    return witnesses.stream().filter(filter).count();
  }

  /** Returns whether enough witnesses hold the bound for a start after a reboot. */
  public synchronized boolean isWitnessed() {
    return !witnesses.isEmpty()
        && listHeldBounds().stream().filter(held -> Objects.equals(held, bound)).count()
            >= quorums.readCount();
  }

  /** Explains why {@link #getBound} is null. */
  public synchronized String describeUnknownBound() {
    return "this machine has no record of the positions that the node has served, and "
        + (witnesses.isEmpty()
            ? "the node has no --witnesses"
            : "%d of its %d witnesses have one, where %d must"
                .formatted(listHeldBounds().size(), witnesses.size(), quorums.readCount()));
  }

  /** Explains why {@link #tryRaise} has returned false. */
  public synchronized String describeRevocation() {
    return ("%d of the node's %d witnesses must learn that it serves later positions, and %d have."
            + " Start them, or wait at most %d s")
        .formatted(
            quorums.revocationCount(),
            witnesses.size(),
            countWitnesses(witness -> witness.hasRevoked),
            Math.max(0, Duration.ofNanos(expiryNanos - ticker.read()).toSeconds()));
  }
}
