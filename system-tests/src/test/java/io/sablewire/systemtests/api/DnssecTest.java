package io.sablewire.systemtests.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import io.sablewire.cli.client.ApiClient;
import io.sablewire.cli.client.DnsProbe;
import io.sablewire.cli.client.RRsetEdit;
import io.sablewire.edge.dns.RandomZone;
import io.sablewire.launcher.node.Role;
import io.sablewire.runtime.SecretCipher;
import io.sablewire.systemtests.harness.DnsQueries;
import io.sablewire.systemtests.harness.PortRange;
import io.sablewire.systemtests.harness.TestCluster;
import io.sablewire.systemtests.harness.TestDatabases;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Flags;
import org.xbill.DNS.Message;
import org.xbill.DNS.Name;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Record;
import org.xbill.DNS.Section;
import org.xbill.DNS.SimpleResolver;
import org.xbill.DNS.TSIG;
import org.xbill.DNS.Type;

/** Every zone is a hosted child of one signed parent, which is the validators' trust anchor. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class DnssecTest {
  private static final String PARENT = "signed.test.";
  private static final int RANDOM_ZONE_COUNT = Integer.getInteger("dnssec.zoneCount", 6);
  private static final String RECORDS =
      """
      $TTL 60
      www A 192.0.2.1
      www MX 10 Mail.Example.
      www HTTPS 1 Mixed.Example. alpn=h2
      a.empty TXT "below an empty non-terminal"
      *.wild TXT "wildcard"
      *.alias CNAME www
      dangling CNAME absent
      old DNAME new
      x.new A 192.0.2.2
      sub NS ns.other.example.
      secure NS ns.other.example.
      secure DS 1 13 2 abababababababababababababababababababababababababababababababab
      """
          + IntStream.range(0, 100)
              .mapToObj("big TXT \"record %d needs TCP\"\n"::formatted)
              .collect(joining());

  private record Zone(String id, String name) {
    String getPath() {
      return "/v1/zones/" + id + "/dnssec";
    }
  }

  @AutoClose
  private final TestCluster cluster =
      TestCluster.start(
          "--small",
          "--shards=2",
          "--set=api:dnssec-publish-wait=PT2.5S",
          "--set=api:dnssec-retire-wait=PT2.5S",
          "--set=api:dnssec-parent-wait=PT2.5S",
          "--set=api:dnssec-check-interval=PT0.1S");

  @AutoClose private final ApiClient api = cluster.createApiClient();
  private final RawClient operator = RawClient.createOperator(cluster, 0);
  private final InetSocketAddress edgeAddress =
      DnsProbe.parseAddress(cluster.readFile().findNodes(Role.EDGE).getFirst().dnsAddress());
  private final DnsProbe edge = new DnsProbe(edgeAddress);
  @AutoClose private PortRange ports;
  @AutoClose private Validators validators;
  private Zone parent;

  @BeforeAll
  void startValidators(@TempDir Path directory) throws Exception {
    parent = createZone(PARENT, Map.of("dnssec", true));
    importRecords(parent, RECORDS);
    ports = PortRange.reserve();
    validators =
        new Validators(
            ports,
            directory,
            edgeAddress.getPort(),
            PARENT,
            listDs(parent).getFirst(),
            Stream.concat(
                    Stream.of("kinds", "large"),
                    IntStream.range(0, RANDOM_ZONE_COUNT).mapToObj(seed -> "random" + seed))
                .map(label -> label + "." + PARENT)
                .toList());
  }

  @Test
  void validatesEveryKindOfAnswer() throws Exception {
    Zone zone = createSignedChild("kinds", RECORDS);
    assertAllKindsSecure(zone);
    waitUntilInSync(
        zone, api.updateSettings(zone.id(), Map.of("min_ttl", 900, "flatten_cnames", true)).join());
    assertAllKindsSecure(zone);
    String suffix = ("." + "s".repeat(63)).repeat(3) + "." + zone.name();
    for (int labelBytes = 40; labelBytes <= 43; labelBytes++) {
      validators.assertSecure("A".repeat(labelBytes) + suffix, Type.A);
    }
    assertThat(Name.fromString("A".repeat(43) + suffix).length()).isEqualTo((short) 255);
    assertThat(DnsQueries.sendQuery(edge, "absent." + zone.name(), Type.A).getRcode())
        .isEqualTo(Rcode.NXDOMAIN);

    Zone undelegated = createZone("undelegated." + PARENT, Map.of());
    importRecords(undelegated, RECORDS);
    validators.assertInsecure("www." + undelegated.name(), Type.A);
  }

  private void assertAllKindsSecure(Zone zone) throws Exception {
    for (String type : List.of("SOA", "NS", "DNSKEY", "CDS", "CDNSKEY", "DS", "A", "ANY")) {
      validators.assertSecure(zone.name(), Type.value(type));
    }
    for (String query :
        List.of(
            "WwW A",
            "www MX",
            "www HTTPS",
            "www AAAA",
            "www NSEC",
            "Absent A",
            "x.y.absent A",
            "empty A",
            "empty ANY",
            "x.y.wild TXT",
            "x.wild A",
            "*.wild TXT",
            "x.alias A",
            "x.alias TXT",
            "dangling A",
            "x.old A",
            "y.old A",
            "old DNAME",
            "sub DS",
            "secure DS",
            "big TXT")) {
      int space = query.indexOf(' ');
      validators.assertSecure(
          query.substring(0, space) + "." + zone.name(), Type.value(query.substring(space + 1)));
    }
  }

  @Test
  void validatesRandomZones() throws Exception {
    for (int seed = 0; seed < RANDOM_ZONE_COUNT; seed++) {
      Random random = new Random(seed);
      Zone zone = createSignedChild("random" + seed, RandomZone.generate(random).text());
      Map<String, ?> settings = Map.of("min_ttl", seed * 40, "flatten_cnames", seed % 3 == 0);
      waitUntilInSync(zone, api.updateSettings(zone.id(), settings).join());
      for (int count = 0; count < 20; count++) {
        String name = RandomZone.generateName(random) + "." + zone.name();
        int type = RandomZone.QUERY_TYPES.get(random.nextInt(RandomZone.QUERY_TYPES.size()));
        if (isResolvable(DnsQueries.sendQuery(edge, name, type), type)) {
          validators.assertSecure(name, type);
        }
      }
    }
  }

  /**
   * No resolver can complete a referral to a server that does not exist, or a loop. Unbound 1.17
   * rejects the types CNAME and DNAME below a DNAME, also in a zone that Knot has signed.
   */
  private static boolean isResolvable(Message reply, int type) {
    List<Integer> types = Lists.transform(reply.getSection(Section.ANSWER), Record::getType);
    boolean isRedirected = types.containsAll(List.of(Type.DNAME, Type.CNAME));
    boolean isNegative =
        reply.getSection(Section.AUTHORITY).stream().anyMatch(rr -> rr.getType() == Type.SOA);
    return types.size() < 8
        && (isNegative || types.contains(type))
        && !(isRedirected && (type == Type.CNAME || type == Type.DNAME));
  }

  @Test
  void validatesThroughBothRolloversAMoveAndTheSwitchOff() throws Exception {
    Zone zone = createSignedChild("roll", RECORDS);
    List<String> firstKeys = listStrings(readKeys(zone), "dnskeys");

    cluster.runSablewire("dnssec", "rollover", zone.name(), "zsk").requireOutput();
    operator.send("POST", zone.getPath() + "/rollover", "{'key':'ksk'}").expectStatus(409);
    // The first state lasts 2.5 s, which one round of validation can exceed.
    validateUntil(zone, "zsk_retiring", "signed");
    // The test's only move takes every zone to the other shard.
    cluster.runSablewire("shards", "move", "0-255", "--to=1").requireOutput();
    validateUntil(zone, "signed");

    operator.send("POST", zone.getPath() + "/rollover", "{'key':'ksk'}").expectStatus(200);
    validateUntil(zone, "awaiting_ds");
    String confirmation = "{'ds':['%s']}".formatted(listDs(zone).getFirst());
    operator.send("POST", zone.getPath() + "/confirm-ds", confirmation).expectStatus(409);
    publishDs(zone);
    operator.send("POST", zone.getPath() + "/confirm-ds", confirmation).expectStatus(200);
    validateUntil(zone, "signed");
    assertThat(listStrings(readKeys(zone), "dnskeys"))
        .hasSize(2)
        .doesNotContainAnyElementsOf(firstKeys);

    cluster.runSablewire("dnssec", "disable", zone.name(), "--wait").requireOutput();
    assertThat(DnsQueries.queryRdata(edge, zone.name(), Type.CDS)).containsExactly("0 0 0 00");
    operator.send("POST", zone.getPath() + "/confirm-ds", "{'ds':[]}").expectStatus(409);
    validateUntil(zone, "awaiting_ds_removal");
    waitUntilInSync(
        parent, api.editRRsets(parent.id(), List.of(RRsetEdit.remove(zone.name(), "DS"))).join());
    operator.send("POST", zone.getPath() + "/confirm-ds", "{'ds':[]}").expectStatus(200);
    JsonNode keys;
    do {
      keys = readKeys(zone);
      assertThat(validators.queryUnbound("www." + zone.name(), Type.A).getRcode()).isZero();
    } while (!keys.get("state").asText().equals("off"));
    waitUntilInSync(zone, keys.get("version").asLong());
    validators.assertInsecure("www." + zone.name(), Type.MX);
    assertThat(DnsQueries.sendQuery(edge, zone.name(), Type.DNSKEY).getSection(Section.ANSWER))
        .isEmpty();
    cluster.assertVerified();
  }

  /** Each round asks for a new name, whose signature no cache has. */
  private void validateUntil(Zone zone, String... states) {
    await()
        .atMost(TestCluster.TIMEOUT)
        .pollInterval(Duration.ofMillis(20))
        .until(
            () -> {
              boolean isReached = List.of(states).contains(readKeys(zone).get("state").asText());
              validators.assertSecure("www." + zone.name(), Type.A);
              validators.assertSecure("n%d.%s".formatted(System.nanoTime(), zone.name()), Type.A);
              return isReached;
            });
  }

  @Test
  void validatesDuringAnImportIntoAnImageWhoseFlipWritesTwoKeys() throws Exception {
    Zone zone = createZone("large." + PARENT, Map.of());
    importRecords(zone, RECORDS + formatHosts(1));
    long version = api.updateSettings(zone.id(), Map.of("dnssec", true)).join();
    waitUntilInSync(zone, version);
    JsonNode build = api.listBuilds(zone.id()).join().get(0);
    assertThat(build.get("to_version").asLong()).isEqualTo(version);
    assertThat(build.get("keys_written").asLong()).isEqualTo(2);
    assertThat(build.get("rows_read").asLong()).isZero();
    publishDs(zone);

    FutureTask<Long> rewrite =
        new FutureTask<>(() -> importRecords(zone, RECORDS + formatHosts(2)));
    Thread.startVirtualThread(rewrite);
    for (int index = 0; !rewrite.isDone(); index++) {
      validators.assertSecure("host%d.%s".formatted(index, zone.name()), Type.A);
      validators.assertSecure("absent%d.%s".formatted(index, zone.name()), Type.A);
    }
    rewrite.get();
    assertAllKindsSecure(zone);
  }

  private static String formatHosts(int lastByte) {
    return IntStream.range(0, 25_000)
        .mapToObj(index -> "host%d A 192.0.2.%d\n".formatted(index, lastByte))
        .collect(joining());
  }

  @Test
  void publishesForeignKeysAndRefusesWhatWouldBreakValidation() throws Exception {
    Zone zone = createSignedChild("rules", RECORDS);
    String path = "/v1/zones/" + zone.id();
    String foreignKey = listStrings(readKeys(parent), "dnskeys").getLast();
    waitUntilInSync(
        zone, editRRset(zone, RRsetEdit.replace(zone.name(), "DNSKEY", 60, foreignKey)));
    Message reply = validators.queryUnbound(zone.name(), Type.DNSKEY);
    assertThat(reply.getHeader().getFlag(Flags.AD)).isTrue();
    assertThat(DnsProbe.getAnswerRdata(reply)).contains(foreignKey);

    JsonNode before = readKeys(zone);
    assertThatThrownBy(
            () -> editRRset(zone, RRsetEdit.replace(zone.name(), "DNSKEY", 60, "256 3 13 AAAA")))
        .hasMessageContaining("has 64 bytes, not 3");
    for (String settings :
        List.of(
            "'dnssec':'yes'",
            "'dnssec_keys':null",
            "'dnssec_command':{}",
            "'notify_targets':['127.0.0.1:%d']".formatted(edgeAddress.getPort()))) {
      operator.send("PATCH", path, "{'settings':{%s}}".formatted(settings)).expectStatus(422);
    }
    operator.send("POST", zone.getPath() + "/rollover", "{'key':'csk'}").expectStatus(422);
    operator.send("POST", zone.getPath() + "/confirm-ds", "{'ds':[]}").expectStatus(409);
    String sql = "SELECT update_zone_settings(%s, '{\"dnssec_keys\": null}')".formatted(zone.id());
    StringBuilder errors = new StringBuilder();
    for (String url : cluster.readFile().databaseUrls()) {
      errors.append(TestDatabases.runProgram("psql", url, "-c", sql).errors());
    }
    assertThat(errors).contains("only through the HTTP API");
    String takeover = "{'name':'%s','account':'other','status':'active'}".formatted(zone.name());
    assertThat(operator.send("POST", "/v1/zones", takeover).expectStatus(409).toString())
        .contains("That zone is signed");
    assertThat(readKeys(zone)).isEqualTo(before);
    assertThat(requestTransfer(zone).getRcode()).isEqualTo(Rcode.REFUSED);

    // Enabling again keeps the keys, and no reply has them.
    List<JsonNode> replies = new ArrayList<>();
    replies.add(operator.send("PATCH", path, "{'settings':{'dnssec':true}}").expectStatus(200));
    assertThat(readKeys(zone).get("dnskeys")).isEqualTo(before.get("dnskeys"));
    replies.add(operator.send("GET", path + "/history", "").expectStatus(200));
    JsonNode explanation =
        operator.send("POST", path + "/explain", "{'settings':{'ns_ttl':5}}").expectStatus(200);
    assertThat(replies.toString())
        .contains("dnssec_state")
        .doesNotContain("dnssec_keys", "private");
    assertThat(explanation.findValuesAsText("value")).allMatch(hex -> hex.length() < 200);
  }

  private Message requestTransfer(Zone zone) throws IOException {
    JsonNode key = operator.send("POST", "/v1/accounts/acme/tsig-keys", "").expectStatus(201);
    SimpleResolver resolver =
        new SimpleResolver(
            DnsProbe.parseAddress(
                cluster.readFile().findNodes(Role.API).getFirst().dnsUpdateAddress()));
    resolver.setTCP(true);
    resolver.setTimeout(TestCluster.TIMEOUT);
    resolver.setTSIGKey(
        new TSIG(TSIG.HMAC_SHA256, key.get("name").asText(), key.get("secret").asText()));
    Message query = DnsProbe.createQuery(zone.name(), Type.IXFR);
    query.addRecord(
        DnsQueries.sendQuery(edge, zone.name(), Type.SOA).getSection(Section.ANSWER).getFirst(),
        Section.AUTHORITY);
    return resolver.send(query);
  }

  @Test
  void takesTheClientsWordForAParentThatItCannotRead() throws Exception {
    Zone zone = createZone("external.test.", Map.of());
    cluster.runSablewire("dnssec", "enable", zone.name()).requireOutput();
    String ds = listDs(zone).getFirst();
    assertThat(cluster.runSablewire("dnssec", "show", zone.name()).requireOutput()).contains(ds);
    api.updateSettings(zone.id(), Map.of("dnssec", false)).join();
    assertThat(cluster.runSablewire("dnssec", "confirm-ds", zone.name(), ds).errors())
        .contains("still has a DS record");
    api.updateSettings(zone.id(), Map.of("dnssec", true)).join();
    assertThat(listDs(zone)).containsExactly(ds);
    api.updateSettings(zone.id(), Map.of("dnssec", false)).join();
    cluster.runSablewire("dnssec", "confirm-ds", zone.name()).requireOutput();
    await().atMost(TestCluster.TIMEOUT).until(() -> readKeys(zone).get("dnskeys").isEmpty());
  }

  @Test
  @Order(Integer.MAX_VALUE) // Restarts nodes.
  void createsNoKeyUntilTheEdgeNodeHasTheNewEncryptionKey() throws Exception {
    Zone zone = createZone("rotated." + PARENT, Map.of());
    Path keyFile = cluster.getDirectory().resolve("secrets/encryption-key");
    Files.writeString(keyFile, SecretCipher.generateKeyFile() + Files.readString(keyFile));
    restartNode("api-1");

    waitUntilRefused("PATCH", "/v1/zones/" + zone.id(), "{'settings':{'dnssec':true}}");
    waitUntilRefused("POST", parent.getPath() + "/rollover", "{'key':'zsk'}");
    assertThat(readKeys(zone).get("state").asText()).isEqualTo("off");

    restartNode("edge-1");
    cluster.runSablewire("dnssec", "enable", zone.name(), "--wait").requireOutput();
    Message query =
        Message.newQuery(Record.newRecord(Name.fromString(zone.name()), Type.SOA, DClass.IN));
    assertThat(DnsQueries.sendDnssecQuery(edgeAddress, query).getSection(Section.ANSWER))
        .map(Record::getType)
        .containsExactly(Type.SOA, Type.RRSIG);
  }

  /** The API node refuses for another reason until the edge node's first report. */
  private void waitUntilRefused(String method, String path, String body) {
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(
            () -> operator.send(method, path, body).expectStatus(503).toString(),
            problem -> problem.contains("1 edge nodes lack key_id="));
  }

  private void restartNode(String name) throws Exception {
    cluster.stopNode(name);
    cluster.startNode(name);
  }

  private Zone createZone(String name, Map<String, ?> settings) {
    Map<String, ?> fields =
        Map.of("name", name, "account", "acme", "status", "active", "settings", settings);
    return new Zone(api.createZone(fields).join().get("id").asText(), name);
  }

  private Zone createSignedChild(String label, String records) throws IOException {
    Zone zone = createZone(label + "." + PARENT, Map.of("dnssec", true));
    importRecords(zone, records);
    publishDs(zone);
    return zone;
  }

  private void publishDs(Zone zone) {
    List<RRsetEdit> edits =
        List.of(
            RRsetEdit.replace(zone.name(), "NS", 60, "ns1.sablewire.example."),
            RRsetEdit.replace(zone.name(), "DS", 60, listDs(zone).toArray(String[]::new)));
    waitUntilInSync(parent, api.editRRsets(parent.id(), edits).join());
  }

  private long editRRset(Zone zone, RRsetEdit edit) {
    return api.editRRsets(zone.id(), List.of(edit)).join();
  }

  private long importRecords(Zone zone, String records) throws IOException {
    long version =
        api.importZoneFile(zone.id(), new ByteArrayInputStream(records.getBytes(UTF_8)), false)
            .get("version")
            .asLong();
    waitUntilInSync(zone, version);
    return version;
  }

  private void waitUntilInSync(Zone zone, long version) {
    api.waitUntilInSync(zone.id(), version, TestCluster.TIMEOUT);
  }

  private JsonNode readKeys(Zone zone) {
    return operator.send("GET", zone.getPath(), "").expectStatus(200);
  }

  private List<String> listDs(Zone zone) {
    return listStrings(readKeys(zone), "ds");
  }

  private static List<String> listStrings(JsonNode body, String name) {
    return body.get(name).valueStream().map(JsonNode::asText).toList();
  }
}
