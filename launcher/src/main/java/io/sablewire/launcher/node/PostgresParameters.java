package io.sablewire.launcher.node;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The server parameters and the authentication rules of a database node. */
final class PostgresParameters {
  private PostgresParameters() {}

  static List<String> createAuthenticationRules(NodeContext context) {
    String connectionType = context.layout().tls() ? "hostssl" : "host";
    return List.of(
        connectionType + " all all all scram-sha-256",
        connectionType + " replication all all scram-sha-256");
  }

  static Map<String, Object> createParameters(NodeContext context) {
    boolean isSmall = context.layout().small();
    long shareMegabytes = context.computeMemoryShareMegabytes();
    long bufferMegabytes = shareMegabytes / (context.countHostNodes() > 4 ? 2 : 4);
    int factor = context.computeTimeoutFactor();
    Map<String, Object> parameters = new LinkedHashMap<>();
    parameters.put("unix_socket_directories", "");
    parameters.put("timezone", "UTC");
    parameters.put("max_connections", 500);
    parameters.put("shared_buffers", (isSmall ? 128 : Math.max(128, bufferMegabytes)) + "MB");
    parameters.put("effective_cache_size", Math.max(1024, shareMegabytes) + "MB");
    parameters.put("maintenance_work_mem", Math.clamp(shareMegabytes / 16, 64, 1024) + "MB");
    parameters.put("work_mem", "16MB");
    parameters.put("random_page_cost", 1.1);
    parameters.put("effective_io_concurrency", 64);
    parameters.put("jit", "off");
    parameters.put("wal_buffers", isSmall ? "4MB" : "64MB");
    parameters.put("wal_compression", "lz4");
    // These two bound the replay after a power loss. See journal/recovery.md.
    parameters.put("max_wal_size", isSmall ? "512MB" : "1GB");
    parameters.put("checkpoint_completion_target", 0.5);
    // Commits would wait while a new segment is filled with zeros. A flush of a sparse segment
    // costs
    // more, so keep all that can be recycled. See journal/import-beside-edits.md.
    parameters.put("wal_init_zero", "off");
    parameters.put("min_wal_size", isSmall ? "80MB" : "1GB");
    parameters.put("checkpoint_timeout", "15min");
    // Otherwise a checkpoint flushes an import's pages at once. See journal/disk-stalls.md.
    parameters.put("backend_flush_after", "256kB");
    parameters.put("autovacuum_naptime", "10s");
    // Busy tables are analyzed every few seconds, and the hot plans use no statistics.
    parameters.put("default_statistics_target", 10);
    // After a checkpoint, vacuum logs every page that it marks, and commits wait behind that WAL.
    // A page that is already dirty costs only its hits. These two allow 20 to 35 MB/s, which the
    // standbys can follow. See journal/disk-stalls.md.
    parameters.put("autovacuum_vacuum_cost_limit", 200);
    parameters.put("vacuum_cost_page_hit", 10);
    parameters.put("log_checkpoints", "off");
    // A client on a failed machine must not keep its row locks.
    parameters.put("tcp_keepalives_idle", 2 * factor);
    parameters.put("tcp_keepalives_interval", 1);
    parameters.put("tcp_keepalives_count", 3);
    parameters.put("hot_standby_feedback", "on");
    parameters.put("wal_keep_size", isSmall ? "64MB" : "2GB");
    parameters.put("max_slot_wal_keep_size", isSmall ? "512MB" : "4GB");
    // Commits wait for replay, so a query on a standby must not delay it for long.
    parameters.put("max_standby_streaming_delay", 250 * factor + "ms");
    parameters.put("max_standby_archive_delay", 250 * factor + "ms");
    parameters.put("wal_receiver_status_interval", "1s");
    parameters.put("wal_receiver_timeout", 5 * factor + "s");
    parameters.put("wal_sender_timeout", 10 * factor + "s");
    if (context.layout().tls()) {
      String identity = context.resolveFile(NodeContext.IDENTITY_FILE).toString();
      parameters.putAll(Map.of("ssl", "on", "ssl_cert_file", identity, "ssl_key_file", identity));
    }
    parameters.putAll(context.findSettings());
    return parameters;
  }
}
