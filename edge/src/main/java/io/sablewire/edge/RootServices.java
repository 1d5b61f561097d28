package io.sablewire.edge;

import com.google.common.net.HostAndPort;
import io.grpc.BindableService;
import io.sablewire.edge.log.RootLog;
import io.sablewire.edge.log.RootLogCheck;
import io.sablewire.edge.replica.CachedFrameReplay;
import io.sablewire.edge.replica.EdgeStore;
import io.sablewire.edge.replication.DigestCoordinator;
import io.sablewire.edge.replication.EdgeMetrics;
import io.sablewire.edge.replication.KafkaUpstream;
import io.sablewire.edge.replication.LogEndProber;
import io.sablewire.edge.replication.LossDetector;
import io.sablewire.edge.replication.NodeStatus;
import io.sablewire.edge.replication.PeerWatcher;
import io.sablewire.edge.replication.ReportedHeads;
import io.sablewire.edge.replication.RootAnnouncer;
import io.sablewire.edge.replication.RootLogUpstream;
import io.sablewire.edge.replication.SiteFile;
import io.sablewire.edge.replication.Subtree;
import io.sablewire.edge.replication.TieBreaker;
import io.sablewire.edge.replication.Upstream;
import io.sablewire.runtime.KafkaOptions;
import io.sablewire.runtime.KafkaTopics;
import io.sablewire.runtime.Node;
import io.sablewire.runtime.Token;
import io.sablewire.runtime.UsageException;
import io.sablewire.store.AppendOptions;
import io.sablewire.store.ClusterMonitor;
import io.sablewire.store.EdgeLogWriter;
import io.sablewire.store.KafkaLogWriter;
import io.sablewire.store.StoreTransport;
import io.sablewire.store.proto.StoreRpc.Site;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Starts what only a root runs, and adds its RPC services to {@code services}. */
record RootServices(
    Node node,
    String name,
    EdgeOptions options,
    AppendOptions appendOptions,
    StoreTransport transport,
    EdgeStore store,
    NodeStatus status,
    Subtree subtree,
    ReportedHeads reportedHeads,
    TieBreaker tieBreaker,
    EdgeMetrics metrics,
    boolean hasRunBefore,
    List<BindableService> services) {
  private static final int KAFKA_CONNECTION_COUNT = 3;

  /** Least mean time between appends to Kafka. Each one costs CPU on all brokers and edge nodes. */
  private static final Duration APPEND_INTERVAL = Duration.ofMillis(3);

  Upstream connectToLog(KafkaOptions kafka, CachedFrameReplay replay) throws InterruptedException {
    Path logDirectory = options.dataDirectory.resolve("log");
    return switch (options.edgeLog) {
      case ROOTS -> joinRootLog(logDirectory, replay);
      case KAFKA -> {
        if (Files.exists(logDirectory)) {
          throw new UsageException(
              "This root has run with --edge-log=roots. Set that, or stop all roots and delete"
                  + " directory=%s on each to return to Kafka",
              logDirectory);
        }
        yield connectToKafka(kafka);
      }
    };
  }

  private Upstream connectToKafka(KafkaOptions kafka) throws InterruptedException {
    Token appendToken = appendOptions.readToken();
    if (store.getAppliedPosition().getPosition() == 0 && appendToken != null) {
      RootLogCheck.refuseMembers(listOtherRoots(), transport, appendToken);
    }
    ClusterMonitor peers = watchPeers();
    startTopicSetup(kafka);
    kafka.startLinkMonitor(node);
    KafkaLogWriter writer =
        node.closeOnShutdown(
            new KafkaLogWriter(kafka, name, KAFKA_CONNECTION_COUNT, APPEND_INTERVAL));
    startAppenders(writer, peers);
    node.startThread("log-end", new LogEndProber(kafka, peers, status)::runProbes);
    return new KafkaUpstream(kafka, writer, peers, options.peers, status, metrics);
  }

  /** A root that has run before does not wait for this, because the brokers may be away. */
  private void startTopicSetup(KafkaOptions kafka) throws InterruptedException {
    if (hasRunBefore) {
      node.startThread("topic-setup", () -> KafkaTopics.ensureTopics(kafka));
    } else {
      KafkaTopics.ensureTopics(kafka);
    }
  }

  private Upstream joinRootLog(Path directory, CachedFrameReplay replay) {
    ClusterMonitor peers = watchPeers();
    RootLog log =
        node.closeOnShutdown(
            new RootLog(
                directory,
                options.getAdvertisedAddress(),
                options.peers,
                transport,
                appendOptions.requireToken()));
    services.add(log.createService());
    node.startThread(
        "edge-log",
        () ->
            log.runMember(
                () -> {
                  replay.awaitCompletion();
                  return store.getAppliedPosition();
                }));
    startAppenders(log.getWriter(), peers);
    return new RootLogUpstream(log, peers, options.peers, status, metrics);
  }

  private List<HostAndPort> listOtherRoots() {
    return options.peers.stream()
        .filter(peer -> !peer.equals(options.getAdvertisedAddress()))
        .toList();
  }

  private ClusterMonitor watchPeers() {
    HostAndPort address = options.getAdvertisedAddress();
    Site self = Site.newBuilder().setName(name).setAddress(address.toString()).build();
    ClusterMonitor peers =
        node.closeOnShutdown(new ClusterMonitor(listOtherRoots(), transport, self));
    SiteFile siteFile =
        new SiteFile(options.dataDirectory.resolve("sites"), subtree, options.peers);
    boolean isLoaded = siteFile.tryLoadSites();
    node.startThread("site-file", () -> siteFile.runSaving(isLoaded, peers));
    node.startThread("peer-watcher", new PeerWatcher(status, subtree, peers)::runUpdates);
    return peers;
  }

  private void startAppenders(EdgeLogWriter writer, ClusterMonitor peers) {
    services.add(
        StoreTransport.requireAppendToken(
            new EdgeLogService(writer, store), appendOptions.readToken()));
    DigestCoordinator coordinator =
        new DigestCoordinator(status, subtree, peers, writer, tieBreaker, metrics);
    node.startThread(
        "digest-coordinator",
        () -> coordinator.runRounds(Duration.ofSeconds(options.digestIntervalSeconds)));
    node.startThread(
        "loss-detector",
        new LossDetector(status, subtree, peers, reportedHeads, writer)::runChecks);
    node.startThread(
        "root-announcer", () -> new RootAnnouncer(status, writer).runAnnouncements(peers));
  }
}
