package io.sablewire.edge.log;

import io.sablewire.store.proto.RootLogRpc.EntriesReply;
import io.sablewire.store.proto.RootLogRpc.EntriesRequest;
import io.sablewire.store.proto.RootLogRpc.EntryId;
import io.sablewire.store.proto.RootLogRpc.MemberMessage;
import io.sablewire.store.proto.RootLogRpc.TermEntry;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * A leader's view of one follower. It sends heartbeats until one matches the follower's log, and
 * then streams entries without waiting for their acknowledgements.
 */
final class FollowerProgress {
  private record OpenRequest(long endPosition, int byteCount) {}

  private final int index;
  private final long term;
  private final MemberSettings settings;
  private final LogStorage storage;
  private final Deque<OpenRequest> openRequests = new ArrayDeque<>();
  private long openBytes;
  private long sessionId;
  private long attempt;
  private boolean isStreaming;
  private long sentPosition;
  private long sentCommitPosition;
  private long matchedPosition;
  private long heartbeatDueNanos;
  private long lastReplyNanos;

  FollowerProgress(
      int index, long term, MemberSettings settings, LogStorage storage, long nowNanos) {
    this.index = index;
    this.term = term;
    this.settings = settings;
    this.storage = storage;
    sentPosition = storage.getEnd().getPosition();
    heartbeatDueNanos = nowNanos;
    lastReplyNanos = nowNanos;
  }

  /** Returns the position up to which the follower has had the leader's log on its disk. */
  long getMatchedPosition() {
    return matchedPosition;
  }

  boolean isSentWholeLog() {
    return isStreaming && sentPosition == storage.getEnd().getPosition();
  }

  long getLastReplyNanos() {
    return lastReplyNanos;
  }

  void handleReply(EntriesReply reply, long nowNanos) {
    lastReplyNanos = nowNanos;
    if (reply.getAttempt() != attempt) {
      return;
    }
    if (reply.getIsMatched()) {
      isStreaming = true;
      matchedPosition = Math.max(matchedPosition, reply.getPosition());
      while (!openRequests.isEmpty() && openRequests.element().endPosition() <= matchedPosition) {
        openBytes -= openRequests.remove().byteCount();
      }
      return;
    }
    long position = Math.min(reply.getPosition(), storage.getEnd().getPosition());
    if (position != sentPosition || reply.getSessionId() != sessionId) {
      heartbeatDueNanos = nowNanos;
    }
    sessionId = reply.getSessionId();
    rewindTo(position);
  }

  private void rewindTo(long position) {
    attempt++;
    isStreaming = false;
    sentPosition = position;
    matchedPosition = 0;
    openRequests.clear();
    openBytes = 0;
  }

  /** All entries of the storage must be on its disk. */
  void sendRequests(Outbox outbox, long nowNanos) {
    // With up to three members, a follower knows by itself that what it stores is committed.
    boolean needsCommitPosition =
        settings.getMajority() > 2 && sentCommitPosition < storage.getCommitPosition();
    if (nowNanos - heartbeatDueNanos >= 0 || (isStreaming && needsCommitPosition)) {
      sendRequest(outbox, nowNanos);
    }
    while (canSendEntry(sentPosition + 1)) {
      sendRequest(outbox, nowNanos);
    }
  }

  private boolean canSendEntry(long position) {
    return isStreaming
        && position <= storage.getEnd().getPosition()
        && openBytes < settings.maxWindowBytes();
  }

  private void sendRequest(Outbox outbox, long nowNanos) {
    EntryId previous = storage.findId(sentPosition);
    if (previous == null) {
      previous = storage.findStart();
      rewindTo(previous.getPosition());
    }
    EntriesRequest.Builder request =
        EntriesRequest.newBuilder()
            .setTerm(term)
            .setSessionId(sessionId)
            .setAttempt(attempt)
            .setPrevious(previous)
            .setIsAtStart(!isStreaming && previous.equals(storage.findStart()))
            .setCommitPosition(storage.getCommitPosition());
    int byteCount = 0;
    while (canSendEntry(sentPosition + 1) && byteCount < settings.maxWindowBytes() / 8) {
      TermEntry entry = storage.findEntry(sentPosition + 1);
      if (entry == null) {
        // The next request finds the new start.
        rewindTo(sentPosition);
        return;
      }
      request.addEntries(entry);
      byteCount += entry.getSerializedSize();
      sentPosition++;
    }
    if (byteCount > 0) {
      openRequests.add(new OpenRequest(sentPosition, byteCount));
      openBytes += byteCount;
    }
    sentCommitPosition = request.getCommitPosition();
    heartbeatDueNanos = nowNanos + settings.getHeartbeatNanos();
    outbox.addMessage(index, MemberMessage.newBuilder().setEntriesRequest(request));
  }
}
