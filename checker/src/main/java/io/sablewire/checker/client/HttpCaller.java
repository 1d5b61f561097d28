package io.sablewire.checker.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import io.sablewire.checker.history.History;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.apache.hc.client5.http.classic.methods.HttpUriRequestBase;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.config.RequestConfig;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.client5.http.ssl.DefaultClientTlsStrategy;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.io.CloseMode;
import org.apache.hc.core5.util.TimeValue;
import org.apache.hc.core5.util.Timeout;

/**
 * Sends single HTTP requests with the operator token, each with blocking I/O on the caller's
 * thread. A timeout then means that the server sent nothing, and never that this process was too
 * short of CPU time to send the request or to read the reply. See journal/two-cores.md.
 */
public final class HttpCaller implements AutoCloseable {
  private static final Duration METRICS_TIMEOUT = Duration.ofSeconds(2);
  private static final Timeout CONNECT_TIMEOUT = Timeout.ofSeconds(1);

  /** A connection that was idle for longer is tested, because its node may have been killed. */
  private static final TimeValue MAX_UNTESTED_IDLE_TIME = TimeValue.ofMilliseconds(500);

  private final CloseableHttpClient client;
  private final String authorization;
  private final Executor executor;

  /** A complete response. The names in {@code headers} are case-insensitive. */
  public record Response(int statusCode, Map<String, String> headers, String body) {
    long getNumericHeader(String name) {
      return Long.parseLong(requireNonNull(headers.get(name), name));
    }
  }

  /** {@code executor} cancels the uploads that time out. */
  public HttpCaller(Cluster cluster, Executor executor)
      throws IOException, GeneralSecurityException {
    PoolingHttpClientConnectionManagerBuilder pool =
        PoolingHttpClientConnectionManagerBuilder.create()
            // The workload bounds the number of requests.
            .setMaxConnPerRoute(Integer.MAX_VALUE)
            .setMaxConnTotal(Integer.MAX_VALUE)
            .setDefaultConnectionConfig(
                ConnectionConfig.custom()
                    .setConnectTimeout(CONNECT_TIMEOUT)
                    .setSocketTimeout(CONNECT_TIMEOUT)
                    .setValidateAfterInactivity(MAX_UNTESTED_IDLE_TIME)
                    .build());
    if (cluster.tlsCa() != null) {
      pool.setTlsSocketStrategy(
          new DefaultClientTlsStrategy(createSslContext(Path.of(cluster.tlsCa()))));
    }
    client =
        HttpClients.custom()
            .setConnectionManager(pool.build())
            .disableAutomaticRetries()
            .disableRedirectHandling()
            .disableCookieManagement()
            .disableContentCompression()
            .disableAuthCaching()
            .disableConnectionState()
            .build();
    authorization = "Bearer " + cluster.operatorToken();
    this.executor = executor;
  }

  /**
   * {@code timeout} limits each wait for reply bytes. A PUT sends a zone file, other methods JSON.
   */
  public Response sendRequest(String method, String url, String body, Duration timeout)
      throws IOException, InterruptedException {
    return sendRequest(method, url, body, timeout, Map.of());
  }

  public Response sendRequest(
      String method, String url, String body, Duration timeout, Map<String, String> headers)
      throws IOException, InterruptedException {
    HttpUriRequestBase request = new HttpUriRequestBase(method, URI.create(url));
    headers.forEach(request::addHeader);
    request.setConfig(
        RequestConfig.custom()
            .setResponseTimeout(Timeout.of(timeout))
            .setAuthenticationEnabled(false)
            .setProtocolUpgradeEnabled(false)
            .build());
    boolean isUpload = method.equals("PUT");
    request.addHeader("Authorization", authorization);
    request.addHeader("Content-Type", isUpload ? "text/dns" : "application/json");
    if (!body.isEmpty()) {
      request.setEntity(new ByteArrayEntity(body.getBytes(UTF_8), null));
    }
    if (isUpload) {
      // A socket write has no timeout, and a zone file exceeds the socket's buffer.
      CompletableFuture.delayedExecutor(timeout.toMillis(), TimeUnit.MILLISECONDS, executor)
          .execute(request::cancel);
    }
    try {
      return client.execute(request, HttpCaller::readResponse);
    } catch (IOException | IllegalStateException e) {
      if (Thread.interrupted()) {
        throw new InterruptedException("Interrupted during a request to url=" + url);
      }
      // A cancellation between two steps of the client surfaces as an IllegalStateException.
      if (request.isCancelled()) {
        throw new IOException("The upload exceeded timeout=" + timeout, e);
      }
      throw e;
    }
  }

  private static Response readResponse(ClassicHttpResponse response) throws IOException {
    Map<String, String> headers = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    for (Header header : response.getHeaders()) {
      headers.put(header.getName(), header.getValue());
    }
    HttpEntity entity = response.getEntity();
    return new Response(
        response.getCode(),
        headers,
        entity == null ? "" : new String(entity.getContent().readAllBytes(), UTF_8));
  }

  /** Sends a GET request, and throws unless its status is 200. */
  public Response fetchResponse(String url, Duration timeout)
      throws IOException, InterruptedException {
    Response response = sendRequest("GET", url, "", timeout);
    if (response.statusCode() != 200) {
      throw new IOException("url=%s: %d %s".formatted(url, response.statusCode(), response.body()));
    }
    return response;
  }

  public JsonNode fetchJson(String url, Duration timeout) throws IOException, InterruptedException {
    return History.JSON.readTree(fetchResponse(url, timeout).body());
  }

  /** Returns unlabelled counters of {@code node}, and throws if one of {@code names} is absent. */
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
    client.close(CloseMode.IMMEDIATE);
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
