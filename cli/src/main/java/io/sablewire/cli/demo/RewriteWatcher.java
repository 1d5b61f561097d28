package io.sablewire.cli.demo;

import io.sablewire.cli.client.DnsProbe;
import io.sablewire.launcher.local.ClusterFile.NodeEntry;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.xbill.DNS.Type;

/** Queries one edge node for random hosts of the large zone until it serves their new addresses. */
final class RewriteWatcher implements AutoCloseable {
  /** The one host that is not queried, because the demo edits it. */
  static final int EDITED_HOST_INDEX = 0;

  private static final int NEW_ANSWER_COUNT = 100;
  private static final Duration QUERY_INTERVAL = Duration.ofMillis(5);

  private final LargeZone zone;
  private final DnsProbe probe;
  private final Duration timeout;
  private final AnswerTally tally;
  private final CompletableFuture<AnswerTally> result;
  private volatile boolean isClosed;

  /** Returns after the first answer, and goes on in the background. */
  RewriteWatcher(NodeEntry edge, LargeZone zone, Duration timeout) {
    this.zone = zone;
    this.timeout = timeout;
    probe = new DnsProbe(Objects.requireNonNull(edge.dnsAddress()));
    tally = new AnswerTally(edge.name());
    queryHost();
    result = CompletableFuture.supplyAsync(this::runQueries, Thread::startVirtualThread);
  }

  private AnswerTally runQueries() {
    while (!isClosed && tally.getNewCount() < NEW_ANSWER_COUNT) {
      queryHost();
      LockSupport.parkNanos(QUERY_INTERVAL.toNanos());
    }
    return tally;
  }

  private void queryHost() {
    int index = ThreadLocalRandom.current().nextInt(EDITED_HOST_INDEX + 1, zone.recordCount());
    String name = zone.getName(index);
    // Only a query without a response is repeated; an error response counts as a wrong answer.
    List<String> addresses =
        DnsProbe.getAnswerRdata(probe.waitUntil(name, Type.A, _ -> true, timeout));
    tally.addAnswer(
        name, addresses, LargeZone.getOldAddress(index), LargeZone.getNewAddress(index));
  }

  /** Waits for the last answer, and throws if the node did not switch atomically. */
  AnswerTally awaitTally() {
    return result.orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS).join();
  }

  @Override
  public void close() {
    isClosed = true;
  }
}
