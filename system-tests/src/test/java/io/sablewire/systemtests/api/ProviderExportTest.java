package io.sablewire.systemtests.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.sablewire.systemtests.api.RawClient.TestZone;
import io.sablewire.systemtests.harness.TestCluster;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.URLEncoder;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.xbill.DNS.Message;
import org.xbill.DNS.Name;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.TSIG;
import org.xbill.DNS.Type;
import org.xbill.DNS.Update;

/** What other providers export and their clients send. */
class ProviderExportTest {
  private static final Path REGRESSIONS = Path.of("../../shared/testdata/regressions");
  private static final RawClient OPERATOR =
      RawClient.createOperator(TestCluster.getSharedSmall(), 0);

  private final TestZone zone = OPERATOR.createZone();

  /** The expected RRsets are separated by semicolons, and {@code ~} is the zone's name. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          cloudflare-soa-owner     | www.~ 300 A 192.0.2.1                                         | 0 | false
          cloudflare-root-origin   | www.~ 300 A 192.0.2.1                                         | 0 | false
          cloudflare-automatic-ttl | www.~ 300 A 192.0.2.1                                         | 0 | false
          windows-age              | pc1.~ 1200 A 192.0.2.1                                        | 0 | false
          recent-types             | pay.~ 300 WALLET "XTS" "account-1";resolver.~ 300 RESINFO "qnamemin" | 0 | false
          soa-default-ttl          | mail.~ 3600 A 192.0.2.2;pc1.~ 0 A 192.0.2.1                   | 0 | false
          godaddy-srv-owner        | _sip._tls.~ 3600 SRV 100 1 443 sip.y.test.                    | 1 | false
          route53-octal-wildcard   | *.~ 300 A 192.0.2.1                                           | 1 | false
          route53-failover         | app.~ 60 A 192.0.2.1,192.0.2.2                                | 2 | true
          target-without-dot       | ~ 300 MX 10 mail.~~                                           | 1 | false
          unquoted-txt             | ~ 300 TXT "v=spf1" "mx" "-all";_dmarc.~ 300 TXT "v=DMARC1"    | 2 | true
          """)
  void bothEndpointsImportTheSameRecords(
      String fileName, String expected, int warningCount, boolean isLossy) throws Exception {
    assumeTrue(Files.isDirectory(REGRESSIONS), REGRESSIONS + " is absent");
    String file = Files.readString(REGRESSIONS.resolve(fileName + ".zone"));
    TestZone other = OPERATOR.createZone();

    if (isLossy) {
      OPERATOR
          .send("PUT", zone.getPath() + "/zonefile", file.replace("z.test", zone.name()))
          .expectProblem(422, "?allow_lossy=true");
      assertThat(
              importThroughCloudflare(other, file.replace("z.test", other.name()))
                  .at("/errors/0/message")
                  .asText())
          .contains("?allow_lossy=true");
    }
    String query = isLossy ? "?allow_lossy=true" : "";
    JsonNode result =
        OPERATOR
            .send("PUT", zone.getPath() + "/zonefile" + query, file.replace("z.test", zone.name()))
            .expectStatus(200);
    JsonNode envelope = importThroughCloudflare(other, query, file.replace("z.test", other.name()));

    assertThat(result.get("warnings")).hasSize(warningCount);
    assertThat(envelope.get("messages"))
        .as("%s", envelope)
        .hasSize(warningCount + result.get("skipped").size());
    for (TestZone imported : List.of(zone, other)) {
      assertThat(
              String.join(";", OPERATOR.listRRsets(imported)).replace(imported.name() + ".", "~"))
          .isEqualTo(expected);
    }
  }

  @Test
  void refusesPlaceholderNameserverOnlyAsSetting() throws Exception {
    String file = "@ 60 NS REPLACE&ME$WITH^YOUR@NAMESERVER.\n@ 60 A 192.0.2.1";
    JsonNode problem =
        OPERATOR.send("PUT", zone.getPath() + "/zonefile?apex=import", file).expectStatus(422);
    assertThat(problem.get("detail").asText()).startsWith("Zone file line 1: The nameserver");
    OPERATOR.send("PUT", zone.getPath() + "/zonefile", file).expectStatus(200);
  }

  @Test
  void refusesAnotherDomainsSoaAndProxiedRecords() throws Exception {
    String record = "\nwww.%s. 60 A 192.0.2.1".formatted(zone.name());
    for (String soa :
        List.of(
            "y.test 60 SOA y.test. a.y.test. 1 2 3 4 5",
            "$ORIGIN .\n@ 60 SOA y.test. a.y.test. 1 2 3 4 5")) {
      OPERATOR
          .send("PUT", zone.getPath() + "/zonefile", soa + record)
          .expectProblem(422, "the SOA record is at");
      assertThat(importThroughCloudflare(zone, soa + record).at("/errors/0/message").asText())
          .contains("the SOA record is at");
    }
    assertThat(
            importThroughCloudflare(zone, record + " ; cf_tags=cf-proxied:true")
                .at("/errors/0/message")
                .asText())
        .contains("proxied at Cloudflare", "?allow_lossy=true");
    assertThat(OPERATOR.listRRsets(zone)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'type':'A','name':'Büro.~','content':'192.0.2.1'            | xn--bro-hoa.~ 300 A 192.0.2.1
          'type':'CNAME','name':'*.büro','content':'bücher.test'      | *.xn--bro-hoa.~ 300 CNAME xn--bcher-kva.test.
          'type':'MX','name':'@','content':'bücher.test','priority':1 | ~ 300 MX 1 xn--bcher-kva.test.
          'type':'A','name':'straße','content':'192.0.2.1'            | two ASCII forms
          'type':'SRV','name':'_a._tcp.~','data':{'service':'_a','proto':'_tcp','name':'~.',FIELDS} | _a._tcp.~ 300 SRV 0 0 0 .
          'type':'SRV','data':{'service':'_a','proto':'_tcp','name':'b',FIELDS}                     | _a._tcp.b.~ 300 SRV 0 0 0 .
          'type':'SRV','name':'@','data':{'service':'_a','proto':'_tcp',FIELDS}                     | _a._tcp.~ 300 SRV 0 0 0 .
          'type':'SRV','name':'_b._tcp','data':{'service':'_a','proto':'_tcp','name':'@',FIELDS}    | give the name _a._tcp
          """)
  void createsOrRefusesCloudflareRecord(String members, String expected) throws Exception {
    String body =
        "{"
            + members
                .replace("FIELDS", "'priority':0,'weight':0,'port':0,'target':'.'")
                .replace("~", zone.name())
            + "}";

    JsonNode envelope =
        postToCloudflare(formatRecordsPath(zone), "application/json", body.replace('\'', '"'));

    if (expected.contains(" 300 ")) {
      assertThat(OPERATOR.listRRsets(zone)).as("%s", envelope).containsExactly(expected);
    } else {
      assertThat(envelope.at("/errors/0/message").asText()).contains(expected);
    }
  }

  @Test
  void filtersCloudflareZonesByUnicodeNameAndOperator() throws Exception {
    String child = "xn--bcher-kva." + zone.name();
    OPERATOR.createZone(child, zone.account(), "pending");

    assertThat(listZoneNames("bücher." + zone.name())).containsExactly(child);
    assertThat(listZoneNames("contains:üch")).containsExactly(child);
    assertThat(listZoneNames("contains:NE-")).containsExactly(zone.name(), child);
    assertThat(listZoneNames("contains_case_sensitive:NE-")).isEmpty();
    assertThat(listZoneNames("starts_with:zone")).containsExactly(zone.name());
    assertThat(listZoneNames("not_equal:" + zone.name())).containsExactly(child);
    assertThat(
            sendToCloudflare(OPERATOR.createRequest("/client/v4/zones?name=like:a"))
                .at("/errors/0/message")
                .asText())
        .contains("unknown operator like");
  }

  @Test
  void savesLargeUpdateOverUdp() throws Exception {
    UpdateTarget target = UpdateTarget.create();
    Name origin = Name.fromString(target.zone().name(), Name.root);
    Update update = new Update(origin);
    for (int i = 0; i < 500; i++) {
      update.add(Name.fromString("n" + i, origin), Type.TXT, 60, "x".repeat(60));
    }
    update.setTSIG(new TSIG(TSIG.HMAC_SHA256, target.keyName(), target.secret()));
    byte[] wire = update.toWire(Message.MAXLENGTH);
    DatagramPacket reply = new DatagramPacket(new byte[512], 512);

    try (DatagramSocket socket = new DatagramSocket()) {
      socket.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
      socket.send(new DatagramPacket(wire, wire.length, target.address()));
      socket.receive(reply);
    }

    assertThat(new Message(reply.getData()).getRcode()).isEqualTo(Rcode.NOERROR);
    assertThat(OPERATOR.listRRsets(target.zone())).hasSize(500);
  }

  private List<String> listZoneNames(String filter) throws Exception {
    String path =
        "/client/v4/zones?account.name=equal:%s&name=%s"
            .formatted(zone.account(), URLEncoder.encode(filter, UTF_8));
    return sendToCloudflare(OPERATOR.createRequest(path))
        .required("result")
        .valueStream()
        .map(item -> item.get("name").asText())
        .toList();
  }

  private static String formatRecordsPath(TestZone target) {
    return "/client/v4/zones/%032x/dns_records".formatted(Long.parseLong(target.id()));
  }

  private static JsonNode importThroughCloudflare(TestZone target, String file) throws Exception {
    return importThroughCloudflare(target, "", file);
  }

  private static JsonNode importThroughCloudflare(TestZone target, String query, String file)
      throws Exception {
    return postToCloudflare(
        formatRecordsPath(target) + "/import" + query,
        "multipart/form-data; boundary=B",
        "--B\r\nContent-Disposition: form-data; name=\"file\"; filename=\"z\"\r\n\r\n"
            + file
            + "\r\n--B--\r\n");
  }

  private static JsonNode postToCloudflare(String path, String contentType, String body)
      throws Exception {
    return sendToCloudflare(
        OPERATOR
            .createRequest(path)
            .header("Content-Type", contentType)
            .POST(HttpRequest.BodyPublishers.ofString(body)));
  }

  private static JsonNode sendToCloudflare(HttpRequest.Builder request) throws Exception {
    return RawClient.MAPPER.readTree(
        OPERATOR.http().send(request.build(), HttpResponse.BodyHandlers.ofString()).body());
  }
}
