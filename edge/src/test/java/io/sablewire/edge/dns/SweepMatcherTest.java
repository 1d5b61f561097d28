package io.sablewire.edge.dns;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import io.sablewire.core.KnownBug;
import io.sablewire.core.build.BuildLimits;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.core.simulation.ScriptedDomain;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

/** The answers after each batch of a sweep. A zone is a list of "name:type:data". */
final class SweepMatcherTest {
  private static final List<String> NAMES =
      List.of(
          "*",
          "*.b",
          "a.*.c",
          "a",
          "a.a",
          "b",
          "!.b",
          "x.b",
          "y.x.b",
          "z.b",
          "c",
          "x.c",
          "f.e",
          "g.e",
          "a.b.c.d.g.e",
          "b.b.c.d.g.e",
          "z");

  private static final List<String> QUERY_NAMES =
      NAMES.stream()
          .flatMap(name -> Stream.of(name, "q." + name, name.replaceFirst("^[^.]*\\.", "")))
          .distinct()
          .toList();

  private ScriptedDomain domain;
  private long zoneId;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          *:TXT:old                 | www:TXT:new               | www    | old,new
          *:TXT:old                 | *:TXT:other www:TXT:new   | www    | old,new
          *:TXT:old                 | a.eu:TXT:new z.eu:TXT:new | z.eu   | old,new
          *:TXT:old app:TXT:host    | a:TXT:new                 | app    | host,NXDOMAIN
          *:TXT:old                 | *:TXT:old                 | www    | old
          a:TXT:old                 | *:TXT:other www:TXT:new   | www    | NXDOMAIN,new
          b:NS:old                  | a.b:TXT:new z.b:TXT:new   | z.b    | old,new
          .:DNAME:old               | www:TXT:new               | www    | old www,new
          a.eu:TXT:old              | z.eu:TXT:new              | eu     | NOERROR
          z:TXT:old                 | a:CNAME:www www:TXT:new   | a      | NXDOMAIN,SERVFAIL,www new
          a:TXT:old z:CNAME:a       | z:TXT:new                 | z      | a old,SERVFAIL,new
          *:TXT:any a:TXT:old z:CNAME:a | *:TXT:any b:TXT:new z:CNAME:b | z | a old,SERVFAIL,b new
          a:TXT:old                 | b:NS:ns.b ns.b:A:ns       | b      | NXDOMAIN,SERVFAIL,ns
          """)
  void answersFromTheOldZoneAndThenFromTheNewOne(
      String oldZone, String newZone, String name, String expected) {
    createZone(oldZone);
    List<String> answers = new ArrayList<>(List.of(queryName(name)));
    importZone(newZone);
    completeSweep(() -> answers.add(queryName(name)));
    assertThat(String.join(",", removeRepeats(answers))).isEqualTo(expected);
  }

  @Test
  void answersEveryNameOfRandomZonesFromOneVersion() {
    Random random = new Random(0);
    int answerCount = 0;
    int failureCount = 0;
    for (int i = 0; i < 200; i++) {
      String oldZone = generateZone(random, "old");
      String newZone = generateZone(random, "new");
      createZone(oldZone);
      Map<String, List<String>> answers = new HashMap<>();
      Runnable recordAnswers =
          () ->
              QUERY_NAMES.forEach(
                  name ->
                      answers.computeIfAbsent(name, _ -> new ArrayList<>()).add(queryName(name)));
      recordAnswers.run();
      importZone(newZone);
      completeSweep(recordAnswers);
      for (var entry : answers.entrySet()) {
        List<String> known =
            entry.getValue().stream().filter(answer -> !answer.equals("SERVFAIL")).toList();
        answerCount += entry.getValue().size();
        failureCount += entry.getValue().size() - known.size();
        assertThat(removeRepeats(known))
            .as("name=%s old=%s new=%s", entry.getKey(), oldZone, newZone)
            .hasSizeLessThanOrEqualTo(2);
      }
    }
    assertThat(failureCount).isLessThan(answerCount / 100);
  }

  @Test
  void answersFromOneOfTheZonesOfOverlappingImports() {
    Random random = new Random(0);
    for (int i = 0; i < 200; i++) {
      // A shared wildcard makes the answers depend on which ancestors exist.
      List<String> zones =
          Stream.of("first", "second", "third")
              .map(
                  version ->
                      generateZone(random, version).replaceFirst(" \\*:\\S+", "") + " *:TXT:shared")
              .map(zone -> zone.replaceAll(":(NS|DNAME):", ":TXT:"))
              .toList();
      SetMultimap<String, String> expected = HashMultimap.create();
      for (String zone : zones.reversed()) {
        createZone(zone);
        QUERY_NAMES.forEach(name -> expected.putAll(name, List.of(queryName(name), "SERVFAIL")));
      }
      importZone(zones.get(1));
      advanceSweep(random.nextInt(10));
      importZone(zones.get(2));
      completeSweep(
          () ->
              QUERY_NAMES.forEach(
                  name ->
                      assertThat(queryName(name))
                          .as("name=%s zones=%s", name, zones)
                          .isIn(expected.get(name))));
    }
  }

  @Test
  void doesNotMatchADeletedNameWithTheOldWildcard() {
    createZone("*:TXT:old www:TXT:old");
    importZone("www:TXT:new");
    advanceSweep(3);
    assertThat(queryName("x")).isEqualTo("old");
    Change deletion = deleteName("www");
    assertThat(domain.isVisible(deletion)).isTrue();
    completeSweep(() -> assertThat(queryName("www")).isEqualTo("NXDOMAIN"));
  }

  @Test
  void servesAnEditOfTheWildcardOnBothSidesOfTheCursor() {
    createZone("*:TXT:old");
    importZone("*:TXT:new");
    advanceSweep(3);
    assertThat(domain.isVisible(editName(parseName("*:TXT:edit")))).isTrue();
    completeSweep(() -> assertThat(List.of(queryName("a"), queryName("x"))).containsOnly("edit"));
  }

  @Test
  void reportsAnEditAsDelayedWhileAnOldDelegationAnswersForIt() {
    createZone("b:NS:old");
    importZone("a.b:TXT:new b.b:TXT:new");
    Change edit = editName(parseName("z.b:TXT:edit"));
    completeSweep(
        () -> assertThat(domain.isVisible(edit)).isEqualTo(queryName("z.b").equals("edit")));
  }

  @ParameterizedTest
  @CsvSource({"*:TXT:old, host old", "a:TXT:new, host SERVFAIL NXDOMAIN"})
  void failsOnlyIfAnOverlappingImportChangesASharedWildcard(String thirdZone, String expected) {
    createZone("*:TXT:old www:TXT:host");
    importZone("*:TXT:old www:TXT:host");
    advanceSweep(3);
    importZone(thirdZone);
    List<String> answers = new ArrayList<>();
    completeSweep(() -> answers.add(queryName("www")));
    assertThat(String.join(" ", removeRepeats(answers))).isEqualTo(expected);
  }

  @Test
  void deniesNoNameThatASplitBuildHasYetToWrite() {
    createZone("*:TXT:old");
    domain.editNames(zoneId, 30, 4);
    domain.editRecords(
        zoneId, Maps.uniqueIndex(List.of(parseName("www:TXT:new")), NameRecords::name));
    domain.applyBatch();
    assertThat(domain.isVisible(deleteName("*"))).isFalse();
    List<String> answers = new ArrayList<>(List.of(queryName("www")));
    while (domain.getState().hasOpenWork()) {
      domain.applyBatch();
      answers.add(queryName("www"));
    }
    assertThat(removeRepeats(answers)).containsExactly("SERVFAIL", "new");
  }

  @ParameterizedTest
  @CsvSource({"a:TXT:new, SERVFAIL NXDOMAIN", "*.b:TXT:new, SERVFAIL new", "*.b:TXT:old, old"})
  void doesNotMatchADeletedNameWithAStaleWildcardAfterTheCursor(String added, String expected) {
    createZone("*.b:TXT:old www.b:TXT:host");
    importZone("www.b:TXT:host " + added);
    deleteName("www.b");
    List<String> answers = new ArrayList<>();
    completeSweep(() -> answers.add(queryName("www.b")));
    assertThat(String.join(" ", removeRepeats(answers))).isEqualTo(expected);
  }

  @Test
  void keepsAChangedWildcardAfterMoreDeletionsThanTheBoundaryHolds() {
    domain = new ScriptedDomain(new BuildLimits(10, 10_000, 2, 1 << 20, 1 << 20, 8));
    zoneId = domain.createZone(ZoneStatus.ACTIVE);
    importZone("*:TXT:old");
    completeSweep(() -> {});
    importZone("*:TXT:new");
    advanceSweep(3);
    Change deletion =
        domain.editRecords(
            zoneId,
            IntStream.range(0, 2000)
                .mapToObj(index -> new NameRecords(DnsName.parse("x" + index).key(), List.of()))
                .collect(Collectors.toMap(NameRecords::name, records -> records)));
    domain.applyBatch();
    assertThat(queryName("www")).isEqualTo("old");
    assertThat(domain.isVisible(deletion)).isFalse();
  }

  @Test
  void changesNoAnswerDuringARequestedRebuild() {
    createZone("a:CNAME:absent b:NS:ns.b");
    domain.requestRebuild(zoneId);
    domain.applyBatch();
    completeSweep(
        () ->
            assertThat(List.of(queryName("a"), queryName("b"))).containsExactly("NXDOMAIN", "ns"));
  }

  @Test
  void keepsAnUnchangedWildcardDuringASplitBuild() {
    createZone("*:TXT:old");
    domain.editNames(zoneId, 30, 4);
    assertThat(domain.applyBatch().splitBuild()).isNotNull();
    assertThat(queryName("www")).isEqualTo("old");
  }

  @Test
  @KnownBug("core-3")
  void doesNotMatchANameOfASplitBuildWithALaterWildcard() {
    createZone("a:TXT:old");
    domain.editNames(zoneId, 30, 4);
    editName(parseName("www:TXT:host"));
    editName(parseName("*:TXT:any"));
    assertThat(queryName("www")).isNotEqualTo("any");
  }

  @Test
  @KnownBug("core-3")
  void servesNoOccludedRecordDuringOverlappingImports() {
    createZone("*:TXT:any b:NS:cut z.b:TXT:occluded");
    importZone("*:TXT:any a.b:TXT:new z.b:TXT:new");
    advanceSweep(2);
    importZone("a.b:TXT:new z.b:TXT:new");
    assertThat(queryName("z.b")).isNotEqualTo("occluded");
  }

  @Test
  @KnownBug("core-3")
  void resolvesAnUnchangedAliasOfAWildcardDuringAnImport() {
    createZone("*:TXT:any a:CNAME:x");
    importZone("*:TXT:any a:CNAME:x");
    completeSweep(() -> assertThat(queryName("a")).isEqualTo("x any"));
  }

  @Test
  void doesNotMatchARenamedAliasTargetWithAWildcardAfterARebuildInTheSecondPass() {
    String oldZone = "*:TXT:any a:TXT:old b:TXT:old c:CNAME:y y:TXT:old";
    createZone(oldZone);
    importZone(oldZone);
    while (domain
            .getState()
            .findSweep(zoneId)
            .orElseThrow()
            .cursor()
            .compareTo(DnsName.parse("d").key().bytes())
        < 0) {
      advanceSweep(1);
    }
    importZone("*:TXT:any a:TXT:old b:TXT:old c:CNAME:x x:TXT:new");
    while (domain.getState().findSweep(zoneId).orElseThrow().nextPass() != null) {
      advanceSweep(1);
    }
    domain.requestRebuild(zoneId);
    domain.applyBatch();
    completeSweep(() -> assertThat(queryName("c")).isIn("y old", "SERVFAIL", "x new"));
  }

  @Test
  void keepsTheOldAnswersOfADeletedZoneThatIsStillServed() {
    createZone("*:TXT:old");
    importZone("www:TXT:new");
    advanceSweep(3);
    long successor = domain.createZone(ZoneStatus.PENDING);
    domain.importRecords(successor);
    domain.setStatus(successor, ZoneStatus.ACTIVE);
    domain.deleteZone(zoneId);
    domain.applyBatch();
    assertThat(queryName("www")).isEqualTo("old");
  }

  private Change deleteName(String name) {
    return editName(new NameRecords(DnsName.parse(name).key(), List.of()));
  }

  private static String generateZone(Random random, String version) {
    List<String> records = new ArrayList<>(List.of("m:TXT:" + version));
    for (String name : NAMES) {
      if (random.nextInt(3) == 0) {
        String type =
            List.of("TXT", "TXT", "TXT", "TXT", "TXT", "NS", "DNAME").get(random.nextInt(7));
        records.add("%s:%s:%s%d".formatted(name, type, version, NAMES.indexOf(name)));
      }
    }
    return String.join(" ", records);
  }

  private void createZone(String text) {
    domain = new ScriptedDomain(new BuildLimits(10, 10, 2, 1 << 20, 1 << 20, 8));
    zoneId = domain.createZone(ZoneStatus.ACTIVE);
    importZone(text);
    while (domain.getState().hasOpenWork()) {
      domain.advanceSweep(zoneId);
    }
  }

  private void importZone(String text) {
    domain.importRecords(
        zoneId,
        Splitter.on(' ')
            .splitToStream(text)
            .map(SweepMatcherTest::parseName)
            .toArray(NameRecords[]::new));
    domain.applyBatch();
  }

  private Change editName(NameRecords records) {
    Change edit = domain.editRecords(zoneId, Maps.uniqueIndex(List.of(records), NameRecords::name));
    domain.applyBatch();
    return edit;
  }

  private void advanceSweep(int batchCount) {
    for (int i = 0; i < batchCount; i++) {
      domain.advanceSweep(zoneId, 1);
    }
  }

  /** Runs {@code observer} now and after each name. */
  private void completeSweep(Runnable observer) {
    for (observer.run(); domain.getState().hasOpenWork(); observer.run()) {
      advanceSweep(1);
    }
  }

  private static NameRecords parseName(String text) {
    List<String> fields = Splitter.on(':').splitToList(text);
    int type = Type.value(fields.get(1));
    DnsName target =
        DnsName.parse(
            fields.get(2) + (type == Type.CNAME || type == Type.NS ? ".d0.test" : ".test"));
    RRset rrset = new RRset(type, 60, List.of(Bytes.wrap(target.toName().toWire())));
    return new NameRecords(DnsName.parse(fields.get(0)).key(), List.of(rrset));
  }

  /** Returns the first label of each RRset's data, or the response code if there is none. */
  private String queryName(String name) {
    MemoryDnsStore store = new MemoryDnsStore();
    store.keys.putAll(domain.getStoredKeys());
    store.state = domain.getState();
    Query query = Query.decode(AnswerCase.createQuery(name + ".d0.test.", Type.TXT).toWire());
    Response response = QueryResolver.resolveQuestion(store, query.question());
    List<String> labels =
        response.entries.stream()
            .filter(
                entry -> entry.section() != Section.ADDITIONAL && entry.rrset().type() != Type.SOA)
            .map(entry -> WireName.fromWire(entry.rrset().rdata().getFirst().array()))
            .map(target -> target.name().toName().getLabelString(0))
            .toList();
    return labels.isEmpty() || response.rcode != Rcode.NOERROR
        ? Rcode.string(response.rcode)
        : String.join(" ", labels);
  }

  private static List<String> removeRepeats(List<String> answers) {
    List<String> distinct = new ArrayList<>();
    for (String answer : answers) {
      if (distinct.isEmpty() || !distinct.getLast().equals(answer)) {
        distinct.add(answer);
      }
    }
    return distinct;
  }
}
