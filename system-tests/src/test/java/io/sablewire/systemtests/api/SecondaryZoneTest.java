package io.sablewire.systemtests.api;

import static io.sablewire.systemtests.api.SecondaryZone.awaitCondition;
import static io.sablewire.systemtests.api.UpdateTarget.CLUSTER;
import static io.sablewire.systemtests.api.UpdateTarget.OPERATOR;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import io.sablewire.cli.client.DnsProbe;
import io.sablewire.launcher.node.Role;
import io.sablewire.systemtests.api.RawClient.TestZone;
import io.sablewire.systemtests.api.SecondaryServer.Software;
import io.sablewire.systemtests.harness.TestCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.xbill.DNS.Message;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

/** Secondary zones, with BIND, Knot DNS and scripted servers on loopback as their primaries. */
class SecondaryZoneTest {
  /** Its refresh time is above the test's timeout, so only a NOTIFY starts an IXFR. */
  private static final String ZONE_FILE =
      """
      $TTL 60
      @ SOA ns1.primary.test. noc.primary.test. 4294967294 7200 3600 1209600 120
      @ NS ns1.primary.test.
      @ MX 10 Mail
      *.w CNAME host-1
      sub NS ns.sub
      ns.sub AAAA 2001:db8::1
      _sip._tcp SRV 1 2 3 host-2
      n NAPTR 1 2 "s" "SIP+D2U" "" _sip._tcp
      \\000 TXT "a b" "\\255"
      u TYPE65280 \\# 2 c00c
      """;

  private final String name = TestCluster.createDomainName();
  private final List<TestZone> createdZones = new ArrayList<>();

  /** A zone that stayed would connect to ports that later tests may use. */
  @AfterEach
  void deleteZones() {
    createdZones.forEach(zone -> OPERATOR.send("DELETE", zone.getPath(), "").expectStatus(200));
  }

  private SecondaryZone createZone(String zoneName, String primaries) {
    SecondaryZone secondary = SecondaryZone.create(CLUSTER, zoneName, primaries);
    createdZones.add(secondary.zone());
    return secondary;
  }

  @ParameterizedTest
  @EnumSource
  void followsARealPrimaryByNotifyAndIxfr(Software software, @TempDir Path directory)
      throws Exception {
    String hosts =
        IntStream.range(0, 25_000).mapToObj("host-%d A 192.0.2.1\n"::formatted).collect(joining());
    int notifyPort =
        DnsProbe.parseAddress(CLUSTER.readFile().findNodes(Role.API).getFirst().dnsUpdateAddress())
            .getPort();
    try (PrimaryServer primary =
        new PrimaryServer(software, directory, name, ZONE_FILE + hosts, notifyPort)) {
      SecondaryZone secondary = createZone(name, primary.formatPrimary("A".repeat(44)));
      secondary.waitForError("BADSIG");
      secondary.waitForRcode(Rcode.SERVFAIL);
      String primaries =
          "{'primaries':[{'address':'%s'},%s]}"
              .formatted(
                  primary.formatUnusedAddress(), primary.formatPrimary(PrimaryServer.SECRET));
      JsonNode reply = secondary.patchZone(primaries).expectStatus(200);
      secondary.waitForSerial(4294967294L);
      UpdateTarget source = primary.createClient();
      UpdateTarget copy = UpdateTarget.create(secondary.zone(), "");
      assertThat(readZone(copy)).isEqualTo(readZone(source));

      for (String update :
          List.of(
              "add host-1.~ 30 A 192.0.2.2;delete host-2.~;add new.~ MX 1 host-3.~",
              "delete *.w.~;delete host-3.~ A;add host-3.~ CNAME host-4.~",
              "add ~ 90 NS ns2.primary.test.;delete ~ NS ns1.primary.test.",
              "add ~ 77 SOA ns2.primary.test. noc.primary.test. 100 7200 3600 1209600 33")) {
        source.runNsupdate("zone ~;" + update, source.formatKey()).requireOutput();
      }
      secondary.waitForSerial(100);
      assertThat(readZone(copy)).isEqualTo(readZone(source));
      assertThat(secondary.queryRdata("~", Type.NS)).containsExactly("ns2.primary.test.");
      assertThat(secondary.queryRdata("host-1.~", Type.A)).hasSize(2);
      Message denial = secondary.sendQuery("x.w.~", Type.A);
      assertThat(denial.getSection(Section.AUTHORITY).getFirst().getTTL()).isEqualTo(33);
      assertThat(copy.runDig(copy.formatKey(), name, "IXFR=4294967294"))
          .contains("new.")
          .doesNotContain("host-9.");

      List<JsonNode> history = secondary.readHistory();
      assertThat(history)
          .filteredOn(change -> change.get("kind").asText().equals("import"))
          .hasSize(1);
      assertThat(history.getLast().at("/actor/interface").asText()).isEqualTo("transfer");
      assertThat(reply + history.toString() + CLUSTER.readLog("api-1"))
          .contains(PrimaryServer.KEY_NAME)
          .doesNotContain(PrimaryServer.SECRET, "encrypted_secret");
    }
  }

  @Test
  void isReadOnlyAndConvertsInBothDirections() throws Exception {
    try (ScriptedPrimary primary = new ScriptedPrimary()) {
      primary.serveZone(500, "a 60 A 192.0.2.1");
      SecondaryZone secondary = createZone(name, primary.formatPrimary());
      TestZone zone = secondary.zone();
      secondary.waitForSerial(500);
      String edit = RawClient.formatRRset("a.~", "A", "192.0.2.9");
      OPERATOR.patchRRsets(zone, edit).expectProblem(409, "secondary");
      OPERATOR
          .send("PUT", zone.getPath() + "/zonefile", "b 60 TXT x")
          .expectProblem(409, "secondary");
      OPERATOR
          .send("POST", zone.getPath() + "/revert", "{'version':1,'allow_mass_deletion':true}")
          .expectProblem(409, "secondary");
      OPERATOR
          .send("POST", zone.getPath() + "/rollback", "{'version':2}")
          .expectProblem(409, "secondary");
      for (String setting :
          List.of("'nameservers':['ns.test']", "'soa_serial':900", "'soa_ttl':1")) {
        secondary.patchZone("{'settings':{" + setting + "}}").expectProblem(409, "secondary");
      }
      OPERATOR
          .callCloudflare(
              "POST", zone, "/dns_records", "{'name':'c','type':'A','content':'192.0.2.3'}")
          .expectStatus(409);
      UpdateTarget target = UpdateTarget.create(zone, "");
      assertThat(target.runNsupdate("zone ~;add c.~ A 192.0.2.3", target.formatKey()).errors())
          .contains("REFUSED");
      OPERATOR.waitUntilInSync(
          zone, secondary.patchZone("{'settings':{'description':'x'}}").expectStatus(200));
      secondary.waitForSerial(500);

      assertThat(secondary.patchZone("{'primaries':[]}").expectStatus(200).has("transfer"))
          .isFalse();
      OPERATOR.waitUntilInSync(zone, OPERATOR.patchRRsets(zone, edit).expectStatus(200));
      secondary.waitForServedSerial(502);

      primary.refuseRequests();
      String address = primary.formatPrimary().replaceAll(".*:'(.*)'}", "$1");
      CLUSTER
          .runSablewire("zones", "set-primaries", name, "--primary", address, "--wait")
          .requireOutput();
      secondary.waitForError("NOTIMP");
      assertThat(secondary.queryRdata("a.~", Type.A)).containsExactly("192.0.2.9");
      primary.serveZone(500, "a 60 A 192.0.2.1");
      secondary.waitForSerial(500);
      assertThat(secondary.queryRdata("a.~", Type.A)).containsExactly("192.0.2.1");
    }
  }

  @Test
  void expiresAndReturns() throws Exception {
    try (ScriptedPrimary primary = new ScriptedPrimary()) {
      primary.setTimers("1 1 2");
      primary.serveZone(1, "a 60 A 192.0.2.1");
      SecondaryZone secondary = createZone(name, primary.formatPrimary());
      secondary.waitForSerial(1);
      primary.serveZone(2, "a 60 A 192.0.2.2");
      secondary.waitForSerial(2);

      primary.refuseRequests();
      secondary.waitForRcode(Rcode.SERVFAIL);
      assertThat(secondary.readStatus().get("expired").asBoolean()).isTrue();
      UpdateTarget target = UpdateTarget.create(secondary.zone(), "");
      assertThat(target.runDig(target.formatKey(), name, "AXFR", "+comments")).contains("SERVFAIL");

      primary.serveZone(2, "a 60 A 192.0.2.2");
      awaitCondition()
          .until(() -> secondary.queryRdata("a.~", Type.A).equals(List.of("192.0.2.2")));
    }
  }

  @Test
  void reportsABadTransferAndChangesNothing() throws Exception {
    try (ScriptedPrimary primary = new ScriptedPrimary()) {
      primary.serveZone(10, "a 60 A 192.0.2.1");
      SecondaryZone secondary = createZone(name, primary.formatPrimary());
      secondary.waitForSerial(10);
      long version = OPERATOR.getVersion(secondary.zone());
      String start = primary.formatStart(11, "b 60 A 192.0.2.2");
      String end = primary.formatSoa(11);
      String signature = "@ 60 RRSIG SOA 13 2 60 20300101000000 20200101000000 1 @ AAAA";
      Map<String, List<String>> messagesByError =
          Map.of(
              "truncated", List.of(start),
              "expected serial=11", List.of(start, primary.formatSoa(12)),
              "malformed", List.of(start, ScriptedPrimary.POINTER_LOOP, end),
              "does not begin with an SOA", List.of("b 60 A 192.0.2.2", end),
              "Record 4: Invalid CNAME", List.of(start, "b 60 CNAME a", end),
              "no NS record", List.of(end, "b 60 A 192.0.2.2", end),
              "iterations=151", List.of(start, signature, "@ 0 NSEC3PARAM 1 0 151 -", end));
      messagesByError.forEach(
          (error, messages) -> {
            primary.serveTransfer(11, messages.toArray(String[]::new));
            secondary.requestTransfer(false);
            secondary.waitForError(error);
          });
      primary.serveZone(9, "b 60 A 192.0.2.2");
      secondary.waitForError("serial=9, which is not newer");
      assertThat(OPERATOR.getVersion(secondary.zone())).isEqualTo(version);

      CLUSTER.runSablewire("zones", "transfer", name, "--full").requireOutput();
      secondary.waitForSerial(9);
      assertThat(OPERATOR.listRRsets(secondary.zone())).containsExactly("b.~ 60 A 192.0.2.2");
    }
  }

  @Test
  void appliesAnIxfrAsOneVersionOrFallsBackToAxfr() throws Exception {
    try (ScriptedPrimary primary = new ScriptedPrimary()) {
      primary.serveZone(1, "a 60 A 192.0.2.1");
      SecondaryZone secondary = createZone(name, primary.formatPrimary());
      secondary.waitForSerial(1);
      long version = OPERATOR.getVersion(secondary.zone());
      primary.serveIxfr(
          3,
          "%3$s%1$sa 60 A 192.0.2.1\n%2$st 60 TXT x\n%2$st 60 TXT x\n%3$sb 60 A 192.0.2.2\n%3$s"
              .formatted(primary.formatSoa(1), primary.formatSoa(2), primary.formatSoa(3))
              .split("\n"));
      secondary.requestTransfer(false);
      secondary.waitForSerial(3);
      assertThat(OPERATOR.getVersion(secondary.zone())).isEqualTo(version + 1);
      assertThat(OPERATOR.listRRsets(secondary.zone())).containsExactly("b.~ 60 A 192.0.2.2");

      primary.serveIxfr(
          4, "%2$s%1$s%2$s%2$s".formatted(primary.formatSoa(3), primary.formatSoa(4)));
      secondary.requestTransfer(false);
      secondary.waitForSerial(4);

      // This IXFR deletes a record that the zone never had.
      primary.serveZone(5, "c 60 A 192.0.2.3");
      primary.serveIxfr(
          5,
          "%2$s%1$sb 60 A 192.0.2.9\n%2$sd 60 TXT x\n%2$s"
              .formatted(primary.formatSoa(4), primary.formatSoa(5)));
      secondary.requestTransfer(false);
      secondary.waitForSerial(5);
      assertThat(OPERATOR.listRRsets(secondary.zone())).containsExactly("c.~ 60 A 192.0.2.3");
    }
  }

  @Test
  void obeysQuotasAndSuspensions() throws Exception {
    try (ScriptedPrimary primary = new ScriptedPrimary()) {
      primary.setTimers("1 1 86400");
      primary.serveZone(1, "a 60 A 192.0.2.1");
      SecondaryZone secondary = createZone(name, primary.formatPrimary());
      secondary.waitForSerial(1);
      String accountPath = "/v1/accounts/" + secondary.zone().account();
      UpdateTarget target = UpdateTarget.create(secondary.zone(), "");
      OPERATOR
          .send("PATCH", accountPath, "{'suspended':true,'limits':{'records':1}}")
          .expectStatus(200);
      secondary.waitForError("suspended");

      primary.serveZone(2, "a 60 A 192.0.2.1\nb 60 A 192.0.2.2");
      primary.serveIxfr(
          2,
          "%2$s%1$s%2$sb 60 A 192.0.2.2\n%2$s"
              .formatted(primary.formatSoa(1), primary.formatSoa(2)));
      OPERATOR.send("PATCH", accountPath, "{'suspended':false}").expectStatus(200);
      secondary.waitForError("The write would exceed limits.records=1");
      String records = "$GENERATE 1-1500 host-$ 60 A 192.0.2.1";
      primary.serveTransfer(2, primary.formatStart(2, records), records, ScriptedPrimary.PAUSE);
      secondary.waitForError("The import would exceed limits.records=1");

      secondary.patchZone("{'status':'suspended'}").expectStatus(200);
      secondary.waitForError("suspended");
      assertThat(target.runDig(target.formatKey(), name, "AXFR", "+comments"))
          .contains("REFUSED", "zone is suspended");
      assertThat(secondary.readStatus().get("serial").asLong()).isEqualTo(1);
    }
  }

  @Test
  void stalledTransfersDoNotHoldUpAnotherAccount() throws Exception {
    try (ScriptedPrimary stalled = new ScriptedPrimary();
        ScriptedPrimary healthy = new ScriptedPrimary()) {
      stalled.serveTransfer(
          1, stalled.formatStart(1, ""), ScriptedPrimary.PAUSE, stalled.formatSoa(1));
      healthy.serveZone(7, "");
      // More accounts than a node has import slots.
      List<SecondaryZone> blocked =
          IntStream.range(0, 20)
              .mapToObj(i -> createZone("z%d-%s".formatted(i, name), stalled.formatPrimary()))
              .toList();
      awaitCondition().until(() -> stalled.getPausedCount() >= blocked.size());
      createZone(name, healthy.formatPrimary()).waitForSerial(7);
      stalled.resumeResponses();
      blocked.forEach(zone -> zone.waitForSerial(1));
    }
  }

  @Test
  void refusesInvalidPrimariesAndForeignNotifies() throws Exception {
    TestZone zone = OPERATOR.createZone();
    createdZones.add(zone);
    Map.of(
            "[{'address':'ns.test'}]", "HOST:PORT",
            "[{'address':'127.0.0.1:17001','tsig':{'name':'k'}}]", "secret",
            "{'tsig':{'secret':'quoted'}}", "of strings")
        .forEach(
            (primaries, error) -> {
              RawClient.Reply reply =
                  OPERATOR.send("PATCH", zone.getPath(), "{'primaries':" + primaries + "}");
              reply.expectProblem(422, error);
              assertThat(reply.body().toString()).doesNotContain("quoted");
            });
    OPERATOR.send("POST", zone.getPath() + "/transfer", "").expectProblem(409, "no secondary");
    UpdateTarget target = UpdateTarget.create(zone, "");
    assertThat(target.runDig("+opcode=notify", zone.name(), "SOA")).contains("REFUSED");
    try (ScriptedPrimary primary = new ScriptedPrimary()) {
      OPERATOR
          .send("PATCH", zone.getPath(), "{'primaries':[" + primary.formatPrimary() + "]}")
          .expectStatus(200);
      assertThat(target.runDig("+opcode=notify", zone.name(), "SOA")).contains("NOERROR");
      assertThat(target.runDig("+opcode=notify", "-b127.0.0.2", zone.name(), "SOA"))
          .contains("REFUSED");
      assertThat(target.runDig("+opcode=notify", target.formatKey(), zone.name(), "SOA"))
          .contains("NOTAUTH");
    }
  }

  /** Returns the sorted records of an AXFR, in lower case. */
  private List<String> readZone(UpdateTarget server) throws Exception {
    String output = server.runDig(server.formatKey(), name, "AXFR");
    assertThat(output).contains("XFR size");
    return output
        .lines()
        .filter(line -> !line.startsWith(";") && !line.isBlank() && !line.contains("TSIG"))
        .map(line -> Ascii.toLowerCase(line).replaceAll("\\s+", " "))
        .sorted()
        .toList();
  }
}
