package io.sablewire.edge.replication;

import com.google.common.net.HostAndPort;
import io.sablewire.store.proto.ReplicationRpc.ProbeReply;

/**
 * A probed node.
 *
 * @param linkDelayMicros half of the lowest round trip to it
 */
record Candidate(HostAndPort address, ProbeReply reply, int linkDelayMicros) {
  /** The cost of one more forwarding node. It keeps the tree shallow. */
  static final int HOP_DELAY_MICROS = 5000;

  /** Returns the delay from a root to this node if it attaches to the candidate. */
  int getPathDelayMicros() {
    return reply.getPathDelayMicros() + linkDelayMicros + HOP_DELAY_MICROS;
  }

  /** Returns the path delay, plus the delay that attaching adds for a displaced child. */
  long getCostMicros() {
    return (long) getPathDelayMicros() + reply.getSlotCostMicros();
  }

  boolean isAvailable() {
    return reply.getIsEligible() && reply.getSlotCostMicros() != Subtree.NO_SLOT;
  }

  boolean isIdeal() {
    return isAvailable() && reply.getHasFrames() && !reply.getIsDegraded();
  }

  /** Returns whether an upload from the candidate would delay no child. */
  boolean isLeaf() {
    return reply.getChildCount() == 0;
  }

  /** Returns whether the candidate is the node {@code name} or one of its descendants. */
  boolean dependsOn(String name) {
    return reply.getPathList().contains(name);
  }
}
