package io.sablewire.checker.client;

import static java.util.stream.Collectors.toMap;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import io.sablewire.checker.history.History;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Sends single HTTP requests with the operator token. */
public final class HttpCaller implements AutoCloseable {
  private static final Duration METRICS_TIMEOUT = Duration.ofSeconds(2);

  private final HttpClient client;
  private final String authorization;

  public HttpCaller(Cluster cluster, Executor executor)
      throws IOException, GeneralSecurityException {
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .executor(executor)
            .connectTimeout(Duration.ofSeconds(1));
    if (cluster.tlsCa() != null) {
      builder.sslContext(createSslContext(Path.of(cluster.tlsCa())));
    }
    client = builder.build();
    authorization = "Bearer " + cluster.operatorToken();
  }

  /** The timeout includes the response body. A PUT sends a zone file, other methods JSON. */
  public HttpResponse<String> sendRequest(String method, String url, String body, Duration timeout)
      throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(url))
            .header("Authorization", authorization)
            .header("Content-Type", method.equals("PUT") ? "text/dns" : "application/json")
            .method(
                method, body.isEmpty() ? BodyPublishers.noBody() : BodyPublishers.ofString(body))
            .build();
    Future<HttpResponse<String>> response =
        client.sendAsync(request, HttpResponse.BodyHandlers.ofString());
    try {
      return response.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
    } catch (TimeoutException e) {
      throw new HttpTimeoutException("No reply from url=" + url + " within timeout=" + timeout);
    } finally {
      response.cancel(true);
    }
  }

  /** Sends a GET request, and throws unless its status is 200. */
  public HttpResponse<String> fetchResponse(String url, Duration timeout)
      throws IOException, InterruptedException {
    HttpResponse<String> response = sendRequest("GET", url, "", timeout);
    if (response.statusCode() != 200) {
      throw new IOException("url=%s: %d %s".formatted(url, response.statusCode(), response.body()));
    }
    return response;
  }

  public JsonNode fetchJson(String url, Duration timeout) throws IOException, InterruptedException {
    return History.JSON.readTree(fetchResponse(url, timeout).body());
  }

  /** Returns the unlabelled counters {@code names} of {@code node}, and throws if one is absent. */
  public Map<String, Long> fetchCounters(Cluster.Node node, List<String> names)
      throws IOException, InterruptedException {
    Map<String, Long> counters =
        fetchResponse(node.adminUrl() + "/metrics", METRICS_TIMEOUT)
            .body()
            .lines()
            .map(Splitter.on(' ')::splitToList)
            .filter(fields -> names.contains(fields.getFirst()))
            .collect(toMap(List::getFirst, fields -> (long) Double.parseDouble(fields.get(1))));
    if (counters.size() < names.size()) {
      throw new IOException("node=%s lacks some of counters=%s".formatted(node.name(), names));
    }
    return counters;
  }

  @Override
  public void close() {
    client.shutdownNow();
  }

  private static SSLContext createSslContext(Path authorityFile)
      throws IOException, GeneralSecurityException {
    KeyStore keyStore = KeyStore.getInstance(KeyStore.getDefaultType());
    keyStore.load(null, null);
    try (InputStream input = Files.newInputStream(authorityFile)) {
      keyStore.setCertificateEntry(
          "authority", CertificateFactory.getInstance("X.509").generateCertificate(input));
    }
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(keyStore);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    return context;
  }
}
