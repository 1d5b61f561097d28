package io.sablewire.edge.log;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import io.sablewire.store.proto.RootLogRpc.EntriesReply;
import io.sablewire.store.proto.RootLogRpc.EntriesRequest;
import io.sablewire.store.proto.RootLogRpc.EntryId;
import io.sablewire.store.proto.RootLogRpc.MemberMessage;
import io.sablewire.store.proto.RootLogRpc.Proposal;
import io.sablewire.store.proto.RootLogRpc.RecoveryReply;
import io.sablewire.store.proto.RootLogRpc.TermEntry;
import io.sablewire.store.proto.RootLogRpc.VoteReply;
import io.sablewire.store.proto.RootLogRpc.VoteRequest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One root's part in the replicated log: Raft with pre-votes, and these differences
 * (journal/root-log.md).
 *
 * <ul>
 *   <li>A starting member takes no part until every other one has told it its promise and the end
 *       of its log. It then votes as if it had the most current of those logs. So one member at a
 *       time may start with an old or empty disk.
 *   <li>No two candidates have the same term, so a vote is only a promise.
 *   <li>Everything that a member sends is on its disk. With up to three members, the leader's copy
 *       and a follower's are a majority, so the follower commits an entry when it has stored it.
 * </ul>
 *
 * <p>It does no I/O except through its storage. Not thread-safe.
 */
final class LogMember {
  static final int NO_LEADER = -1;
  private static final long PRE_VOTE_TERM = 0;

  /** A leader resigns after this many consecutive syncs that each took a heartbeat period. */
  private static final int MAX_SLOW_SYNC_COUNT = 3;

  /** All disks may be slow, so it does that only once in this many election timeouts. */
  private static final int TIMEOUTS_PER_RESIGNATION = 40;

  record Envelope(int receiverIndex, MemberMessage.Builder message) {}

  /** A request for votes, or for pre-votes, and the members that have granted it. */
  private record Candidacy(long term, BitSet voters) {}

  private final MemberSettings settings;
  private final LogStorage storage;
  private final LongSupplier nanoClock;
  private final RandomGenerator random;
  private final Supplier<ByteString> createFirstFrame;
  private final List<Envelope> envelopes = new ArrayList<>();
  private final Outbox outbox =
      (receiver, message) -> envelopes.add(new Envelope(receiver, message));

  // A peer's session ends when it recovers. Entries that it sent before are then refused, because
  // its disk may have lost them, and this member's reply to its recovery has not covered them.
  private final long[] sessionIds;

  private @Nullable Recovery recovery;
  // The most current log of the last complete recovery; null before the first.
  private @Nullable EntryId recoveredEnd;
  private @Nullable Candidacy candidacy;
  private @Nullable Leadership leadership;
  private int leaderIndex = NO_LEADER;
  // The highest promise in a pre-vote.
  private long knownTerm;
  private long routeVersion;
  private long leaderContactNanos;
  private boolean hasLeaderCommitPosition;
  private long electionDueNanos;
  private long resendDueNanos;
  private long lastSyncNanos;
  private int slowSyncCount;
  private long resignationAllowedNanos;

  /** {@code createFirstFrame} returns the frame with which a leader begins its term. */
  LogMember(
      MemberSettings settings,
      LogStorage storage,
      LongSupplier nanoClock,
      RandomGenerator random,
      Supplier<ByteString> createFirstFrame) {
    this.settings = settings;
    this.storage = storage;
    this.nanoClock = nanoClock;
    this.random = random;
    this.createFirstFrame = createFirstFrame;
    sessionIds = random.longs(settings.memberCount()).toArray();
    recovery = new Recovery(settings, random.nextLong());
    resendDueNanos = nanoClock.getAsLong();
    resignationAllowedNanos = resendDueNanos;
    finishRecoveryIfComplete();
  }

  int getLeaderIndex() {
    return leaderIndex;
  }

  /** Returns a number that changes whenever earlier proposals may have been lost. */
  long getRouteVersion() {
    return routeVersion;
  }

  /** Lists the peers whose replies this member needs before it takes part. */
  int[] listAwaitedPeers() {
    return recoveredEnd == null ? requireNonNull(recovery).listMissingPeers() : new int[0];
  }

  /**
   * Ends the first recovery without the missing replies. The storage must hold all that this member
   * has ever promised and acknowledged, as plain Raft assumes.
   */
  void trustStorage() {
    if (recoveredEnd == null) {
      recoveredEnd = storage.getEnd();
      recovery = null;
      scheduleElection(0);
    }
  }

  /** Returns how long ago the commit position was about the log's end; -1 if that is unknown. */
  long getCommitAgeNanos() {
    long nowNanos = nanoClock.getAsLong();
    if (leadership != null) {
      return leadership.hasCommittedEntry() ? leadership.getSilenceNanos(nowNanos) : -1;
    }
    return leaderIndex != NO_LEADER && hasLeaderCommitPosition ? nowNanos - leaderContactNanos : -1;
  }

  /** Appends {@code entries}, or sends them to the leader. Without a leader it drops them. */
  void proposeEntries(List<TermEntry> entries) {
    Proposal.Builder proposal =
        Proposal.newBuilder()
            .setTerm(storage.getPromisedTerm())
            .addAllEntries(entries)
            .setCanLead(slowSyncCount == 0 && nanoClock.getAsLong() - resignationAllowedNanos >= 0);
    if (leadership != null) {
      handleProposal(settings.index(), proposal.build());
    } else if (leaderIndex != NO_LEADER) {
      outbox.addMessage(leaderIndex, MemberMessage.newBuilder().setProposal(proposal));
    }
  }

  /** Suspects {@code peer} without waiting for a timeout. */
  void handleDisconnection(int peer) {
    if (peer == leaderIndex) {
      becomeFollower(NO_LEADER);
      scheduleElection(0);
    }
  }

  void handleMessage(int peer, MemberMessage message) {
    if (message.hasRecoveryRequest()) {
      handleDisconnection(peer);
      sessionIds[peer] = random.nextLong();
      outbox.addMessage(
          peer,
          MemberMessage.newBuilder()
              .setRecoveryReply(
                  RecoveryReply.newBuilder()
                      .setNonce(message.getRecoveryRequest().getNonce())
                      .setPromisedTerm(storage.getPromisedTerm())
                      .setEnd(storage.getEnd())));
    } else if (message.hasRecoveryReply() && recovery != null) {
      recovery.recordReply(peer, message.getRecoveryReply());
      finishRecoveryIfComplete();
    } else if (recoveredEnd != null) {
      switch (message.getBodyCase()) {
        case VOTE_REQUEST -> handleVoteRequest(peer, message.getVoteRequest());
        case VOTE_REPLY -> handleVoteReply(peer, message.getVoteReply());
        case ENTRIES_REQUEST -> handleEntries(peer, message.getEntriesRequest());
        case ENTRIES_REPLY -> handleEntriesReply(peer, message.getEntriesReply());
        case PROPOSAL -> handleProposal(peer, message.getProposal());
        case HANDOVER_TERM -> handleHandover(message.getHandoverTerm());
        case RECOVERY_REQUEST, RECOVERY_REPLY, BODY_NOT_SET -> {}
      }
    }
  }

  /**
   * Handles timeouts, syncs the storage and returns the messages to send. A follower's commit
   * position holds only after this call, and a leader's at any time. Call it several times in each
   * heartbeat period.
   */
  List<Envelope> flush() {
    handleTimeouts();
    long startNanos = nanoClock.getAsLong();
    if (storage.sync()) {
      lastSyncNanos = nanoClock.getAsLong() - startNanos;
      slowSyncCount = lastSyncNanos > settings.getHeartbeatNanos() ? slowSyncCount + 1 : 0;
    }
    if (leadership != null) {
      leadership.replicateEntries(outbox, nanoClock.getAsLong());
      resignIfMisplaced(leadership);
    }
    List<Envelope> flushed = List.copyOf(envelopes);
    envelopes.clear();
    return flushed;
  }

  /** Resigns if a follower is nearer to the builders, or if this member's disk is slow. */
  private void resignIfMisplaced(Leadership current) {
    long nowNanos = nanoClock.getAsLong();
    OptionalInt successor = current.findSuccessor(nowNanos);
    if (successor.isPresent()) {
      outbox.addMessage(
          successor.getAsInt(),
          MemberMessage.newBuilder().setHandoverTerm(storage.getPromisedTerm()));
      becomeFollower(NO_LEADER);
    } else if (slowSyncCount >= MAX_SLOW_SYNC_COUNT
        && settings.memberCount() > 2
        && nowNanos - resignationAllowedNanos >= 0) {
      resignationAllowedNanos =
          nowNanos + TIMEOUTS_PER_RESIGNATION * settings.electionTimeoutNanos();
      becomeFollower(NO_LEADER);
      scheduleElection(2 * getTimeoutNanos());
    }
  }

  /** An election takes three syncs in a row, so it needs more time while the disks are slow. */
  private long getTimeoutNanos() {
    return settings.electionTimeoutNanos()
        + 4 * Math.min(lastSyncNanos, 2 * settings.electionTimeoutNanos());
  }

  private void handleTimeouts() {
    long nowNanos = nanoClock.getAsLong();
    if (leadership != null) {
      if (leadership.getSilenceNanos(nowNanos) > 2 * getTimeoutNanos()) {
        becomeFollower(NO_LEADER);
      }
      return;
    }
    if (recoveredEnd != null && nowNanos - electionDueNanos >= 0) {
      becomeFollower(NO_LEADER);
      if (isAtLeastAsCurrent(storage.getEnd())) {
        startCandidacy(PRE_VOTE_TERM);
      } else if (recovery == null) {
        // The recovered end may be an uncommitted entry that no member has any longer.
        recovery = new Recovery(settings, random.nextLong());
      }
    }
    if (nowNanos - resendDueNanos >= 0) {
      resendDueNanos = nowNanos + settings.getHeartbeatNanos();
      if (recovery != null) {
        recovery.sendRequests(outbox);
      }
      requestVotes();
    }
  }

  private void finishRecoveryIfComplete() {
    if (recovery != null && recovery.isComplete()) {
      raisePromise(recovery.getMaxPromisedTerm());
      if (recoveredEnd == null) {
        scheduleElection(0);
      }
      recoveredEnd = recovery.getMaxEnd();
      recovery = null;
    }
  }

  private boolean isAtLeastAsCurrent(EntryId end) {
    EntryId required =
        Comparators.max(storage.getEnd(), requireNonNull(recoveredEnd), EntryIds.ORDER);
    return EntryIds.ORDER.compare(end, required) >= 0;
  }

  private void raisePromise(long term) {
    if (term > storage.getPromisedTerm()) {
      storage.setPromisedTerm(term);
      becomeFollower(NO_LEADER);
    }
  }

  private void becomeFollower(int newLeaderIndex) {
    if (newLeaderIndex != leaderIndex) {
      leaderIndex = newLeaderIndex;
      hasLeaderCommitPosition = false;
      routeVersion++;
    }
    leadership = null;
    candidacy = null;
    scheduleElection(getTimeoutNanos());
  }

  /** Lower indexes go first, as in the builders' choice of a root. */
  private void scheduleElection(long delayNanos) {
    long stepNanos = settings.getHeartbeatNanos() / 2;
    electionDueNanos =
        nanoClock.getAsLong()
            + delayNanos
            + settings.index() * stepNanos
            + random.nextLong(stepNanos);
  }

  private void startCandidacy(long term) {
    raisePromise(term);
    candidacy = new Candidacy(term, new BitSet());
    requestVotes();
    recordVote(settings.index());
  }

  private void requestVotes() {
    Candidacy current = candidacy;
    if (current != null) {
      VoteRequest request =
          VoteRequest.newBuilder().setTerm(current.term()).setEnd(storage.getEnd()).build();
      settings
          .listPeers()
          .filter(peer -> !current.voters().get(peer))
          .forEach(
              peer -> outbox.addMessage(peer, MemberMessage.newBuilder().setVoteRequest(request)));
    }
  }

  private void handleVoteRequest(int peer, VoteRequest request) {
    boolean isAllowed =
        request.getTerm() == PRE_VOTE_TERM
            ? !hasResponsiveLeader()
            : request.getTerm() >= storage.getPromisedTerm();
    if (isAllowed && isAtLeastAsCurrent(request.getEnd())) {
      raisePromise(request.getTerm());
      outbox.addMessage(
          peer,
          MemberMessage.newBuilder()
              .setVoteReply(
                  VoteReply.newBuilder()
                      .setTerm(request.getTerm())
                      .setPromisedTerm(storage.getPromisedTerm())));
    }
  }

  private boolean hasResponsiveLeader() {
    return leadership != null
        || (leaderIndex != NO_LEADER
            && nanoClock.getAsLong() - leaderContactNanos < settings.electionTimeoutNanos());
  }

  private void handleVoteReply(int peer, VoteReply reply) {
    knownTerm = Math.max(knownTerm, reply.getPromisedTerm());
    if (candidacy != null && candidacy.term() == reply.getTerm()) {
      recordVote(peer);
    }
  }

  private void recordVote(int voter) {
    Candidacy current = requireNonNull(candidacy);
    current.voters().set(voter);
    if (current.voters().cardinality() < settings.getMajority()) {
      return;
    }
    if (!isAtLeastAsCurrent(storage.getEnd())) {
      // A further recovery has ended meanwhile.
      becomeFollower(NO_LEADER);
    } else if (current.term() == PRE_VOTE_TERM) {
      startCandidacy(createTerm());
    } else {
      becomeFollower(settings.index());
      recovery = null;
      leadership = new Leadership(current.term(), settings, storage, nanoClock.getAsLong());
      proposeEntries(List.of(TermEntry.newBuilder().setFrame(createFirstFrame.get()).build()));
    }
  }

  /** A counter, then random bits that differ from those of a forgotten term, then the index. */
  private long createTerm() {
    long counter = (Math.max(knownTerm, storage.getPromisedTerm()) >>> Integer.SIZE) + 1;
    long randomBits = Integer.toUnsignedLong(random.nextInt()) & -MemberSettings.MAX_MEMBER_COUNT;
    return counter << Integer.SIZE | randomBits | settings.index();
  }

  private void handleProposal(int peer, Proposal proposal) {
    if (leadership != null && proposal.getTerm() == storage.getPromisedTerm()) {
      leadership.countProposal(proposal.getCanLead() ? peer : settings.index());
      for (TermEntry entry : proposal.getEntriesList()) {
        storage.appendEntry(entry.toBuilder().setTerm(proposal.getTerm()).build());
      }
    }
  }

  private void handleHandover(long term) {
    if (term == storage.getPromisedTerm() && isAtLeastAsCurrent(storage.getEnd())) {
      startCandidacy(createTerm());
    }
  }

  private void handleEntriesReply(int peer, EntriesReply reply) {
    raisePromise(reply.getPromisedTerm());
    if (leadership != null
        && reply.getPromisedTerm() == storage.getPromisedTerm()
        && reply.getTerm() == storage.getPromisedTerm()) {
      leadership.handleReply(peer, reply, nanoClock.getAsLong());
    }
  }

  private void handleEntries(int peer, EntriesRequest request) {
    raisePromise(request.getTerm());
    EntriesReply.Builder reply =
        EntriesReply.newBuilder()
            .setTerm(request.getTerm())
            .setPromisedTerm(storage.getPromisedTerm())
            .setSessionId(sessionIds[peer])
            .setAttempt(request.getAttempt())
            .setPosition(
                Math.min(request.getPrevious().getPosition(), storage.getEnd().getPosition()));
    if (request.getTerm() == storage.getPromisedTerm()
        && request.getSessionId() == sessionIds[peer]) {
      becomeFollower(peer);
      recovery = null;
      leaderContactNanos = nanoClock.getAsLong();
      if (tryMatchPrevious(request)) {
        reply.setIsMatched(true).setPosition(storeEntries(request));
      } else if (request.getPrevious().getPosition() <= storage.getEnd().getPosition()) {
        reply.setPosition(storage.getCommitPosition());
      }
    }
    outbox.addMessage(peer, MemberMessage.newBuilder().setEntriesReply(reply));
  }

  /** Starts the log again at the request's previous entry if the leader cannot go further back. */
  private boolean tryMatchPrevious(EntriesRequest request) {
    EntryId previous = request.getPrevious();
    EntryId own = storage.findId(previous.getPosition());
    if (Objects.equals(previous, own)) {
      return true;
    }
    // A committed entry differs only if it has term 0, or if several disks have been lost.
    boolean mustReset =
        previous.getPosition() <= storage.getCommitPosition()
            ? own != null
            : request.getIsAtStart();
    if (mustReset) {
      storage.resetTo(previous);
      routeVersion++;
    }
    return mustReset;
  }

  /** Returns the position up to which the log now equals the leader's. */
  private long storeEntries(EntriesRequest request) {
    EntryId last = request.getPrevious();
    for (TermEntry entry : request.getEntriesList()) {
      EntryId id = EntryIds.createId(last.getPosition() + 1, entry.getTerm());
      if (!Objects.equals(id, storage.findId(id.getPosition()))) {
        storage.truncateAfter(last);
        storage.appendEntry(entry);
      }
      last = id;
    }
    long commitPosition =
        settings.getMajority() <= 2 && last.getTerm() == request.getTerm()
            ? last.getPosition()
            : Math.min(last.getPosition(), request.getCommitPosition());
    storage.setCommitPosition(Math.max(storage.getCommitPosition(), commitPosition));
    hasLeaderCommitPosition =
        last.getTerm() == request.getTerm() && last.getPosition() >= request.getCommitPosition();
    return last.getPosition();
  }
}
