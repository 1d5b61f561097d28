package io.sablewire.api;

import com.google.common.net.HostAndPort;
import io.sablewire.runtime.Node;
import io.sablewire.runtime.NodeOptions;
import io.sablewire.runtime.Timeouts;
import io.sablewire.runtime.TlsFiles;
import io.vertx.core.Future;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpResponseExpectation;
import io.vertx.core.http.RequestOptions;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** Asks the admin endpoints of all API nodes, including this one. */
final class PeerProbe {
  private static final Duration PEER_TIMEOUT = Timeouts.scaleMillis(1000);

  private final HttpClient client;
  private final List<HostAndPort> apiNodes;

  PeerProbe(Node node, NodeOptions options, List<HostAndPort> apiNodes) {
    this.apiNodes = apiNodes;
    HttpClientOptions clientOptions =
        new HttpClientOptions().setConnectTimeout((int) PEER_TIMEOUT.toMillis());
    options
        .getTlsFiles()
        .map(TlsFiles::createTrustOptions)
        .ifPresent(trust -> clientOptions.setSsl(true).setTrustOptions(trust));
    client = node.getVertx().createHttpClient(clientOptions);
  }

  boolean hasPeers() {
    return apiNodes.size() > 1;
  }

  /** Asks twice, because the first handshake of a starting process can exceed the timeout. */
  boolean areAllPeersDown() {
    return hasPeers() && IntStream.range(0, 2).noneMatch(_ -> isAnyOk("/ready"));
  }

  /** Returns whether any node answers {@code path} with status 200. */
  boolean isAnyOk(String path) {
    return Future.any(apiNodes.stream().map(address -> probeNode(address, path)).toList())
        .map(true)
        .otherwise(false)
        .await();
  }

  private Future<?> probeNode(HostAndPort address, String path) {
    return client
        .request(
            new RequestOptions()
                .setHost(address.getHost())
                .setPort(address.getPort())
                .setURI(path)
                .setTimeout(PEER_TIMEOUT.toMillis()))
        .compose(HttpClientRequest::send)
        .expecting(HttpResponseExpectation.SC_OK);
  }
}
