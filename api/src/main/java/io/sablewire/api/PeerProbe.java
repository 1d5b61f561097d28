package io.sablewire.api;

import com.google.common.base.Stopwatch;
import com.google.common.net.HostAndPort;
import io.sablewire.runtime.Node;
import io.sablewire.runtime.NodeOptions;
import io.sablewire.runtime.Timeouts;
import io.sablewire.runtime.TlsFiles;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpResponseExpectation;
import io.vertx.core.http.RequestOptions;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** Asks the admin endpoints of all API nodes, including this one. */
final class PeerProbe {
  private static final Duration PEER_TIMEOUT = Timeouts.scaleMillis(1000);

  private static final String READY_FOR_PATH = "/ready-for/";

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

  /** Lets starting peers ask for how long this node has served. Call it once the API listens. */
  static void publishServingTime(Node node) {
    Stopwatch servingTime = Stopwatch.createStarted();
    node.getAdminRouter()
        .getWithRegex(READY_FOR_PATH + "(?<millis>\\d{1,18})")
        .handler(
            context -> {
              long minMillis = Long.parseLong(context.pathParam("millis"));
              boolean isOk = node.isReady() && servingTime.elapsed().toMillis() >= minMillis;
              context.response().setStatusCode(isOk ? 200 : 503).end();
            });
  }

  /**
   * Returns whether no peer has served since this process started. One that has only just started
   * is cold, and has the whole backlog. Asks twice, because the first handshake of a starting
   * process can exceed the timeout.
   */
  boolean isOutage() {
    String path = READY_FOR_PATH + ManagementFactory.getRuntimeMXBean().getUptime();
    return hasPeers() && IntStream.range(0, 2).noneMatch(_ -> isAnyOk(path));
  }

  /** Returns whether any node answers {@code path} with status 200. */
  boolean isAnyOk(String path) {
    return Future.any(apiNodes.stream().map(address -> readBody(address, path)).toList())
        .map(true)
        .otherwise(false)
        .await();
  }

  /** Fails unless the node answers with status 200. */
  Future<Buffer> readBody(HostAndPort address, String path) {
    return client
        .request(
            new RequestOptions()
                .setHost(address.getHost())
                .setPort(address.getPort())
                .setURI(path)
                .setTimeout(PEER_TIMEOUT.toMillis()))
        .compose(
            request ->
                request
                    .send()
                    .expecting(HttpResponseExpectation.SC_OK)
                    .compose(HttpClientResponse::body));
  }
}
