package io.sablewire.benchmarks.load;

import com.google.common.collect.Iterators;
import io.sablewire.benchmarks.data.SeededZone;
import io.sablewire.benchmarks.load.QuerySocket.Query;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.xbill.DNS.Section;

/** Waits until seeded zones are served. */
public final class SeedChecker {
  private static final int MAX_QUERY_COUNT = 200_000;

  /** Each batch waits for a round trip to the most distant node. */
  private static final int MAX_REMOTE_QUERY_COUNT = 20_000;

  private static final long RESEND_NANOS = Duration.ofMillis(300).toNanos();

  private record Check(Register register, int nodeIndex) {}

  private SeedChecker() {}

  /**
   * Queries the last name of each zone on each node, or an even sample of those pairs past a limit.
   * Throws IllegalStateException if one batch is not served within {@code timeout}.
   */
  public static void waitUntilServed(
      IntFunction<SeededZone> zones, int zoneCount, List<InetSocketAddress> nodes, Duration timeout)
      throws IOException {
    long pairCount = (long) zoneCount * nodes.size();
    boolean isLocal = nodes.stream().allMatch(node -> node.getAddress().isLoopbackAddress());
    long checkCount = Math.min(pairCount, isLocal ? MAX_QUERY_COUNT : MAX_REMOTE_QUERY_COUNT);
    Stream<Check> checks =
        LongStream.range(0, checkCount)
            .mapToObj(
                index -> {
                  SeededZone zone =
                      zones.apply((int) (zoneCount - 1 - index * zoneCount / checkCount));
                  return new Check(
                      Register.ofAddress(zone, zone.recordCount() - 1),
                      (int) (index % nodes.size()));
                });
    try (QuerySocket<Check> socket = new QuerySocket<>(nodes)) {
      for (Iterator<List<Check>> batches =
              Iterators.partition(checks.iterator(), QuerySocket.computeWindow(nodes));
          batches.hasNext(); ) {
        waitForBatch(socket, new HashSet<>(batches.next()), timeout);
      }
    }
  }

  private static void waitForBatch(QuerySocket<Check> socket, Set<Check> pending, Duration timeout)
      throws IOException {
    long startNanos = System.nanoTime();
    long resendNanos = startNanos;
    while (!pending.isEmpty()) {
      if (System.nanoTime() - startNanos > timeout.toNanos()) {
        throw new IllegalStateException(
            "Seeded record is not served after timeout=%s: %s"
                .formatted(timeout, pending.iterator().next()));
      }
      if (System.nanoTime() - resendNanos >= 0) {
        resendNanos = System.nanoTime() + RESEND_NANOS;
        for (Check check : pending) {
          socket.sendQuery(Query.create(check.register()), check.nodeIndex(), check);
        }
      }
      LockSupport.parkNanos(100_000);
      socket.receiveResponses(
          (sent, response, _) -> {
            if (!response.getSection(Section.ANSWER).isEmpty()) {
              pending.remove(sent.context());
            }
          });
    }
  }
}
