package io.sablewire.benchmarks.system;

import com.fasterxml.jackson.databind.JsonNode;
import io.sablewire.benchmarks.load.ChangeWriter;
import io.sablewire.cli.client.ApiClient;
import io.sablewire.cli.client.ApiRequest;
import io.sablewire.cli.client.DnsProbe;
import io.sablewire.launcher.local.ClusterFile;
import io.sablewire.launcher.node.Role;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.xbill.DNS.TSIG;

/** Opens RFC 2136 writers to a cluster's API nodes, and owns the TSIG keys that they use. */
final class UpdateWriterFactory {
  private final ClusterFile cluster;
  private final ApiClient client;
  private final Set<String> accounts = ConcurrentHashMap.newKeySet();
  private final Map<String, JsonNode> tsigKeys = new ConcurrentHashMap<>();

  UpdateWriterFactory(ClusterFile cluster, ApiClient client) {
    this.cluster = cluster;
    this.client = client;
  }

  void addAccount(String account) {
    accounts.add(account);
  }

  /** Creates a TSIG key for each account that was added so far. */
  ChangeWriter openWriter(Duration requestTimeout) throws IOException {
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

  void deleteKeys() {
    tsigKeys.forEach(
        (account, key) ->
            client
                .send(
                    new ApiRequest(
                        "DELETE", getKeysPath(account) + "/" + key.required("id").asText(), null))
                .join());
  }

  private static String getKeysPath(String account) {
    return "/v1/accounts/" + account + "/tsig-keys";
  }
}
