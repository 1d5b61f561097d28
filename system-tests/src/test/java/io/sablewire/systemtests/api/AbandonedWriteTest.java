package io.sablewire.systemtests.api;

import static io.sablewire.systemtests.api.UpdateTarget.CLUSTER;
import static io.sablewire.systemtests.api.UpdateTarget.OPERATOR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sablewire.systemtests.api.RawClient.TestZone;
import io.sablewire.systemtests.harness.TestCluster;
import io.sablewire.zonedb.ZoneDatabase;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.sql.Connection;
import java.sql.Statement;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Message;
import org.xbill.DNS.Name;
import org.xbill.DNS.SimpleResolver;
import org.xbill.DNS.TSIG;
import org.xbill.DNS.Type;
import org.xbill.DNS.Update;

class AbandonedWriteTest {
  @Test
  void dropsQueuedCloudflareAndUdpWritesWhoseClientsHaveLeft() throws Exception {
    UpdateTarget target = UpdateTarget.create();
    TestZone zone = target.zone();
    long zoneId = Long.parseLong(zone.id());
    String path = "/client/v4/zones/%032x/dns_records".formatted(zoneId);
    String body = "{\"name\":\"www\",\"type\":\"A\",\"content\":\"192.0.2.1\",\"ttl\":300}";
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(OPERATOR.url() + path))
            .header("Authorization", "Bearer " + OPERATOR.token())
            .header("Content-Type", "application/json")
            .timeout(Duration.ofSeconds(1))
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build();

    try (ZoneDatabase database = ZoneDatabase.open(CLUSTER.readFile().databaseUrls());
        Connection lockHolder = database.getShard(zoneId).getPrimaryConnection();
        Statement statement = lockHolder.createStatement()) {
      lockHolder.setAutoCommit(false);
      statement.execute("SELECT update_zone_settings(%d, '{}')".formatted(zoneId));
      assertThatThrownBy(
              () -> OPERATOR.http().send(request, HttpResponse.BodyHandlers.discarding()))
          .isInstanceOf(HttpTimeoutException.class);
      assertThat(sendUdpUpdate(target).toString()).contains("SERVFAIL", "client disconnected");
      lockHolder.rollback();
    }

    // This write follows the Cloudflare one in the zone's queue.
    OPERATOR.patchRRsets(zone, RawClient.formatRRset("a.~", "A", "192.0.2.3")).expectStatus(200);
    assertThat(OPERATOR.listRRsets(zone)).containsExactly("a.~ 300 A 192.0.2.3");
  }

  private static Message sendUdpUpdate(UpdateTarget target) throws IOException {
    Name domain = Name.fromString(target.zone().name(), Name.root);
    Update update = new Update(domain);
    update.add(Name.fromString("dns", domain), Type.A, 300, "192.0.2.2");
    SimpleResolver resolver = new SimpleResolver(target.address());
    resolver.setTSIGKey(new TSIG(TSIG.HMAC_SHA256, target.keyName(), target.secret()));
    resolver.setTimeout(TestCluster.TIMEOUT);
    return resolver.send(update);
  }
}
