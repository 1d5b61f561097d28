package io.sablewire.cli.launch;

import io.sablewire.runtime.UsageException;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.net.PemKeyCertOptions;
import io.vertx.core.net.PemTrustOptions;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** Creates HTTP clients that trust a cluster's certificate authority. */
public final class TlsClients {
  private TlsClients() {}

  /** Returns a builder that trusts {@code authority}, or the system's authorities if null. */
  public static HttpClient.Builder createHttpClientBuilder(@Nullable Path authority) {
    return createHttpClientBuilder(authority, null);
  }

  /** As above, and presents the PEM key and certificate in {@code identity}. */
  @SuppressWarnings("NullAway") // Vert.x needs no instance to parse PEM buffers.
  static HttpClient.Builder createHttpClientBuilder(
      @Nullable Path authority, @Nullable Path identity) {
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(Duration.ofSeconds(2));
    if (authority == null) {
      return builder;
    }
    try {
      KeyManager[] keyManagers = null;
      if (identity != null) {
        Buffer pem = Buffer.buffer(Files.readAllBytes(identity));
        keyManagers =
            new PemKeyCertOptions()
                .setKeyValue(pem)
                .setCertValue(pem)
                .getKeyManagerFactory(null)
                .getKeyManagers();
      }
      PemTrustOptions trust =
          new PemTrustOptions().addCertValue(Buffer.buffer(Files.readAllBytes(authority)));
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(keyManagers, trust.getTrustManagerFactory(null).getTrustManagers(), null);
      return builder.sslContext(context);
    } catch (Exception e) {
      throw new UsageException("Cannot load certificate authority %s: %s", authority, e);
    }
  }
}
