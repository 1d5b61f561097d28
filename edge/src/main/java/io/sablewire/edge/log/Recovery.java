package io.sablewire.edge.log;

import io.sablewire.store.proto.RootLogRpc.EntryId;
import io.sablewire.store.proto.RootLogRpc.MemberMessage;
import io.sablewire.store.proto.RootLogRpc.RecoveryReply;
import io.sablewire.store.proto.RootLogRpc.RecoveryRequest;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;

/**
 * One round in which a member asks all others for their promises and the ends of their logs. Its
 * own disk may be old or empty, but whatever it has promised or acknowledged, another member knows.
 */
final class Recovery {
  private final long nonce;
  private final BitSet missingPeers = new BitSet();
  private long maxPromisedTerm;
  private EntryId maxEnd = EntryId.getDefaultInstance();

  Recovery(MemberSettings settings, long nonce) {
    this.nonce = nonce;
    settings.listPeers().forEach(missingPeers::set);
  }

  void sendRequests(Outbox outbox) {
    missingPeers.stream()
        .forEach(
            peer ->
                outbox.addMessage(
                    peer,
                    MemberMessage.newBuilder()
                        .setRecoveryRequest(RecoveryRequest.newBuilder().setNonce(nonce))));
  }

  void recordReply(int peer, RecoveryReply reply) {
    if (reply.getNonce() == nonce) {
      missingPeers.clear(peer);
      maxPromisedTerm = Math.max(maxPromisedTerm, reply.getPromisedTerm());
      maxEnd = Collections.max(List.of(maxEnd, reply.getEnd()), EntryIds.ORDER);
    }
  }

  boolean isComplete() {
    return missingPeers.isEmpty();
  }

  int[] listMissingPeers() {
    return missingPeers.stream().toArray();
  }

  long getMaxPromisedTerm() {
    return maxPromisedTerm;
  }

  EntryId getMaxEnd() {
    return maxEnd;
  }
}
