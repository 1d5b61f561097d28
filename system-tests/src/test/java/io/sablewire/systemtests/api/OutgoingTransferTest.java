package io.sablewire.systemtests.api;

import static io.sablewire.systemtests.api.RawClient.formatRRset;
import static io.sablewire.systemtests.api.UpdateTarget.CLUSTER;
import static io.sablewire.systemtests.api.UpdateTarget.OPERATOR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.sablewire.cli.client.ApiClient;
import io.sablewire.cli.client.DnsProbe;
import io.sablewire.cli.client.RRsetEdit;
import io.sablewire.launcher.node.Role;
import io.sablewire.systemtests.api.RawClient.TestZone;
import io.sablewire.systemtests.api.SecondaryServer.Software;
import io.sablewire.systemtests.harness.DnsQueries;
import io.sablewire.systemtests.harness.TestCluster;
import io.sablewire.systemtests.harness.TestShard;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.xbill.DNS.Message;
import org.xbill.DNS.Opcode;
import org.xbill.DNS.SOARecord;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

/** Serials, AXFR, IXFR and NOTIFY, with dig and with real secondaries on loopback. */
class OutgoingTransferTest {
  private static final String APEX =
      "@ 300 SOA ns1.host.test. noc.host.test. %d 7200 3600 1209600 300\n@ 300 NS ns1.host.test.\n";

  private final UpdateTarget target = UpdateTarget.create();
  private final TestZone zone = target.zone();

  @Test
  void edgeServesAMigratedSerialThatOtherAccountsDoNotMove() throws Exception {
    importText(APEX.formatted(2026120101));
    TestZone other = OPERATOR.createZone(zone.name(), "other-" + zone.name(), "pending");
    OPERATOR.waitUntilInSync(other, editAddress(other, "a", 1));
    InetSocketAddress edge =
        DnsProbe.parseAddress(CLUSTER.readFile().findNodes(Role.EDGE).getFirst().dnsAddress());
    assertThat(readSerial(edge, zone)).isEqualTo(2026120101);

    OPERATOR.waitUntilInSync(zone, editAddress(zone, "a", 1));
    assertThat(readSerial(edge, zone)).isEqualTo(2026120102);
    assertThat(readSerial(target.address(), zone)).isEqualTo(2026120102);
  }

  @Test
  void sendsTheCondensedDifferenceSinceEachSerial() throws Exception {
    importText(APEX.formatted(100) + "a 60 A 192.0.2.1\na 60 A 192.0.2.2\nb 60 TXT x\n");
    TestZone other = OPERATOR.createZone(zone.name(), "other-" + zone.name(), "pending");
    editAddress(zone, "temporary", 9);
    editAddress(other, "foreign", 9);
    OPERATOR
        .patchRRsets(
            zone,
            """
            {'name':'a.~','type':'A','ttl':60,'records':['192.0.2.2','192.0.2.3']},
            {'name':'b.~','type':'TXT','ttl':90,'records':['x']},
            {'name':'temporary.~','type':'A','delete':true}""")
        .expectStatus(200);
    patchSettings("{'soa_serial':200}");
    editAddress(other, "foreign", 8);
    patchSettings("{'nameservers':['ns2.host.test']}");

    assertThat(readTransfer("IXFR=100"))
        .containsExactly(
            "SOA 201",
            "SOA 100",
            "~ 300 NS ns1.host.test.",
            "a.~ 60 A 192.0.2.1",
            "b.~ 60 TXT \"x\"",
            "SOA 201",
            "~ 300 NS ns2.host.test.",
            "a.~ 60 A 192.0.2.3",
            "b.~ 90 TXT \"x\"",
            "SOA 201");
    assertThat(readTransfer("IXFR=101")).contains("SOA 101", "temporary.~ 300 A 192.0.2.9");
    assertThat(readTransfer("IXFR=201")).containsExactly("SOA 201");
    assertThat(readTransfer("IXFR=202")).containsExactly("SOA 201");
    // The zone never had these serials.
    assertThat(readTransfer("IXFR=150")).isEqualTo(readTransfer("AXFR"));
    assertThat(readTransfer("IXFR=0")).isEqualTo(readTransfer("AXFR"));
  }

  @Test
  void appliesMinTtlAndRefusesFlattening() throws Exception {
    importText(APEX.formatted(100) + "a 60 A 192.0.2.1\nb 900 CNAME a\n");
    patchSettings("{'min_ttl':600}");
    editAddress(zone, "a", 2);
    assertThat(readTransfer("IXFR=100"))
        .containsExactly(
            "SOA 102",
            "~ 300 NS ns1.host.test.",
            "a.~ 600 A 192.0.2.2",
            "b.~ 900 CNAME a.~",
            "SOA 102");
    assertThat(readTransfer("IXFR=101"))
        .containsExactly(
            "SOA 102",
            "SOA 101",
            "a.~ 600 A 192.0.2.1",
            "SOA 102",
            "a.~ 600 A 192.0.2.2",
            "SOA 102");

    patchSettings("{'flatten_cnames':true}");
    assertThat(target.runDig(target.formatKey(), zone.name(), "AXFR", "+comments"))
        .contains("REFUSED", "flatten_cnames");
    OPERATOR
        .send("PATCH", zone.getPath(), "{'settings':{'notify_targets':['127.0.0.1:1']}}")
        .expectProblem(422, "flatten_cnames");
  }

  @Test
  void limitsAPartnersKeyToTransfersOfItsZones() throws Exception {
    TestZone second = OPERATOR.createZone(TestCluster.createDomainName(), zone.account(), "active");
    String path = "/v1/accounts/" + zone.account() + "/tsig-keys";
    String keyName = "Partner." + zone.name();
    String secret = Base64.getEncoder().encodeToString(new byte[64]);
    String body =
        "{'name':'%s','algorithm':'hmac-sha512','secret':'%s','transfer_only':true,'zone_ids':['%s']}"
            .formatted(keyName, secret, zone.id());
    JsonNode stored = OPERATOR.send("POST", path, body).expectStatus(201);
    OPERATOR.send("POST", path, body).expectProblem(409, "already exists");
    OPERATOR.send("POST", path, "{'secret':'AAAA'}").expectProblem(422, "16 to 256 bytes");

    String key = "-yhmac-sha512:%s:%s".formatted(keyName, secret);
    assertThat(target.runDig(key, zone.name(), "AXFR"))
        .contains("XFR size: 4 records")
        .doesNotContain("verify", "WARNING");
    for (String type : List.of("AXFR", "IXFR=1")) {
      assertThat(target.runDig(key, second.name(), type, "+comments")).contains("NOTAUTH");
    }
    assertThat(target.runNsupdate("zone ~;add a.~ A 192.0.2.1", key).errors()).contains("REFUSED");

    // A rotation keeps the name.
    OPERATOR.send("DELETE", path + "/" + stored.get("id").asText(), "").expectStatus(200);
    assertThat(target.runDig(key, zone.name(), "AXFR")).contains("BADKEY");
    OPERATOR.send("POST", path, body).expectStatus(201);
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(() -> target.runDig(key, zone.name(), "AXFR").contains("XFR size"));
  }

  /** The SOA's refresh time is above the test's timeout, so only a NOTIFY starts a transfer. */
  @ParameterizedTest
  @EnumSource
  void secondaryFollowsEditsAndImportsByIxfr(Software software, @TempDir Path directory)
      throws Exception {
    String hosts = "$GENERATE 1-40000 host-$ 60 A 192.0.2.%d\n";
    String others = "*.w 60 MX 1 a\nsub 60 NS ns.sub\nns.sub 60 AAAA 2001:db8::1\n\\000 60 TXT x\n";
    importText(APEX.formatted(2026120101) + hosts.formatted(1) + others);
    try (SecondaryServer secondary = new SecondaryServer(software, directory)) {
      secondary.startServer(List.of(target.address()), createKey(), List.of(zone.name()));
      waitUntilEqual(secondary);
      patchSettings("{'notify_targets':['%s']}".formatted(secondary.formatAddress()));
      Random random = new Random(1);
      for (int i = 0; i < 200; i++) {
        String rrset =
            random.nextInt(4) == 0
                ? "{'name':'host-%d.~','type':'A','delete':true}".formatted(random.nextInt(30))
                : formatRRset(
                        "host-%d.~".formatted(random.nextInt(30)),
                        "A",
                        "192.0.2." + random.nextInt(3),
                        "192.0.2." + random.nextInt(3))
                    .replace("300", random.nextBoolean() ? "300" : "60");
        OPERATOR.patchRRsets(zone, rrset).expectStatus(200);
      }
      waitUntilEqual(secondary);
      importText(APEX.formatted(2026130101) + hosts.formatted(1) + "new 60 TXT y\n");
      waitUntilEqual(secondary);
      assertThat(readTransfer("IXFR=2026120101"))
          .contains("SOA 2026120101", "new.~ 60 TXT \"y\"")
          .hasSize(9);
      // The only large transfers are the first, and the one of a large import.
      assertThat(countFullTransfers(software, secondary)).as(secondary.readLog()).isEqualTo(1);

      importText(APEX.formatted(2026140101) + hosts.formatted(2));
      waitUntilEqual(secondary);
      assertThat(countFullTransfers(software, secondary)).as(secondary.readLog()).isEqualTo(2);
    }
  }

  private static long countFullTransfers(Software software, SecondaryServer secondary)
      throws Exception {
    String pattern =
        software == Software.BIND
            ? ".*transfer of .* from .*Transfer completed.* \\d{5} records.*"
            : ".*XFR, incoming.*finished.* \\d{6,} bytes.*";
    return secondary.readLog().lines().filter(line -> line.matches(pattern)).count();
  }

  @ParameterizedTest
  @EnumSource
  void secondaryOfManyZonesLoadsThemAll(Software software, @TempDir Path directory)
      throws Exception {
    List<TestZone> zones = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      zones.add(OPERATOR.createZone("s%d.%s".formatted(i, zone.name()), zone.account(), "active"));
      editAddress(zones.getLast(), "w", 1);
    }
    try (SecondaryServer secondary = new SecondaryServer(software, directory)) {
      secondary.startServer(
          List.of(target.address()), createKey(), zones.stream().map(TestZone::name).toList());
      for (TestZone loaded : zones) {
        waitForSerial(secondary, loaded, 2);
      }
      assertThat(secondary.readLog()).doesNotContain("SERVFAIL");
    }
  }

  @Test
  void concurrentTransfersWaitTheirTurn() throws Exception {
    importText(APEX.formatted(100) + "$GENERATE 1-20000 host-$ 60 A 192.0.2.1\n");
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Callable<String> transfer =
          () -> target.runDig(target.formatKey(), zone.name(), "AXFR", "+noanswer");
      assertThat(threads.invokeAll(IntStream.range(0, 40).mapToObj(_ -> transfer).toList()))
          .allSatisfy(output -> assertThat(output.get()).contains("XFR size: 20003 records"));
    }
  }

  @Test
  void notifySurvivesTheLossOfTheNodeThatSavedTheChange() throws Exception {
    try (TestCluster cluster = TestCluster.start("--small", "--apis=2");
        DatagramSocket silentTarget = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
      var nodes = cluster.readFile().findNodes(Role.API);
      RawClient client = RawClient.createOperator(cluster, 0);
      TestZone followed = client.createZone();
      cluster.stopNode(nodes.getLast().name());
      String settings =
          "{'settings':{'notify_targets':['127.0.0.1:%d']}}".formatted(silentTarget.getLocalPort());
      client.send("PATCH", followed.getPath(), settings).expectStatus(200);
      silentTarget.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
      DatagramPacket packet = new DatagramPacket(new byte[512], 512);
      silentTarget.receive(packet);
      int lostPort = packet.getPort();

      cluster.killNode(nodes.getFirst().name());
      cluster.startNode(nodes.getLast().name());
      while (packet.getPort() == lostPort) {
        silentTarget.receive(packet);
      }
      Message notify = new Message(packet.getData());
      assertThat(notify.getHeader().getOpcode()).isEqualTo(Opcode.NOTIFY);
      assertThat(notify.getQuestion().getName()).hasToString(followed.name() + ".");
    }
  }

  @Test
  void secondariesFollowThroughADatabaseFailover(
      @TempDir Path bindDirectory, @TempDir Path knotDirectory) throws Exception {
    try (TestCluster cluster = TestCluster.start("--small", "--standbys=2");
        SecondaryServer bind = new SecondaryServer(Software.BIND, bindDirectory);
        SecondaryServer knot = new SecondaryServer(Software.KNOT, knotDirectory);
        ApiClient api = cluster.createApiClient()) {
      TestShard shard = new TestShard(cluster);
      String primary = shard.waitForReplicatedPrimary();
      RawClient client = RawClient.createOperator(cluster, 0);
      TestZone followed = client.createZone();
      JsonNode key =
          client
              .send("POST", "/v1/accounts/" + followed.account() + "/tsig-keys", "")
              .expectStatus(201);
      InetSocketAddress listener =
          DnsProbe.parseAddress(
              cluster.readFile().findNodes(Role.API).getFirst().dnsUpdateAddress());
      for (SecondaryServer secondary : List.of(bind, knot)) {
        secondary.startServer(List.of(listener), key, List.of(followed.name()));
        waitForSerial(secondary, followed, 1);
      }
      api.updateSettings(
              followed.id(),
              Map.of("notify_targets", List.of(bind.formatAddress(), knot.formatAddress())))
          .join();
      for (SecondaryServer secondary : List.of(bind, knot)) {
        waitForSerial(secondary, followed, 2);
      }

      shard.killNodes(List.of(primary));
      shard.waitForPrimary();
      String name = "after." + followed.name();
      api.editRRsets(followed.id(), List.of(RRsetEdit.replace(name, "A", 60, "192.0.2.7"))).join();

      long serial = readSerial(listener, followed);
      assertThat(serial).isGreaterThan(2);
      for (SecondaryServer secondary : List.of(bind, knot)) {
        waitForSerial(secondary, followed, serial);
        assertThat(DnsQueries.runDig(secondary.getAddress(), name, "+short"))
            .isEqualTo("192.0.2.7\n");
      }
    }
  }

  private JsonNode createKey() {
    return OPERATOR
        .send("POST", "/v1/accounts/" + zone.account() + "/tsig-keys", "{'transfer_only':true}")
        .expectStatus(201);
  }

  private void importText(String text) {
    String path = zone.getPath() + "/zonefile?apex=import&allow_mass_deletion=true";
    OPERATOR.waitUntilInSync(zone, OPERATOR.send("PUT", path, text).expectStatus(200));
  }

  private void patchSettings(String settings) {
    OPERATOR.send("PATCH", zone.getPath(), "{'settings':" + settings + "}").expectStatus(200);
  }

  private static JsonNode editAddress(TestZone zone, String label, int address) {
    return OPERATOR
        .patchRRsets(zone, formatRRset(label + ".~", "A", "192.0.2." + address))
        .expectStatus(200);
  }

  private void waitUntilEqual(SecondaryServer secondary) throws Exception {
    waitForSerial(secondary, zone, readSerial(target.address(), zone));
    List<String> copy =
        parseRecords(DnsQueries.runDig(secondary.getAddress(), zone.name(), "AXFR"));
    assertThat(copy.stream().sorted()).isEqualTo(readTransfer("AXFR").stream().sorted().toList());
  }

  private static void waitForSerial(SecondaryServer secondary, TestZone zone, long serial) {
    await()
        .atMost(TestCluster.TIMEOUT)
        .pollDelay(Duration.ZERO)
        .untilAsserted(
            () ->
                assertThat(readSerial(secondary.getAddress(), zone))
                    .as(secondary.readLog())
                    .isEqualTo(serial));
  }

  /** Returns -1 if the server has no SOA for the zone. */
  private static long readSerial(InetSocketAddress server, TestZone zone) {
    return DnsQueries.sendQuery(new DnsProbe(server), zone.name(), Type.SOA)
        .getSection(Section.ANSWER)
        .stream()
        .mapToLong(record -> ((SOARecord) record).getSerial())
        .findFirst()
        .orElse(-1);
  }

  private List<String> readTransfer(String type) throws Exception {
    String output = target.runDig(target.formatKey(), zone.name(), type);
    assertThat(output).contains("XFR size").doesNotContain("verify", "WARNING");
    return parseRecords(output);
  }

  /** Returns each record as "owner ttl type data", and an SOA as "SOA serial". */
  private List<String> parseRecords(String digOutput) {
    return digOutput
        .lines()
        .map(line -> line.replace(zone.name() + ".", "~").split("\\s+", -1))
        .filter(fields -> fields.length > 4 && fields[2].equals("IN"))
        .map(
            fields ->
                fields[3].equals("SOA")
                    ? "SOA " + fields[6]
                    : String.join(" ", fields).replace(" IN ", " "))
        .toList();
  }
}
