package io.sablewire.api.dnsupdate;

import static io.sablewire.api.write.WriteFixture.createEdit;
import static io.sablewire.api.write.WriteFixture.parseJson;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.sablewire.api.auth.CredentialCheck;
import io.sablewire.api.auth.CredentialCheck.State;
import io.sablewire.api.write.WriteFixture;
import io.sablewire.api.write.WriteRequest;
import io.sablewire.api.write.ZoneTarget;
import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.zonedb.TestPostgres;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Message;
import org.xbill.DNS.Name;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Record;
import org.xbill.DNS.SOARecord;
import org.xbill.DNS.Section;
import org.xbill.DNS.TSIG;
import org.xbill.DNS.Type;

class TransferResponderTest {
  private static final List<String> WHOLE_ZONE = List.of("SOA", "NS", "NS", "A", "SOA");
  private static final List<String> DIFFERENCE = List.of("SOA", "SOA", "SOA", "A", "SOA");

  private final List<byte[]> sentMessages = new ArrayList<>();

  @AutoClose private WriteFixture fixture;
  private Zone zone;
  private Name origin;

  @BeforeEach
  void createZone() throws Exception {
    fixture = new WriteFixture(TestPostgres.openDatabase(1));
    zone = updateZone(fixture.createZone("ixfr.test"), null, "{'soa_serial':100}");
    origin = zone.domain().toName();
  }

  @Test
  void sendsTheWholeZoneFromASerialThatTheFormerOwnerHadToo() throws Exception {
    fixture.execute(new WriteRequest.DeleteZone(new ZoneTarget(zone.id(), null)));
    Zone successor =
        fixture
            .execute(
                new WriteRequest.CreateZone(
                    zone.domain(), "alice", ZoneStatus.PENDING, parseJson("{'soa_serial':99}")))
            .zone();
    assertThat(fixture.execute(createEdit(successor, "www", 1)).zone().serial()).isEqualTo(100);
    updateZone(successor, ZoneStatus.ACTIVE, "{}");
    assertThat(requestIxfr(getSoa(zone), CredentialCheck.NONE)).isEqualTo(WHOLE_ZONE);

    fixture.execute(createEdit(successor, "mail", 1));
    assertThat(requestIxfr(getSoa(zone.withSerial(101)), CredentialCheck.NONE))
        .isEqualTo(DIFFERENCE);
  }

  @Test
  void sendsTheWholeZoneToAClientThatHasItsSerialFromAnotherPrimary() throws Exception {
    fixture.execute(createEdit(zone, "www", 1));
    updateZone(zone, null, "{'soa_refresh':60}");

    assertThat(
            requestIxfr(
                createSoa(Name.fromString("ns.former.test."), 1209600), CredentialCheck.NONE))
        .isEqualTo(WHOLE_ZONE);
    assertThat(requestIxfr(getSoa(zone), CredentialCheck.NONE)).isEqualTo(DIFFERENCE);
    assertThat(requestIxfr(createSoa(Name.root, 0), CredentialCheck.NONE)).isEqualTo(DIFFERENCE);
  }

  /** The zone never had serial 50, so that request takes a slot of each kind. */
  @ParameterizedTest
  @CsvSource({
    "100, UNKNOWN INVALID, NOTAUTH",
    "100, SUSPENDED, REFUSED",
    "50, VALID INVALID, NOTAUTH",
    "50, VALID UNKNOWN SUSPENDED, REFUSED"
  })
  void checksTheKeyAgainAfterEachWaitForASlot(long serial, String states, String expectedRcode)
      throws Exception {
    fixture.execute(createEdit(zone, "www", 1));
    Iterator<String> remainingStates = List.of(states.split(" ", -1)).iterator();
    CredentialCheck key = new CredentialCheck(null, () -> State.valueOf(remainingStates.next()));

    Throwable failure = catchThrowable(() -> requestIxfr(getSoa(zone.withSerial(serial)), key));

    assertThat(sentMessages).isEmpty();
    assertThat(Rcode.string(DnsUpdateHandler.classifyFailure(failure).getRcode()))
        .isEqualTo(expectedRcode);
  }

  private Zone updateZone(Zone updated, ZoneStatus status, String settings) throws Exception {
    ZoneTarget target = new ZoneTarget(updated.id(), null);
    return fixture.execute(new WriteRequest.UpdateZone(target, status, parseJson(settings))).zone();
  }

  private Record getSoa(Zone state) {
    return Responses.createRecords(origin, ApexRecords.from(state).soa()).getFirst();
  }

  private Record createSoa(Name name, long expireSeconds) {
    return new SOARecord(origin, DClass.IN, 0, name, name, 100, 0, 0, expireSeconds, 0);
  }

  /** Returns the types of the response's records. */
  private List<String> requestIxfr(Record clientSoa, CredentialCheck credential) throws Exception {
    TSIG key = new TSIG(TSIG.HMAC_SHA256, origin, new byte[32]);
    Message query = Message.newQuery(Record.newRecord(origin, Type.IXFR, DClass.IN));
    query.addRecord(clientSoa, Section.AUTHORITY);
    key.apply(query, null);
    sentMessages.clear();
    DnsRequest.Signer signer = new DnsRequest.Signer(key, "alice", credential, 0);
    new TransferResponder(fixture.database, new PrometheusRegistry())
        .submitTransfer(new DnsRequest(query, new RecordingExchange(), signer))
        .get(60, SECONDS);
    return listSentTypes();
  }

  private List<String> listSentTypes() throws IOException {
    List<String> types = new ArrayList<>();
    for (byte[] wire : sentMessages) {
      for (Record record : new Message(wire).getSection(Section.ANSWER)) {
        types.add(Type.string(record.getType()));
      }
    }
    return types;
  }

  private final class RecordingExchange extends ZoneTransferTest.StalledExchange {
    @Override
    public CompletableFuture<Void> streamMessage(byte[] message) {
      sentMessages.add(message);
      return CompletableFuture.completedFuture(null);
    }
  }
}
