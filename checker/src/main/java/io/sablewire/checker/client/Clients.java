package io.sablewire.checker.client;

import io.sablewire.checker.history.History;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.List;

/** The clients of one run, and the history that they write. */
public record Clients(
    History history,
    HttpCaller http,
    ApiCaller api,
    List<EdgeReader> edges,
    DatabaseClient database,
    LogClient log)
    implements AutoCloseable {
  public static Clients connect(Cluster cluster, History history)
      throws IOException, GeneralSecurityException {
    HttpCaller http = new HttpCaller(cluster);
    return new Clients(
        history,
        http,
        new ApiCaller(http, cluster.apiUrls()),
        cluster.findNodes("edge").stream()
            .map(node -> new EdgeReader(node, http, history))
            .toList(),
        new DatabaseClient(cluster.databaseUrls()),
        new LogClient(cluster));
  }

  @Override
  public void close() {
    http.close();
    log.close();
  }
}
