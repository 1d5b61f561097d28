package io.sablewire.edge.dns;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.core.KnownBug;
import io.sablewire.core.keys.UndoKeys;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.core.store.UndoLog;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/** The answers after each batch of a sweep or a split build. */
final class SweepMatcherTest {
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
          z:TXT:old                 | a:CNAME:www www:TXT:new   | a      | NXDOMAIN,www new
          a:TXT:old z:CNAME:a       | z:TXT:new                 | z      | a old,new
          *:TXT:any a:TXT:old z:CNAME:a | *:TXT:any b:TXT:new z:CNAME:b | z | a old,b new
          a:TXT:old                 | b:NS:ns.b ns.b:A:ns       | b      | NXDOMAIN,ns
          *:TXT:any a:CNAME:x       | *:TXT:any a:CNAME:x       | a      | x any
          z:CNAME:a                 | z:CNAME:a                 | z      | a NXDOMAIN
          a:CNAME:x x:TXT:x z:TXT:old | a:CNAME:z z:TXT:new     | a      | x x,z new
          """)
  void answersFromTheOldZoneAndThenFromTheNewOne(
      String oldZone, String newZone, String name, String expected) {
    DelayedZone zone = new DelayedZone(oldZone);
    List<String> answers = new ArrayList<>(List.of(zone.queryName(name)));
    zone.importZone(newZone);
    zone.completeBuild(() -> answers.add(zone.queryName(name)));
    assertThat(joinChanges(answers)).isEqualTo(expected);
  }

  @Test
  void servesTheNewRecordsOfATargetThroughItsAliasToo() {
    DelayedZone zone = new DelayedZone("a:TXT:old z:CNAME:a");
    zone.importZone("a:TXT:new z:CNAME:a");
    zone.completeBuild(() -> assertThat(zone.queryName("z")).isEqualTo("a " + zone.queryName("a")));
  }

  @Test
  void switchesAnAliasAtOneTimeForAllTypes() {
    DelayedZone zone = new DelayedZone("a:CNAME:x x:TXT:old");
    zone.importZone("a:CNAME:z z:TXT:new");
    zone.completeBuild(
        () ->
            assertThat(zone.queryName("a"))
                .startsWith(DelayedZone.queryName(zone.copyStore(), "a", Type.CNAME)));
  }

  @Test
  void doesNotMatchADeletedNameWithTheOldWildcard() {
    DelayedZone zone = new DelayedZone("*:TXT:old www:TXT:old");
    zone.importZone("www:TXT:new");
    zone.applyBatches(3);
    assertThat(zone.queryName("x")).isEqualTo("old");
    assertThat(zone.domain.isVisible(zone.editNames("www"))).isTrue();
    assertThat(collectAnswers(zone, "www")).isEqualTo("NXDOMAIN");
  }

  @Test
  void servesAnEditOfTheWildcardToTheSweptNamesOnly() {
    DelayedZone zone = new DelayedZone("*:TXT:old");
    zone.importZone("*:TXT:new www:TXT:host");
    zone.applyBatches(3);
    assertThat(zone.domain.isVisible(zone.editNames("*:TXT:edit"))).isFalse();
    assertThat(Stream.of("*", "a", "www", "x").map(zone::queryName))
        .containsExactly("edit", "edit", "old", "old");
    assertThat(collectAnswers(zone, "x")).isEqualTo("old,edit");
  }

  @ParameterizedTest
  @CsvSource({"*, *", "*, *:A:edit", "*.b, *.b:A:edit", "b, b:A:edit"})
  void keepsTheWildcardOrCutOfAnUnwrittenNameDespiteAnEdit(String owner, String edit) {
    for (int batchCount : List.of(0, 3)) {
      DelayedZone zone = new DelayedZone(owner + (owner.equals("b") ? ":NS:old" : ":TXT:old"));
      zone.importZone("a.b:TXT:a b.b:TXT:b c.b:TXT:c www.b:TXT:new");
      zone.applyBatches(batchCount);
      assertThat(zone.domain.isVisible(zone.editNames(edit))).isFalse();
      assertThat(collectAnswers(zone, "www.b")).isEqualTo("old,new");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"www:TXT:new", "*:TXT:other www:TXT:new"})
  void doesNotTakeAnImportedWildcardForAnEarlierEdit(String newZone) {
    DelayedZone zone = new DelayedZone("*:TXT:old");
    zone.commitEdit("*:TXT:edit");
    zone.importZone(newZone);
    assertThat(collectAnswers(zone, "www")).isEqualTo("old,new");
  }

  @ParameterizedTest
  @CsvSource({"b:NS:old, a.b:TXT:new b.b:TXT:new, edit", "a:TXT:old, b:NS:new, new"})
  void servesAnEditBelowACutThatTheImportChanges(String oldZone, String newZone, String expected) {
    DelayedZone zone = new DelayedZone(oldZone);
    zone.importZone(newZone);
    assertThat(zone.domain.isVisible(zone.editNames("z.b:TXT:edit"))).isTrue();
    assertThat(collectAnswers(zone, "z.b")).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      *:TXT:any  | *:TXT:any x:TXT:new    | a:CNAME:x    | a    | x new
      *:TXT:any  | *:TXT:any              | a:CNAME:x    | a    | x any
      x:TXT:old  | b:TXT:new              | a:CNAME:x    | a    | x NXDOMAIN
      x:TXT:old  | ns.b:A:new             | b:NS:ns.b    | z.b  | ns
      x:TXT:old  | x:TXT:old              | a.eu:TXT:new | eu   | NOERROR
      *:TXT:old  | z.eu:TXT:new           | a.eu:TXT:new | z.eu | old,new
      x:TXT:old  | *:TXT:any a.x:TXT:new  | x            | x    | NOERROR
      *:TXT:any  | *:TXT:any z.x:TXT:new  | a.x          | a.x  | NXDOMAIN
      z:CNAME:x x:TXT:old | z:CNAME:x x:TXT:old | x      | z    | x NXDOMAIN
      """)
  void servesAnEditWithTheNamesThatItDependsOn(
      String oldZone, String newZone, String edit, String name, String expected) {
    DelayedZone zone = new DelayedZone(oldZone);
    zone.importZone(newZone);
    zone.editNames(edit);
    assertThat(collectAnswers(zone, name)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"*:TXT:old, 'host,old'", "a:TXT:new, 'host,NXDOMAIN'"})
  void answersAfterAnOverlappingImportChangesASharedWildcard(String thirdZone, String expected) {
    DelayedZone zone = new DelayedZone("*:TXT:old www:TXT:host");
    zone.importZone("*:TXT:old www:TXT:host");
    zone.applyBatches(3);
    zone.importZone(thirdZone);
    assertThat(collectAnswers(zone, "www")).isEqualTo(expected);
  }

  @Test
  void keepsAnUnchangedWildcardDuringMoreImportsThanTheLogHolds() {
    DelayedZone zone = new DelayedZone("*:TXT:any a:CNAME:x");
    for (int i = 0; i <= 2 * UndoLog.MAX_LAYER_COUNT; i++) {
      zone.importZone("*:TXT:any a:CNAME:x");
      zone.applyBatches(2);
      assertThat(zone.queryName("a")).isEqualTo("x any");
    }
    assertThat(zone.domain.getState().undoLogs().getFirst().layers())
        .hasSize(UndoLog.MAX_LAYER_COUNT);
    assertThat(collectAnswers(zone, "a")).isEqualTo("x any");
  }

  @Test
  void deniesNoNameOfAnImportThatAnActivationWaitedFor() {
    assertThat(collectAnswersOfActivation("x")).isEqualTo("NXDOMAIN,any");
    assertThat(collectAnswersOfActivation("a")).isIn("former,x any", "former,SERVFAIL,x any");
  }

  @Test
  @KnownBug("late-4")
  void resolvesAnAliasAfterAnActivationBetweenOverlappingImports() {
    assertThat(collectAnswersOfActivation("a")).isEqualTo("former,x any");
  }

  private static String collectAnswersOfActivation(String name) {
    DelayedZone zone = new DelayedZone("a:TXT:former");
    long successor = zone.domain.createZone(ZoneStatus.PENDING);
    NameRecords[] records =
        DelayedZone.parseNames("*:TXT:any a:CNAME:x").toArray(NameRecords[]::new);
    zone.domain.importRecords(successor, records);
    zone.domain.setStatus(successor, ZoneStatus.ACTIVE);
    zone.domain.applyBatch();
    zone.domain.advanceSweep(successor);
    zone.domain.importRecords(successor, records);
    zone.domain.applyBatch();
    List<String> answers = new ArrayList<>();
    while (zone.domain.getState().hasOpenWork()) {
      zone.domain.advanceSweep(successor, 1);
      answers.add(zone.queryName(name));
    }
    return joinChanges(answers);
  }

  @ParameterizedTest
  @CsvSource({"*:TXT:old, *, 'old,new'", "a:TXT:old, *:TXT:any, 'NXDOMAIN,new'"})
  void appliesNoLaterWildcardEditToANameOfASplitBuild(
      String oldZone, String edit, String expected) {
    DelayedZone zone = new DelayedZone(oldZone);
    zone.domain.editNames(zone.zoneId, 30, 4);
    zone.editNames("www:TXT:new");
    assertThat(zone.domain.isVisible(zone.editNames(edit))).isFalse();
    assertThat(collectAnswers(zone, "www")).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"a:TXT:new, NXDOMAIN", "*.b:TXT:new, new", "*.b:TXT:old, old"})
  void doesNotMatchADeletedNameWithAStaleWildcardAfterTheCursor(String added, String expected) {
    DelayedZone zone = new DelayedZone("*.b:TXT:old www.b:TXT:host");
    zone.importZone("www.b:TXT:host " + added);
    zone.editNames("www.b");
    assertThat(collectAnswers(zone, "www.b")).isEqualTo(expected);
  }

  @Test
  void keepsAChangedWildcardAfterManyDeletions() {
    DelayedZone zone = new DelayedZone("*:TXT:old", 10_000);
    zone.importZone("*:TXT:new");
    zone.applyBatches(3);
    Change deletion =
        zone.editNames(
            IntStream.range(0, 2000)
                .mapToObj(index -> "x" + index)
                .collect(Collectors.joining(" ")));
    assertThat(List.of(zone.queryName("www"), zone.queryName("x7"))).containsExactly("old", "new");
    assertThat(zone.domain.isVisible(deletion)).isTrue();
  }

  @Test
  void doesNotMatchManyDeletedNamesWithAWildcardAboveTheirUnwrittenParent() {
    DelayedZone zone = new DelayedZone("*:TXT:any a.x7:TXT:old", 10_000);
    zone.importZone("*:TXT:any a.x7:TXT:old z.us:TXT:new");
    zone.editNames(
        IntStream.range(0, 100)
            .mapToObj("x%d.us"::formatted)
            .collect(Collectors.joining(" ", "x7 x8 ", "")));
    zone.completeBuild(
        () ->
            assertThat(Stream.of("x7.us", "x7", "x8").map(zone::queryName))
                .containsExactly("NXDOMAIN", "NOERROR", "any"));
  }

  @Test
  void changesNoAnswerDuringARequestedRebuild() {
    DelayedZone zone = new DelayedZone("a:CNAME:absent b:NS:ns.b");
    zone.domain.requestRebuild(zone.zoneId);
    zone.domain.applyBatch();
    zone.completeBuild(
        () ->
            assertThat(List.of(zone.queryName("a"), zone.queryName("b")))
                .containsExactly("absent NXDOMAIN", "ns"));
  }

  @ParameterizedTest
  @CsvSource({"*:TXT:old, old", "a:TXT:old, NXDOMAIN"})
  void keepsTheAnswerOfAnAbsentNameDuringASplitBuild(String oldZone, String expected) {
    DelayedZone zone = new DelayedZone(oldZone);
    zone.domain.editNames(zone.zoneId, 30, 4);
    assertThat(zone.domain.applyBatch().splitBuild()).isNotNull();
    assertThat(collectAnswers(zone, "www")).isEqualTo(expected);
  }

  @Test
  void servesNoOccludedRecordDuringOverlappingImports() {
    DelayedZone zone = new DelayedZone("*:TXT:any b:NS:cut z.b:TXT:occluded");
    zone.importZone("*:TXT:any a.b:TXT:new z.b:TXT:new");
    zone.applyBatches(2);
    zone.importZone("a.b:TXT:new z.b:TXT:new");
    assertThat(collectAnswers(zone, "z.b")).isEqualTo("cut,new");
  }

  @Test
  void doesNotMatchARenamedAliasTargetWithAWildcardAfterARebuildInTheSecondPass() {
    String oldZone = "*:TXT:any a:TXT:old b:TXT:old c:CNAME:y y:TXT:old";
    DelayedZone zone = new DelayedZone(oldZone);
    zone.importZone(oldZone);
    zone.applyBatches(5);
    zone.importZone("*:TXT:any a:TXT:old b:TXT:old c:CNAME:x x:TXT:new");
    while (zone.domain.getState().findSweep(zone.zoneId).orElseThrow().nextPass() != null) {
      zone.applyBatches(1);
    }
    zone.domain.requestRebuild(zone.zoneId);
    zone.domain.applyBatch();
    assertThat(collectAnswers(zone, "c")).isEqualTo("y old,x new");
  }

  @Test
  void keepsTheOldAnswersOfADeletedZoneThatIsStillServed() {
    DelayedZone zone = new DelayedZone("*:TXT:old");
    zone.importZone("www:TXT:new");
    zone.applyBatches(3);
    long successor = zone.domain.createZone(ZoneStatus.PENDING);
    zone.domain.importRecords(successor);
    zone.domain.setStatus(successor, ZoneStatus.ACTIVE);
    zone.domain.deleteZone(zone.zoneId);
    zone.domain.applyBatch();
    assertThat(zone.queryName("www")).isEqualTo("old");
  }

  @ParameterizedTest
  @CsvSource({
    "a:TXT:old, *:TXT:any, 'NXDOMAIN,new'",
    "*:TXT:old, *:TXT:edit, 'old,new'",
    "*:TXT:old, *.eu:TXT:edit, 'old,new'",
    "*:TXT:old, a.eu:NS:edit, 'old,new'"
  })
  void doesNotMatchAnUnwrittenNameWithAWildcardThatAnEditAdded(
      String oldZone, String edit, String expected) {
    DelayedZone zone = new DelayedZone(oldZone);
    zone.importZone("www.eu:TXT:new");
    assertThat(zone.domain.isVisible(zone.editNames(edit))).isFalse();
    assertThat(collectAnswers(zone, "www.eu")).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"*:TXT:old, a.eu, old", "a:TXT:old, *, NXDOMAIN"})
  void addsNoImportedNameToTheOldZoneWhenItIsEdited(String oldZone, String name, String expected) {
    for (String edit : List.of(name, name + ":TXT:edit")) {
      DelayedZone zone = new DelayedZone(oldZone);
      zone.importZone(
          "%s %s:TXT:new b.eu:TXT:new c.eu:TXT:new z.eu:TXT:new".formatted(oldZone, name));
      while (!zone.queryName("b.eu").equals("new")) {
        zone.applyBatches(1);
      }
      zone.editNames(edit);
      assertThat(collectAnswers(zone, "z.eu")).isEqualTo(expected + ",new");
    }
  }

  @ParameterizedTest
  @CsvSource({"*:TXT:old, eu", "a:TXT:old, b.eu"})
  void servesANewCutAtOnceIfItHidesNoWildcard(String oldZone, String cut) {
    DelayedZone zone = new DelayedZone(oldZone);
    zone.importZone(oldZone + " www.b.eu:TXT:new");
    assertThat(zone.domain.isVisible(zone.editNames(cut + ":NS:edit"))).isTrue();
    assertThat(collectAnswers(zone, "www.b.eu")).isEqualTo("edit");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          *:TXT:old            | www:TXT:new             | www  | old,SERVFAIL,new
          *:TXT:old            | *:TXT:other www:TXT:new | www  | old,SERVFAIL,new
          *:TXT:old            | *:TXT:old               | b    | old,SERVFAIL,old
          a:TXT:old z:TXT:z    | a:TXT:new z:TXT:z       | b    | NXDOMAIN,SERVFAIL,NXDOMAIN
          a:TXT:old z:TXT:old  | a:TXT:new z:TXT:new     | z    | old,new
          *.x:TXT:any          | *.x:TXT:any             | !.x  | any
          a.x:TXT:old          | a.x:TXT:new             | x    | NOERROR
          *.x:TXT:any a:TXT:old | a:CNAME:z.x z.x:TXT:new | a   | old,SERVFAIL,z new
          *:TXT:any a:TXT:old z:CNAME:a | *:TXT:any b:TXT:new z:CNAME:b | z | a old,SERVFAIL,b new
          """)
  void deniesNoNameInASweepWithoutAnUndoLog(
      String oldZone, String newZone, String name, String expected) {
    DelayedZone zone = new DelayedZone(oldZone);
    zone.importZone(newZone);
    zone.domain.dropUndoLogs(true);
    assertThat(collectAnswers(zone, name)).isEqualTo(expected);
  }

  @Test
  void answersTheSweptNamesOfASweepWithoutAnUndoLog() {
    DelayedZone zone = new DelayedZone("*:TXT:old");
    zone.importZone("*:TXT:new a:TXT:new");
    zone.domain.dropUndoLogs(true);
    zone.applyBatches(5);
    zone.domain.requestRebuild(zone.zoneId);
    zone.domain.applyBatch();
    zone.applyBatches(1);
    assertThat(Stream.of("b", "x.a").map(zone::queryName)).containsExactly("new", "NXDOMAIN");
    while (zone.domain.getState().findSweep(zone.zoneId).orElseThrow().isInFirstPass()) {
      zone.applyBatches(1);
    }
    assertThat(collectAnswers(zone, "z")).isEqualTo("new");
  }

  @Test
  void takesNoBaseFromASweepWithoutAnUndoLog() {
    DelayedZone zone = new DelayedZone("*:TXT:old");
    zone.importZone("www:TXT:new");
    zone.domain.dropUndoLogs(true);
    zone.applyBatches(3);
    zone.importZone("www:TXT:third");
    assertThat(collectAnswers(zone, "www")).isEqualTo("SERVFAIL,third");
  }

  @Test
  void logsAnImportThatExtendsARebuildWithoutAnUndoLog() {
    DelayedZone zone = new DelayedZone("*:TXT:old");
    zone.domain.requestRebuild(zone.zoneId);
    zone.domain.applyBatch();
    zone.domain.dropUndoLogs(true);
    zone.applyBatches(3);
    assertThat(zone.queryName("www")).isEqualTo("old");
    zone.importZone("www:TXT:new");
    assertThat(collectAnswers(zone, "www")).isEqualTo("old,new");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletesTheKeysOfAnUndoLogThatAnOlderBuilderDropped(boolean deletesZone) {
    DelayedZone zone = new DelayedZone("*:TXT:old");
    zone.importZone("a:TXT:new");
    zone.applyBatches(21);
    zone.domain.dropUndoLogs(false);
    assertThat(zone.domain.getStoredKeys().keySet()).anyMatch(UndoKeys.ALL_KEYS::contains);
    if (deletesZone) {
      zone.domain.deleteZone(zone.zoneId);
      zone.domain.applyBatch();
    } else {
      zone.domain.advanceSweep(zone.zoneId);
    }
    assertThat(zone.domain.getStoredKeys().keySet()).noneMatch(UndoKeys.ALL_KEYS::contains);
  }

  /** Completes the build, and lists the answers that {@code name} gets until then. */
  private static String collectAnswers(DelayedZone zone, String name) {
    List<String> answers = new ArrayList<>();
    zone.completeBuild(() -> answers.add(zone.queryName(name)));
    return joinChanges(answers);
  }

  private static String joinChanges(List<String> answers) {
    return IntStream.range(0, answers.size())
        .filter(index -> index == 0 || !answers.get(index).equals(answers.get(index - 1)))
        .mapToObj(answers::get)
        .collect(Collectors.joining(","));
  }
}
