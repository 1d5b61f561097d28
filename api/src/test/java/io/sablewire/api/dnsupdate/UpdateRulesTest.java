package io.sablewire.api.dnsupdate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import io.sablewire.api.write.WriteFixture;
import io.sablewire.api.write.ZoneTarget;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.Zone;
import io.sablewire.core.rdata.RdataCodec;
import io.sablewire.zonedb.TestPostgres;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Message;
import org.xbill.DNS.Name;
import org.xbill.DNS.TSIG;
import org.xbill.DNS.Type;
import org.xbill.DNS.Update;

/**
 * RFC 2136 section 3.4.2 on the write path. NS1 and NS2 are the zone's nameservers, and its serial
 * is 1.
 */
class UpdateRulesTest {
  private static final String SIGNATURE = "A 13 3 60 20300101000000 20200101000000 1 ";

  private static WriteFixture fixture;
  private Zone zone;

  @BeforeAll
  static void openFixture() throws Exception {
    fixture = new WriteFixture(TestPostgres.openDatabase(1));
  }

  @AfterAll
  static void closeFixture() {
    fixture.close();
  }

  @BeforeEach
  void createZone() throws Exception {
    zone = fixture.createZone(UUID.randomUUID() + ".test");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "add @ NS 86400 NS1",
        "del @ NS 0 absent.test.",
        "del @ NS 0 NS1;add @ NS 86400 NS1",
        "add @ NS 86400 new.test.;del @ NS 0 new.test.",
        "del @ NS 0 NS1;del @ NS 0 NS2;add @ NS 86400 NS1",
        "add @ SOA 60 a. b. 0 1 1 1 1",
        "add @ SOA 60 a. b. 1 1 1 1 1",
        "add @ SOA 60 a. b. 4000000000 1 1 1 1",
        "add www SOA 60 a. b. 9 1 1 1 1"
      })
  void appliesTheRestIfSettingsStayUnchanged(String commands) throws Exception {
    sendUpdate(commands + ";add www A 60 192.0.2.1");

    assertThat(listStoredTypes()).containsExactly("A");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          add @ NS 86400 new.test.          | is a zone setting
          add @ NS 60 NS1                   | ttl=86400
          del @ NS 0 NS1                    | is a zone setting
          add @ SOA 60 a. b. 2 1 1 1 1      | is a zone setting
          add www NSEC 60 @ A RRSIG NSEC    | signed zones
          add www RRSIG 60 A 13 3 60 20300101000000 20200101000000 1 @ AAAA | signed zones
          add @ CDS 60 1 13 9 ab            | algorithm=13
          """)
  void refusesTheWholeMessage(String commands, String expectedReason) throws Exception {
    assertThatThrownBy(() -> sendUpdate("add www A 60 192.0.2.1;" + commands))
        .hasMessageContaining(expectedReason);

    assertThat(listStoredTypes()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "add c CNAME 60 w, add c KEY 60 512 3 8 AAECAw==",
    "add c KEY 60 512 3 8 AAECAw==, add c CNAME 60 w"
  })
  void storesKeyBesideCname(String first, String second) throws Exception {
    sendUpdate(first);
    sendUpdate(second);

    assertThat(listStoredTypes()).containsExactlyInAnyOrder("CNAME", "KEY");
  }

  @Test
  void editsAndDeletesBesideASignatureThatAnEarlierReleaseStored() throws Exception {
    sendUpdate("add www TXT 60 x");
    fixture.queryTexts(
        zone,
        "UPDATE rrsets SET type = ?, rdata = ? WHERE generation = ? RETURNING 1",
        Type.RRSIG,
        new RRset(
                Type.RRSIG,
                60,
                List.of(RdataCodec.parse(Type.RRSIG, SIGNATURE + zone.domain() + " AAAA")))
            .encodedRdata()
            .array(),
        zone.generation());

    sendUpdate("add www A 60 192.0.2.1");
    assertThat(listStoredTypes()).containsExactlyInAnyOrder("A", "RRSIG");
    sendUpdate("del www RRSIG 0 " + SIGNATURE + "@ AAAA");
    assertThat(listStoredTypes()).containsExactly("A");
  }

  /** Each command is {@code add|del NAME TYPE TTL RDATA}. */
  private void sendUpdate(String commands) throws Exception {
    Name origin = zone.domain().toName();
    Update update = new Update(origin);
    for (String command : Splitter.on(';').split(commands)) {
      String[] fields = command.replaceAll("NS([12])", "ns$1.sablewire.example.").split(" ", 5);
      Name name = Name.fromString(fields[1], origin);
      if (fields[0].equals("add")) {
        update.add(name, Type.value(fields[2]), Long.parseLong(fields[3]), fields[4]);
      } else {
        update.delete(name, Type.value(fields[2]), fields[4]);
      }
    }
    update.setTSIG(new TSIG(TSIG.HMAC_SHA256, Name.fromString("key."), new byte[32]));
    fixture.execute(
        new DynamicUpdate(new Message(update.toWire(Message.MAXLENGTH)))
            .createRequest(new ZoneTarget(zone.id(), null)));
  }

  private List<String> listStoredTypes() throws Exception {
    return fixture
        .queryTexts(zone, "SELECT type FROM rrsets WHERE generation = ?", zone.generation())
        .stream()
        .map(type -> Type.string(Integer.parseInt(type)))
        .toList();
  }
}
