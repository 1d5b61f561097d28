package io.sablewire.edge.log;

import io.sablewire.store.proto.RootLogRpc.MemberMessage;

/** Takes the messages of a member. They may be lost, repeated, delayed and reordered. */
interface Outbox {
  void addMessage(int receiverIndex, MemberMessage.Builder message);
}
