package io.sablewire.benchmarks.system;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Preconditions;
import io.sablewire.benchmarks.data.Dataset;
import io.sablewire.benchmarks.data.SeededZone;
import io.sablewire.benchmarks.data.ZoneFileStream;
import io.sablewire.benchmarks.load.ChangeWriter;
import io.sablewire.cli.client.ApiClient;
import io.sablewire.cli.client.ApiRequest;
import io.sablewire.cli.client.ClientOptions;
import io.sablewire.cli.client.DnsProbe;
import io.sablewire.cli.demo.ClusterController;
import io.sablewire.cli.launch.Role;
import io.sablewire.cli.local.ClusterFile;
import io.sablewire.cli.local.ClusterFile.NodeEntry;
import io.sablewire.zonedb.ZoneDatabase;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.xbill.DNS.TSIG;

/** A Sablewire cluster, written through its HTTP API or, for timed changes, through RFC 2136. */
public final class SablewireTarget implements Target {
  private static final Duration BUILD_TIMEOUT = Duration.ofHours(2);
  private static final Duration BACKFILL_POLL_INTERVAL = Duration.ofMillis(250);

  /** More zones are copied into the database and backfilled, which is faster. */
  private static final int MAX_API_SEEDED_ZONES = 100_000;

  private static final int EVENT_LOOP_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 8);

  private final ClusterController controller;
  private final ClusterFile cluster;
  private final Dataset dataset;
  private final ZoneIds zoneIds;
  private final ApiClient client;
  private final boolean isFreshData;
  private final boolean usesDnsUpdate;
  private final int connectionsPerNode;
  private final Set<String> accounts = ConcurrentHashMap.newKeySet();
  private final Map<String, JsonNode> tsigKeys = new ConcurrentHashMap<>();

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
    isFreshData = loadZoneIds() == 0;
  }

  private long loadZoneIds() {
    try (ZoneDatabase database = ZoneDatabase.open(cluster.databaseUrls())) {
      return new DatabaseSeeder(database, dataset, zoneIds).loadZoneIds();
    }
  }

  private ApiClient createClient(List<String> urls, ClientOptions options) {
    return ApiClient.forCluster(
        cluster, urls, options.withConcurrency(EVENT_LOOP_COUNT, connectionsPerNode));
  }

  @Override
  public List<InetSocketAddress> getDnsAddresses() {
    return cluster.findNodes(Role.EDGE).stream()
        .map(node -> DnsProbe.parseAddress(Objects.requireNonNull(node.dnsAddress())))
        .toList();
  }

  @Override
  public void seedDataset() throws IOException, InterruptedException {
    dataset
        .streamZones()
        .limit(Dataset.ACCOUNT_COUNT)
        .forEach(zone -> accounts.add(zone.account()));
    if (dataset.streamZones().allMatch(zoneIds::containsZone)) {
      return;
    }
    if (dataset.zoneCount() <= MAX_API_SEEDED_ZONES) {
      new ApiSeeder(client, zoneIds).seedZones(dataset);
    } else {
      copyDatasetToDatabase();
      backfillStore();
    }
  }

  /** Seeds the database only. Follow it with {@link #backfillStore}. */
  public void copyDatasetToDatabase() throws IOException, InterruptedException {
    try (ZoneDatabase database = ZoneDatabase.open(cluster.databaseUrls())) {
      new DatabaseSeeder(database, dataset, zoneIds).seedZones();
    }
  }

  /** Requests a backfill pass from each builder that runs none, and blocks until all have ended. */
  public void backfillStore() throws InterruptedException {
    List<NodeEntry> builders = cluster.findNodes(Role.BUILDER);
    for (NodeEntry builder : builders) {
      try (ApiClient adminClient = createAdminClient(builder)) {
        // A builder serves its metrics before it has registered the backfill route.
        ApiRequest readiness = ApiRequest.get("/ready");
        adminClient.send(readiness).join().requireSuccess(readiness);
        if (!isBackfillRunning(adminClient)) {
          ApiRequest request = new ApiRequest("POST", "/v1/backfill", null);
          adminClient.send(request).join().requireSuccess(request);
        }
      }
    }
    for (NodeEntry builder : builders) {
      try (ApiClient adminClient = createAdminClient(builder)) {
        while (isBackfillRunning(adminClient)) {
          Thread.sleep(BACKFILL_POLL_INTERVAL);
        }
      }
    }
  }

  private static boolean isBackfillRunning(ApiClient adminClient) {
    return adminClient
        .send(ApiRequest.get("/metrics"))
        .join()
        .body()
        .contains("\nsablewire_backfill_running 1");
  }

  private ApiClient createAdminClient(NodeEntry node) {
    return ApiClient.forCluster(
        cluster,
        List.of(Objects.requireNonNull(node.adminUrl())),
        ClientOptions.DEFAULT.withTimeouts(Duration.ofMinutes(1), Duration.ofMinutes(5)));
  }

  @Override
  public void createZone(SeededZone zone) {
    accounts.add(zone.account());
    new ApiSeeder(client, zoneIds).createZone(zone).join();
  }

  @Override
  public AcceptedImport importZone(SeededZone zone, int revision) throws IOException {
    return importFile(zone, ZoneFileStream.open(zone, revision));
  }

  /** Imports and closes {@code zoneFile}, which must hold the zone's record count. */
  public AcceptedImport importFile(SeededZone zone, InputStream zoneFile) throws IOException {
    try (zoneFile) {
      JsonNode reply = client.importZoneFile(getZoneId(zone), zoneFile, false);
      Preconditions.checkState(
          reply.path("record_count").asLong() == zone.recordCount(),
          "Import of %s replied %s",
          zone,
          reply);
      return () -> waitUntilInSync(zone, reply.required("version").asLong());
    }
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
      return openUpdateWriter(requestTimeout);
    }
    ClientOptions options =
        ClientOptions.DEFAULT
            .withTimeouts(requestTimeout, Duration.ofSeconds(60))
            .withRetries(true, false);
    return new HttpChangeWriter(createClient(cluster.apiUrls(), options), zoneIds);
  }

  /** Creates a TSIG key for the account of each zone that exists so far. */
  private ChangeWriter openUpdateWriter(Duration requestTimeout) throws IOException {
    Map<String, TSIG> keys = new HashMap<>();
    for (String account : accounts) {
      JsonNode key =
          tsigKeys.computeIfAbsent(
              account,
              _ -> client.fetchJson(new ApiRequest("POST", getKeysPath(account), Map.of())).join());
      keys.put(
          account,
          new TSIG(
              TSIG.HMAC_SHA256, key.required("name").asText(), key.required("secret").asText()));
    }
    List<InetSocketAddress> servers =
        cluster.findNodes(Role.API).stream()
            .map(
                node ->
                    DnsProbe.parseAddress(
                        Objects.requireNonNull(
                            node.dnsUpdateAddress(), "An API node has no dns_update_address")))
            .toList();
    return new UpdateChangeWriter(
        servers, zone -> Objects.requireNonNull(keys.get(zone.account())), requestTimeout);
  }

  private static String getKeysPath(String account) {
    return "/v1/accounts/" + account + "/tsig-keys";
  }

  /** Returns the number of batches that the edge store has accepted for the zone's domain. */
  public long fetchBatchCount(SeededZone zone) {
    NodeEntry edge = cluster.findNodes(Role.EDGE).getFirst();
    try (ApiClient edgeClient = createAdminClient(edge)) {
      return edgeClient
          .fetchJson(ApiRequest.get("/v1/domains/" + zone.name()))
          .join()
          .required("sequence")
          .asLong();
    }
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
      tsigKeys.forEach(
          (account, key) ->
              client
                  .send(
                      new ApiRequest(
                          "DELETE", getKeysPath(account) + "/" + key.required("id").asText(), null))
                  .join());
    }
  }
}
