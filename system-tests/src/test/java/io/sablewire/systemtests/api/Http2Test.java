package io.sablewire.systemtests.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.systemtests.api.RawClient.TestZone;
import io.sablewire.systemtests.harness.TestCluster;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.net.PemTrustOptions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class Http2Test {
  @Test
  void discardsAResetUploadAndKeepsItsConnection() {
    Vertx vertx = Vertx.vertx();
    try (TestCluster cluster = TestCluster.start("--small", "--tls")) {
      RawClient operator = RawClient.createOperator(cluster, 0);
      TestZone zone = operator.createZone();
      HttpClient client =
          vertx.createHttpClient(
              new HttpClientOptions()
                  .setProtocolVersion(HttpVersion.HTTP_2)
                  .setUseAlpn(true)
                  .setTrustOptions(new PemTrustOptions().addCertPath(cluster.readFile().tlsCa())));
      // NO_ERROR and CANCEL.
      for (long errorCode : List.of(0L, 8L)) {
        HttpClientRequest upload = startUpload(client, operator, zone).setChunked(true);
        upload.write("partial 300 IN A 192.0.2.1\n").await();
        assertThat(operator.getVersion(zone)).isEqualTo(1);
        upload.reset(errorCode).await();
      }

      // The lookup of a new token pauses the request while its whole body arrives.
      RawClient customer = operator.createCustomer(zone.account());
      HttpClientResponse response =
          startUpload(client, customer, zone).send("whole 300 IN A 192.0.2.2\n").await();
      assertThat(response.version()).isEqualTo(HttpVersion.HTTP_2);
      assertThat(response.statusCode()).isEqualTo(200);
      assertThat(operator.listRRsets(zone)).containsExactly("whole.~ 300 A 192.0.2.2");
      assertThat(operator.getVersion(zone)).isEqualTo(2);
    } finally {
      vertx.close().await();
    }
  }

  private static HttpClientRequest startUpload(HttpClient client, RawClient caller, TestZone zone) {
    return client
        .request(
            new RequestOptions()
                .setMethod(HttpMethod.PUT)
                .setAbsoluteURI(caller.url() + zone.getPath() + "/zonefile")
                .putHeader("Authorization", "Bearer " + caller.token()))
        .await();
  }
}
