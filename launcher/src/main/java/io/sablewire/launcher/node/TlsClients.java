package io.sablewire.launcher.node;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.sablewire.runtime.UsageException;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Creates HTTP clients that trust a cluster's certificate authority. */
public final class TlsClients {
  private TlsClients() {}

  /** Returns a builder that trusts {@code authority}, or the system's authorities if null. */
  public static HttpClient.Builder createHttpClientBuilder(@Nullable Path authority) {
    return createHttpClientBuilder(authority, null);
  }

  /** As above, and presents the PEM key and certificate in {@code identity}. */
  public static HttpClient.Builder createHttpClientBuilder(
      @Nullable Path authority, @Nullable Path identity) {
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(Duration.ofSeconds(2));
    return authority == null ? builder : builder.sslContext(createContext(authority, identity));
  }

  static SSLContext createContext(Path authority, @Nullable Path identity) {
    try {
      SslContextBuilder context =
          SslContextBuilder.forClient()
              .sslProvider(SslProvider.JDK)
              .trustManager(authority.toFile());
      if (identity != null) {
        context.keyManager(identity.toFile(), identity.toFile());
      }
      return ((JdkSslContext) context.build()).context();
    } catch (SSLException | IllegalArgumentException e) {
      throw new UsageException("Cannot load certificate authority %s: %s", authority, e);
    }
  }
}
