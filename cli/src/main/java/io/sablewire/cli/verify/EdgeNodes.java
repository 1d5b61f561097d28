package io.sablewire.cli.verify;

import com.google.common.collect.Maps;
import com.google.common.net.HostAndPort;
import io.sablewire.core.build.StoreReader;
import io.sablewire.launcher.local.ClusterFile;
import io.sablewire.runtime.UsageException;
import io.sablewire.store.StoreClient;
import io.sablewire.store.StoreTransport;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** The edge nodes of a cluster, by name. */
final class EdgeNodes implements AutoCloseable {
  private final StoreTransport transport;
  private final Map<String, HostAndPort> addresses = new TreeMap<>();
  private final Map<HostAndPort, StoreClient> clients = new ConcurrentHashMap<>();

  EdgeNodes(List<ClusterFile.NodeEntry> nodes, StoreTransport transport) {
    this.transport = transport;
    for (ClusterFile.NodeEntry node : nodes) {
      if (node.storeAddress() == null) {
        throw new UsageException("Edge node=%s has no store_address in cluster.json", node.name());
      }
      addresses.put(node.name(), HostAndPort.fromString(node.storeAddress()));
    }
    if (addresses.isEmpty()) {
      throw new UsageException("cluster.json lists no edge node");
    }
  }

  /** Returns readers that connect at their first read. */
  Map<String, StoreReader> getReaders() {
    return Maps.transformValues(addresses, address -> query -> getClient(address).read(query));
  }

  private StoreClient getClient(HostAndPort address) {
    return clients.computeIfAbsent(address, _ -> new StoreClient(List.of(address), transport));
  }

  /** The caller closes the scans. */
  Map<String, NodeHashScan> startHashScans() {
    return new TreeMap<>(
        Maps.transformValues(addresses, address -> new NodeHashScan(address, transport)));
  }

  @Override
  public void close() {
    clients.values().forEach(StoreClient::close);
  }
}
