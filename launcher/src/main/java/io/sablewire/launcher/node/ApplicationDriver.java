package io.sablewire.launcher.node;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import io.sablewire.runtime.Node;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;

/** Runs an API, builder or edge node. */
record ApplicationDriver(NodeContext context) implements RoleDriver {
  @Override
  public List<String> prepareCommand(boolean isBootstrap) throws IOException {
    Files.createDirectories(context.getDataDirectory());
    Path configFile = context.writeProperties("node.conf", createFlags().entries());
    Role role = context.node().role();
    return Commands.concatenate(
        context.createJavaCommand(
            "io.sablewire.cli.SablewireCommand", role == Role.API ? 2048 : 1024),
        List.of(role.toString(), "--config", configFile.toString()));
  }

  @Override
  public boolean isReady() throws InterruptedException {
    if (!NodeContext.isListening(context.node(), "admin")) {
      return false;
    }
    Path authority =
        context.layout().tls() ? context.resolveFile(NodeContext.AUTHORITY_FILE) : null;
    try (HttpClient client =
        TlsClients.createHttpClientBuilder(authority)
            .connectTimeout(context.computeProbeTimeout())
            .build()) {
      return context.isHttpOk(
          client,
          context.layout().formatUrl(context.node(), "admin")
              + "/ready?exclude="
              + Node.UNDRAINED_CHECK);
    }
  }

  /** A single witness would be needed for every start, so a second relay is only a parent. */
  private void addRelayFlags(ListMultimap<String, Object> flags, String rootAddresses) {
    List<String> others =
        context.layout().findWitnesses().stream()
            .filter(relay -> !relay.name().equals(context.node().name()))
            .map(relay -> relay.formatAddress("store"))
            .toList();
    flags.put("parents", rootAddresses + (others.size() == 1 ? "," + others.getFirst() : ""));
    if (others.size() > 1) {
      flags.put("witnesses", String.join(",", others));
    }
  }

  private ListMultimap<String, Object> createFlags() throws IOException {
    ClusterLayout layout = context.layout();
    NodeSpec node = context.node();
    Path authority = context.resolveFile(NodeContext.AUTHORITY_FILE);
    String rootAddresses = String.join(",", layout.listRootStoreAddresses());
    ListMultimap<String, Object> flags = MultimapBuilder.linkedHashKeys().arrayListValues().build();
    flags.put("name", node.name());
    flags.put("admin-listen", node.formatAddress("admin"));
    flags.put(
        "operator-token-sha256",
        Files.readString(context.resolveFile(Secret.OPERATOR_TOKEN_HASH_FILE)).strip());
    flags.put("cluster-token-file", Secret.CLUSTER_TOKEN.resolveFile(context.getDirectory()));
    Path appendTokenFile = Secret.APPEND_TOKEN.resolveFile(context.getDirectory());
    if (Files.exists(appendTokenFile)) {
      flags.put("append-token-file", appendTokenFile);
    }
    if (EncryptionKeyFile.isNeededBy(node)) {
      flags.put("encryption-key-file", context.resolveFile(EncryptionKeyFile.FILE_NAME));
    }
    if (layout.tls()) {
      flags.put("tls-certificate", context.resolveFile(NodeContext.IDENTITY_FILE));
      flags.put("tls-private-key", context.resolveFile(NodeContext.IDENTITY_FILE));
      flags.put("tls-ca", authority);
    } else if (!node.host().equals(ClusterLayout.LOOPBACK_HOST)) {
      flags.put("allow-insecure", true);
    }
    if (!node.relay()) {
      flags.put("kafka-bootstrap", layout.formatKafkaBootstrap());
      flags.put("kafka-config", KafkaDriver.writeClientProperties(context));
      if (layout.hasSeveralHosts()) {
        flags.put("kafka-move-leaders", true);
      }
    }
    if (node.role() == Role.EDGE) {
      flags.put("data-directory", context.getDataDirectory());
      flags.put("dnssec-key-file", context.resolveFile(EncryptionKeyFile.DNSSEC_FILE_NAME));
      Path drainTokenFile = context.resolveFile(EncryptionKeyFile.DRAIN_TOKEN_FILE_NAME);
      if (Files.exists(drainTokenFile)) {
        flags.put("drain-token-file", drainTokenFile);
      }
      flags.put("dns-listen", node.formatAddress("dns"));
      if (node.host().equals(ClusterLayout.LOOPBACK_HOST)) {
        flags.put("stop-delay-seconds", 3);
      }
      flags.put("store-listen", node.formatAddress("store"));
      if (node.relay()) {
        addRelayFlags(flags, rootAddresses);
      } else {
        flags.put("peers", rootAddresses);
      }
      long cacheMegabytes = Math.clamp(context.computeMemoryShareMegabytes() / 8, 16, 4096);
      flags.put("cache-megabytes", context.isCompact() ? 32 : cacheMegabytes);
      if (context.isCompact()) {
        flags.put("dns-threads", 1);
      }
    } else {
      String password = context.readSecret(Secret.DATABASE_PASSWORD);
      flags.putAll("database-url", layout.listDatabaseUrls(password, authority));
      flags.put("store-addresses", rootAddresses);
      flags.put(
          "api-peers",
          layout.findNodes(Role.API).stream()
              .map(peer -> peer.formatAddress("admin"))
              .collect(Collectors.joining(",")));
    }
    if (node.role() == Role.API) {
      flags.put("listen", node.formatAddress("client"));
      if (!Files.exists(context.resolveFile(NodeSpec.FILE_NAME))) {
        flags.put("allow-example-nameservers", true);
      }
      flags.put("dns-update-listen", node.formatAddress("dns-update"));
      flags.put("data-directory", context.getDataDirectory());
    }
    if (node.role() != Role.BUILDER
        && layout.nodes().stream()
            .map(NodeSpec::host)
            .allMatch(ClusterLayout.LOOPBACK_HOST::equals)) {
      if (node.role() == Role.API) {
        flags.put("allowed-networks", "127.0.0.0/8,::1/128");
      } else {
        // The documentation ranges. An edge node only serves these addresses.
        flags.put(
            "alias-allowed-networks", "192.0.2.0/24,198.51.100.0/24,203.0.113.0/24,2001:db8::/32");
      }
    }
    context.findSettings().forEach((flag, value) -> flags.replaceValues(flag, List.of(value)));
    return flags;
  }
}
