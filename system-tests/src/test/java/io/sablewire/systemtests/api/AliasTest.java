package io.sablewire.systemtests.api;

import static io.sablewire.systemtests.api.RawClient.formatRRset;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.sablewire.cli.client.ApiClient;
import io.sablewire.cli.client.ApiRequest;
import io.sablewire.cli.client.DnsProbe;
import io.sablewire.core.model.RecordTypes;
import io.sablewire.launcher.node.Role;
import io.sablewire.systemtests.api.RawClient.TestZone;
import io.sablewire.systemtests.harness.DnsQueries;
import io.sablewire.systemtests.harness.PortRange;
import io.sablewire.systemtests.harness.TestCluster;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Message;
import org.xbill.DNS.NSECRecord;
import org.xbill.DNS.Name;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Record;
import org.xbill.DNS.Section;
import org.xbill.DNS.SimpleResolver;
import org.xbill.DNS.TSIG;
import org.xbill.DNS.Type;
import org.xbill.DNS.Update;

/** The addresses of targets are only data: nothing connects to them. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class AliasTest {
  @AutoClose private PortRange ports;
  @AutoClose private MockResolver resolver;
  @AutoClose private TestCluster cluster;
  @AutoClose private ApiClient api;
  private RawClient operator;
  private String edgeAddress;
  private DnsProbe edge;

  @BeforeAll
  void startCluster() throws IOException {
    ports = PortRange.reserve();
    int resolverPort = ports.getBasePort() + 1;
    resolver = new MockResolver(resolverPort);
    cluster = TestCluster.start("--small", "--alias-resolver=127.0.0.1:" + resolverPort);
    api = cluster.createApiClient();
    operator = RawClient.createOperator(cluster, 0);
    edgeAddress = cluster.readFile().findNodes(Role.EDGE).getFirst().dnsAddress();
    edge = new DnsProbe(edgeAddress);
  }

  @Test
  void followsAnExternalTargetAndKeepsItsLastAnswerAcrossARestart() throws Exception {
    TestZone zone = operator.createZone();
    resolver.putTarget("moving.example.", 1, "11.0.0.1", "10.0.0.1", "2600::1", "64:ff9b::a00:1");
    editRRsets(
        zone, formatRRset("~", "alias", "Moving.Example") + "," + formatRRset("~", "MX", "1 mx.~"));
    long version = operator.getVersion(zone);
    waitUntilAnswer(zone.name(), Type.A, "11.0.0.1");
    waitUntilAnswer(zone.name(), Type.AAAA, "2600:0:0:0:0:0:0:1");
    resolver.putTarget("moving.example.", 1, "11.0.0.2");
    waitUntilAnswer(zone.name(), Type.A, "11.0.0.2");
    assertThat(operator.getVersion(zone)).isEqualTo(version);

    resolver.removeTarget("moving.example.");
    cluster.stopNode("edge-1");
    cluster.startNode("edge-1");
    waitUntilAnswer(zone.name(), Type.A, "11.0.0.2");
    RawClient customer = operator.createCustomer(zone.account());
    await()
        .atMost(TestCluster.TIMEOUT)
        .untilAsserted(
            () -> {
              JsonNode body = customer.get(zone.getPath() + "/aliases").expectStatus(200);
              assertThat(body.at("/aliases/0/a").toString())
                  .contains("stale", "11.0.0.2", "SERVFAIL");
            });
    assertThat(cluster.runSablewire("records", "aliases", zone.name()).requireOutput())
        .contains("moving.example.", "stale");
    assertThat(
            cluster
                .sendAdminRequest("edge-1", ApiRequest.get("/v1/failing-aliases"))
                .parseJson()
                .findValuesAsText("target"))
        .contains("moving.example.");
    assertThat(cluster.readMetric("sablewire_dns_alias_failing_targets{state=\"stale\"}", "edge-1"))
        .isPositive();
    operator.createCustomer("stranger").get(zone.getPath() + "/aliases").expectStatus(404);
  }

  @Test
  void servesTheDocumentationRangesButConnectsToNone() {
    TestZone zone = operator.createZone();
    resolver.putTarget(
        "documentation.example.", 3600, "192.0.2.1", "127.0.0.1", "10.0.0.1", "2001:db8::1", "::1");
    editRRsets(zone, formatRRset("~", "ALIAS", "documentation.example."));
    waitUntilAnswer(zone.name(), Type.A, "192.0.2.1");
    waitUntilAnswer(zone.name(), Type.AAAA, "2001:db8:0:0:0:0:0:1");
    // An explanation saves nothing, so no NOTIFY is sent even if the address were accepted.
    operator
        .send(
            "POST", zone.getPath() + "/explain", "{'settings':{'notify_targets':['192.0.2.1:53']}}")
        .expectProblem(422, "not a public address");
  }

  @Test
  void answersTheFirstQueryOfAColdTarget() {
    TestZone zone = operator.createZone();
    // The wait for a lookup is bounded, so a saturated machine may miss it for some targets.
    int[] attemptCount = {0};
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(
            () -> {
              String label = "cold" + attemptCount[0]++;
              resolver.putTarget(
                  label + ".example.",
                  3600,
                  IntStream.range(0, 100).mapToObj(i -> "11.0.1." + i).toArray(String[]::new));
              editRRsets(zone, formatRRset(label + ".~", "ALIAS", label + ".example."));
              assertThat(resolver.countQueries(label + ".example.")).isZero();
              // No retransmission, which would find the target in the cache.
              Message reply =
                  new DnsProbe(edgeAddress, TestCluster.TIMEOUT)
                      .sendQuery(label + "." + zone.name(), Type.A)
                      .join();
              return reply.getSection(Section.ANSWER).size() == 100;
            });
  }

  @Test
  void givesThePendingZonesOfAnAccountOneShareOfTheCache() {
    String account = "owner-of-" + TestCluster.createDomainName();
    resolver.putTarget("pending.example.", 3600, "11.0.0.4");
    waitUntilAliasState(createPendingZone(account), "ok");
    resolver.removeTarget("pending.example.");
    waitUntilAliasState(createPendingZone(account), "ok");
    waitUntilAliasState(createPendingZone("other-" + account), "failed");
  }

  private TestZone createPendingZone(String account) {
    TestZone zone = operator.createZone(TestCluster.createDomainName(), account, "pending");
    editRRsets(zone, formatRRset("~", "ALIAS", "pending.example."));
    return zone;
  }

  private void waitUntilAliasState(TestZone zone, String state) {
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(
            () ->
                operator.get(zone.getPath() + "/aliases").body().at("/aliases/0/a/state").asText(),
            state::equals);
  }

  @Test
  void signsAnswersAndDenialsInAnImageZone(@TempDir Path directory) throws Exception {
    TestZone zone = operator.createZone();
    TestZone other = operator.createZone();
    editRRsets(other, formatRRset("~", "AAAA", "2001:db8::1"));
    resolver.putTarget("signed.example.", 20, "11.0.0.3");
    api.updateSettings(zone.id(), Map.of("dnssec", true, "min_ttl", 100)).join();
    importText(
        zone,
        """
        $TTL 300
        @ ALIAS signed.example.
        *.wild IN ALIAS %s.
        route53 86400 AWS ALIAS A h7 $self false
        $GENERATE 1-21000 h$ A 192.0.2.7
        """
            .formatted(other.name()));
    assertThat(cluster.getDataDirectory("edge-1").resolve("images")).isNotEmptyDirectory();
    waitUntilAnswer(zone.name(), Type.A, "11.0.0.3");
    assertThat(DnsQueries.sendQuery(edge, zone.name(), Type.A).getSection(Section.ANSWER))
        .extracting(Record::getTTL)
        .containsExactly(100L);
    waitUntilAnswer("route53." + zone.name(), Type.A, "192.0.2.7");
    edge.waitUntil(
        zone.name(), Type.AAAA, reply -> reply.getRcode() == Rcode.NOERROR, TestCluster.TIMEOUT);

    String ds = operator.get(zone.getPath() + "/dnssec").expectStatus(200).at("/ds/0").asText();
    int edgePort = DnsProbe.parseAddress(edgeAddress).getPort();
    String apex = zone.name() + ".";
    try (Validators validators = new Validators(ports, directory, edgePort, apex, ds, List.of())) {
      for (String name : List.of(apex, "x.wild." + apex, "route53." + apex)) {
        for (int type : List.of(Type.TXT, Type.AAAA, Type.A, Type.ANY)) {
          validators.assertSecure(name, type);
        }
      }
      assertThat(validators.queryUnbound("y.wild." + apex, Type.TXT).getSection(Section.AUTHORITY))
          .filteredOn(NSECRecord.class::isInstance)
          .extracting(record -> ((NSECRecord) record).getTypes())
          .containsExactly(new int[] {Type.A, Type.AAAA, Type.RRSIG, Type.NSEC});
    }

    ByteArrayOutputStream export = new ByteArrayOutputStream();
    api.exportZoneFile(zone.id(), export);
    assertThat(export.toString(UTF_8)).contains(apex + "\t300\tIN\tALIAS\tsigned.example.\n");
    assertThat(importText(zone, export.toString(UTF_8)).at("/rrsets/unchanged").asInt())
        .isEqualTo(21_003);
    cluster.assertVerified();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          x.~     | ALIAS   | 192.0.2.1             | use an A record
          x.~     | ALIAS   | https://cdn.example/  | host name
          x.~     | ALIAS   | .                     | host name
          x.~     | ALIAS   | x.~                   | the owner itself
          x.~     | ALIAS   | a.example,b.example   | only one record
          www.~   | ALIAS   | cdn.example           | A or AAAA
          alias.~ | AAAA    | 2001:db8::1           | A or AAAA
          alias.~ | CNAME   | cdn.example           | (ALIAS)
          x.~     | TYPE248 | cdn.example           | meta type
          """)
  void refusesABadRecord(String name, String type, String records, String error) {
    TestZone zone = operator.createZone();
    editRRsets(
        zone,
        formatRRset("www.~", "A", "192.0.2.1") + "," + formatRRset("alias.~", "ALIAS", "www.~"));
    long version = operator.getVersion(zone);
    operator
        .patchRRsets(zone, formatRRset(name, type, records.split(",", -1)))
        .expectProblem(422, error);
    assertThat(operator.getVersion(zone)).isEqualTo(version);
  }

  @Test
  void isATypeOfCommandsScopesAndTheHistory() throws Exception {
    TestZone zone = operator.createZone();
    cluster.runSablewire("records", "set", zone.name(), "@", "ALIAS", "www").requireOutput();
    assertThat(operator.listRRsets(zone).getFirst()).endsWith("ALIAS www." + zone.name() + ".");
    JsonNode token =
        operator
            .send("POST", "/v1/accounts/" + zone.account() + "/tokens", "{'types':['ALIAS']}")
            .expectStatus(201);
    RawClient scoped = operator.withToken(token.get("token").asText());
    scoped.patchRRsets(zone, formatRRset("~", "ALIAS", "other.~")).expectStatus(200);
    scoped.patchRRsets(zone, formatRRset("www.~", "A", "192.0.2.1")).expectStatus(403);
    assertThat(operator.get(zone.getPath() + "/history?type=ALIAS").body().findValuesAsText("type"))
        .containsExactly("ALIAS", "ALIAS");
  }

  @Test
  void isCloudflaresCnameAtTheApex() {
    TestZone zone = operator.createZone();
    String path = "/client/v4/zones/%032x/dns_records".formatted(Long.parseLong(zone.id()));
    JsonNode created =
        sendJson("POST", path, Map.of("type", "CNAME", "name", "@", "content", "cdn.example"))
            .get("result");
    assertThat(operator.listRRsets(zone)).containsExactly("~ 300 ALIAS cdn.example.");
    assertThat(sendJson("GET", path + "?type=CNAME", null).at("/result/0")).isEqualTo(created);
    JsonNode conflict =
        sendJson("POST", path, Map.of("type", "A", "name", "@", "content", "192.0.2.1"));
    assertThat(conflict.at("/errors/0/code").asInt()).isEqualTo(81054);
    String recordPath = path + "/" + created.get("id").asText();
    assertThat(sendJson("PATCH", recordPath, Map.of("content", "192.0.2.1")).toString())
        .contains("use an A record");
    sendJson("PATCH", recordPath, Map.of("name", "www"));
    assertThat(operator.listRRsets(zone)).containsExactly("www.~ 300 CNAME cdn.example.");
  }

  /** Names before the first difference are assembled a second time. */
  @Test
  void importsACloudflareExportAgainWithALateDifference() throws IOException {
    TestZone zone = operator.createZone();
    String export =
        ";; Domain: %s.\n;; Exported: 2020\n$TTL 1\n@ CNAME cdn.example.\n$GENERATE 1-3000 h$ A 192.0.2.1\n"
            .formatted(zone.name());
    importText(zone, export);
    assertThat(importText(zone, export + "z A 192.0.2.2\n").at("/rrsets/added").asInt()).isOne();
    assertThat(operator.listRRsets(zone)).startsWith("~ 300 ALIAS cdn.example.");
  }

  @Test
  void neverCrossesTheWire() throws Exception {
    TestZone zone = operator.createZone();
    editRRsets(zone, formatRRset("~", "ALIAS", "www.~"));
    JsonNode key =
        operator
            .send("POST", "/v1/accounts/" + zone.account() + "/tsig-keys", "")
            .expectStatus(201);
    SimpleResolver primary =
        new SimpleResolver(
            DnsProbe.parseAddress(
                cluster.readFile().findNodes(Role.API).getFirst().dnsUpdateAddress()));
    primary.setTCP(true);
    primary.setTimeout(TestCluster.TIMEOUT);
    primary.setTSIGKey(
        new TSIG(TSIG.HMAC_SHA256, key.get("name").asText(), key.get("secret").asText()));
    Name apex = Name.fromString(zone.name(), Name.root);

    Update update = new Update(apex);
    update.add(Record.newRecord(apex, RecordTypes.ALIAS, DClass.IN, 60, new byte[] {1, 'x', 0}));
    assertThat(primary.send(update).getRcode()).isEqualTo(Rcode.FORMERR);
    assertThat(primary.send(DnsProbe.createQuery(zone.name(), Type.ANY)).getSection(Section.ANSWER))
        .extracting(Record::getType)
        .containsOnly(Type.SOA, Type.NS);
    Message transfer = DnsProbe.createQuery(zone.name(), Type.IXFR);
    transfer.addRecord(
        Record.fromString(apex, Type.SOA, DClass.IN, 0, ". . 0 0 0 0 0", apex), Section.AUTHORITY);
    assertThat(primary.send(transfer).getRcode()).isEqualTo(Rcode.REFUSED);
    // The first message refuses, although the ALIAS would be in a later one.
    importText(zone, "$TTL 60\n$GENERATE 1-10000 h$ A 192.0.2.1\nzz ALIAS www\n");
    assertThat(primary.send(transfer).getRcode()).isEqualTo(Rcode.REFUSED);

    TestZone notifying = operator.createZone();
    String target = "127.0.0.1:" + (ports.getBasePort() + 2);
    // The ALIAS is beyond the first page of the scan.
    importText(notifying, "$TTL 60\n$GENERATE 1-40000 h$ A 192.0.2.1\nzz ALIAS www\n");
    String settings = "{'settings':{'notify_targets':['%s']}}".formatted(target);
    operator
        .send("PATCH", notifying.getPath(), settings)
        .expectProblem(422, "zz." + notifying.name());
    operator
        .createCustomer("stranger")
        .send("PATCH", notifying.getPath(), settings)
        .expectStatus(404);
    editRRsets(notifying, "{'name':'zz.~','type':'ALIAS','delete':true}");
    api.updateSettings(notifying.id(), Map.of("notify_targets", List.of(target))).join();
    operator
        .patchRRsets(notifying, formatRRset("~", "ALIAS", "www.~"))
        .expectProblem(422, "notify_targets");
    assertThatThrownBy(() -> importText(notifying, "@ 60 ALIAS www\n"))
        .hasMessageContaining("notify_targets");
  }

  private JsonNode sendJson(String method, String path, Map<String, String> body) {
    return api.send(new ApiRequest(method, path, body)).join().parseJson();
  }

  private void editRRsets(TestZone zone, String rrsets) {
    operator.waitUntilInSync(zone, operator.patchRRsets(zone, rrsets).expectStatus(200));
  }

  private JsonNode importText(TestZone zone, String text) throws IOException {
    JsonNode reply =
        api.importZoneFile(zone.id(), new ByteArrayInputStream(text.getBytes(UTF_8)), false);
    operator.waitUntilInSync(zone, reply);
    return reply;
  }

  private void waitUntilAnswer(String name, int type, String rdata) {
    edge.waitUntil(
        name,
        type,
        reply -> DnsProbe.getAnswerRdata(reply).equals(List.of(rdata)),
        TestCluster.TIMEOUT);
  }
}
