package io.sablewire.benchmarks.load;

import io.sablewire.benchmarks.load.Findings.Kind;
import io.sablewire.benchmarks.load.QuerySocket.Query;
import io.sablewire.benchmarks.load.QuerySocket.SentQuery;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import org.xbill.DNS.Message;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Section;

/**
 * Checks the answers of DNS servers, and repeats a random sample of earlier queries to find
 * regressions and nodes that do not answer. Not thread-safe.
 *
 * @param <T> the context of a query
 */
final class NodeMonitor<T> {
  private static final long SILENCE_NANOS = Duration.ofSeconds(2).toNanos();
  private static final int RECHECKS_PER_TIMED_CHANGE = 2;
  private static final int MAX_RECHECK_CANDIDATES = 100_000;

  private record Candidate<T>(Query query, T context) {}

  private static final class NodeState {
    long minRoundTripNanos = Long.MAX_VALUE;
    long lastAnswerNanos = System.nanoTime();
  }

  private final ProbeSettings settings;
  private final Findings findings;
  private final QuerySocket<T> socket;
  private final List<NodeState> nodes;
  private final List<Candidate<T>> recheckCandidates = new ArrayList<>();
  private final BitSet silentNodes = new BitSet();
  private final SplittableRandom random = new SplittableRandom(1);
  private long nextRecheckNanos = System.nanoTime();
  private int recheckNodeIndex;

  NodeMonitor(ProbeSettings settings, Findings findings, QuerySocket<T> socket) {
    this.settings = settings;
    this.findings = findings;
    this.socket = socket;
    nodes = settings.nodes().stream().map(_ -> new NodeState()).toList();
  }

  void addRecheckCandidate(Query query, T context) {
    if (recheckCandidates.isEmpty()) {
      nodes.forEach(node -> node.lastAnswerNanos = System.nanoTime());
    }
    Candidate<T> candidate = new Candidate<>(query, context);
    if (recheckCandidates.size() < MAX_RECHECK_CANDIDATES) {
      recheckCandidates.add(candidate);
    } else {
      recheckCandidates.set(random.nextInt(MAX_RECHECK_CANDIDATES), candidate);
    }
  }

  /** Sends one query to the next node, if the recheck interval has elapsed. */
  void recheckNextNode(long nowNanos) throws IOException {
    if (recheckCandidates.isEmpty() || nowNanos - nextRecheckNanos < 0) {
      return;
    }
    // Each node gets at least ten queries within the silence limit.
    long intervalNanos = 1_000_000_000L / RECHECKS_PER_TIMED_CHANGE / settings.maxTimedRate();
    nextRecheckNanos = nowNanos + Math.min(intervalNanos, SILENCE_NANOS / 10 / nodes.size());
    recheckNodeIndex = (recheckNodeIndex + 1) % nodes.size();
    if (nowNanos - nodes.get(recheckNodeIndex).lastAnswerNanos > SILENCE_NANOS
        && !silentNodes.get(recheckNodeIndex)) {
      silentNodes.set(recheckNodeIndex);
      findings.add(Kind.NODE_NOT_ANSWERING, "node=" + settings.nodes().get(recheckNodeIndex));
    }
    Candidate<T> candidate = recheckCandidates.get(random.nextInt(recheckCandidates.size()));
    socket.sendQuery(candidate.query(), recheckNodeIndex, candidate.context());
  }

  /**
   * Returns the ordinal of the write that {@code response} shows, and reports a wrong or older one.
   */
  int checkAnswer(
      RegisterHistory history, SentQuery<T> sent, Message response, long receivedNanos) {
    NodeState node = nodes.get(sent.nodeIndex());
    node.lastAnswerNanos = receivedNanos;
    node.minRoundTripNanos = Math.min(node.minRoundTripNanos, receivedNanos - sent.sentNanos());
    silentNodes.clear(sent.nodeIndex());
    int ordinal = history.decodeOrdinal(response, settings.isFreshData());
    if (ordinal == RegisterHistory.WRONG_ANSWER) {
      reportAnswer(Kind.WRONG_ANSWER, history, sent, response);
    } else if (history.recordAnswer(sent.nodeIndex(), ordinal, sent.sentNanos(), receivedNanos)) {
      reportAnswer(Kind.REGRESSION, history, sent, response);
    }
    return ordinal;
  }

  /** Returns the first node after {@code nodeIndex} that is not silent, or the next if all are. */
  int findNextAnsweringNode(int nodeIndex) {
    int index = silentNodes.nextClearBit(nodeIndex + 1);
    if (index >= nodes.size()) {
      index = silentNodes.nextClearBit(0);
    }
    return index < nodes.size() ? index : (nodeIndex + 1) % nodes.size();
  }

  boolean isSilent(int nodeIndex) {
    return silentNodes.get(nodeIndex);
  }

  long countSilentNodesExcept(BitSet nodeIndexes) {
    return silentNodes.isEmpty()
        ? 0
        : silentNodes.stream().filter(i -> !nodeIndexes.get(i)).count();
  }

  long getMinRoundTripNanos(int nodeIndex) {
    return nodes.get(nodeIndex).minRoundTripNanos;
  }

  private void reportAnswer(
      Kind kind, RegisterHistory history, SentQuery<T> sent, Message response) {
    findings.add(
        kind,
        "%s node=%s rcode=%s answer=%s"
            .formatted(
                history.register,
                settings.nodes().get(sent.nodeIndex()),
                Rcode.string(response.getRcode()),
                response.getSection(Section.ANSWER)));
  }
}
