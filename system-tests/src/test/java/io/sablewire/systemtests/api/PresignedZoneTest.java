package io.sablewire.systemtests.api;

import static io.sablewire.systemtests.api.RawClient.formatRRset;
import static io.sablewire.systemtests.api.UpdateTarget.CLUSTER;
import static io.sablewire.systemtests.api.UpdateTarget.OPERATOR;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.sablewire.cli.client.ApiClient;
import io.sablewire.cli.client.DnsProbe;
import io.sablewire.launcher.node.Role;
import io.sablewire.systemtests.api.RawClient.TestZone;
import io.sablewire.systemtests.api.SecondaryServer.Software;
import io.sablewire.systemtests.harness.CommandResult;
import io.sablewire.systemtests.harness.DnsQueries;
import io.sablewire.systemtests.harness.PortRange;
import io.sablewire.systemtests.harness.TestCluster;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.xbill.DNS.Flags;
import org.xbill.DNS.Message;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Record;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

/** Zones from dnssec-signzone, against BIND's answers for the same file and two validators. */
class PresignedZoneTest {
  private static final int QUERY_COUNT = Integer.getInteger("presigned.queryCount", 300);
  private static final String RECORDS =
      """
      $TTL 60
      @ SOA ns.primary.test. Noc\\.Team.primary.test. %d 7200 3600 1209600 30
      @ 90 NS ns.primary.test.
      www 120 A 192.0.2.1
      www MX 10 Mail.Example.
      tlsa TLSA 3 1 0 abcd
      a.empty TXT "below an empty non-terminal"
      *.wild TXT "wildcard"
      a.wild TXT "beside the wildcard"
      a.*.star TXT "below an empty wildcard"
      *.alias CNAME www
      dangling CNAME absent
      old DNAME new
      x.new A 192.0.2.2
      sub NS ns.sub
      ns.sub A 192.0.2.3
      sub.deep NS ns.other.example.
      secure NS ns.other.example.
      secure DS 1 13 2 abababababababababababababababababababababababababababababababab
      """;

  /** Without "star": BIND omits the NSEC that proves an empty wildcard. */
  private static final List<String> LABELS =
      List.of(
          "www",
          "tlsa",
          "empty",
          "wild",
          "alias",
          "dangling",
          "old",
          "new",
          "sub",
          "deep",
          "secure",
          "a",
          "x",
          "*",
          "0",
          "sub0",
          "zz");

  private static final List<Integer> TYPES =
      List.of(Type.A, Type.TXT, Type.MX, Type.DS, Type.CNAME, Type.AAAA);

  @TempDir Path directory;
  @AutoClose private final ApiClient api = CLUSTER.createApiClient();
  @AutoClose private PortRange ports;
  private final String name = TestCluster.createDomainName();
  private final InetSocketAddress edgeAddress =
      DnsProbe.parseAddress(CLUSTER.readFile().findNodes(Role.EDGE).getFirst().dnsAddress());

  @BeforeEach
  void generateKeys() throws Exception {
    ports = PortRange.reserve();
    runTool("dnssec-keygen -K %s -a13 -fKSK %s".formatted(directory, name));
    runTool("dnssec-keygen -K %s -a13 %s".formatted(directory, name));
  }

  /** Over 20,000 RRsets make an image, to whose overlay the second import writes. */
  @ParameterizedTest
  @CsvSource({"'', 20", "-3 ab12 -H 2, 20", "-3 - -A, 20", "'', 7000", "-3 - -A, 21000"})
  void answersAsBindDoes(String flags, int delegationCount) throws Exception {
    TestZone zone = OPERATOR.createZone(name, "owner-of-" + name, "active");
    String first = signZone(RECORDS.formatted(7) + formatDelegations(0, delegationCount), flags);
    assertThat(importText(zone, first, true).get("warnings")).isEmpty();
    compareWithBind(first, delegationCount);
    validateEveryKind(flags.contains("-A"));

    // Signing the signed file again keeps the signatures that are still valid.
    String second =
        signZone(
            first.replaceAll("(?m)^(\\S+\\.)?d1\\d*\\." + name + ".*\n", "")
                + "$TTL 60\n"
                + formatDelegations(delegationCount, delegationCount + 10),
            flags + " -N increment");
    assertThat(importText(zone, second, true).get("warnings")).isEmpty();
    compareWithBind(second, delegationCount + 10);
    ByteArrayOutputStream export = new ByteArrayOutputStream();
    api.exportZoneFile(zone.id(), export);
    assertThat(export.toString(UTF_8)).contains("www." + name + ".\t120\tIN\tRRSIG\tA ");
    // The names before the only difference are assembled a second time.
    JsonNode reply = importText(zone, export.toString(UTF_8) + "ns2.sub 60 A 192.0.2.5\n", true);
    assertThat(reply.get("warnings").toString()).contains("serial=8 is not newer");
    JsonNode counts = reply.get("rrsets");
    assertThat(List.of("added", "changed", "removed"))
        .map(key -> counts.get(key).asInt())
        .containsExactly(1, 0, 0);
  }

  @Test
  void refusesWhatWouldMakeTheZoneBogus() throws Exception {
    TestZone zone = OPERATOR.createZone(name, "owner-of-" + name, "active");
    String unsigned = RECORDS.formatted(7);
    String signed = signZone(unsigned, "");
    assertThatThrownBy(() -> importText(zone, signed, false)).hasMessageContaining("?apex=import");
    assertThatThrownBy(() -> importText(zone, signed + "x 60 ALIAS www\n", true))
        .hasMessageContaining("ALIAS");
    api.updateSettings(zone.id(), Map.of("min_ttl", 5)).join();
    assertThatThrownBy(() -> importText(zone, signed, true)).hasMessageContaining("min_ttl");
    long unsignedVersion = api.updateSettings(zone.id(), Map.of("min_ttl", 0)).join();
    long signedVersion = importText(zone, signed, true).get("version").asLong();

    for (String setting : List.of("'min_ttl':5", "'flatten_cnames':true", "'dnssec':true")) {
      patchSettings(zone, setting).expectProblem(422, "signed elsewhere");
    }
    for (String setting : List.of("'soa_serial':8", "'ns_ttl':5", "'soa_minimum':5")) {
      patchSettings(zone, setting).expectProblem(409, "signed elsewhere");
    }
    patchSettings(zone, "'presigned':false").expectStatus(422);
    OPERATOR.patchRRsets(zone, formatRRset("x.~", "ALIAS", "www.~")).expectProblem(409, "signed");
    assertThatThrownBy(() -> api.revertZone(zone.id(), unsignedVersion, true))
        .hasMessageContaining("signed elsewhere");
    for (String text : List.of(signZone(RECORDS.formatted(8), ""), RECORDS.formatted(8))) {
      api.importZoneFile(
          zone.id(),
          new ByteArrayInputStream(text.getBytes(UTF_8)),
          Map.of("apex", "import", "dry_run", "true"));
    }
    assertThat(OPERATOR.getVersion(zone)).isEqualTo(signedVersion);
    OPERATOR.waitUntilInSync(zone, patchSettings(zone, "'description':'x'").expectStatus(200));
    compareWithBind(signed, 1);

    long importVersion = importText(zone, unsigned, false).get("version").asLong();
    patchSettings(zone, "'ns_ttl':5,'soa_minimum':5").expectStatus(200);
    assertThatThrownBy(() -> api.revertZone(zone.id(), signedVersion, true))
        .hasMessageContaining("signed");
    OPERATOR.waitUntilInSync(
        zone,
        OPERATOR
            .send("POST", zone.getPath() + "/rollback", "{'version':%d}".formatted(importVersion))
            .expectStatus(200));
    compareWithBind(signed, 1);
  }

  @Test
  void showsItsDsAndTheExpirationOfItsSignatures() throws Exception {
    TestZone zone = OPERATOR.createZone(name, "owner-of-" + name, "active");
    Instant expiration = Instant.now().plus(Duration.ofDays(2)).truncatedTo(ChronoUnit.SECONDS);
    String flags = "-e " + expiration.toString().replaceAll("[^0-9]", "");
    JsonNode reply = importText(zone, signZone(RECORDS.formatted(7), flags), true);
    assertThat(reply.at("/warnings/0/message").asText()).contains("expires at " + expiration);
    JsonNode body = OPERATOR.get(zone.getPath() + "/dnssec").expectStatus(200);
    assertThat(body.get("state").asText()).isEqualTo("presigned");
    assertThat(body.get("due_at").asText()).isEqualTo(expiration.toString());
    assertThat(body.get("ds")).hasSize(1);
    assertThat(Files.readString(directory.resolve("dsset-" + name + ".")))
        .containsIgnoringWhitespaces(body.at("/ds/0").asText().toUpperCase(Locale.ROOT));
  }

  /** A revert of over 10,000 RRsets copies the zone instead of editing it. */
  @Test
  void refusesALargeRevertFromOrToASignedVersion() throws Exception {
    TestZone zone = OPERATOR.createZone(name, "owner-of-" + name, "active");
    String unsigned = RECORDS.formatted(7) + formatDelegations(0, 5500);
    long unsignedVersion = importText(zone, unsigned, true).get("version").asLong();
    String signed = signZone(RECORDS.formatted(8), "");
    long signedVersion = importText(zone, signed, true).get("version").asLong();
    assertThatThrownBy(() -> api.revertZone(zone.id(), unsignedVersion, true))
        .hasMessageContaining("is signed elsewhere");
    assertThat(OPERATOR.getVersion(zone)).isEqualTo(signedVersion);

    long lastVersion = importText(zone, unsigned, true).get("version").asLong();
    assertThatThrownBy(() -> api.revertZone(zone.id(), signedVersion, true))
        .hasMessageContaining("was signed elsewhere at that version");
    assertThat(OPERATOR.getVersion(zone)).isEqualTo(lastVersion);
  }

  @Test
  void refusesASignedImportThatAnEditOvertakes() throws Exception {
    TestZone zone = OPERATOR.createZone(name, "owner-of-" + name, "active");
    // The padding fills the client's buffers, so that the job begins.
    String padding = "; padding\n".repeat(100_000);
    byte[] signed = (signZone(RECORDS.formatted(7), "") + padding).getBytes(UTF_8);
    InputStream editAtEnd =
        new InputStream() {
          @Override
          public int read() {
            return read(new byte[1], 0, 1);
          }

          @Override
          public int read(byte[] buffer, int offset, int length) {
            await()
                .atMost(TestCluster.TIMEOUT)
                .until(
                    () ->
                        OPERATOR
                            .get(zone.getPath() + "/imports")
                            .body()
                            .toString()
                            .contains("staging"));
            OPERATOR.patchRRsets(zone, formatRRset("x.~", "A", "192.0.2.8")).expectStatus(200);
            return -1;
          }
        };
    InputStream upload = new SequenceInputStream(new ByteArrayInputStream(signed), editAtEnd);
    assertThatThrownBy(() -> api.importZoneFile(zone.id(), upload, true))
        .hasMessageContaining("was edited during the import");
    assertThat(OPERATOR.listRRsets(zone)).containsExactly("x.~ 300 A 192.0.2.8");
  }

  @Test
  void followsAPrimaryThatSignsItsUpdates() throws Exception {
    int notifyPort =
        DnsProbe.parseAddress(CLUSTER.readFile().findNodes(Role.API).getFirst().dnsUpdateAddress())
            .getPort();
    String signed = signZone(RECORDS.formatted(7), "-3 -");
    try (PrimaryServer primary =
        new PrimaryServer(Software.BIND, directory, name, signed, notifyPort)) {
      waitUntilServing(primary);
      SecondaryZone secondary =
          SecondaryZone.create(CLUSTER, name, primary.formatPrimary(PrimaryServer.SECRET));
      try {
        secondary.waitForSerial(7);
        UpdateTarget source = primary.createClient();
        source
            .runNsupdate("zone ~;add zz.~ 60 A 192.0.2.9;delete tlsa.~", source.formatKey())
            .requireOutput();
        secondary.waitForSerial(8);
        assertThat(secondary.readHistory().getLast().get("kind").asText())
            .isEqualTo("edit_records");
        compareAnswers(primary, 1);
        try (Validators validators = startValidators()) {
          validators.assertSecure("zz." + name + ".", Type.A);
          validators.assertSecure("tlsa." + name + ".", Type.A, Rcode.NXDOMAIN);
        }
      } finally {
        api.deleteZone(secondary.zone().id()).join();
      }
    }
  }

  private void validateEveryKind(boolean hasOptOut) throws Exception {
    try (Validators validators = startValidators()) {
      for (int type : List.of(Type.SOA, Type.NS, Type.A)) {
        validators.assertSecure(name + ".", type);
      }
      List<String> queries =
          new ArrayList<>(
              List.of("WwW MX", "www TXT", "tlsa ANY", "empty A", "x.old A", "secure DS"));
      // An opt-out record proves only that no signed name exists.
      if (!hasOptOut) {
        queries.addAll(List.of("x.y.wild TXT", "x.wild A", "x.alias A", "x.star A", "sub DS"));
        validators.assertSecure("sub0." + name + ".", Type.A, Rcode.NXDOMAIN);
        validators.assertSecure("x.y.empty." + name + ".", Type.A, Rcode.NXDOMAIN);
      } else {
        validators.assertInsecure("x.wild." + name + ".", Type.TXT);
      }
      for (String query : queries) {
        String[] fields = query.split(" ", -1);
        validators.assertSecure(fields[0] + "." + name + ".", Type.value(fields[1]));
      }
    }
  }

  private Validators startValidators() throws IOException {
    String ds = Files.readString(directory.resolve("dsset-" + name + ".")).strip();
    return new Validators(
        ports,
        directory,
        edgeAddress.getPort(),
        name + ".",
        ds.replaceFirst(".*DS ", ""),
        List.of());
  }

  private void compareWithBind(String zoneFile, int delegationCount) throws IOException {
    Path serverDirectory = Files.createTempDirectory(directory, "bind");
    try (PrimaryServer bind =
        new PrimaryServer(
            Software.BIND, serverDirectory, name, zoneFile, ports.getBasePort() + 1)) {
      waitUntilServing(bind);
      compareAnswers(bind, delegationCount);
    }
  }

  private void waitUntilServing(PrimaryServer bind) {
    await()
        .atMost(TestCluster.TIMEOUT)
        .ignoreExceptions()
        .until(() -> sendQuery(bind.getPort(), name, Type.SOA).getRcode() == Rcode.NOERROR);
  }

  private void compareAnswers(PrimaryServer bind, int delegationCount) throws IOException {
    Random random = new Random(1);
    List<String> labels = new ArrayList<>(LABELS);
    for (Record record : sendQuery(bind.getPort(), name, Type.A).getSection(Section.AUTHORITY)) {
      if (record.getType() == Type.NSEC3) {
        labels.add(record.getName().getLabelString(0));
      }
    }
    for (int count = 0; count < QUERY_COUNT; count++) {
      String queryName = name;
      if (count % 3 == 0) {
        queryName = "d" + random.nextInt(delegationCount) + (count % 2 == 0 ? "." : "x.") + name;
      }
      for (int depth = count < TYPES.size() ? 0 : random.nextInt(4); depth > 0; depth--) {
        queryName = labels.get(random.nextInt(labels.size())) + "." + queryName;
      }
      // BIND denies a query for SOA with TTL 0, so only the apex gets one.
      int type = count == 1 ? Type.SOA : TYPES.get(random.nextInt(TYPES.size()));
      assertThat(describeReply(sendQuery(edgeAddress.getPort(), queryName, type)))
          .as("%s %s", queryName, Type.string(type))
          .containsExactlyInAnyOrderElementsOf(
              describeReply(sendQuery(bind.getPort(), queryName, type)));
    }
  }

  /** Omits the additional section and the apex NS records, which are optional. */
  private List<String> describeReply(Message reply) {
    List<String> lines = new ArrayList<>();
    lines.add(Rcode.string(reply.getRcode()) + " aa=" + reply.getHeader().getFlag(Flags.AA));
    for (int section : List.of(Section.ANSWER, Section.AUTHORITY)) {
      for (Record record : reply.getSection(section)) {
        String owner = record.getName().canonicalize().toString(true);
        if (record.getRRsetType() != Type.NS || !owner.equals(name)) {
          lines.add(
              "%d %s %d %s %s"
                  .formatted(
                      section,
                      owner,
                      record.getTTL(),
                      Type.string(record.getType()),
                      HexFormat.of().formatHex(record.rdataToWireCanonical())));
        }
      }
    }
    return lines;
  }

  private static Message sendQuery(int port, String queryName, int type) throws IOException {
    return DnsQueries.sendDnssecQuery(
        new InetSocketAddress(InetAddress.getLoopbackAddress(), port),
        DnsProbe.createQuery(queryName, type));
  }

  /** Every fiftieth delegation is signed. */
  private static String formatDelegations(int from, int to) {
    return IntStream.range(from, to)
        .mapToObj(
            index ->
                "d%1$d NS ns.d%1$d\nns.d%1$d A 192.0.2.4\n".formatted(index)
                    + (index % 50 == 0
                        ? "d%d DS 1 13 2 %s\n".formatted(index, "ab".repeat(32))
                        : ""))
        .collect(joining());
  }

  private String signZone(String text, String flags) throws Exception {
    Path input = Files.writeString(directory.resolve("input.zone"), text);
    Path output = directory.resolve("signed.zone");
    runTool(
        "dnssec-signzone -S -P -n2 -Ofull -K %1$s -d %1$s -o %2$s -f %3$s %4$s %5$s"
            .formatted(directory, name, output, flags, input));
    return Files.readString(output);
  }

  private static void runTool(String command) throws Exception {
    CommandResult.runProgram(List.of(command.split(" +", -1)), "").requireOutput();
  }

  private static RawClient.Reply patchSettings(TestZone zone, String members) {
    return OPERATOR.send("PATCH", zone.getPath(), "{'settings':{" + members + "}}");
  }

  private JsonNode importText(TestZone zone, String text, boolean importsApex) throws IOException {
    JsonNode reply =
        api.importZoneFile(
            zone.id(),
            new ByteArrayInputStream(text.getBytes(UTF_8)),
            importsApex
                ? Map.of("apex", "import", "allow_mass_deletion", "true")
                : Map.of("allow_mass_deletion", "true"));
    OPERATOR.waitUntilInSync(zone, reply);
    return reply;
  }
}
