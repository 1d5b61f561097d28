package io.sablewire.edge.replication;

import com.google.common.net.HostAndPort;
import io.sablewire.edge.transfer.Topology;
import io.sablewire.store.proto.StoreRpc.Site;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Takes the peers of file transfers from the relay tree. As in {@link ParentSelector}, nodes with
 * similar path delays are likely to be near each other.
 */
public record TreeTopology(NodeStatus status, Subtree subtree, Upstream upstream)
    implements Topology {
  private static final int MAX_LISTED_SITES = 24;

  @Override
  public HostAndPort getAddress() {
    return status.address;
  }

  @Override
  public boolean isRoot() {
    return status.isRoot();
  }

  @Override
  public int getPathDelayMicros() {
    return status.getPathDelayMicros();
  }

  @Override
  public Duration getFrameDelay() {
    return status.getQueueDelay();
  }

  @Override
  public List<HostAndPort> listUpstreamAddresses() {
    return upstream.listSourceAddresses().stream()
        .filter(address -> !address.equals(status.address))
        .toList();
  }

  @Override
  public List<HostAndPort> listPeerAddresses(int pathDelayMicros) {
    Map<String, Integer> delayMicrosByAddress = new HashMap<>();
    for (Site site : subtree.getHeartbeatSites()) {
      if (site.getIsReachable() && !site.getParent().isEmpty()) {
        delayMicrosByAddress.put(site.getAddress(), site.getPathDelayMicros());
      }
    }
    Set<HostAndPort> addresses = new LinkedHashSet<>();
    Topology.selectSimilarPeers(
            delayMicrosByAddress, pathDelayMicros, MAX_LISTED_SITES, ThreadLocalRandom.current())
        .forEach(address -> addresses.add(HostAndPort.fromString(address)));
    addresses.addAll(upstream.listSourceAddresses());
    addresses.addAll(upstream.listRootAddresses());
    return List.copyOf(addresses);
  }
}
