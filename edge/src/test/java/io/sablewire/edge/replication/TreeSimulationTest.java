package io.sablewire.edge.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.sablewire.edge.replica.EdgeStore;
import io.sablewire.edge.replica.FrameCache;
import io.sablewire.edge.replica.RocksSettings;
import io.sablewire.edge.replication.TreeSimulation.Node;
import io.sablewire.runtime.Token;
import io.sablewire.store.ClusterMonitor;
import io.sablewire.store.EdgeLogWriter;
import io.sablewire.store.StoreTransport;
import io.sablewire.store.proto.LogFormat.Digest;
import io.sablewire.store.proto.LogFormat.LogRecord;
import io.sablewire.store.proto.StoreRpc.LogEntry;
import io.sablewire.store.proto.StoreRpc.Report;
import io.sablewire.store.proto.StoreRpc.Site;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The tree's shape is random, so each assertion must hold for every shape. */
final class TreeSimulationTest {
  private static final int SITE_COUNT = 300;
  private static final int MAX_BYTES_PER_NODE = 150;
  private static final Digest INTACT_DIGEST =
      Digest.newBuilder()
          .setPosition(1_000_000_000)
          .setHash(1)
          .setNextKey(ByteString.copyFrom(new byte[32]))
          .build();

  /** Reviews multiply the searches, so only the small tree has them. */
  @ParameterizedTest
  @CsvSource({"3000, 0", "300, 20"})
  void attachesCountsAndComparesEveryNode(
      int relayCount, int reviewSeconds, @TempDir Path directory) throws IOException {
    int nodeCount = TreeSimulation.ROOT_COUNT + relayCount;
    RocksSettings settings = new RocksSettings(64 << 20, 1 << 20, false);
    try (EdgeStore store = new EdgeStore(directory.resolve("replica"), settings);
        FrameCache frames = new FrameCache(directory.resolve("frames"), settings)) {
      store.ensureOpen();
      store.startServing();
      TreeSimulation simulation = new TreeSimulation(store, frames, SITE_COUNT, relayCount);
      simulation.nodes.forEach(node -> node.status.digest = INTACT_DIGEST);
      simulation.nodes.getLast().status.digest = INTACT_DIGEST.toBuilder().setHash(2).build();

      simulation.isReviewing = reviewSeconds > 0;
      simulation.formTree(Duration.ZERO);
      simulation.finishReviews(Duration.ofSeconds(reviewSeconds));
      simulation.settleReports();
      simulation.exchangeRootLists();

      assertThat(simulation.nodes)
          .allMatch(node -> node.children.size() <= TreeSimulation.MAX_CHILD_COUNT);
      List<Report> reports = simulation.listRoots().stream().map(Node::createReport).toList();
      assertThat(reports.stream().mapToInt(Report::getServingCount).sum()).isEqualTo(nodeCount);
      List<Site> sites =
          reports.stream()
              .flatMap(report -> report.getSitesList().stream())
              .filter(ClusterMonitor::isAnswering)
              .toList();
      assertThat(sites).extracting(Site::getName).hasSize(nodeCount).doesNotHaveDuplicates();
      for (Report report : reports) {
        assertThat(report.getSerializedSize()).isLessThan(MAX_BYTES_PER_NODE * nodeCount);
        assertThat(report.toBuilder().clearSites().build().getSerializedSize())
            .as("bytes of a progress report")
            .isLessThan(50);
      }
      List<LogEntry> entries = runDigestRound(simulation.nodes.getFirst(), sites);
      assertThat(entries).hasSize(1);
      assertThat(LogRecord.parseFrom(entries.getFirst().getPayload()).getDigestVerdict())
          .isEqualTo(INTACT_DIGEST);
      assertThat(simulation.nodes.getFirst().metrics.digestMismatches.get()).isOne();
    }
  }

  /** Returns the entries that {@code root} appends to the log. */
  private static List<LogEntry> runDigestRound(Node root, List<Site> sites) {
    List<LogEntry> appendedEntries = new ArrayList<>();
    try (ClusterMonitor peers =
            new ClusterMonitor(List.of(), new StoreTransport(Token.generate(), null));
        EdgeLogWriter writer =
            new EdgeLogWriter() {
              @Override
              public CompletableFuture<Long> appendEntries(List<LogEntry> entries) {
                appendedEntries.addAll(entries);
                return CompletableFuture.completedFuture(0L);
              }

              @Override
              public void close() {}
            }) {
      new DigestCoordinator(
              root.status, root.subtree, peers, writer, new TieBreaker(), root.metrics)
          .advanceRound(sites, Duration.ZERO);
    }
    return appendedEntries;
  }
}
