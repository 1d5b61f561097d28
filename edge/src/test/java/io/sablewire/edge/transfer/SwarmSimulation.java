package io.sablewire.edge.transfer;

import io.sablewire.core.keys.ImageFile;
import io.sablewire.core.model.Bytes;
import io.sablewire.edge.transfer.SimulatedMachine.Hardware;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * A discrete-event simulation of one image's way from a root to all relays. Region 0 is the origin.
 * Two regions are as far from each other as the farther one from the origin.
 */
final class SwarmSimulation {
  /** The defaults for two and eight cores. */
  private static final long RELAY_UPLOAD_BYTES_PER_SECOND = 64 << 20;

  private static final long ROOT_UPLOAD_BYTES_PER_SECOND = 256 << 20;
  private static final int ROOT_COUNT = 3;
  private static final int MAX_CHILD_COUNT = 16;
  private static final int[] REGION_ROUND_TRIP_MILLIS = {0, 20, 80, 150, 250};
  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  final SimulatedNetwork network;
  final ImageFile file;
  final List<SimulatedNode> nodes = new ArrayList<>();
  int completeCount = 1;

  private final Duration siteRoundTrip;

  /** {@code siteRoundTrip} separates the sites of one region. */
  SwarmSimulation(long seed, long sizeBytes, Duration siteRoundTrip, Hardware rootHardware) {
    this.siteRoundTrip = siteRoundTrip;
    network = new SimulatedNetwork(seed);
    file = new ImageFile(Bytes.wrap(new byte[ImageFile.HASH_BYTES]), sizeBytes);
    for (int index = 0; index < ROOT_COUNT; index++) {
      nodes.add(new SimulatedNode(this, 0, 0, null, rootHardware, ROOT_UPLOAD_BYTES_PER_SECOND));
    }
    Pieces source = nodes.getFirst().pieces;
    source.markVerified(source.chunkCount);
    IntStream.range(0, source.chunkCount).forEach(source::markVerified);
  }

  List<SimulatedNode> listRoots() {
    return nodes.subList(0, ROOT_COUNT);
  }

  List<SimulatedNode> listRelays() {
    return nodes.subList(ROOT_COUNT, nodes.size());
  }

  long getRoundTripNanos(int region, int site, int otherRegion, int otherSite) {
    return region != otherRegion
        ? Duration.ofMillis(REGION_ROUND_TRIP_MILLIS[Math.max(region, otherRegion)]).toNanos()
        : site != otherSite ? siteRoundTrip.toNanos() : Duration.ofNanos(300_000).toNanos();
  }

  /** Adds a relay below a root, or else below the node of its region that gives the least delay. */
  void addRelay(int region, int site, boolean isBelowRoot, Hardware hardware) {
    SimulatedNode parent =
        nodes.stream()
            .filter(node -> node.region == (isBelowRoot ? 0 : region))
            .filter(node -> node.children.size() < MAX_CHILD_COUNT)
            .min(
                Comparator.comparingLong(
                        (SimulatedNode node) ->
                            2000L * node.getPathDelayMicros()
                                + getRoundTripNanos(region, site, node.region, node.site)
                                - (node.site == site ? Integer.MAX_VALUE : 0))
                    .thenComparingInt(node -> node.children.size()))
            .orElseThrow();
    SimulatedNode relay =
        new SimulatedNode(this, region, site, parent, hardware, RELAY_UPLOAD_BYTES_PER_SECOND);
    parent.children.add(relay);
    nodes.add(relay);
  }

  /** Runs until every node has the image. */
  void distributeImage() {
    nodes.forEach(SimulatedNode::startNode);
    while (completeCount < nodes.size()) {
      if (network.read() > TIMEOUT.toNanos()) {
        throw new AssertionError(
            "Only completeCount=%d after %s".formatted(completeCount, TIMEOUT));
      }
      network.runNextEvent();
    }
  }

  /** Returns the time by which {@code percent} of {@code relays} had the image. */
  static double getCompletionSeconds(List<SimulatedNode> relays, int percent) {
    long[] nanos = relays.stream().mapToLong(node -> node.completionNanos).sorted().toArray();
    return nanos[(nanos.length - 1) * percent / 100] / 1e9;
  }

  /** Returns the sum of {@code byteCount} over {@code group}, as a multiple of the image's size. */
  double countCopies(List<SimulatedNode> group, ToLongFunction<SimulatedNode> byteCount) {
    return (double) group.stream().mapToLong(byteCount).sum() / file.sizeBytes();
  }
}
