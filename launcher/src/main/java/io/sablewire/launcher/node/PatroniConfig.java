package io.sablewire.launcher.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Configures Patroni, and the guard that makes its promotions safe with quorum commit. */
record PatroniConfig(NodeContext context) {
  /** While this file exists in a node's directory, the guard allows one unchecked promotion. */
  static final String FORCE_PROMOTION_FILE = "force-promotion";

  private static final String PYTHON = "/usr/bin/python3";
  private static final String GUARD_FILE = "postgres_guard.py";
  private static final List<String> SCRIPT_FILES =
      List.of(
          GUARD_FILE,
          "postgres_catchup.py",
          "postgres_election.py",
          "postgres_pages.py",
          "postgres_promotion.py",
          "postgres_recovery.py",
          "postgres_repair.py",
          "postgres_shard.py",
          "postgres_stop.py",
          "postgres_timeline.py",
          "postgres_wal.py",
          "postgres_watcher.py",
          "postgres_writeback.py");

  List<String> prepareCommand(boolean hasData) throws IOException {
    for (String name : SCRIPT_FILES) {
      PrivateFiles.write(
          context.resolveFile(name), Resources.toString(Resources.getResource(name), UTF_8));
    }
    // JSON is valid YAML.
    JsonFiles.write(context.resolveFile("patroni.yml"), createConfig(hasData));
    Path tools = Installation.findFailoverTools();
    return Commands.concatenate(
        List.of("env", "PYTHONPATH=" + tools.resolve("usr/lib/python3/dist-packages")),
        List.of("HOME=" + context.getDirectory(), "PYTHONDONTWRITEBYTECODE=1"),
        createGuardCommand("run"));
  }

  private List<String> createGuardCommand(String mode) {
    return List.of(
        PYTHON,
        context.resolveFile(GUARD_FILE).toString(),
        mode,
        context.resolveFile("patroni.yml").toString());
  }

  private Map<String, Object> createConfig(boolean hasData) {
    Map<String, Object> config = new LinkedHashMap<>();
    config.put("name", context.node().name());
    config.put("scope", "shard-" + context.node().shard());
    config.put("watchdog", Map.of("mode", "off"));
    // The v2 API: with v3, Patroni 3.0 renews the leader key without comparing its owner.
    config.put("etcd", createEtcdSection());
    config.put("restapi", createRestSection());
    config.put("postgresql", createPostgresSection());
    if (context.layout().tls()) {
      config.put("ctl", Map.of("cacert", formatPath(NodeContext.AUTHORITY_FILE)));
    }
    // Without this section a node that has no data waits for a primary instead of running initdb.
    if (hasData) {
      config.put("bootstrap", Map.of("dcs", createSharedSettings()));
    }
    Map<String, Object> members = new LinkedHashMap<>();
    Map<String, String> managers = new LinkedHashMap<>();
    for (NodeSpec member : context.layout().findShardNodes(context.node().shard())) {
      members.put(member.name(), Map.of("host", member.host(), "port", member.findPort("client")));
      managers.put(member.name(), member.formatAddress("manager"));
    }
    config.put(
        "guard",
        Map.of(
            "members",
            members,
            "managers",
            managers,
            "timeout_factor",
            context.computeTimeoutFactor()));
    return config;
  }

  private Map<String, Object> createSharedSettings() {
    Map<String, Object> settings = new LinkedHashMap<>();
    // Far below Patroni's recommendation, which is safe because the guard fences the old primary.
    settings.put("ttl", 2 * context.computeTimeoutFactor());
    settings.put("loop_wait", 1);
    // Patroni allows each etcd member one second of this.
    settings.put("retry_timeout", 3 * context.computeTimeoutFactor());
    settings.put("primary_start_timeout", 0);
    // The guard decides which node is advanced enough.
    settings.put("maximum_lag_on_failover", Long.MAX_VALUE);
    // Patroni reads these parameters only from etcd.
    Map<String, Object> parameters = PostgresParameters.createParameters(context);
    parameters.keySet().retainAll(List.of("max_connections", "wal_keep_size"));
    settings.put("postgresql", Map.of("use_slots", false, "parameters", parameters));
    return settings;
  }

  private Map<String, Object> createEtcdSection() {
    Map<String, Object> section = new LinkedHashMap<>();
    section.put(
        "hosts",
        ClusterLayout.joinAddresses(context.layout().findNodes(Role.COORDINATOR), "client"));
    if (context.layout().tls()) {
      section.put("protocol", "https");
      section.put(
          "cacert", formatPath(NodeContext.COORDINATOR_PREFIX + NodeContext.AUTHORITY_FILE));
      section.put("cert", formatPath(NodeContext.COORDINATOR_PREFIX + NodeContext.IDENTITY_FILE));
    }
    return section;
  }

  private Map<String, Object> createRestSection() {
    Map<String, Object> section = new LinkedHashMap<>();
    section.put("listen", context.node().formatAddress("manager"));
    section.put("connect_address", context.node().formatAddress("manager"));
    section.put("authentication", createCredentials());
    if (context.layout().tls()) {
      section.put("certfile", formatPath(NodeContext.IDENTITY_FILE));
    }
    return section;
  }

  private Map<String, Object> createPostgresSection() {
    Map<String, Object> credentials = createCredentials();
    credentials.put("sslmode", context.layout().tls() ? "verify-full" : "disable");
    if (context.layout().tls()) {
      credentials.put("sslrootcert", formatPath(NodeContext.AUTHORITY_FILE));
    }
    Map<String, Object> section = new LinkedHashMap<>();
    section.put("listen", context.node().formatAddress("client"));
    section.put("connect_address", context.node().formatAddress("client"));
    section.put("data_dir", context.getDataDirectory().toString());
    section.put("bin_dir", Installation.findPostgresProgram(""));
    section.put("pgpass", formatPath("pgpass"));
    section.put("authentication", Map.of("superuser", credentials, "replication", credentials));
    section.put("pg_hba", PostgresParameters.createAuthenticationRules(context));
    Map<String, Object> parameters = PostgresParameters.createParameters(context);
    // A restart in place would skip the promotion check, and drop the commits after damaged WAL.
    parameters.putIfAbsent("restart_after_crash", "off");
    section.put("parameters", parameters);
    section.put("pre_promote", Commands.quoteForShell(createGuardCommand("check-promotion")));
    section.put("use_pg_rewind", true);
    section.put("remove_data_directory_on_rewind_failure", true);
    section.put("basebackup", Map.of("checkpoint", "fast"));
    return section;
  }

  private Map<String, Object> createCredentials() {
    Map<String, Object> credentials = new LinkedHashMap<>();
    credentials.put("username", DatabaseDriver.USER);
    credentials.put("password", context.readSecret(Secret.DATABASE_PASSWORD));
    return credentials;
  }

  private String formatPath(String fileName) {
    return context.resolveFile(fileName).toString();
  }
}
