package io.sablewire.edge.dns;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.core.KnownBug;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.UndoKeys;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameKey;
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

  /** That needs to know whether the import has each unswept name. */
  @Test
  @KnownBug("core-3")
  void servesAnEditOfTheWildcardOnBothSidesOfTheCursor() {
    DelayedZone zone = new DelayedZone("*:TXT:old");
    zone.importZone("*:TXT:new");
    zone.applyBatches(3);
    assertThat(zone.domain.isVisible(zone.editNames("*:TXT:edit"))).isTrue();
    zone.completeBuild(
        () -> assertThat(List.of(zone.queryName("a"), zone.queryName("x"))).containsOnly("edit"));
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
      sweepUntilAnswer(zone, "b.eu", "new");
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

  @Test
  void keepsADeletedNameAbsentWhenAnEditDeletesItsLastSweptSibling() {
    DelayedZone zone = new DelayedZone("*:TXT:any a.b:TXT:a b.b:TXT:old x.b:TXT:x z.b:TXT:z");
    zone.importZone("*:TXT:any a.b:TXT:a x.b:TXT:x z.b:TXT:z");
    sweepUntilAnswer(zone, "b.b", "NXDOMAIN");
    zone.editNames("a.b");
    assertThat(collectAnswers(zone, "b.b")).isEqualTo("NXDOMAIN");
  }

  @Test
  void servesAnAliasThatASplitBuildWritesBesideASweep() {
    DelayedZone zone = new DelayedZone("a:TXT:old");
    zone.importZone("a:TXT:new z:TXT:target");
    sweepUntilAnswer(zone, "a", "new");
    zone.commitEdit("a:CNAME:z");
    zone.domain.editNames(zone.zoneId, 30, 4);
    assertThat(zone.domain.applyBatch().splitBuild()).isNotNull();
    assertThat(collectAnswers(zone, "a")).isEqualTo("z target");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a:TXT:old   | a:CNAME:b b:TXT:new d:DNAME:z.d0 x.z:TXT:x | a | b new | b:CNAME:x.d
          a.b:TXT:old | b:NS:new a.b:CNAME:z z:TXT:x               | a.b | new | b
          *:TXT:old   | *:TXT:new d:DNAME:z.d0 x.z:TXT:x           | b | new | *:CNAME:x.d
          *.b:TXT:old | *.b:TXT:new *:CNAME:x.d d:DNAME:z.d0 x.z:TXT:x | x.b | new | *.b
          x.b:TXT:old | b:TXT:b *:CNAME:x.d d:DNAME:z.d0 x.z:TXT:x | x.b | NXDOMAIN | b
          *:TXT:old   | *:TXT:new c:TXT:c x.z:TXT:x                | x.a.b | new | a.b:DNAME:z.d0
          b:TXT:old a.b:TXT:old | b:NS:new a.b:CNAME:z z:TXT:x     | a.b | new | b
          """)
  void doesNotReturnToTheOldZoneWhenAnEditLeadsToAnUnwrittenName(
      String oldZone, String newZone, String name, String newAnswer, String edit) {
    DelayedZone zone = new DelayedZone(oldZone);
    zone.importZone(newZone);
    sweepUntilAnswer(zone, name, newAnswer);
    zone.editNames(edit);
    assertThat(collectAnswers(zone, name)).matches("SERVFAIL,[^,]* x");
  }

  @Test
  @KnownBug("core-11")
  void doesNotReturnToTheOldReferralWhenAnEditRemovesAChangedCut() {
    doesNotReturnToTheOldZoneWhenAnEditLeadsToAnUnwrittenName(
        "b:NS:old", "b:NS:new a.b:CNAME:z z:TXT:x", "a.b", "new", "b");
  }

  @Test
  @KnownBug("core-13")
  void doesNotReturnToTheOldZoneWhenADeletedSiblingExposesAWildcard() {
    doesNotReturnToTheOldZoneWhenAnEditLeadsToAnUnwrittenName(
        "x.b:TXT:old", "a.b:TXT:a *:CNAME:x.d d:DNAME:z.d0 x.z:TXT:x", "x.b", "NXDOMAIN", "a.b");
  }

  @Test
  void keepsTheOldTargetOfAnAliasIfItsEditIsBuiltWithTheImportThatDeletesIt() {
    DelayedZone zone = new DelayedZone("blue:TXT:old www:CNAME:blue");
    zone.commitEdit("blue:TXT:edit");
    zone.importZone("green:TXT:new www:CNAME:green");
    assertThat(collectAnswers(zone, "www")).isEqualTo("blue old,green new");
  }

  @Test
  void doesNotReturnToTheOldZoneWhenEditsAddMoreNamesThanAQuerySkips() {
    DelayedZone zone = new DelayedZone("*:TXT:old x.b:TXT:host", 1000);
    zone.importZone("*:TXT:new");
    sweepUntilAnswer(zone, "x.b", "new");
    zone.importZone("*:TXT:new");
    zone.editNames(
        IntStream.range(0, 40)
            .mapToObj("n%d.b:TXT:edit"::formatted)
            .collect(Collectors.joining(" ")));
    assertThat(collectAnswers(zone, "x.b")).isIn("SERVFAIL,NXDOMAIN", "new,NXDOMAIN");
  }

  @ParameterizedTest
  @CsvSource({"z:TXT:z, NXDOMAIN", "*:TXT:any, any"})
  void doesNotMatchADeletedNameWithAWildcardThatALaterEditDeleted(String other, String expected) {
    DelayedZone zone = new DelayedZone(other + " *.z:TXT:old a.z:TXT:host");
    zone.importZone(other + " *.z:TXT:old a.z:TXT:host");
    zone.editNames("a.z");
    assertThat(zone.queryName("a.z")).isEqualTo("old");
    zone.editNames("*.z");
    assertThat(collectAnswers(zone, "a.z")).isEqualTo(expected);
  }

  @Test
  void keepsTheOldTargetOfAnAliasThatASplitBuildEditedBeforeAnImport() {
    DelayedZone zone = new DelayedZone("blue:TXT:old www:CNAME:blue");
    zone.domain.editNames(zone.zoneId, 30, 4);
    zone.commitEdit("blue:TXT:edit");
    zone.domain.applyBatch();
    zone.importZone("green:TXT:new www:CNAME:green");
    assertThat(collectAnswers(zone, "www")).isEqualTo("blue old,green new");
  }

  @Test
  void answersBesideAnEditWithMoreDependenciesThanABatchWrites() {
    DelayedZone zone = new DelayedZone("a:CNAME:z z:TXT:old", 10_000);
    zone.importZone("a:CNAME:z z:TXT:new");
    zone.applyBatches(3);
    String prefix = "a.".repeat(19);
    zone.editNames(
        IntStream.range(0, 200)
            .mapToObj(index -> prefix + "x" + index)
            .collect(Collectors.joining(" ", ".:TXT:edit ", "")));
    assertThat(zone.queryName("a")).isEqualTo("z old");
    assertThat(IntStream.range(0, 200).mapToObj(index -> zone.queryName(prefix + "x" + index)))
        .containsOnly("NXDOMAIN");
    assertThat(collectAnswers(zone, "a")).isEqualTo("z old,z new");
  }

  @Test
  void followsAnUnchangedAliasToAnEditWhoseTargetIsUnwritten() {
    String text = "a:CNAME:b b:TXT:old d:DNAME:z.d0 x.z:TXT:x";
    DelayedZone zone = new DelayedZone(text);
    zone.importZone(text);
    zone.applyBatches(4);
    zone.editNames("b:CNAME:x.d");
    assertThat(collectAnswers(zone, "a")).isEqualTo("b x z x x");
  }

  @Test
  void servesNoEditedCutBelowAnImportedCut() {
    DelayedZone zone = new DelayedZone("a:TXT:old");
    zone.importZone("b:NS:new");
    zone.editNames("a.b:NS:occluded");
    assertThat(collectAnswers(zone, "z.a.b")).isEqualTo("NXDOMAIN,new");
  }

  @Test
  void keepsANameThatASplitBuildServesWhenItBecomesAnAlias() {
    DelayedZone zone = new DelayedZone("z:TXT:z");
    zone.commitEdit("a.b:TXT:a");
    zone.domain.editNames(zone.zoneId, 30, 4);
    sweepUntilAnswer(zone, "b", "NOERROR");
    zone.commitEdit("b:CNAME:z");
    zone.domain.editNames(zone.zoneId, 30, 4);
    assertThat(collectAnswers(zone, "b")).isEqualTo("NOERROR,z z");
  }

  @Test
  @KnownBug("sweeps-1")
  void deniesNoNameOfAnImportThatAnOlderBuilderStoredAsARebuild() {
    DelayedZone zone = new DelayedZone("*:TXT:old");
    zone.domain.requestRebuild(zone.zoneId);
    zone.domain.applyBatch();
    zone.domain.dropUndoLogs(true);
    zone.applyBatches(1);
    // The import's sweep has deleted the wildcard, and has yet to add www.
    MemoryDnsStore store = zone.copyStore();
    store.keys.remove(EdgeKeys.getNameKey(zone.zoneId, NameKey.WILDCARD));
    assertThat(DelayedZone.queryName(store, "www", Type.TXT)).isNotEqualTo("NXDOMAIN");
  }

  @Test
  @KnownBug("core-3")
  void matchesNoParentOfAnUnwrittenNameOfASplitBuildBesideASweep() {
    DelayedZone zone = new DelayedZone("x:TXT:old");
    zone.importZone("x:TXT:old");
    zone.editNames("x");
    zone.domain.editNames(zone.zoneId, 30, 4);
    zone.editNames("z.x:TXT:new");
    zone.editNames("*:TXT:any");
    assertThat(collectAnswers(zone, "x")).doesNotContain("any");
  }

  @Test
  void probesEachOfManyDeletedNames() {
    DelayedZone zone = new DelayedZone("*:TXT:any", 10_000);
    zone.importZone("*:TXT:any a.x7:TXT:new z.y7:TXT:new");
    Change deletion =
        zone.editNames(
            IntStream.range(0, 300)
                .mapToObj(index -> "x" + index + " a.y" + index)
                .collect(Collectors.joining(" ")));
    assertThat(zone.domain.isVisible(deletion)).isTrue();
    zone.completeBuild(
        () ->
            assertThat(Stream.of("x7", "x8", "a.y7", "a.y8").map(zone::queryName))
                .containsExactly("NOERROR", "any", "NXDOMAIN", "any"));
  }

  @ParameterizedTest
  @CsvSource({"*:TXT:old, *, old", "a:TXT:old, *:TXT:any, NXDOMAIN", "*:TXT:old, a.b:TXT:a, old"})
  void appliesNoLaterEditToANameOfASplitBuildBesideASweep(
      String oldZone, String edit, String oldAnswer) {
    DelayedZone zone = new DelayedZone(oldZone);
    zone.importZone(oldZone);
    zone.applyBatches(5);
    zone.domain.editNames(zone.zoneId, 30, 4);
    zone.editNames("z.b:TXT:new");
    zone.editNames(edit);
    assertThat(collectAnswers(zone, "z.b")).isIn(oldAnswer + ",new", "SERVFAIL,new");
  }

  @Test
  void keepsAnUnchangedWildcardDuringASplitBuildBesideASweep() {
    DelayedZone zone = new DelayedZone("*:TXT:any a:CNAME:b");
    zone.importZone("*:TXT:any a:CNAME:b");
    zone.applyBatches(5);
    zone.domain.editNames(zone.zoneId, 30, 4);
    zone.domain.applyBatch();
    zone.completeBuild(
        () ->
            assertThat(Stream.of("a", "b", "z").map(zone::queryName))
                .containsExactly("b any", "any", "any"));
  }

  @Test
  @KnownBug("core-3")
  void matchesNoNameInAHalfWrittenSplitBuild() {
    DelayedZone zone = new DelayedZone("*:TXT:any a.x:TXT:a");
    zone.commitEdit(
        IntStream.range(0, 30)
            .mapToObj("n%d:TXT:edit"::formatted)
            .collect(Collectors.joining(" ", "a.x ", " z.x:TXT:z")));
    zone.domain.applyBatch();
    while (zone.domain
        .getStoredKeys()
        .containsKey(EdgeKeys.getNameKey(zone.zoneId, DnsName.parse("a.x").key()))) {
      zone.domain.applyBatch();
    }
    zone.importZone("*:TXT:any z.x:TXT:z");
    assertThat(collectAnswers(zone, "b.x")).doesNotContain("any");
  }

  @Test
  void servesNoImportThatAnotherReplacedBeforeTheActivation() {
    DelayedZone zone = new DelayedZone("a:TXT:former");
    long successor = zone.domain.createZone(ZoneStatus.PENDING);
    importIntoZone(zone, successor, "a:TXT:replaced b:TXT:b c:TXT:c", 4);
    importIntoZone(zone, successor, "a:CNAME:c b:TXT:b c:TXT:c", 0);
    zone.domain.setStatus(successor, ZoneStatus.ACTIVE);
    while (zone.domain.getState().findSweep(successor).orElseThrow().isInFirstPass()) {
      zone.domain.advanceSweep(successor, 1);
    }
    zone.domain.advanceSweep(successor, 2);
    importIntoZone(zone, successor, "a:CNAME:c b:TXT:b c:TXT:c", 0);
    while (zone.domain.getState().hasOpenWork()) {
      zone.domain.advanceSweep(successor, 1);
      assertThat(zone.queryName("a")).isIn("former", "c c");
    }
  }

  private static void importIntoZone(DelayedZone zone, long zoneId, String text, int sweptCount) {
    zone.domain.importRecords(zoneId, DelayedZone.parseNames(text).toArray(NameRecords[]::new));
    zone.domain.applyBatch();
    for (int i = 0; i < sweptCount; i++) {
      zone.domain.advanceSweep(zoneId, 1);
    }
  }

  @Test
  void buildsTheEditsOfARetainedZoneAfterAnOlderBuilderDroppedItsRetention() {
    DelayedZone zone = new DelayedZone("a:TXT:old");
    long successor = zone.domain.createZone(ZoneStatus.PENDING);
    zone.domain.importRecords(successor);
    zone.domain.setStatus(successor, ZoneStatus.ACTIVE);
    zone.domain.applyBatch();
    zone.editNames("a:TXT:edit");
    assertThat(zone.domain.getState().retainedZoneId()).isEqualTo(zone.zoneId);
    zone.domain.dropUndoLogs(true);
    while (zone.domain.getState().hasOpenWork()) {
      zone.domain.advanceSweep(zone.domain.getState().sweeps().getFirst().zoneId());
    }
    assertThat(zone.domain.getStoredKeys()).isEqualTo(zone.domain.getExpectedKeys());
  }

  @Test
  void readsTheUndoLogDespiteSeeksThatStopAtTheirLimit() {
    DelayedZone zone = new DelayedZone("*:TXT:old");
    zone.importZone("a:TXT:new www:TXT:new");
    zone.applyBatches(3);
    MemoryDnsStore store = zone.copyStore();
    store.isLowerBoundExact = false;
    assertThat(DelayedZone.queryName(store, "www", Type.TXT)).isEqualTo("old");
  }

  private static void sweepUntilAnswer(DelayedZone zone, String name, String expected) {
    while (!zone.queryName(name).equals(expected)) {
      zone.applyBatches(1);
    }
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
