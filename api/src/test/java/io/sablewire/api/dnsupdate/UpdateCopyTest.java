package io.sablewire.api.dnsupdate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sablewire.api.write.WriteFixture;
import io.sablewire.api.write.WriteRequest;
import io.sablewire.api.write.ZoneTarget;
import io.sablewire.core.model.Zone;
import io.sablewire.zonedb.TestPostgres;
import io.sablewire.zonedb.outbox.OutboxSession;
import io.sablewire.zonedb.write.SignedUpdates;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Message;
import org.xbill.DNS.Name;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.TSIG;
import org.xbill.DNS.Type;
import org.xbill.DNS.Update;

/** Copies of a saved update. */
class UpdateCopyTest {
  private WriteFixture fixture;
  private Zone zone;
  private WriteRequest request;

  @BeforeEach
  void saveUpdate() throws Exception {
    fixture = new WriteFixture(TestPostgres.openDatabase(1));
    zone = fixture.createZone("signed.test");
    Update update = new Update(Name.fromString("signed.test."));
    update.replace(Name.fromString("www.signed.test."), Type.A, 60, "192.0.2.1");
    update.setTSIG(new TSIG(TSIG.HMAC_SHA256, Name.fromString("key."), new byte[32]));
    request =
        new DynamicUpdate(new Message(update.toWire(Message.MAXLENGTH)))
            .createRequest(new ZoneTarget(zone.id(), null));
    fixture.execute(request);
    fixture.events.clear();
  }

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  @Test
  void publishesTheChangeAgainBeforeItConfirmsACopy() throws Exception {
    assertThat(fixture.execute(request).getVersion()).isEqualTo(2);
    assertThat(fixture.events).map(event -> event.version().number()).containsExactly(2L);
  }

  @Test
  void recognizesACopyAfterItsChangeHasExpired() throws Exception {
    fixture.execute(WriteFixture.createEdit(zone, "www", 7));
    fixture.queryTexts(zone, "DELETE FROM changes RETURNING 1");

    assertThatThrownBy(() -> fixture.execute(request)).hasMessageContaining("sign it again");
  }

  @Test
  void expiresOnlyTheOutcomesThatArePastTheirDeadline() throws Exception {
    new SignedUpdates(fixture.database)
        .recordRefusal(
            new SignedUpdates.Signature(UUID.randomUUID(), zone.domain(), 0),
            new SignedUpdates.Outcome(Rcode.REFUSED, "expired"));

    try (OutboxSession outbox = new OutboxSession(fixture.database.getShard(0))) {
      assertThat(outbox.expireSignedUpdates()).isEqualTo(1);
    }

    assertThat(fixture.queryTexts(zone, "SELECT rcode FROM signed_updates")).containsExactly("0");
  }
}
