package io.sablewire.api.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import io.sablewire.api.auth.Authenticator;
import io.sablewire.runtime.Node;
import io.sablewire.runtime.NodeOptions;
import io.sablewire.runtime.Token;
import io.sablewire.runtime.TokenHash;
import io.sablewire.zonedb.TestPostgres;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.query.AccountStore;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.net.PemTrustOptions;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class ApiServerTlsTest {
  private static final String HOST = "127.0.0.1";
  private final Token token = Token.generate();

  @Test
  void servesOnlyHttpsWhenTlsFilesAreSet(@TempDir Path directory) throws Exception {
    String certificate = directory.resolve("certificate.pem").toString();
    String key = directory.resolve("key.pem").toString();
    Process openssl =
        new ProcessBuilder(
                "openssl",
                "req",
                "-x509",
                "-newkey",
                "rsa:2048",
                "-nodes",
                "-subj",
                "/CN=api",
                "-addext",
                "subjectAltName=IP:" + HOST,
                "-keyout",
                key,
                "-out",
                certificate)
            .start();
    assertThat(openssl.waitFor()).isZero();
    NodeOptions options =
        CommandLine.populateCommand(
            new NodeOptions(),
            "--name=api",
            "--admin-listen=" + HOST + ":0",
            "--tls-certificate=" + certificate,
            "--tls-private-key=" + key,
            "--tls-ca=" + certificate);
    int port;
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = socket.getLocalPort();
    }

    try (ZoneDatabase database = TestPostgres.openDatabase(1);
        Node node = Node.start(options, _ -> {});
        ApiServer _ =
            new ApiServer(
                node.getVertx(),
                node.createHttpServerOptions("--listen", HostAndPort.fromParts(HOST, port)),
                node.getMetrics(),
                new Authenticator(TokenHash.compute(token.value()), new AccountStore(database)),
                List.of())) {
      HttpClientOptions tls =
          new HttpClientOptions()
              .setSsl(true)
              .setTrustOptions(new PemTrustOptions().addCertPath(certificate));

      assertThat(readStatusCode(node.getVertx().createHttpClient(tls), port)).isEqualTo(200);
      assertThatThrownBy(() -> readStatusCode(node.getVertx().createHttpClient(), port))
          .hasMessageContaining("Connection");
    }
  }

  private int readStatusCode(HttpClient client, int port) {
    try {
      return client
          .request(HttpMethod.GET, port, HOST, "/v1")
          .compose(request -> request.putHeader("Authorization", token.toBearerHeader()).send())
          .map(HttpClientResponse::statusCode)
          .await();
    } finally {
      client.close().await();
    }
  }
}
