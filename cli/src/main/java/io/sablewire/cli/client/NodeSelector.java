package io.sablewire.cli.client;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * Selects the API node for an attempt. A node that has failed gets one request after each backoff,
 * until it replies. A node that is only slow keeps its share: otherwise a backlog would send all
 * requests to the one node that is down. Thread-safe. See journal/sites.md.
 */
final class NodeSelector {
  static final Duration BACKOFF = Duration.ofSeconds(1);

  private static final class NodeState {
    volatile boolean hasFailed;
    volatile long replyNanos;
    // Guarded by this.
    long backoffEndNanos;

    synchronized boolean tryStartProbe(long nowNanos) {
      boolean isDue = nowNanos - backoffEndNanos >= 0;
      if (isDue) {
        backoffEndNanos = nowNanos + BACKOFF.toNanos();
      }
      return isDue;
    }

    synchronized void startBackoff(long endNanos) {
      backoffEndNanos = endNanos;
      hasFailed = true;
    }
  }

  private final List<NodeState> nodes;
  private final Ticker ticker;

  NodeSelector(int nodeCount, Ticker ticker) {
    this.ticker = ticker;
    nodes = Stream.generate(NodeState::new).limit(nodeCount).toList();
    nodes.forEach(node -> node.replyNanos = ticker.read());
  }

  /** Returns the first usable node from {@code preferredIndex} on, or that one if none is. */
  int selectNode(int preferredIndex) {
    for (int offset = 0; offset < nodes.size(); offset++) {
      int index = (preferredIndex + offset) % nodes.size();
      NodeState node = nodes.get(index);
      if (!node.hasFailed || node.tryStartProbe(ticker.read())) {
        return index;
      }
    }
    return preferredIndex % nodes.size();
  }

  /** Records a reply with a status below 500. */
  void recordReply(int index) {
    NodeState node = nodes.get(index);
    node.replyNanos = ticker.read();
    node.hasFailed = false;
  }

  /** Records a reply with a status of 500 or more. */
  void recordError(int index) {
    nodes.get(index).startBackoff(ticker.read() + BACKOFF.toNanos());
  }

  /** Records an attempt that began at {@code startNanos} and ended without a reply. */
  void recordSilence(int index, long startNanos) {
    NodeState node = nodes.get(index);
    if (node.replyNanos - startNanos <= 0) {
      long nowNanos = ticker.read();
      // A silent node would otherwise cost every other request of a command its timeout.
      node.startBackoff(nowNanos + BACKOFF.toNanos() + (nowNanos - startNanos));
    }
  }
}
