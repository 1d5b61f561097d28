package io.sablewire.edge.transfer;

import com.google.common.net.HostAndPort;
import java.time.Duration;
import java.util.List;

/** What a node knows of the nodes with which it can exchange files. Thread-safe. */
public interface Topology {
  HostAndPort getAddress();

  boolean isRoot();

  /** Returns the link and forwarding delays from a root to this node. */
  int getPathDelayMicros();

  /** Returns how long the parent's last message queued on its way; zero without a parent. */
  Duration getFrameDelay();

  /** Returns the parent, if there is one, or on a root the other roots. */
  List<HostAndPort> listUpstreamAddresses();

  /** Lists a few nodes for one with {@code pathDelayMicros}, the likely nearest to it first. */
  List<HostAndPort> listPeerAddresses(int pathDelayMicros);
}
