package io.sablewire.benchmarks.load;

import com.google.common.util.concurrent.Uninterruptibles;
import io.sablewire.benchmarks.data.SeededZone;
import io.sablewire.benchmarks.load.Findings.Kind;
import io.sablewire.benchmarks.load.QuerySocket.Query;
import io.sablewire.benchmarks.load.QuerySocket.SentQuery;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.xbill.DNS.ARecord;
import org.xbill.DNS.Message;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Section;

/** Finds when each edge node first serves a revision of a zone, by queries to all of them. */
public final class SwitchWatcher implements AutoCloseable {
  private static final long POLL_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();
  private static final long SILENCE_NANOS = Duration.ofSeconds(2).toNanos();

  /** The polls rotate over this many of the least edited names, in case an edit replaces one. */
  private static final int NAME_COUNT = 4;

  private final SeededZone zone;
  private final int revision;
  private final int nodeCount;
  private final Findings findings;
  private final QuerySocket<Long> socket;
  private final Map<Integer, Long> switchNanosByNode = new ConcurrentHashMap<>();
  private final Thread thread;
  private volatile long lastOldAnswerNanos = System.nanoTime();
  private volatile boolean isClosed;

  public SwitchWatcher(
      SeededZone zone, int revision, List<InetSocketAddress> nodes, Findings findings)
      throws IOException {
    this.zone = zone;
    this.revision = revision;
    this.findings = findings;
    nodeCount = nodes.size();
    socket = new QuerySocket<>(nodes);
    thread = Thread.ofPlatform().daemon().name("switch-watcher").unstarted(this::pollNodes);
    thread.start();
  }

  private void pollNodes() {
    try (socket) {
      for (long round = 0; !isClosed && switchNanosByNode.size() < nodeCount; round++) {
        long nameIndex = Math.max(0, zone.recordCount() - 1 - round % NAME_COUNT);
        Query query = Query.create(Register.ofAddress(zone, nameIndex));
        for (int nodeIndex = 0; nodeIndex < nodeCount; nodeIndex++) {
          if (!switchNanosByNode.containsKey(nodeIndex)) {
            socket.sendQuery(query, nodeIndex, zone.getAddress(nameIndex, revision));
          }
        }
        for (long startNanos = System.nanoTime();
            System.nanoTime() - startNanos < POLL_INTERVAL_NANOS; ) {
          LockSupport.parkNanos(POLL_INTERVAL_NANOS / 20);
          socket.receiveResponses(this::handleResponse);
        }
      }
    } catch (IOException e) {
      findings.add(Kind.FAILED_CHECK, "Polling for the rewrite failed: " + e);
    }
  }

  private void handleResponse(SentQuery<Long> sent, Message response, long receivedNanos) {
    if (response.getSection(Section.ANSWER).stream()
        .anyMatch(
            answer ->
                answer instanceof ARecord && Field.ADDRESS.readValue(answer) == sent.context())) {
      switchNanosByNode.putIfAbsent(sent.nodeIndex(), receivedNanos);
    } else if (response.getRcode() != Rcode.SERVFAIL) {
      lastOldAnswerNanos = receivedNanos;
    }
  }

  /** Returns whether every node that answers serves the revision within {@code timeout}. */
  public boolean waitUntilSwitched(Duration timeout) throws InterruptedException {
    long startNanos = System.nanoTime();
    while (thread.isAlive() && System.nanoTime() - lastOldAnswerNanos < SILENCE_NANOS) {
      if (System.nanoTime() - startNanos > timeout.toNanos()) {
        return false;
      }
      Thread.sleep(10);
    }
    return true;
  }

  /** Returns, by node index, when the first answer with the revision arrived. */
  public Map<Integer, Long> getSwitchTimes() {
    return Map.copyOf(switchNanosByNode);
  }

  @Override
  public void close() {
    isClosed = true;
    Uninterruptibles.joinUninterruptibly(thread);
  }
}
