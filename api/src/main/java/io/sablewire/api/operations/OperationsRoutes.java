package io.sablewire.api.operations;

import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.sablewire.api.http.ApiException;
import io.sablewire.api.http.ApiRequest;
import io.sablewire.api.http.ApiResponse;
import io.sablewire.api.http.RouteGroup;
import io.sablewire.api.http.Routes;
import io.sablewire.core.plan.ScopeKind;
import io.sablewire.runtime.SecretCipher;
import io.sablewire.store.ClusterMonitor;
import io.sablewire.store.StoreClient;
import io.sablewire.store.StoreUnavailableException;
import io.sablewire.store.proto.StoreRpc.Site;
import io.sablewire.zonedb.ZoneDatabase;
import io.vertx.core.http.HttpMethod;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The cluster summary, the operations page that displays it, and the OpenAPI file. */
public final class OperationsRoutes implements RouteGroup {
  private record EdgeBody(
      String name,
      @Nullable String parent,
      long position,
      long lagMs,
      @Nullable Long dataAgeMs,
      boolean reachable,
      boolean drained,
      boolean serving) {
    static EdgeBody from(Site site) {
      return new EdgeBody(
          site.getName(),
          site.getParent().isEmpty() ? null : site.getParent(),
          site.getPosition(),
          site.getLagMillis(),
          computeDataAgeMillis(site),
          site.getIsReachable(),
          site.getIsDrained(),
          ClusterMonitor.isAnswering(site));
    }
  }

  private record ClusterBody(
      String apiNode,
      List<StageStatus> stages,
      PropagationSampler.Summary propagation,
      Map<String, Long> buildsByScope,
      @Nullable List<PartitionLagReader.PartitionLag> partitions,
      List<EdgeBody> edges) {}

  private static final Duration SITE_REPORT_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration SITE_POLL_INTERVAL = Duration.ofMillis(50);

  private final String nodeName;
  private final PropagationSampler sampler;
  private final PartitionLagReader lagReader;
  private final ZoneDatabase database;
  private final StoreClient store;
  private final SecretCipher cipher;

  public OperationsRoutes(
      String nodeName,
      PropagationSampler sampler,
      PartitionLagReader lagReader,
      ZoneDatabase database,
      StoreClient store,
      SecretCipher cipher) {
    this.database = database;
    this.nodeName = nodeName;
    this.sampler = sampler;
    this.lagReader = lagReader;
    this.store = store;
    this.cipher = cipher;
  }

  /** Exports the view of the edge nodes, so that alerts need no scrape of a distant site. */
  public static void registerSiteMetrics(StoreClient store, PrometheusRegistry metrics) {
    GaugeWithCallback.builder()
        .name("sablewire_site_serving")
        .help("1 if the edge node is reachable and answers queries")
        .labelNames("site")
        .callback(
            gauge ->
                store
                    .listSitesAndSilentRoots()
                    .forEach(
                        site ->
                            gauge.call(ClusterMonitor.isAnswering(site) ? 1 : 0, site.getName())))
        .register(metrics);
    GaugeWithCallback.builder()
        .name("sablewire_site_drained")
        .help("1 if an operator has drained the edge node")
        .labelNames("site")
        .callback(
            gauge ->
                store
                    .listSites()
                    .forEach(site -> gauge.call(site.getIsDrained() ? 1 : 0, site.getName())))
        .register(metrics);
    GaugeWithCallback.builder()
        .name("sablewire_site_lag_seconds")
        .help("Replication lag of each edge node that answers queries")
        .labelNames("site")
        .callback(
            gauge ->
                store.listSites().stream()
                    .filter(ClusterMonitor::isAnswering)
                    .forEach(site -> gauge.call(site.getLagMillis() / 1e3, site.getName())))
        .register(metrics);
    GaugeWithCallback.builder()
        .name("sablewire_site_data_age_seconds")
        .help("Time since each edge node was last known to be current, also if it is unreachable")
        .labelNames("site")
        .callback(
            gauge -> {
              for (Site site : store.listSites()) {
                Long ageMillis = computeDataAgeMillis(site);
                if (ageMillis != null) {
                  gauge.call(ageMillis / 1e3, site.getName());
                }
              }
            })
        .register(metrics);
  }

  /** Returns null if the node has reported no time. The age grows while it is unreachable. */
  private static @Nullable Long computeDataAgeMillis(Site site) {
    return site.getCurrentEpochMillis() == 0
        ? null
        : Math.max(0, System.currentTimeMillis() - site.getCurrentEpochMillis());
  }

  @Override
  public void registerRoutes(Routes routes) {
    routes.addBlocking(HttpMethod.GET, "/v1/cluster", this::getCluster);
    routes.addBlocking(HttpMethod.DELETE, "/v1/sites/:name", this::retireSite);
    routes.addBlocking(
        HttpMethod.PUT, "/v1/sites/:name/drain", request -> setDrained(request, true));
    routes.addBlocking(
        HttpMethod.DELETE, "/v1/sites/:name/drain", request -> setDrained(request, false));
    routes.addResource("/v1/openapi.yaml", "web/openapi.yaml", "application/yaml");
    routes.addResource("/operations", "web/operations.html", "text/html; charset=utf-8");
    routes.addResource("/operations.css", "web/operations.css", "text/css");
    routes.addResource("/operations.js", "web/operations.js", "text/javascript");
  }

  private ApiResponse getCluster(ApiRequest request) throws InterruptedException {
    request.requireOperator("read the cluster status");
    PartitionLagReader.LogState log = lagReader.getState();
    List<Site> sites = store.listSitesAndSilentRoots();
    return ApiResponse.ok(
        new ClusterBody(
            nodeName,
            StageStatus.assessStages(
                database.getShards(),
                log,
                sites,
                sampler.getWaitingWrites().getUnsavedAge(),
                lagReader.getUnassignedAge()),
            sampler.getSummary(),
            countBuilds(sites),
            log.partitions(),
            sites.stream().map(EdgeBody::from).toList()));
  }

  private Site findSite(String name) {
    return store.listSites().stream()
        .filter(known -> known.getName().equals(name))
        .findAny()
        .orElseThrow(() -> new ApiException(404, "No edge node has name=" + name));
  }

  private ApiResponse setDrained(ApiRequest request, boolean isDrained)
      throws InterruptedException {
    request.requireOperator("drain or undrain a site");
    request.parseOptionalBody();
    String name = request.getPathParameter("name");
    try {
      store.setDrained(findSite(name), isDrained, cipher.deriveDrainTokens(name));
    } catch (StoreUnavailableException e) {
      throw new ApiException(503, String.valueOf(e.getMessage()));
    }
    // The state is stored. The wait only lets the caller's next list show it.
    long deadlineNanos = System.nanoTime() + SITE_REPORT_TIMEOUT.toNanos();
    while (findSite(name).getIsDrained() != isDrained && System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(SITE_POLL_INTERVAL);
    }
    return ApiResponse.ok(Map.of("name", name, "drained", isDrained));
  }

  private ApiResponse retireSite(ApiRequest request) {
    request.requireOperator("retire a site");
    request.parseOptionalBody();
    String name = request.getPathParameter("name");
    Site site = findSite(name);
    if (store.isConfiguredRoot(site)) {
      throw new ApiException(
          409,
          "Edge node name=%s is a root: remove it from --store-addresses, --peers and --parents instead"
              .formatted(name));
    }
    if (site.getIsReachable()) {
      throw new ApiException(
          409, "Edge node name=%s is still connected: stop it first".formatted(name));
    }
    store.forgetSite(name);
    return ApiResponse.ok(Map.of("name", name));
  }

  /** Every node applies every build, so the one that has run longest has the largest counts. */
  private static Map<String, Long> countBuilds(List<Site> sites) {
    Map<String, Long> reported =
        sites.stream()
            .filter(Site::getIsReachable)
            .map(Site::getBuildsByScopeMap)
            .max(
                Comparator.comparingLong(
                    map -> map.values().stream().mapToLong(Long::longValue).sum()))
            .orElse(Map.of());
    Map<String, Long> counts = new LinkedHashMap<>();
    for (ScopeKind scope : ScopeKind.values()) {
      counts.put(scope.toString(), reported.getOrDefault(scope.toString(), 0L));
    }
    return counts;
  }
}
