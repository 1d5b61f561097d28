package io.sablewire.edge.replication;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import io.sablewire.store.ClusterMonitor;
import io.sablewire.store.EdgeLogWriter;
import io.sablewire.store.proto.LogFormat.Digest;
import io.sablewire.store.proto.LogFormat.LogRecord;
import io.sablewire.store.proto.StoreRpc.Site;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs digest rounds over consecutive key ranges. Requests and verdicts travel in the log, so every
 * node hashes at the same position; the hashes return in heartbeats. The serving root with the
 * lowest name coordinates, and a second coordinator only adds rounds.
 */
public final class DigestCoordinator {
  private static final Logger LOG = LoggerFactory.getLogger(DigestCoordinator.class);
  private static final int ROUND_BYTES = 16 << 20;
  private static final Duration CHECK_PERIOD = Duration.ofMillis(250);

  private final NodeStatus status;
  private final Subtree subtree;
  private final ClusterMonitor peers;
  private final EdgeLogWriter writer;
  private final TieBreaker tieBreaker;
  private final EdgeMetrics metrics;
  private long lastRequestNanos = System.nanoTime();
  private long mismatchPosition;
  private long verdictPosition;

  public DigestCoordinator(
      NodeStatus status,
      Subtree subtree,
      ClusterMonitor peers,
      EdgeLogWriter writer,
      TieBreaker tieBreaker,
      EdgeMetrics metrics) {
    this.status = status;
    this.subtree = subtree;
    this.peers = peers;
    this.writer = writer;
    this.tieBreaker = tieBreaker;
    this.metrics = metrics;
  }

  /** Starts a round every {@code interval}, until interrupted. */
  public void runRounds(Duration interval) throws InterruptedException {
    while (true) {
      Thread.sleep(CHECK_PERIOD);
      SortedMap<String, Site> sites = new TreeMap<>();
      Stream.concat(peers.listSites().stream(), subtree.listSites().stream())
          .filter(ClusterMonitor::isAnswering)
          .filter(site -> site.getLogId() == status.store.getLogId())
          .forEach(site -> sites.put(site.getName(), site));
      Optional<Site> coordinator =
          sites.values().stream().filter(site -> site.getParent().isEmpty()).findFirst();
      if (sites.size() > 1 && coordinator.map(Site::getName).equals(Optional.of(status.name))) {
        advanceRound(sites.values(), interval);
      }
    }
  }

  void advanceRound(Collection<Site> sites, Duration interval) {
    List<Digest> digests = sites.stream().map(Site::getDigest).toList();
    long position = digests.stream().mapToLong(Digest::getPosition).max().orElseThrow();
    Multiset<Digest> votes =
        Multisets.copyHighestCountFirst(
            HashMultiset.create(
                digests.stream().filter(digest -> digest.getPosition() == position).toList()));
    Digest leader = votes.iterator().next();
    boolean hasVerdict = position > 0 && 2 * votes.count(leader) > digests.size();
    List<Digest> rootDigests =
        sites.stream().filter(site -> site.getParent().isEmpty()).map(Site::getDigest).toList();
    // The auditor repairs only what a root holds, so a root breaks a tie. Roots that differ must
    // converge too: with different states, they accept different batches from then on.
    if (!hasVerdict && position > 0 && votes.size() == digests.size()) {
      OptionalInt winnerIndex =
          rootDigests.size() > 1 && Set.copyOf(rootDigests).size() == 1
              ? OptionalInt.of(0)
              : tieBreaker.resolveTie(status.store.getLogId(), position, rootDigests.size());
      leader = rootDigests.get(winnerIndex.orElse(0));
      hasVerdict = winnerIndex.isPresent();
    }
    boolean hasMismatch = votes.elementSet().size() > 1;
    if (hasMismatch && position != mismatchPosition) {
      mismatchPosition = position;
      metrics.digestMismatches.inc();
      LOG.error("Edge nodes have different digests at position={}", position);
    }
    boolean isRequestDue = System.nanoTime() - lastRequestNanos >= interval.toNanos();
    if (!isRequestDue && !(hasMismatch && hasVerdict && position != verdictPosition)) {
      return;
    }
    // The next request repeats the verdict, for nodes that lag and have not voted.
    // The nonce gives each record its own checksum, by which nodes compare their logs.
    LogRecord.Builder record =
        LogRecord.newBuilder().setNonce(ThreadLocalRandom.current().nextLong());
    if (hasVerdict) {
      record.setDigestVerdict(leader);
      verdictPosition = position;
    }
    if (isRequestDue) {
      record.getDigestRequestBuilder().setStartKey(leader.getNextKey()).setMaxBytes(ROUND_BYTES);
      lastRequestNanos = System.nanoTime();
      // A round that some node has missed does not show that a tie is gone.
      if (leader.getNextKey().isEmpty() && votes.size() == digests.size()) {
        tieBreaker.finishPass();
      }
    }
    // A failed append only skips a round.
    var _ = writer.appendControlRecord(record.build());
  }
}
