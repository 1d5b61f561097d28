package io.sablewire.systemtests.zonefile;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.cli.client.ApiClient;
import io.sablewire.cli.client.ApiResponse;
import io.sablewire.cli.client.DnsProbe;
import io.sablewire.cli.client.RRsetEdit;
import io.sablewire.launcher.node.Role;
import io.sablewire.systemtests.harness.DnsQueries;
import io.sablewire.systemtests.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.xbill.DNS.Message;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Record;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

/** After random edits, an edge node answers as Knot DNS does for the exported zone. */
class KnotComparisonTest {
  private static final int ZONE_COUNT = Integer.getInteger("knot.zones", 16);
  private static final int EDIT_COUNT = 40;
  private static final List<String> TYPES =
      List.of("A", "A", "AAAA", "TXT", "MX", "CNAME", "CNAME", "NS", "DNAME");
  private static final List<Integer> QUERY_TYPES =
      List.of(Type.A, Type.TXT, Type.MX, Type.CNAME, Type.NS, Type.DS);

  private final Random random = new Random(Long.getLong("knot.seed", 1));

  @Test
  void answersEqualKnotsAfterRandomEdits(@TempDir Path directory) throws Exception {
    TestCluster cluster = TestCluster.getSharedSmall();
    Map<String, String> exports = new LinkedHashMap<>();
    try (ApiClient api = cluster.createApiClient()) {
      ZoneFiles files = new ZoneFiles(api);
      Map<String, String> zoneIds = new LinkedHashMap<>();
      Stream.generate(TestCluster::createDomainName)
          .limit(ZONE_COUNT)
          .forEach(name -> zoneIds.put(name, files.createZone(name)));
      for (int i = 0; i < EDIT_COUNT; i++) {
        List<CompletableFuture<ApiResponse>> edits = new ArrayList<>();
        zoneIds.forEach(
            (name, id) ->
                edits.add(api.send(ApiClient.createEditRequest(id, List.of(createEdit(name))))));
        // An edit that puts a CNAME beside other data is refused.
        assertThat(edits).allSatisfy(edit -> assertThat(edit.join().status()).isIn(200, 422));
      }
      for (Map.Entry<String, String> zone : zoneIds.entrySet()) {
        long version = api.getZone(zone.getValue()).join().get("version").asLong();
        api.waitUntilInSync(zone.getValue(), version, TestCluster.TIMEOUT);
        String text = files.exportText(zone.getValue());
        exports.put(zone.getKey(), text);
        Files.writeString(directory.resolve(zone.getKey() + ".zone"), text);
      }
    }
    try (KnotServer knot = new KnotServer(directory, exports.keySet())) {
      assertThat(knot.readLog()).doesNotContain("error");
      DnsProbe reference = new DnsProbe(knot.getAddress());
      DnsProbe edge = new DnsProbe(cluster.readFile().findNodes(Role.EDGE).getFirst().dnsAddress());
      Map<String, Integer> outcomeCounts = new TreeMap<>();
      exports.forEach(
          (zoneName, text) -> {
            for (int i = 0; i < 200; i++) {
              String name = createName(zoneName, random.nextInt(4), "abc*");
              int type = QUERY_TYPES.get(random.nextInt(QUERY_TYPES.size()));
              Message expected = DnsQueries.sendQuery(reference, name, type);
              assertThat(describeResponse(DnsQueries.sendQuery(edge, name, type)))
                  .as("%s %s in%n%s", name, Type.string(type), text)
                  .isEqualTo(describeResponse(expected));
              List<Record> records =
                  expected.getSection(
                      expected.getSection(Section.ANSWER).isEmpty()
                          ? Section.AUTHORITY
                          : Section.ANSWER);
              outcomeCounts.merge(
                  Rcode.string(expected.getRcode())
                      + " "
                      + Type.string(records.getFirst().getType()),
                  1,
                  Integer::sum);
            }
          });
      assertThat(outcomeCounts)
          .containsKeys(
              "NOERROR A",
              "NOERROR CNAME",
              "NOERROR DNAME",
              "NOERROR NS",
              "NOERROR SOA",
              "NXDOMAIN SOA",
              "NXDOMAIN CNAME");
    }
  }

  /** Knot refuses a zone with names below a DNAME, so only the label "c" gets one. */
  private RRsetEdit createEdit(String zoneName) {
    String type = TYPES.get(random.nextInt(TYPES.size()));
    String name =
        switch (type) {
          case "DNAME" -> "c." + createName(zoneName, random.nextInt(2), "ab");
          case "NS" -> "b." + createName(zoneName, 1 + random.nextInt(2), "ab");
          default -> createName(zoneName, random.nextInt(4), "ab*");
        };
    if (random.nextInt(3) == 0) {
      return RRsetEdit.remove(name, type);
    }
    String target =
        createName(
            random.nextInt(6) == 0 ? "elsewhere.invalid" : zoneName, 1 + random.nextInt(3), "abx");
    String data =
        switch (type) {
          case "A" -> "192.0.2." + random.nextInt(256);
          case "AAAA" -> "2001:db8::" + random.nextInt(99);
          case "TXT" -> "\"text " + random.nextInt(99) + "\"";
          case "MX" -> "10 " + target;
          default -> target;
        };
    return RRsetEdit.replace(name, type, 1 + random.nextInt(900), data);
  }

  private String createName(String zoneName, int depth, String labels) {
    String name = zoneName;
    for (int i = 0; i < depth; i++) {
      name = labels.charAt(random.nextInt(labels.length())) + "." + name;
    }
    return name;
  }

  private static List<String> describeResponse(Message response) {
    List<String> lines = new ArrayList<>();
    lines.add(Rcode.string(response.getRcode()) + " " + response.getHeader().printFlags());
    // Knot repeats the last record of a CNAME loop through a wildcard.
    for (int section : List.of(Section.ANSWER, Section.AUTHORITY)) {
      response.getSection(section).stream()
          .map(record -> Section.string(section) + " " + record)
          .distinct()
          .sorted()
          .forEach(lines::add);
    }
    return lines;
  }
}
