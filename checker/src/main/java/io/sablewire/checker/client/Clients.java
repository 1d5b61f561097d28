package io.sablewire.checker.client;

import io.sablewire.checker.history.History;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.List;

/** The clients of one run, and the history that they write. */
public record Clients(
    Cluster cluster,
    History history,
    HttpCaller http,
    ApiCaller api,
    List<EdgeReader> edges,
    DatabaseClient database,
    LogClient log)
    implements AutoCloseable {
  public static Clients connect(Cluster cluster, History history)
      throws IOException, GeneralSecurityException {
    return createClients(
        cluster,
        history,
        new HttpCaller(cluster, Thread::startVirtualThread),
        new LogClient(cluster));
  }

  /** Returns clients that send their requests through {@code otherHttp}. Do not close them. */
  public Clients withHttp(HttpCaller otherHttp) {
    return createClients(cluster, history, otherHttp, log);
  }

  private static Clients createClients(
      Cluster cluster, History history, HttpCaller http, LogClient log) {
    return new Clients(
        cluster,
        history,
        http,
        new ApiCaller(http, cluster.apiUrls()),
        cluster.findNodes("edge").stream()
            .map(node -> new EdgeReader(node, http, history))
            .toList(),
        new DatabaseClient(cluster.databaseUrls()),
        log);
  }

  @Override
  public void close() {
    http.close();
    log.close();
  }
}
