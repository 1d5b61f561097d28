package io.sablewire.api.dnsupdate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Comparators;
import io.sablewire.api.auth.CredentialCheck;
import io.sablewire.api.write.WriteFixture;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneSettings;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.runtime.dns.DnsExchange;
import io.sablewire.zonedb.TestPostgres;
import io.sablewire.zonedb.history.RRsetChange;
import io.sablewire.zonedb.transfer.ZoneDifference;
import io.sablewire.zonedb.transfer.ZoneStream;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Message;
import org.xbill.DNS.Record;
import org.xbill.DNS.TSIG;
import org.xbill.DNS.Type;

class ZoneTransferTest {
  private static final DnsName DOMAIN = DnsName.parse("example.test");

  /** A client whose socket never accepts a message. */
  static class StalledExchange implements DnsExchange {
    private Duration idleSuspension = Duration.ZERO;

    @Override
    public void suspendIdleTimeout(Duration duration) {
      idleSuspension = Comparators.max(idleSuspension, duration);
    }

    @Override
    public boolean isTcp() {
      return true;
    }

    @Override
    public InetSocketAddress getRemoteAddress() {
      return new InetSocketAddress(0);
    }

    @Override
    public void sendMessage(byte[] message, int length) {}

    @Override
    public CompletableFuture<Void> streamMessage(byte[] message) {
      return new CompletableFuture<>();
    }

    @Override
    public void complete() {}
  }

  @Test
  void abortsTransferToStalledClient() throws Exception {
    StalledExchange exchange = new StalledExchange();
    try (WriteFixture fixture = new WriteFixture(TestPostgres.openDatabase(1))) {
      ZoneStream stream =
          ZoneStream.openZone(fixture.database, DOMAIN, fixture.createZone("example.test").id())
              .orElseThrow();
      ZoneTransfer transfer = new ZoneTransfer(createRequest(exchange), Duration.ofMillis(10));

      assertThatThrownBy(() -> transfer.sendZone(stream))
          .isInstanceOf(RcodeException.class)
          .hasMessageContaining("less than 1 MB/s");
      assertThat(exchange.idleSuspension).isGreaterThan(Duration.ofMillis(10));
    }
  }

  @Test
  void boundsTheStallOfAClientThatHasReadQuickly() throws Exception {
    StalledExchange exchange =
        new StalledExchange() {
          @Override
          public CompletableFuture<Void> streamMessage(byte[] message) {
            return CompletableFuture.completedFuture(null);
          }
        };
    Zone zone = new Zone(1, DOMAIN, ZoneStatus.ACTIVE, ZoneSettings.DEFAULTS, 1, 1);
    RRset large = new RRset(Type.NULL, 60, List.of(Bytes.wrap(new byte[60_000])));
    // 300 MB, which take 5 minutes at the minimum rate.
    List<RRsetChange> changes =
        Collections.nCopies(5_000, new RRsetChange(NameKey.APEX, Type.NULL, null, large));

    new ZoneTransfer(createRequest(exchange), Duration.ofSeconds(30))
        .sendDifference(zone, new ZoneDifference(zone, changes));

    // The longest stall, and 30 seconds to read the error.
    assertThat(exchange.idleSuspension).isEqualTo(Duration.ofSeconds(150));
  }

  private static DnsRequest createRequest(DnsExchange exchange) {
    TSIG key = new TSIG(TSIG.HMAC_SHA256, DOMAIN.toName(), new byte[32]);
    Message query = Message.newQuery(Record.newRecord(DOMAIN.toName(), Type.AXFR, DClass.IN));
    key.apply(query, null);
    return new DnsRequest(
        query, exchange, new DnsRequest.Signer(key, "account", CredentialCheck.NONE, 0));
  }
}
