package io.sablewire.edge.replication;

import com.google.common.net.HostAndPort;
import io.sablewire.edge.transfer.Topology;
import io.sablewire.store.proto.StoreRpc.Site;
import java.time.Duration;
import java.util.Comparator;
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

  /** Gives callers with equal delays different peers. */
  private static final int JITTER_MICROS = 20_000;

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
    Map<String, Long> distances = new HashMap<>();
    for (Site site : subtree.getHeartbeatSites()) {
      if (site.getIsReachable() && !site.getParent().isEmpty()) {
        distances.put(
            site.getAddress(),
            Math.abs((long) site.getPathDelayMicros() - pathDelayMicros)
                + ThreadLocalRandom.current().nextInt(JITTER_MICROS));
      }
    }
    Set<HostAndPort> addresses = new LinkedHashSet<>();
    distances.entrySet().stream()
        .sorted(Comparator.comparingLong(Map.Entry::getValue))
        .limit(MAX_LISTED_SITES)
        .forEachOrdered(entry -> addresses.add(HostAndPort.fromString(entry.getKey())));
    addresses.addAll(upstream.listSourceAddresses());
    addresses.addAll(upstream.listRootAddresses());
    return List.copyOf(addresses);
  }
}
