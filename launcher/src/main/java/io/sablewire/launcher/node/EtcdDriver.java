package io.sablewire.launcher.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Stopwatch;
import com.google.common.net.HostAndPort;
import io.sablewire.failover.agent.MemberComparison;
import io.sablewire.runtime.UsageException;
import io.vertx.core.json.JsonArray;
import io.vertx.core.json.JsonObject;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Runs an etcd member, which holds the shards' failover records. */
record EtcdDriver(NodeContext context) implements RoleDriver {
  private static final Duration DATA_CHECK_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration REJOIN_TIMEOUT = Duration.ofSeconds(30);

  private enum TrialResult {
    INTACT,
    DAMAGED,
    /** etcd did not become healthy, and nothing shows that its data is the cause. */
    FAILED
  }

  @Override
  public List<String> prepareCommand(boolean isBootstrap) throws Exception {
    if (!isBootstrap) {
      rejoinIfPeersHaveQuorum();
    }
    return createCommand(isBootstrap, context.findSettings());
  }

  private List<String> createCommand(boolean isBootstrap, Map<String, String> settings)
      throws IOException, InterruptedException {
    ClusterLayout layout = context.layout();
    int factor = context.computeTimeoutFactor();
    List<String> command = new ArrayList<>();
    // Idle threads of the Go scheduler spin after each wake-up, and etcd has almost no load.
    command.addAll(List.of("env", "GOMAXPROCS=1"));
    command.add(Installation.findFailoverTools().resolve("usr/bin/etcd").toString());
    command.add("--name=" + context.node().name());
    command.add("--data-dir=" + context.getDataDirectory());
    command.add("--listen-client-urls=" + formatListenUrl("client"));
    command.add("--listen-peer-urls=" + formatListenUrl("peer"));
    command.add("--advertise-client-urls=" + layout.formatUrl(context.node(), "client"));
    command.add("--initial-advertise-peer-urls=" + layout.formatUrl(context.node(), "peer"));
    command.add(
        layout.findNodes(Role.COORDINATOR).stream()
            .map(member -> member.name() + "=" + layout.formatUrl(member, "peer"))
            .collect(joining(",", "--initial-cluster=", "")));
    command.add("--initial-cluster-token=" + layout.clusterId());
    command.add("--initial-cluster-state=" + (isBootstrap ? "new" : "existing"));
    command.add("--heartbeat-interval=" + 50 * factor);
    command.add("--election-timeout=" + 500 * factor);
    command.addAll(List.of("--pre-vote", "--auto-compaction-retention=10m"));
    command.addAll(List.of("--logger=zap", "--log-level=error"));
    if (layout.tls()) {
      for (String prefix : List.of("--", "--peer-")) {
        command.add(prefix + "client-cert-auth");
        command.add(prefix + "cert-file=" + resolveTlsFile(context, NodeContext.IDENTITY_FILE));
        command.add(prefix + "key-file=" + resolveTlsFile(context, NodeContext.IDENTITY_FILE));
        command.add(
            prefix + "trusted-ca-file=" + resolveTlsFile(context, NodeContext.AUTHORITY_FILE));
      }
    }
    settings.forEach((flag, value) -> command.add("--" + flag + "=" + value));
    return command;
  }

  @Override
  public boolean isReady() throws InterruptedException {
    try (HttpClient client = createClient()) {
      return isHealthy(client, context.node());
    }
  }

  static Path resolveTlsFile(NodeContext context, String name) {
    return context.resolveFile(NodeContext.COORDINATOR_PREFIX + name);
  }

  /** Replaces this member with a new one if its disk is empty, damaged or an old copy. */
  private void rejoinIfPeersHaveQuorum() throws IOException, InterruptedException {
    List<NodeSpec> peers = listPeers();
    Instant deadline =
        Instant.now().plus(REJOIN_TIMEOUT).plus(hasData() ? computeCheckTimeout() : Duration.ZERO);
    try (HttpClient client = createClient()) {
      while (true) {
        String failure = "the other members have no quorum";
        try {
          if (peers.size() >= 2 && areAllHealthy(client, peers)) {
            replaceMemberUnlessIntact(client, peers.getFirst());
            return;
          }
          if (hasData()) {
            return;
          }
        } catch (IOException e) {
          failure = e.toString();
        }
        if (Instant.now().isAfter(deadline)) {
          throw new UsageException("Cannot rejoin node=%s: %s", context.node().name(), failure);
        }
        Thread.sleep(250);
      }
    }
  }

  private List<NodeSpec> listPeers() {
    List<NodeSpec> peers = new ArrayList<>(context.layout().findNodes(Role.COORDINATOR));
    peers.remove(context.node());
    return peers;
  }

  private Duration computeCheckTimeout() {
    return DATA_CHECK_TIMEOUT.multipliedBy(context.computeTimeoutFactor());
  }

  private void replaceMemberUnlessIntact(HttpClient client, NodeSpec peer)
      throws IOException, InterruptedException {
    JsonArray peerUrls = JsonArray.of(context.layout().formatUrl(context.node(), "peer"));
    JsonArray members =
        callMemberApi(client, peer, "list", JsonObject.of()).getJsonArray("members");
    if (hasData()) {
      boolean isMember =
          IntStream.range(0, members.size())
              .anyMatch(
                  index -> peerUrls.equals(members.getJsonObject(index).getJsonArray("peerURLs")));
      if (!isMember && members.size() >= context.layout().findNodes(Role.COORDINATOR).size()) {
        throw createReplacedException(members);
      }
      if (isMember && !isDataRejected(client)) {
        return;
      }
    }
    for (int index = 0; index < members.size(); index++) {
      JsonObject member = members.getJsonObject(index);
      // A member that has never started has no name, and a replaced machine had another URL.
      if (peerUrls.equals(member.getJsonArray("peerURLs"))
          || context.node().name().equals(member.getString("name"))) {
        String url = member.getJsonArray("peerURLs").getString(0);
        String host = HostAndPort.fromString(URI.create(url).getAuthority()).getHost();
        if (!host.equals(context.node().host())) {
          FormerHosts formerHosts = FormerHosts.readForNode(context);
          if (!formerHosts.hosts().contains(host)) {
            throw createReplacedException(members);
          }
          claimGeneration(client, peer, formerHosts);
        }
        callMemberApi(client, peer, "remove", JsonObject.of("ID", member.getString("ID")));
      }
    }
    PrivateFiles.deleteRecursively(getMemberDirectory());
    callMemberApi(client, peer, "add", JsonObject.of("peerURLs", peerUrls));
  }

  private void claimGeneration(HttpClient client, NodeSpec peer, FormerHosts formerHosts)
      throws IOException, InterruptedException {
    String key = encodeBase64("sablewire/generations/" + context.node().name());
    JsonArray entries =
        callApi(client, peer, "kv/range", JsonObject.of("key", key)).getJsonArray("kvs");
    if (entries != null) {
      byte[] stored = Base64.getDecoder().decode(entries.getJsonObject(0).getString("value"));
      formerHosts.refuseLaterGeneration(
          context.node(), Integer.parseInt(new String(stored, UTF_8)));
    }
    String value = encodeBase64(Integer.toString(formerHosts.getGeneration()));
    callApi(client, peer, "kv/put", JsonObject.of("key", key, "value", value));
  }

  private static String encodeBase64(String text) {
    return Base64.getEncoder().encodeToString(text.getBytes(UTF_8));
  }

  private UsageException createReplacedException(JsonArray members) {
    return new UsageException(
        "node=%s was replaced by another machine: etcd has members=%s",
        context.node().name(), members);
  }

  /** The data directory itself may be a mount point. */
  private Path getMemberDirectory() {
    return context.getDataDirectory().resolve("member");
  }

  private boolean hasData() {
    return Files.exists(getMemberDirectory());
  }

  /**
   * Returns true only on evidence that the data is damaged, and throws if etcd fails without it.
   */
  private boolean isDataRejected(HttpClient client) throws IOException, InterruptedException {
    Map<String, String> settings = context.findSettings();
    TrialResult result = runTrial(client, settings);
    String failure = readTrialLog().describeFailure();
    // An invalid setting can make etcd panic too. One that names a directory hides the cause.
    boolean namesDirectory = settings.keySet().stream().anyMatch(flag -> flag.endsWith("-dir"));
    if (result == TrialResult.DAMAGED
        && !settings.isEmpty()
        && (namesDirectory || runTrial(client, Map.of()) != TrialResult.DAMAGED)) {
      result = TrialResult.FAILED;
    }
    if (result == TrialResult.FAILED) {
      throw new UsageException(
          "etcd of node=%s does not start with settings=%s, and its data is kept: %s%n"
              + "See %s. If the data is the cause, delete directory=%s, and the node copies its peers",
          context.node().name(),
          settings.keySet(),
          failure,
          getTrialLogFile(),
          getMemberDirectory());
    }
    return result == TrialResult.DAMAGED;
  }

  /**
   * Runs etcd until it has caught up. It exits instead if its files are damaged, or if they lack
   * entries that it has acknowledged to the leader. With committed entries that its peers have
   * lost, it never catches up, or has other records than they do.
   */
  private TrialResult runTrial(HttpClient client, Map<String, String> settings)
      throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(
                Commands.concatenate(
                    TestNetwork.createHostPrefix(context.node()),
                    List.of("setpriv", "--pdeathsig", "KILL"),
                    createCommand(false, settings),
                    List.of("--log-level=info")))
            .redirectErrorStream(true)
            .redirectOutput(getTrialLogFile().toFile())
            .start();
    try {
      Instant deadline = Instant.now().plus(computeCheckTimeout());
      while (!process.waitFor(Duration.ofMillis(50))) {
        if (isHealthy(client, context.node())) {
          return hasDiverged(client) ? TrialResult.DAMAGED : TrialResult.INTACT;
        }
        if (Instant.now().isAfter(deadline)) {
          // A member that is cut off or slow keeps its data, and catches up later.
          boolean isStuck = readTrialLog().showsUnhinderedFollower() && isDiskResponsive();
          return isStuck && areAllHealthy(client, listPeers())
              ? TrialResult.DAMAGED
              : TrialResult.INTACT;
        }
      }
      return readTrialLog().showsDamage() ? TrialResult.DAMAGED : TrialResult.FAILED;
    } finally {
      process.destroyForcibly().waitFor();
    }
  }

  private boolean isDiskResponsive() throws IOException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    Files.delete(PrivateFiles.write(context.getDataDirectory().resolve("disk-probe"), "\n"));
    return stopwatch.elapsed().compareTo(context.computeProbeTimeout()) < 0;
  }

  private Path getTrialLogFile() {
    return context.resolveFile("data-check.log");
  }

  private EtcdLog readTrialLog() throws IOException {
    return new EtcdLog(new String(Files.readAllBytes(getTrialLogFile()), UTF_8));
  }

  private boolean hasDiverged(HttpClient client) throws InterruptedException {
    ClusterLayout layout = context.layout();
    List<String> urls =
        layout.findNodes(Role.COORDINATOR).stream()
            .map(member -> layout.formatUrl(member, "client"))
            .toList();
    return new MemberComparison(client, urls)
        .findDivergedId(layout.formatUrl(context.node(), "client"))
        .isPresent();
  }

  private JsonObject callMemberApi(HttpClient client, NodeSpec peer, String method, JsonObject body)
      throws IOException, InterruptedException {
    return callApi(client, peer, "cluster/member/" + method, body);
  }

  private JsonObject callApi(HttpClient client, NodeSpec peer, String method, JsonObject body)
      throws IOException, InterruptedException {
    URI uri = URI.create(context.layout().formatUrl(peer, "client") + "/v3/" + method);
    HttpResponse<String> response =
        client.send(
            HttpRequest.newBuilder(uri)
                .timeout(context.computeProbeTimeout())
                .POST(HttpRequest.BodyPublishers.ofString(body.encode()))
                .build(),
            HttpResponse.BodyHandlers.ofString());
    if (response.statusCode() != 200) {
      throw new IOException(uri + " replied " + response.body());
    }
    return new JsonObject(response.body());
  }

  private boolean areAllHealthy(HttpClient client, List<NodeSpec> members)
      throws InterruptedException {
    for (NodeSpec member : members) {
      if (!isHealthy(client, member)) {
        return false;
      }
    }
    return true;
  }

  private boolean isHealthy(HttpClient client, NodeSpec member) throws InterruptedException {
    return context.isHttpOk(client, context.layout().formatUrl(member, "client") + "/health");
  }

  private HttpClient createClient() {
    return TlsClients.createHttpClientBuilder(
            context.layout().tls() ? resolveTlsFile(context, NodeContext.AUTHORITY_FILE) : null,
            resolveTlsFile(context, NodeContext.IDENTITY_FILE))
        .connectTimeout(context.computeProbeTimeout())
        .build();
  }

  /** etcd binds only to IP addresses. */
  private String formatListenUrl(String portName) throws IOException {
    String address = InetAddress.getByName(context.node().host()).getHostAddress();
    return (context.layout().tls() ? "https://" : "http://")
        + HostAndPort.fromParts(address, context.node().findPort(portName));
  }
}
