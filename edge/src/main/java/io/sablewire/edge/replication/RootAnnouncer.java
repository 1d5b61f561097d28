package io.sablewire.edge.replication;

import com.google.common.collect.Lists;
import io.sablewire.store.ClusterMonitor;
import io.sablewire.store.EdgeLogWriter;
import io.sablewire.store.proto.LogFormat.LogRecord;
import io.sablewire.store.proto.LogFormat.Root;
import io.sablewire.store.proto.StoreRpc.Site;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Tells the other roots of this one through the edge log, so that status counts a root that reaches
 * Kafka but no peer. Its start-up barrier is such a record, and so precedes its first answer.
 */
public record RootAnnouncer(NodeStatus status, EdgeLogWriter writer) {
  private static final Duration REPEAT_PERIOD = Duration.ofSeconds(10);

  /** Appends a barrier that names this root, and returns its position. */
  CompletableFuture<Long> appendAnnouncement() {
    return writer.appendControlRecord(createAnnouncement(status));
  }

  static LogRecord createAnnouncement(NodeStatus status) {
    Root.Builder root =
        Root.newBuilder()
            .setName(status.name)
            .setAddress(status.address.toString())
            .addAllDnssecKeyIds(status.getDnssecKeyIds());
    return EdgeLogWriter.createBarrier().addRoots(root).build();
  }

  /** Repeats the announcement for disconnected peers that have missed it, until interrupted. */
  public void runAnnouncements(ClusterMonitor peers) throws InterruptedException {
    while (true) {
      Thread.sleep(REPEAT_PERIOD);
      if (status.store.isReady() && peers.hasDisconnectedRoot()) {
        var _ = appendAnnouncement();
      }
    }
  }

  static List<Site> listRoots(LogRecord record) {
    return Lists.transform(
        record.getRootsList(),
        root ->
            Site.newBuilder()
                .setName(root.getName())
                .setAddress(root.getAddress())
                .addAllDnssecKeyIds(root.getDnssecKeyIdsList())
                .build());
  }
}
