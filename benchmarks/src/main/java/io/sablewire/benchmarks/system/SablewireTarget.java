package io.sablewire.benchmarks.system;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Preconditions;
import io.sablewire.benchmarks.data.Dataset;
import io.sablewire.benchmarks.data.SeededZone;
import io.sablewire.benchmarks.data.ZoneFileStream;
import io.sablewire.benchmarks.load.ChangeWriter;
import io.sablewire.cli.client.ApiClient;
import io.sablewire.cli.client.ClientOptions;
import io.sablewire.cli.client.DnsProbe;
import io.sablewire.cli.client.RRsetEdit;
import io.sablewire.cli.demo.ClusterController;
import io.sablewire.launcher.local.ClusterFile;
import io.sablewire.launcher.node.Role;
import io.sablewire.zonedb.ZoneDatabase;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** A Sablewire cluster, written through its HTTP API or, for timed changes, through RFC 2136. */
public final class SablewireTarget implements Target {
  private static final Duration BUILD_TIMEOUT = Duration.ofHours(2);

  /** More zones are copied into the database and backfilled, which is faster. */
  private static final int MAX_API_SEEDED_ZONES = 100_000;

  private final ClusterController controller;
  private final ClusterFile cluster;
  private final Dataset dataset;
  private final ZoneIds zoneIds;
  private final ApiClient client;
  private final boolean isFreshData;
  private final boolean usesDnsUpdate;
  private final int connectionsPerNode;
  private final UpdateWriterFactory updateWriters;

  /** Takes ownership of {@code controller}. */
  public SablewireTarget(
      ClusterController controller,
      Dataset dataset,
      boolean usesDnsUpdate,
      int connectionsPerNode) {
    this.connectionsPerNode = connectionsPerNode;
    this.usesDnsUpdate = usesDnsUpdate;
    this.controller = controller;
    this.dataset = dataset;
    cluster = controller.readClusterFile();
    zoneIds = new ZoneIds(dataset);
    client =
        createClient(
            cluster.apiUrls(),
            ClientOptions.DEFAULT
                .withTimeouts(Duration.ofMinutes(1), Duration.ofMinutes(5))
                .withRetries(true, true));
    updateWriters = new UpdateWriterFactory(cluster, client);
    isFreshData = loadZoneIds() == 0;
  }

  private long loadZoneIds() {
    try (ZoneDatabase database = ZoneDatabase.open(cluster.databaseUrls())) {
      return new DatabaseSeeder(database, dataset, zoneIds).loadZoneIds();
    }
  }

  private ApiClient createClient(List<String> urls, ClientOptions options) {
    // A generator leaves most cores to the nodes on its machine.
    boolean hasLocalNodes = cluster.nodes().stream().anyMatch(node -> node.pid() != null);
    int coreCount = Runtime.getRuntime().availableProcessors();
    int eventLoopCount = Math.clamp(coreCount / (hasLocalNodes ? 4 : 2), 1, 8);
    return ApiClient.forCluster(
        cluster, urls, options.withConcurrency(eventLoopCount, connectionsPerNode));
  }

  @Override
  public List<InetSocketAddress> getDnsAddresses() {
    return cluster.findNodes(Role.EDGE).stream()
        .map(node -> DnsProbe.parseAddress(Objects.requireNonNull(node.dnsAddress())))
        .toList();
  }

  @Override
  public void seedDataset() throws IOException, InterruptedException {
    seedDataset(() -> {});
  }

  /** {@code copyListener} runs once a large data set is in the database, before it is served. */
  public void seedDataset(Runnable copyListener) throws IOException, InterruptedException {
    dataset
        .streamZones()
        .limit(Dataset.ACCOUNT_COUNT)
        .forEach(zone -> updateWriters.addAccount(zone.account()));
    if (countSeededZones() == dataset.zoneCount()) {
      return;
    }
    if (dataset.zoneCount() <= MAX_API_SEEDED_ZONES) {
      new ApiSeeder(client, zoneIds).seedZones(dataset);
    } else {
      copyDatasetToDatabase();
      copyListener.run();
      getAdminEndpoints().backfillStore();
    }
  }

  /** Seeds the database only. Follow it with {@link AdminEndpoints#backfillStore}. */
  public void copyDatasetToDatabase() throws IOException, InterruptedException {
    try (ZoneDatabase database = ZoneDatabase.open(cluster.databaseUrls())) {
      new DatabaseSeeder(database, dataset, zoneIds).seedZones();
    }
  }

  @Override
  public void createZone(SeededZone zone) {
    updateWriters.addAccount(zone.account());
    new ApiSeeder(client, zoneIds).createZone(zone).join();
  }

  @Override
  public AcceptedImport importZone(SeededZone zone, int revision) throws IOException {
    return importFile(zone, ZoneFileStream.open(zone, revision));
  }

  /** Imports and closes {@code zoneFile}, which must hold the zone's record count. */
  public AcceptedImport importFile(SeededZone zone, InputStream zoneFile) throws IOException {
    try (zoneFile) {
      JsonNode reply =
          client.importZoneFile(getZoneId(zone), zoneFile, Map.of("allow_mass_deletion", "true"));
      Preconditions.checkState(
          reply.path("record_count").asLong() == zone.getTotalRecordCount(),
          "Import of %s replied %s",
          zone,
          reply);
      return () -> waitUntilInSync(zone, reply.required("version").asLong());
    }
  }

  /** Saves {@code edits} and waits until they are in sync. */
  public void applyEdits(SeededZone zone, List<RRsetEdit> edits) {
    waitUntilInSync(zone, client.editRRsets(getZoneId(zone), edits).join());
  }

  public void waitUntilInSync(SeededZone zone, long version) {
    client.waitUntilInSync(getZoneId(zone), version, BUILD_TIMEOUT);
  }

  @Override
  public boolean isFreshData() {
    return isFreshData;
  }

  @Override
  public boolean supportsSettings() {
    return !usesDnsUpdate;
  }

  /** The writer repeats a write on another node after a failure, but never after a 429. */
  @Override
  public ChangeWriter openWriter(Duration requestTimeout) throws IOException {
    if (usesDnsUpdate) {
      return updateWriters.openWriter(requestTimeout);
    }
    ClientOptions options =
        ClientOptions.DEFAULT
            .withTimeouts(requestTimeout, Duration.ofSeconds(60))
            .withRetries(true, false);
    return new HttpChangeWriter(createClient(cluster.apiUrls(), options), zoneIds);
  }

  public AdminEndpoints getAdminEndpoints() {
    return new AdminEndpoints(cluster);
  }

  /** Returns how many of the small zones exist or are being created. */
  public long countSeededZones() {
    return zoneIds.countSmallZones();
  }

  public String getZoneId(SeededZone zone) {
    return zoneIds.getId(zone);
  }

  public ApiClient getClient() {
    return client;
  }

  public ClusterController getController() {
    return controller;
  }

  @Override
  public void close() {
    try (controller;
        client) {
      updateWriters.deleteKeys();
    }
  }
}
