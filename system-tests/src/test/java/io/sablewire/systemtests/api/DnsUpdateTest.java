package io.sablewire.systemtests.api;

import static io.sablewire.systemtests.api.RawClient.formatRRset;
import static io.sablewire.systemtests.api.UpdateTarget.OPERATOR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sablewire.systemtests.api.RawClient.TestZone;
import io.sablewire.systemtests.harness.CommandResult;
import io.sablewire.systemtests.harness.DnsQueries;
import io.sablewire.systemtests.harness.TestCluster;
import java.io.IOException;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.xbill.DNS.Message;
import org.xbill.DNS.Name;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.SimpleResolver;
import org.xbill.DNS.TSIG;
import org.xbill.DNS.Type;
import org.xbill.DNS.Update;

class DnsUpdateTest {
  private static final String STORED = "www.~ 300 A 192.0.2.1,192.0.2.2";
  private final UpdateTarget target = UpdateTarget.create();
  private final TestZone zone = target.zone();

  @BeforeEach
  void addRecords() {
    OPERATOR
        .patchRRsets(zone, formatRRset("www.~", "A", "192.0.2.1", "192.0.2.2"))
        .expectStatus(200);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          add WWW.~ 60 A 192.0.2.3                     | www.~ 60 A 192.0.2.1,192.0.2.2,192.0.2.3
          add www.~ A 192.0.2.1                        | www.~ 300 A 192.0.2.1,192.0.2.2
          del www.~ A 192.0.2.1                        | www.~ 300 A 192.0.2.2
          del www.~ A 192.0.2.1;del www.~ A 192.0.2.2  | ''
          add www.~ TXT a;del www.~ A                  | www.~ 300 TXT "a"
          add www.~ TXT a;del www.~                    | ''
          add www.~ CNAME a.test                       | www.~ 300 A 192.0.2.1,192.0.2.2
          del www.~;add www.~ CNAME a.test;add www.~ TXT a;add www.~ CNAME B.test | www.~ 300 CNAME b.test.
          add ~ TXT a;del ~;del ~ NS;del ~ SOA;del www.~ | ''
          """)
  void appliesUpdateSectionInOrder(String commands, String expectedRRsets) throws Exception {
    target.runNsupdate(commands, target.formatKey()).requireOutput();

    assertThat(String.join(";", OPERATOR.listRRsets(zone))).isEqualTo(expectedRRsets);
    assertThat(OPERATOR.getVersion(zone)).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          yxdomain www.~;nxdomain a.~;yxrrset www.~ A;nxrrset www.~ TXT  | NOERROR
          yxrrset www.~ A 192.0.2.2;yxrrset www.~ A 192.0.2.1            | NOERROR
          yxdomain ~;yxrrset ~ SOA;yxrrset ~ NS                          | NOERROR
          yxdomain a.~                                                   | NXDOMAIN
          nxdomain www.~                                                 | YXDOMAIN
          yxrrset www.~ TXT                                              | NXRRSET
          yxrrset www.~ A 192.0.2.1                                      | NXRRSET
          nxrrset www.~ A                                                | YXRRSET
          add a.other.test A 192.0.2.1                                   | NOTZONE
          add ~ NS ns.test                                               | REFUSED
          add ~ SOA ns.test a.test 9 1 1 1 1                             | REFUSED
          add ~ DS 1 8 1 0123456789012345678901234567890123456789        | REFUSED
          """)
  void appliesNothingUnlessEveryCheckPasses(String commands, String expectedRcode)
      throws Exception {
    CommandResult result =
        target.runNsupdate("zone ~;del www.~;" + commands, target.formatKey(), "-v");

    if (expectedRcode.equals("NOERROR")) {
      result.requireOutput();
      assertThat(OPERATOR.listRRsets(zone)).isEmpty();
    } else {
      assertThat(result.output() + result.errors())
          .contains("update failed: " + expectedRcode)
          .doesNotContain("TSIG");
      assertZoneUnchanged();
    }
  }

  @Test
  void takesNoVersionForPrerequisitesAlone() throws Exception {
    target.runNsupdate("zone ~;yxdomain www.~", target.formatKey()).requireOutput();

    assertZoneUnchanged();
  }

  @Test
  void letsExactlyOneConcurrentConditionalUpdateSucceed() throws Exception {
    SimpleResolver resolver = new SimpleResolver(target.address());
    resolver.setTCP(true);
    resolver.setTimeout(TestCluster.TIMEOUT);
    resolver.setTSIGKey(createKey());
    Name lock = Name.fromString("lock." + zone.name() + ".");
    List<CompletableFuture<Message>> responses = new ArrayList<>();

    for (int index = 0; index < 20; index++) {
      Update update = new Update(Name.fromString(zone.name() + "."));
      update.getHeader().setID(index);
      update.absent(lock);
      update.add(lock, Type.TXT, 300, "holder-" + index);
      responses.add(resolver.sendAsync(update).toCompletableFuture());
    }

    assertThat(responses.stream().map(response -> response.join().getRcode()))
        .containsOnly(Rcode.NOERROR, Rcode.YXDOMAIN)
        .containsOnlyOnce(Rcode.NOERROR);
    assertThat(OPERATOR.getVersion(zone)).isEqualTo(3);
  }

  @Test
  void refusesMissingWrongForeignAndRevokedKeys() throws Exception {
    String commands = "zone ~;del www.~";
    UpdateTarget otherAccount = UpdateTarget.create();
    String wrongSecret = target.formatKey().replace(target.secret(), otherAccount.secret());
    String wrongAlgorithm = target.formatKey().replace("sha256", "md5");

    assertThat(target.runNsupdate(commands).toString()).contains("REFUSED");
    assertThat(target.runNsupdate(commands, otherAccount.formatKey()).toString())
        .contains("NOTAUTH");
    assertThat(target.runNsupdate(commands, wrongSecret).toString()).contains("BADSIG");
    assertThat(target.runNsupdate(commands, wrongAlgorithm).toString()).contains("BADKEY");
    OPERATOR
        .send(
            "DELETE", "/v1/accounts/%s/tsig-keys/%s".formatted(zone.account(), target.keyId()), "")
        .expectStatus(200);
    assertThat(target.runNsupdate(commands, target.formatKey()).toString()).contains("BADKEY");
    assertZoneUnchanged();
  }

  @Test
  void refusesOldSignatureAndTruncatedMessage() throws Exception {
    Update update = new Update(Name.fromString(zone.name() + "."));
    update.delete(Name.fromString("www." + zone.name() + "."));
    SecretKeySpec secret =
        new SecretKeySpec(Base64.getDecoder().decode(target.secret()), "HmacSHA256");
    Clock slowClock = Clock.offset(Clock.systemUTC(), Duration.ofHours(-1));
    update.setTSIG(
        new TSIG(TSIG.HMAC_SHA256, Name.fromString(target.keyName()), secret, slowClock));
    byte[] wire = update.toWire(Message.MAXLENGTH);

    Message stale = exchangeOverTcp(wire);
    Message truncated = exchangeOverTcp(Arrays.copyOf(wire, wire.length - 5));

    assertThat(stale.getRcode()).isEqualTo(Rcode.NOTAUTH);
    assertThat(stale.getTSIG().getError()).isEqualTo(Rcode.BADTIME);
    assertThat(truncated.getRcode()).isEqualTo(Rcode.FORMERR);
    assertZoneUnchanged();
  }

  @Test
  void appliesSignedMessageAtMostOnce() throws Exception {
    Name name = Name.fromString("a." + zone.name() + ".");
    Update update = new Update(Name.fromString(zone.name() + "."));
    update.absent(name);
    update.add(name, Type.A, 300, "192.0.2.9");
    update.setTSIG(createKey());
    byte[] wire = update.toWire(Message.MAXLENGTH);

    assertThat(exchangeOverTcp(wire).getRcode()).isEqualTo(Rcode.NOERROR);
    assertThat(exchangeOverTcp(wire).getRcode()).isEqualTo(Rcode.NOERROR);
    assertThat(OPERATOR.getVersion(zone)).isEqualTo(3);

    target.runNsupdate("del a.~", target.formatKey()).requireOutput();
    // The MAC covers the original id in the TSIG record, not the id in the header.
    wire[0]++;
    assertThat(exchangeOverTcp(wire).getRcode()).isEqualTo(Rcode.SERVFAIL);
    assertThat(OPERATOR.listRRsets(zone)).containsExactly(STORED);
    assertThat(OPERATOR.getVersion(zone)).isEqualTo(4);
  }

  @Test
  void keepsRefusingAnUpdateWhosePrerequisiteHasBecomeTrue() throws Exception {
    Update update = createAddition(zone.name());
    update.absent(Name.fromString("www." + zone.name() + "."));
    byte[] wire = update.toWire(Message.MAXLENGTH);
    assertThat(exchangeOverTcp(wire).getRcode()).isEqualTo(Rcode.YXDOMAIN);
    target.runNsupdate("del www.~", target.formatKey()).requireOutput();

    assertThat(exchangeOverTcp(wire).getRcode()).isEqualTo(Rcode.YXDOMAIN);
    assertThat(OPERATOR.listRRsets(zone)).isEmpty();
  }

  @Test
  void keepsRefusingAnUpdateWhoseZoneHasBeenCreated() throws Exception {
    byte[] wire = createAddition("child." + zone.name()).toWire(Message.MAXLENGTH);
    assertThat(exchangeOverTcp(wire).getRcode()).isEqualTo(Rcode.NOTAUTH);
    TestZone child = OPERATOR.createZone("child." + zone.name(), zone.account(), "pending");

    assertThat(exchangeOverTcp(wire).getRcode()).isEqualTo(Rcode.NOTAUTH);
    assertThat(OPERATOR.listRRsets(child)).isEmpty();
  }

  @Test
  void keepsRefusingAnUpdateWhoseSigningTimeHasCome() throws Exception {
    Update update = createAddition(zone.name());
    SecretKeySpec secret =
        new SecretKeySpec(Base64.getDecoder().decode(target.secret()), "HmacSHA256");
    // The fudge is 300 s.
    Clock fastClock = Clock.offset(Clock.systemUTC(), Duration.ofSeconds(315));
    update.setTSIG(
        new TSIG(TSIG.HMAC_SHA256, Name.fromString(target.keyName()), secret, fastClock));
    byte[] wire = update.toWire(Message.MAXLENGTH);
    assertThat(exchangeOverTcp(wire).getTSIG().getError()).isEqualTo(Rcode.BADTIME);

    await()
        .atMost(TestCluster.TIMEOUT)
        .pollInterval(Duration.ofSeconds(1))
        .until(() -> exchangeOverTcp(wire).getTSIG().getError() != Rcode.BADTIME);
    assertZoneUnchanged();
  }

  @Test
  void followsZoneThatIsDeletedAndCreatedAgain() throws Exception {
    String commands = "zone ~;add a.~ A 192.0.2.1";
    target.runNsupdate(commands, target.formatKey()).requireOutput();
    OPERATOR.send("DELETE", zone.getPath(), "").expectStatus(200);
    TestZone successor = OPERATOR.createZone(zone.name(), zone.account(), "pending");

    target.runNsupdate(commands, target.formatKey()).requireOutput();

    assertThat(OPERATOR.listRRsets(successor)).containsExactly("a.~ 300 A 192.0.2.1");
    assertThat(target.runDig(zone.name(), "SOA")).contains("REFUSED");
  }

  @Test
  void answersOnlySoaQueriesWithoutSignature() throws Exception {
    String name = "www." + zone.name();

    assertThat(target.runDig(zone.name(), "SOA")).contains("qr aa", "ANSWER: 1", "example. 2 7200");
    assertThat(target.runDig(name, "SOA")).contains("NOERROR", "ANSWER: 0, AUTHORITY: 1");
    assertThat(target.runDig("a." + name, "SOA")).contains("NXDOMAIN", "AUTHORITY: 1");
    assertThat(target.runDig(name, "A")).contains("REFUSED", "must be signed");
    assertThat(target.runDig(target.formatKey(), name, "A", "+short"))
        .isEqualTo("192.0.2.1\n192.0.2.2\n");
  }

  @Test
  void childZonesHideNoRecordThatTheParentServes() throws Exception {
    for (String status : List.of("active", "pending")) {
      String body =
          "{\"name\": \"%s.%s\", \"account\": \"%s\", \"status\": \"%s\"}"
              .formatted(status, zone.name(), zone.account(), status);
      OPERATOR.send("POST", "/v1/zones", body).expectStatus(201);
    }
    String key = target.formatKey();
    target
        .runNsupdate(
            "zone ~;add active.~ NS ns.test;add active.~ DS 1 13 9 AB;add a.active.~ TXT hidden;add a.pending.~ TXT parent",
            key)
        .requireOutput();
    target.runNsupdate("zone pending.~;add b.pending.~ TXT child", key).requireOutput();

    assertThat(target.runDig(key, "active." + zone.name(), "DS", "+short"))
        .isEqualTo("1 13 9 AB\n");
    assertThat(target.runDig(key, "a.active." + zone.name(), "TXT")).contains("NXDOMAIN");
    assertThat(target.runDig(key, "a.pending." + zone.name(), "TXT")).contains("\"parent\"");
    assertThat(target.runDig(key, "a.pending." + zone.name(), "A")).contains("status: NOERROR");
    assertThat(target.runDig(key, "b.pending." + zone.name(), "TXT")).contains("\"child\"");
  }

  @Test
  void streamsSignedTransferToOwnAccountOnly() throws Exception {
    String largestRecord =
        String.join(" ", Collections.nCopies(253, "\\\"" + "x".repeat(255) + "\\\""));
    OPERATOR.patchRRsets(zone, formatRRset("a.~", "TXT", largestRecord)).expectStatus(200);
    OPERATOR.patchRRsets(zone, ZoneApiTest.formatManyRRsets("host", 10_000)).expectStatus(200);

    for (String type : List.of("AXFR", "IXFR=1")) {
      // The SOA twice, two NS, two www records and the TXT record come on top.
      assertThat(target.runDig(target.formatKey(), zone.name(), type))
          .containsPattern("XFR size: 10007 records \\(messages \\d\\d")
          .doesNotContain("verify", "WARNING");
    }
    assertThat(target.runDig(zone.name(), "AXFR"))
        .contains("Transfer failed")
        .doesNotContain("192.0.2");
    assertThat(target.runDig(UpdateTarget.create().formatKey(), zone.name(), "AXFR"))
        .contains("Transfer failed")
        .doesNotContain("192.0.2");
  }

  private Update createAddition(String domain) throws IOException {
    Update update = new Update(Name.fromString(domain + "."));
    update.add(Name.fromString("a." + domain + "."), Type.A, 300, "192.0.2.9");
    update.setTSIG(createKey());
    return update;
  }

  private TSIG createKey() {
    return new TSIG(TSIG.HMAC_SHA256, target.keyName(), target.secret());
  }

  private Message exchangeOverTcp(byte[] wire) throws IOException {
    return DnsQueries.exchangeOverTcp(target.address(), wire);
  }

  private void assertZoneUnchanged() {
    assertThat(OPERATOR.listRRsets(zone)).containsExactly(STORED);
    assertThat(OPERATOR.getVersion(zone)).isEqualTo(2);
  }
}
