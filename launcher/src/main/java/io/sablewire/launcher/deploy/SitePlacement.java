package io.sablewire.launcher.deploy;

import io.sablewire.launcher.deploy.HostList.NodeLine;
import io.sablewire.runtime.UsageException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Completes the lines of a host list with their hosts' sites, and with shards. */
final class SitePlacement {
  static final int UNASSIGNED_SHARD = -1;

  private static final int SHARD_SIZE = 3;

  private SitePlacement() {}

  static List<NodeLine> placeNodes(List<NodeLine> lines) {
    Map<String, String> hostSites = mapHostsToSites(lines);
    boolean hasSites =
        lines.stream().anyMatch(line -> !line.isRelay() && hostSites.containsKey(line.host()));
    long unassignedCount = lines.stream().filter(line -> line.shard() == UNASSIGNED_SHARD).count();
    List<List<String>> shardSites =
        Stream.<List<String>>generate(ArrayList::new)
            .limit(Math.ceilDiv(unassignedCount, SHARD_SIZE))
            .toList();
    List<NodeLine> placed = new ArrayList<>();
    for (NodeLine line : lines) {
      String site = hostSites.get(line.host());
      if (hasSites && site == null && !line.isRelay()) {
        throw new UsageException(
            "Host list, line %d: host=%s needs site=NAME, because other hosts have one",
            line.lineNumber(), line.host());
      }
      int shard = line.shard();
      if (shard == UNASSIGNED_SHARD) {
        shard = site == null ? 0 : assignShard(shardSites, site);
      }
      placed.add(line.withPlacement(site, shard));
    }
    return placed;
  }

  /** Adds {@code site} to the first incomplete shard that lacks it, or else to any. */
  private static int assignShard(List<List<String>> shardSites, String site) {
    List<Integer> incomplete =
        IntStream.range(0, shardSites.size())
            .filter(shard -> shardSites.get(shard).size() < SHARD_SIZE)
            .boxed()
            .toList();
    int selected =
        incomplete.stream()
            .filter(shard -> !shardSites.get(shard).contains(site))
            .findFirst()
            .orElse(incomplete.getFirst());
    shardSites.get(selected).add(site);
    return selected;
  }

  private static Map<String, String> mapHostsToSites(List<NodeLine> lines) {
    Map<String, String> hostSites = new HashMap<>();
    for (NodeLine line : lines) {
      String previous = line.site() == null ? null : hostSites.put(line.host(), line.site());
      if (previous != null && !previous.equals(line.site())) {
        throw new UsageException(
            "Host list, line %d: host=%s is already in site=%s",
            line.lineNumber(), line.host(), previous);
      }
    }
    return hostSites;
  }
}
