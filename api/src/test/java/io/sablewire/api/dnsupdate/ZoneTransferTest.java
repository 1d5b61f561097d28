package io.sablewire.api.dnsupdate;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sablewire.core.build.ZoneSnapshot;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneSettings;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.runtime.dns.DnsExchange;
import io.sablewire.zonedb.TestPostgres;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.query.ZoneQueries;
import io.sablewire.zonedb.query.ZoneView;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Message;
import org.xbill.DNS.Record;
import org.xbill.DNS.TSIG;
import org.xbill.DNS.Type;

class ZoneTransferTest {
  /** A client whose socket never accepts a message. */
  private static final class StalledExchange implements DnsExchange {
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
    DnsName domain = DnsName.parse("example.test");
    TSIG key = new TSIG(TSIG.HMAC_SHA256, domain.toName(), new byte[32]);
    Message query = Message.newQuery(Record.newRecord(domain.toName(), Type.AXFR, DClass.IN));
    key.apply(query, null);
    DnsRequest request =
        new DnsRequest(query, new StalledExchange(), new DnsRequest.Signer(key, "account"));
    Zone zone = new Zone(1, domain, ZoneStatus.ACTIVE, ZoneSettings.DEFAULTS, 1);

    try (ZoneDatabase database = TestPostgres.openDatabase(1);
        ZoneSnapshot snapshot = new ZoneQueries(database).openSnapshot(domain)) {
      ZoneTransfer transfer = new ZoneTransfer(request, Duration.ofMillis(10));

      assertThatThrownBy(() -> transfer.sendZone(new ZoneView(snapshot, zone, 1)))
          .isInstanceOf(RcodeException.class)
          .hasMessageContaining("less than 1 MB/s");
    }
  }
}
