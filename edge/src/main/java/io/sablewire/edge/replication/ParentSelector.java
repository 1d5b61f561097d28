package io.sablewire.edge.replication;

import com.google.common.net.HostAndPort;
import io.grpc.ManagedChannel;
import io.sablewire.edge.rpc.Calls;
import io.sablewire.store.StoreTransport;
import io.sablewire.store.proto.ReplicationGrpc;
import io.sablewire.store.proto.ReplicationRpc.ProbeReply;
import io.sablewire.store.proto.ReplicationRpc.Subscription;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds a parent. It probes the configured addresses, descends level by level through nodes that
 * are full, and takes the first suitable reply, which comes from the nearest node of that level.
 */
final class ParentSelector {
  private static final Logger LOG = LoggerFactory.getLogger(ParentSelector.class);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);
  private static final long MIN_LEVEL_GRACE_NANOS = Duration.ofMillis(250).toNanos();
  private static final int MAX_PROBES_PER_LEVEL = 64;

  /** A probed node. Whoever receives one from {@link #selectParent} shuts its channel down. */
  record Candidate(HostAndPort address, ManagedChannel channel, ProbeReply reply) {
    boolean isAvailable() {
      return reply.getIsEligible() && reply.getHasCapacity();
    }

    boolean isIdeal() {
      return isAvailable() && reply.getHasFrames() && !reply.getIsDegraded();
    }
  }

  private final List<HostAndPort> seeds;
  private final StoreTransport transport;
  private volatile List<HostAndPort> rootAddresses = List.of();

  ParentSelector(List<HostAndPort> seeds, StoreTransport transport) {
    this.seeds = List.copyOf(seeds);
    this.transport = transport;
  }

  List<HostAndPort> listRootAddresses() {
    return rootAddresses;
  }

  /** Returns an ideal candidate, or else one that is degraded or lacks the frames, or else null. */
  @Nullable Candidate selectParent(Subscription subscription, @Nullable HostAndPort excluded)
      throws InterruptedException {
    List<ManagedChannel> channels = new ArrayList<>();
    Set<HostAndPort> visited = new HashSet<>();
    if (excluded != null) {
      visited.add(excluded);
    }
    List<Candidate> available = new ArrayList<>();
    try {
      List<HostAndPort> level = seeds;
      do {
        List<HostAndPort> nextLevel = new ArrayList<>();
        List<HostAndPort> addresses =
            level.stream().filter(visited::add).limit(MAX_PROBES_PER_LEVEL).toList();
        for (Candidate candidate : probeLevel(addresses, subscription, channels)) {
          if (candidate.isAvailable()) {
            available.add(candidate);
          } else if (candidate.reply().getIsEligible()) {
            nextLevel.addAll(parseAddresses(candidate.reply().getChildAddressesList()));
          }
        }
        Collections.shuffle(nextLevel);
        nextLevel.addAll(0, rootAddresses);
        level = nextLevel;
      } while (available.stream().allMatch(candidate -> candidate.reply().getIsDegraded())
          && !visited.containsAll(level));
      Candidate best =
          available.stream()
              .min(
                  Comparator.comparing((Candidate candidate) -> !candidate.reply().getHasFrames())
                      .thenComparing(candidate -> candidate.reply().getIsDegraded()))
              .orElse(null);
      if (best != null) {
        channels.remove(best.channel());
      }
      return best;
    } finally {
      channels.forEach(ManagedChannel::shutdownNow);
    }
  }

  /** Returns replies in order of arrival, up to the first ideal one. */
  private List<Candidate> probeLevel(
      List<HostAndPort> addresses, Subscription subscription, List<ManagedChannel> channels)
      throws InterruptedException {
    BlockingQueue<Optional<Candidate>> replies = new ArrayBlockingQueue<>(MAX_PROBES_PER_LEVEL);
    long startNanos = System.nanoTime();
    for (HostAndPort address : addresses) {
      ManagedChannel channel = transport.openChannel(address);
      channels.add(channel);
      var _ =
          Calls.toCompletableFuture(
                  ReplicationGrpc.newFutureStub(channel)
                      .withDeadlineAfter(PROBE_TIMEOUT)
                      .probe(subscription))
              .whenComplete(
                  (reply, error) -> {
                    if (error != null && !channel.isShutdown()) {
                      LOG.info("Cannot probe address={}: {}", address, error.getMessage());
                    }
                    replies.add(
                        Optional.ofNullable(reply)
                            .map(_ -> new Candidate(address, channel, reply)));
                  });
    }
    List<Candidate> candidates = new ArrayList<>();
    long deadlineNanos = startNanos + PROBE_TIMEOUT.toNanos();
    for (int i = 0; i < addresses.size(); i++) {
      Optional<Candidate> reply =
          replies.poll(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
      if (reply == null) {
        break;
      }
      if (reply.isEmpty()) {
        continue;
      }
      Candidate candidate = reply.get();
      candidates.add(candidate);
      if (candidate.reply().getRootAddressesCount() > 0) {
        rootAddresses = parseAddresses(candidate.reply().getRootAddressesList());
      }
      if (candidate.isIdeal()) {
        break;
      }
      if (candidate.reply().getIsEligible()) {
        // A frozen node must not delay the descent by a whole probe timeout.
        long nowNanos = System.nanoTime();
        deadlineNanos =
            Math.min(
                deadlineNanos, nowNanos + Math.max(MIN_LEVEL_GRACE_NANOS, nowNanos - startNanos));
      }
    }
    return candidates;
  }

  private static List<HostAndPort> parseAddresses(List<String> addresses) {
    return addresses.stream().map(HostAndPort::fromString).toList();
  }
}
