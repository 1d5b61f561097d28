package io.sablewire.failover.agent;

import com.google.common.net.HostAndPort;
import io.sablewire.failover.rules.StoredRecord.Claim;
import io.sablewire.runtime.JdbcAddresses;
import io.sablewire.runtime.Timeouts;
import java.net.URI;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import org.postgresql.Driver;

/**
 * The settings of one database node.
 *
 * @param formerHosts the hosts of the machines that had this node's name before this one
 * @param shardNodes the names of the shard's three nodes
 * @param directory holds {@code data}, its copies, and the files that the agent generates
 * @param authorityFile the certificate authority of the shard's servers, or null without TLS
 * @param storeUrls the etcd members, with one on this machine first
 * @param storeKey the key of the shard's record
 * @param database the database that a server offers to clients only once it is trusted
 */
public record AgentConfig(
    String node,
    String address,
    List<String> formerHosts,
    List<String> shardNodes,
    Path directory,
    Path programDirectory,
    String user,
    String password,
    @Nullable Path authorityFile,
    List<String> storeUrls,
    String storeKey,
    String database,
    Map<String, String> parameters,
    List<String> authenticationRules) {

  /** Returns whether this machine was generated to take the name that {@code claim} holds. */
  boolean succeedsClaim(Claim claim) {
    String host = HostAndPort.fromString(claim.address()).getHost();
    // A name can return to a former host, so the host alone does not show which is the later one.
    return host.equals(HostAndPort.fromString(address).getHost())
        || (formerHosts.contains(host) && formerHosts.size() >= claim.generation());
  }

  /** Returns the URL of this machine's etcd member, or null unless it has exactly one. */
  @Nullable String findLocalStoreUrl() {
    String host = HostAndPort.fromString(address).getHost();
    List<String> localUrls =
        storeUrls.stream()
            .filter(
                url ->
                    host.equals(HostAndPort.fromString(URI.create(url).getAuthority()).getHost()))
            .toList();
    return localUrls.size() == 1 ? localUrls.getFirst() : null;
  }

  String findProgram(String name) {
    return programDirectory.resolve(name).toString();
  }

  /** Returns libpq's connection string. The password is passed in the environment. */
  String formatConnectionString(String serverAddress) {
    HostAndPort server = HostAndPort.fromString(serverAddress);
    return "host=%s port=%d user=%s connect_timeout=%d keepalives_idle=2 keepalives_interval=1 %s"
        .formatted(
            server.getHost(),
            server.getPort(),
            user,
            Timeouts.scaleMillis(3000).toSeconds(),
            authorityFile == null
                ? "sslmode=disable"
                : "sslmode=verify-full sslrootcert='%s'"
                    .formatted(authorityFile.toString().replaceAll("['\\\\]", "\\\\$0")));
  }

  /** Opens a session, which also accepts replication commands if {@code isReplication}. */
  Connection openConnection(String serverAddress, Duration timeout, boolean isReplication)
      throws SQLException {
    Properties properties = new Properties();
    properties.put("user", user);
    properties.put("password", password);
    properties.put("ApplicationName", "failover-agent");
    properties.put("connectTimeout", String.valueOf(Timeouts.scaleMillis(1000).toSeconds()));
    properties.put("socketTimeout", String.valueOf(timeout.toSeconds()));
    properties.put("tcpKeepAlive", "true");
    properties.put("assumeMinServerVersion", "15");
    properties.put("sslmode", authorityFile == null ? "disable" : "verify-full");
    if (authorityFile != null) {
      properties.put("sslrootcert", authorityFile.toString());
    }
    if (isReplication) {
      properties.put("replication", "database");
      properties.put("preferQueryMode", "simple");
    }
    return new Driver().connect(JdbcAddresses.formatUrl(serverAddress, "postgres"), properties);
  }

  @Override
  public String toString() {
    return "node=" + node;
  }
}
