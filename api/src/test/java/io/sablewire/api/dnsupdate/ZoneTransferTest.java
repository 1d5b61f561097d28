package io.sablewire.api.dnsupdate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sablewire.api.auth.CredentialCheck;
import io.sablewire.api.write.WriteFixture;
import io.sablewire.core.model.DnsName;
import io.sablewire.runtime.dns.DnsExchange;
import io.sablewire.zonedb.TestPostgres;
import io.sablewire.zonedb.transfer.ZoneStream;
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
  static class StalledExchange implements DnsExchange {
    private Duration idleSuspension = Duration.ZERO;

    @Override
    public void suspendIdleTimeout(Duration duration) {
      idleSuspension = duration;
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
    DnsName domain = DnsName.parse("example.test");
    TSIG key = new TSIG(TSIG.HMAC_SHA256, domain.toName(), new byte[32]);
    Message query = Message.newQuery(Record.newRecord(domain.toName(), Type.AXFR, DClass.IN));
    key.apply(query, null);
    StalledExchange exchange = new StalledExchange();
    DnsRequest request =
        new DnsRequest(
            query, exchange, new DnsRequest.Signer(key, "account", CredentialCheck.NONE, 0));

    try (WriteFixture fixture = new WriteFixture(TestPostgres.openDatabase(1))) {
      ZoneStream stream =
          ZoneStream.openZone(fixture.database, domain, fixture.createZone("example.test").id())
              .orElseThrow();
      ZoneTransfer transfer = new ZoneTransfer(request, Duration.ofMillis(10));

      assertThatThrownBy(() -> transfer.sendZone(stream))
          .isInstanceOf(RcodeException.class)
          .hasMessageContaining("less than 1 MB/s");
      assertThat(exchange.idleSuspension).isGreaterThan(Duration.ofMillis(10));
    }
  }
}
