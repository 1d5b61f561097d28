package io.sablewire.checker.client;

import io.sablewire.checker.history.History;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The clients of one run, and the history that they write.
 *
 * @param lostNodeNames the nodes of the site that a fault has disconnected; thread-safe
 */
public record Clients(
    Cluster cluster,
    History history,
    HttpCaller http,
    ApiCaller api,
    List<EdgeReader> edges,
    DatabaseClient database,
    LogClient log,
    Set<String> lostNodeNames)
    implements AutoCloseable {
  public static Clients connect(Cluster cluster, History history)
      throws IOException, GeneralSecurityException {
    return createClients(
        cluster,
        history,
        new HttpCaller(cluster, Thread::startVirtualThread),
        new LogClient(cluster),
        ConcurrentHashMap.newKeySet());
  }

  /** Returns clients that send their requests through {@code otherHttp}. Do not close them. */
  public Clients withHttp(HttpCaller otherHttp) {
    return createClients(cluster, history, otherHttp, log, lostNodeNames);
  }

  private static Clients createClients(
      Cluster cluster, History history, HttpCaller http, LogClient log, Set<String> lostNodeNames) {
    return new Clients(
        cluster,
        history,
        http,
        new ApiCaller(http, cluster.apiUrls()),
        cluster.findNodes("edge").stream()
            .map(node -> new EdgeReader(node, http, history))
            .toList(),
        new DatabaseClient(cluster.databaseUrls()),
        log,
        lostNodeNames);
  }

  @Override
  public void close() {
    http.close();
    log.close();
  }
}
