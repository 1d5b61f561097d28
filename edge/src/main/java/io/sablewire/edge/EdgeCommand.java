package io.sablewire.edge;

import com.google.common.base.Ticker;
import io.grpc.BindableService;
import io.grpc.Server;
import io.sablewire.edge.alias.AliasOptions;
import io.sablewire.edge.alias.TargetSource;
import io.sablewire.edge.bound.BoundOptions;
import io.sablewire.edge.bound.ServedBound;
import io.sablewire.edge.bound.WitnessService;
import io.sablewire.edge.dns.AliasStatusService;
import io.sablewire.edge.dns.DnsResponder;
import io.sablewire.edge.replica.CachedFrameReplay;
import io.sablewire.edge.replica.EdgeStore;
import io.sablewire.edge.replica.FrameCache;
import io.sablewire.edge.replica.ImageMaintenance;
import io.sablewire.edge.replica.ImageStatus;
import io.sablewire.edge.replica.RocksSettings;
import io.sablewire.edge.replica.StarvationMonitor;
import io.sablewire.edge.replication.CpuMeter;
import io.sablewire.edge.replication.EdgeMetrics;
import io.sablewire.edge.replication.KnownPeers;
import io.sablewire.edge.replication.NodeStatus;
import io.sablewire.edge.replication.ParentUpstream;
import io.sablewire.edge.replication.ReplicationService;
import io.sablewire.edge.replication.Replicator;
import io.sablewire.edge.replication.ReportedHeads;
import io.sablewire.edge.replication.StartupGate;
import io.sablewire.edge.replication.Subtree;
import io.sablewire.edge.replication.TieBreaker;
import io.sablewire.edge.replication.TreeTopology;
import io.sablewire.edge.replication.Upstream;
import io.sablewire.edge.transfer.DiskReserve;
import io.sablewire.edge.transfer.FileTransfers;
import io.sablewire.edge.transfer.ReplicaDemand;
import io.sablewire.runtime.KafkaOptions;
import io.sablewire.runtime.Node;
import io.sablewire.runtime.NodeOptions;
import io.sablewire.runtime.SecretCipher;
import io.sablewire.runtime.UsageException;
import io.sablewire.runtime.dns.DnsServer;
import io.sablewire.runtime.dns.DnsServerLimits;
import io.sablewire.store.AppendOptions;
import io.sablewire.store.StoreTransport;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Runs an edge node: a replica of the store, a parent for other nodes, and a DNS server. */
@Command(name = "edge", description = "Runs an edge node in the foreground.")
public final class EdgeCommand implements Callable<Integer> {
  /** Queues 400 ms of 100,000 queries/s. A longer wait would reach resolvers' timeouts. */
  private static final int UDP_RECEIVE_BUFFER_BYTES = 16 << 20;

  @Mixin NodeOptions nodeOptions;
  @Mixin KafkaOptions kafka;
  @Mixin AppendOptions appendOptions;
  @Mixin EdgeOptions options;
  @Mixin AliasOptions aliasOptions;
  @Mixin BoundOptions boundOptions;

  private final TieBreaker tieBreaker = new TieBreaker();

  @Override
  public Integer call() throws Exception {
    options.validate(kafka.isConfigured());
    boundOptions.validate(kafka.isConfigured());
    nodeOptions.checkListenAddress("--store-listen", options.storeAddress);
    return Node.run(nodeOptions, this::startNode);
  }

  private void startNode(Node node) throws IOException, InterruptedException {
    StoreTransport transport = StoreTransport.fromOptions(nodeOptions);
    Path directory = lockDataDirectory(node);
    DrainSwitch drainSwitch =
        new DrainSwitch(
            nodeOptions.getName(),
            options.getAdvertisedAddress(),
            options.readDrainToken(),
            directory);
    node.addReadinessCheck(Node.UNDRAINED_CHECK, () -> !drainSwitch.isDrained());
    node.startThread("drain-switch", drainSwitch::runPolls);
    node.setStopDelay(Duration.ofSeconds(options.stopDelaySeconds));
    RocksSettings settings =
        new RocksSettings(
            options.cacheMegabytes << 20,
            options.frameRetentionMegabytes << 20,
            kafka.isConfigured());
    EdgeStore store = node.closeOnShutdown(new EdgeStore(directory.resolve("replica"), settings));
    FrameCache frames = node.closeOnShutdown(new FrameCache(directory.resolve("frames"), settings));
    CachedFrameReplay replay = new CachedFrameReplay(store, frames);
    node.startThread("replay", replay::runReplay);
    node.addReadinessCheck("caught_up", () -> store.canAnswer() || store.isReady());
    node.addReadinessCheck("store_filled", () -> store.canAnswer() || store.isFilled());
    node.addReadinessCheck(
        "images_present",
        () ->
            store.answersFromPreviousLog()
                || !store.getImageStatus().incompleteDomains().containsValue(ImageStatus.NO_PIN));
    new DomainRoutes(store).registerRoutes(node);
    TargetSource aliasTargets = aliasOptions.startTargetSource(node, directory);
    SecretCipher dnssecCipher = nodeOptions.readDnssecCipher();
    DnsResponder responder =
        new DnsResponder(
            store,
            aliasTargets,
            nodeOptions.getName(),
            dnssecCipher,
            options.createRateLimiter(),
            InstantSource.system(),
            Ticker.systemTicker(),
            node.getMetrics());
    startDnsServer(node, responder);

    EdgeMetrics metrics = new EdgeMetrics(node.getMetrics());
    NodeStatus status =
        new NodeStatus(
            nodeOptions.getName(),
            options.getAdvertisedAddress(),
            kafka.isConfigured(),
            store,
            new CpuMeter(responder::getUdpCpuNanos),
            metrics);
    node.addReadinessCheck("current", () -> !status.isStale());
    status.setDrainedSource(drainSwitch::isDrained);
    status.setDnssecCipher(dnssecCipher);
    Path ageFile = directory.resolve("last-current");
    boolean hasRunBefore = Files.exists(ageFile);
    status.getDataAge().loadAge(ageFile);
    // Not before loadAge, or a scrape would report a restarted node's old data as current.
    metrics.addGauge(
        "data_age_seconds",
        "Time since the node last knew that it was current.",
        () -> status.getDataAge().getAge().toMillis() / 1e3);
    node.startThread("data-age", () -> status.getDataAge().runSaves(ageFile));
    ServedBound bound =
        boundOptions.startBound(
            node,
            nodeOptions,
            options.getAdvertisedAddress(),
            directory.resolve("edge.lock"),
            status.getDataAge()::getAge);
    metrics.addGauge(
        "witnessed",
        "1 while enough witnesses hold the node's position for a reboot without the origin.",
        () -> bound.isWitnessed() ? 1 : 0);
    StartupGate gate = new StartupGate(bound, frames, directory);
    node.setWaitReason(gate::getWaitReason);
    Subtree subtree = new Subtree(status, options.maxChildCount, metrics);
    ReportedHeads reportedHeads = new ReportedHeads(status, frames);
    List<BindableService> services = new ArrayList<>();
    Upstream upstream =
        node.closeOnShutdown(
            kafka.isConfigured()
                ? new RootServices(
                        node,
                        nodeOptions.getName(),
                        options,
                        appendOptions,
                        transport,
                        store,
                        status,
                        subtree,
                        reportedHeads,
                        tieBreaker,
                        metrics,
                        hasRunBefore || bound.getBound() != null,
                        services)
                    .connectToLog(kafka, replay)
                : new ParentUpstream(
                    options.parents,
                    loadPeers(node, directory),
                    transport,
                    frames,
                    status,
                    subtree,
                    metrics));
    services.add(new AliasStatusService(store, aliasTargets));
    services.add(drainSwitch);
    services.add(new StoreService(store, subtree, reportedHeads, tieBreaker));
    services.add(new ReplicationService(status, subtree, reportedHeads, frames, upstream));
    services.add(new WitnessService());
    FileTransfers transfers =
        new FileTransfers(
            store,
            new ReplicaDemand(store),
            new TreeTopology(status, subtree, upstream),
            transport,
            new FileTransfers.Limits(
                directory,
                DiskReserve.create(directory),
                options.transferMegabytesPerSecond << 20,
                status::needsCpuForFrames),
            node.getMetrics());
    services.add(transfers);
    if (kafka.isConfigured()) {
      services.add(transfers.createUploadService(appendOptions.readToken()));
    }
    Server server =
        transport.startServer(
            options.storeAddress,
            nodeOptions.getTlsFiles().map(tls -> tls.readKeyManagers(node.getVertx())),
            services);
    node.startThread("heartbeat", subtree::runHeartbeats);
    node.startThread(
        "starvation-monitor",
        new StarvationMonitor(store, status::getLag, responder::allowPriority)::runChecks);
    node.startThread("checkpoint-expiry", transfers::runCheckpointExpiry);
    ImageMaintenance imageMaintenance = new ImageMaintenance(store, status::isLagging);
    node.startThread("image-cleanup", imageMaintenance::runCleanup);
    node.startThread("image-scrub", imageMaintenance::runScrub);
    node.startThread("image-fetcher", transfers::runDownloads);
    node.startThread("chunk-sender", transfers::runSender);
    Replicator replicator =
        new Replicator(
            upstream,
            status,
            frames,
            subtree,
            reportedHeads,
            transfers.getCheckpointInstaller(),
            gate,
            metrics);
    node.startThread(
        "replication",
        () -> {
          replay.awaitCompletion();
          replicator.runReplication();
        });
    node.closeOnShutdown(server::shutdownNow);
  }

  private KnownPeers loadPeers(Node node, Path directory) {
    KnownPeers peers = new KnownPeers(boundOptions.listWitnesses(options.getAdvertisedAddress()));
    Path file = directory.resolve("peers");
    peers.loadPeers(file);
    node.startThread("peer-file", () -> peers.runSaves(file));
    return peers;
  }

  private Path lockDataDirectory(Node node) throws IOException {
    Path directory = Files.createDirectories(options.dataDirectory);
    FileChannel lockFile =
        node.closeOnShutdown(
            FileChannel.open(
                directory.resolve("edge.lock"),
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE));
    if (lockFile.tryLock() == null) {
      throw new UsageException("Another edge node uses --data-directory=%s", directory);
    }
    return directory;
  }

  private void startDnsServer(Node node, DnsResponder responder) {
    DnsServerLimits defaults = DnsServerLimits.createDefault();
    node.closeOnShutdown(
        new DnsServer(
            new InetSocketAddress(options.dnsAddress.getHost(), options.dnsAddress.getPort()),
            new DnsServerLimits(
                options.dnsThreadCount,
                defaults.maxTcpConnections(),
                defaults.tcpIdleTimeout(),
                UDP_RECEIVE_BUFFER_BYTES),
            responder));
  }
}
