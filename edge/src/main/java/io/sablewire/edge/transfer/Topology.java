package io.sablewire.edge.transfer;

import com.google.common.net.HostAndPort;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** What a node knows of the nodes with which it can exchange files. Thread-safe. */
public interface Topology {
  /** Gives callers with equal delays different peers. */
  int JITTER_MICROS = 20_000;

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

  /** Returns nodes that have the file, beyond those that its peers name. Downloads poll it. */
  default List<HostAndPort> pollNewPeers() {
    return List.of();
  }

  /** Returns up to {@code limit} addresses whose delay is most like {@code delayMicros}. */
  static List<String> selectSimilarPeers(
      Map<String, Integer> delayMicrosByAddress,
      int delayMicros,
      int limit,
      RandomGenerator random) {
    Map<String, Long> distances = new HashMap<>();
    delayMicrosByAddress.forEach(
        (address, micros) ->
            distances.put(
                address, Math.abs((long) micros - delayMicros) + random.nextInt(JITTER_MICROS)));
    return distances.entrySet().stream()
        .sorted(Map.Entry.comparingByValue())
        .limit(limit)
        .map(Map.Entry::getKey)
        .toList();
  }
}
