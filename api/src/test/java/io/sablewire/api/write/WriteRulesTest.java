package io.sablewire.api.write;

import static io.sablewire.api.write.WriteFixture.createAddress;
import static io.sablewire.api.write.WriteFixture.createEdit;
import static io.sablewire.api.write.WriteFixture.createPatch;
import static io.sablewire.api.write.WriteFixture.parseJson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sablewire.api.write.WriteException.Reason;
import io.sablewire.api.write.WriteRequest.AcceptHistory;
import io.sablewire.api.write.WriteRequest.CreateZone;
import io.sablewire.api.write.WriteRequest.DeleteZone;
import io.sablewire.api.write.WriteRequest.DryRun;
import io.sablewire.api.write.WriteRequest.EditNames;
import io.sablewire.api.write.WriteRequest.RRsetPatch;
import io.sablewire.api.write.WriteRequest.Rebuild;
import io.sablewire.api.write.WriteRequest.SwitchGeneration;
import io.sablewire.api.write.WriteRequest.UpdateZone;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.Charge;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.Partitions;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.core.plan.BuildPlanner;
import io.sablewire.core.plan.BuildScope;
import io.sablewire.core.plan.ScopeKind;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.Rows;
import io.sablewire.zonedb.TestPostgres;
import io.sablewire.zonedb.bulk.GenerationLoader;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/** The meaning of each kind of request, on two shards. */
class WriteRulesTest {
  private static final byte[] ROOT_NAME = {0};
  private static WriteFixture fixture;

  @BeforeAll
  static void openFixture() throws Exception {
    fixture = new WriteFixture(TestPostgres.openDatabase(2));
  }

  @AfterAll
  static void closeFixture() {
    fixture.close();
  }

  @Test
  void chargesAnOperatorsEditToTheZonesAccountWithTheSizeOfItsName() throws Exception {
    Zone zone = fixture.createZone("charged.test", "charged", ZoneStatus.ACTIVE);
    fixture.execute(createEdit(zone, createPatch(zone, "www", Type.AAAA, new byte[16])));
    fixture.execute(createEdit(zone, "www", 1));
    assertThat(fixture.charges)
        .endsWith(new Charge("charged", 1, 18), new Charge("charged", 1, 24));
  }

  @Test
  void storesTheChangesThatItPublishes() throws Exception {
    Zone zone = fixture.createZone("a\\\"b\\000,{}.test");
    ZoneTarget target = new ZoneTarget(zone.id(), "alice");
    fixture.execute(createEdit(zone, createAddress(zone, "*", 1), createAddress(zone, "\\\\", 2)));
    fixture.execute(new UpdateZone(target, null, parseJson("{'min_ttl': 5, 'ns_ttl': 6}")));
    fixture.execute(new Rebuild(target));
    fixture.execute(new DeleteZone(target));

    List<Change> stored = new ArrayList<>();
    try (Connection connection = fixture.database.getShard(zone.domain()).getPrimaryConnection()) {
      new Pipeline()
          .addQuery(
              "SELECT * FROM changes WHERE zone_id = ? ORDER BY version",
              row -> stored.add(Rows.readChange(row, zone.domain())),
              zone.id())
          .execute(connection);
    }
    assertThat(fixture.events).filteredOn(event -> event.zoneId() == zone.id()).isEqualTo(stored);
    assertThat(stored.get(1).names()).hasSize(2);
    assertThat(stored.get(2).settingNames()).containsExactly("min_ttl", "ns_ttl");
    fixture.assertHistory(zone, 5);
    fixture.assertRefused(new Rebuild(target), Reason.NOT_FOUND, "does not exist");
    assertThat(listDetachedGenerations(zone)).containsExactly(zone.generation() + " retained");
    assertThat(fixture.createZone(zone.domain().toString()).id()).isNotEqualTo(zone.id());
  }

  @Test
  void routesEachDomainToOneShard() throws Exception {
    for (int i = 0; i < 8; i++) {
      Zone zone = fixture.createZone("shard" + i + ".test");
      assertThat(Partitions.getPartition(zone.id()))
          .isEqualTo(Partitions.getPartition(zone.domain()));
      assertThat(
              fixture.queryTexts(
                  zone, "SELECT shard_index FROM shard_identity, zones WHERE id = ?", zone.id()))
          .containsExactly(String.valueOf(Partitions.getIndex(zone.domain(), 2)));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"rules.test", "escaped\\.rules\\200.test"})
  void validatesAgainstCurrentRowsAndChangesNothingOnRefusal(String domain) throws Exception {
    Zone zone = fixture.createZone(domain);
    RRsetPatch address = createAddress(zone, "www", 1);
    RRsetPatch alias = createPatch(zone, "www", Type.CNAME, ROOT_NAME);
    RRsetPatch other = createAddress(zone, "other", 1);
    fixture.execute(createEdit(zone, address));

    fixture.assertRefused(createEdit(zone, other, alias), Reason.INVALID, "cannot coexist");
    fixture.assertRefused(createEdit(zone, other, other), Reason.INVALID, "more than once");
    fixture.assertRefused(
        createEdit(zone, other, new RRsetPatch(DnsName.parse("xrules.test"), Type.A, null)),
        Reason.INVALID,
        "outside the zone");
    fixture.assertRefused(
        createEdit(zone, new RRsetPatch(zone.domain(), Type.NS, null)), Reason.INVALID, "settings");
    fixture.assertRefused(new Rebuild(new ZoneTarget(zone.id(), "bob")), Reason.NOT_FOUND, "exist");
    fixture.assertRefused(new DryRun(createEdit(zone, alias)), Reason.INVALID, "cannot coexist");
    assertThat(fixture.execute(new DryRun(createEdit(zone, other))).getVersion()).isEqualTo(3);
    fixture.assertHistory(zone, 2);

    fixture.execute(createEdit(zone, alias, new RRsetPatch(address.name(), Type.A, null)));
    assertThat(fixture.queryTexts(zone, "SELECT type FROM rrsets WHERE generation = ?", zone.id()))
        .containsExactly(String.valueOf(Type.CNAME));
  }

  @Test
  void movesPreviousOwnerAndChecksIfMatchPerZone() throws Exception {
    Zone first = fixture.createZone("owner.test", "alice", ZoneStatus.ACTIVE);
    Zone second = fixture.createZone("owner.test", "bob", ZoneStatus.PENDING);
    fixture.assertRefused(
        new CreateZone(first.domain(), "bob", ZoneStatus.ACTIVE, parseJson("{}")),
        Reason.CONFLICT,
        "already has");
    Rebuild conditional = new Rebuild(new ZoneTarget(first.id(), null, 1L));
    fixture.execute(conditional);
    fixture.assertRefused(conditional, Reason.PRECONDITION_FAILED, "changed at version 3");

    String statuses = "SELECT status FROM zones WHERE domain = 'owner.test.' ORDER BY account";
    fixture.execute(
        new UpdateZone(
            new ZoneTarget(second.id(), null), ZoneStatus.SUSPENDED, parseJson("{}"), true));
    assertThat(fixture.queryTexts(first, statuses)).containsExactly("moved", "suspended");
    fixture.execute(
        new CreateZone(
            first.domain(), "carol", ZoneStatus.ACTIVE, parseJson("{}"), true, RetryGuard.NONE));
    assertThat(fixture.queryTexts(first, statuses)).containsExactly("moved", "moved", "active");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesAnImportWhoseShardHasLostOneOfItsBatches(boolean isPacked) throws Exception {
    Zone zone = fixture.createZone("lost-batch-%s.test".formatted(isPacked));
    GenerationLoader loader =
        GenerationLoader.createGeneration(fixture.database, zone.id(), isPacked);
    loadName(loader, "a");
    String savedRow =
        fixture
            .queryTexts(
                zone,
                "SELECT row::text FROM detached_generations AS row WHERE zone_id = ?",
                zone.id())
            .getFirst();
    loadName(loader, "b");
    fixture.queryTexts(
        zone, "DELETE FROM detached_generations WHERE zone_id = ? RETURNING 1", zone.id());
    fixture.queryTexts(
        zone,
        "INSERT INTO detached_generations SELECT * FROM unnest(ARRAY[?::detached_generations]) RETURNING 1",
        savedRow);
    loadName(loader, "c");

    fixture.assertRefused(
        new SwitchGeneration(
            new ZoneTarget(zone.id(), null), loader.getGeneration(), 3, parseJson("{}")),
        Reason.CONFLICT,
        "upload the zone file again");
  }

  @Test
  void refusesAnImportThatLostABatchBeforeItsLast() throws Exception {
    Zone zone = fixture.createZone("lost-batch.test");
    GenerationLoader loader = GenerationLoader.createGeneration(fixture.database, zone.id(), false);
    RRset rrset = new RRset(1, 60, List.of(Bytes.wrap(new byte[4])));
    for (int i = 0; i < 2500; i++) {
      loader.addName(new NameRecords(DnsName.parse("n%04d".formatted(i)).key(), List.of(rrset)));
    }
    // The start of the second batch has waited for the first.
    fixture.queryTexts(
        zone, "DELETE FROM rrsets WHERE generation = ? RETURNING 1", loader.getGeneration());
    loader.finishLoad();

    fixture.assertRefused(
        new SwitchGeneration(
            new ZoneTarget(zone.id(), null), loader.getGeneration(), 2500, parseJson("{}")),
        Reason.CONFLICT,
        "has lost records");
  }

  private static void loadName(GenerationLoader loader, String name) throws Exception {
    RRset rrset = new RRset(1, 60, List.of(Bytes.wrap(new byte[4])));
    loader.addName(new NameRecords(DnsName.parse(name).key(), List.of(rrset)));
    loader.finishLoad();
  }

  @Test
  void switchesOnlyToAnImportingGenerationOfTheZone() throws Exception {
    Zone zone = fixture.createZone("import.test");
    ZoneTarget target = new ZoneTarget(zone.id(), null);
    fixture.queryTexts(
        zone,
        "INSERT INTO detached_generations VALUES (7, ?, 'importing'), (8, 0, 'importing')",
        zone.id());
    fixture.assertRefused(
        new SwitchGeneration(target, 8, 0, parseJson("{}")), Reason.CONFLICT, "expired");

    var before = fixture.writer.submit(createEdit(zone, "before", 1));
    var switched =
        fixture.writer.submit(new SwitchGeneration(target, 7, 0, parseJson("{'ns_ttl': 1}")));
    fixture.execute(createEdit(zone, "after", 1));

    assertThat(before.get().zone().generation()).isEqualTo(zone.generation());
    assertThat(switched.get().zone().settings().toString()).isEqualTo("{\"ns_ttl\":1}");
    assertThat(fixture.countRRsets(switched.get().zone())).isEqualTo(1);
    assertThat(listDetachedGenerations(zone)).containsExactly(zone.generation() + " retained");
  }

  @Test
  void discardsModificationsOfAnEditorThatThrows() throws Exception {
    Zone zone = fixture.createZone("editor.test");
    RRsetPatch patch = createAddress(zone, "www", 1);
    fixture.execute(createEdit(zone, patch));
    RuntimeException refusal = new IllegalStateException("prerequisite");
    NameEditor editor =
        (_, _, rrsets) -> {
          rrsets.get(patch.name()).clear();
          throw refusal;
        };
    assertThatThrownBy(
            () ->
                fixture.execute(
                    new EditNames(
                        new ZoneTarget(zone.id(), null), Set.of(patch.name()), 0, editor)))
        .hasCauseReference(refusal);
    assertThat(fixture.countRRsets(zone)).isEqualTo(1);
  }

  @Test
  void listsTheNamesThatAnEditorLeavesUnchanged() throws Exception {
    Zone zone = fixture.createZone("unchanged.test");
    DnsName name = createAddress(zone, "www", 1).name();
    Change change =
        fixture
            .execute(
                new EditNames(new ZoneTarget(zone.id(), null), Set.of(name), 0, (_, _, _) -> {}))
            .change();
    assertThat(BuildPlanner.TARGETED.classifyChange(change))
        .isEqualTo(new BuildScope(ScopeKind.NAMES, Set.of(zone.domain().relativize(name))));
  }

  @Test
  void raisesVersionAboveAcceptedHistory() throws Exception {
    Zone zone = fixture.createZone("fork.test");
    DomainVersion edge = new DomainVersion(40, 123);
    assertThat(fixture.execute(new AcceptHistory(zone.domain(), edge)).getVersion()).isEqualTo(41);
    assertThat(
            fixture.queryTexts(
                zone, "SELECT accepted_token FROM domains WHERE name = 'fork.test.'"))
        .containsExactly("123");
    assertThat(
            fixture.queryTexts(
                zone, "SELECT undone_versions FROM domains WHERE name = 'fork.test.'"))
        .containsExactly("{[2,41)}");
    assertThat(fixture.execute(new AcceptHistory(DnsName.parse("lost.test"), edge)).getVersion())
        .isEqualTo(41);
  }

  @Test
  void refusesIfMatchWithAVersionThatTheDatabaseHasLost() throws Exception {
    Zone zone = fixture.createZone("lost-version.test");
    fixture.assertRefused(
        createConditionalRebuild(zone, 2), Reason.PRECONDITION_FAILED, "has versions 1 to 1");
    fixture.createZone(zone.domain().toString(), "bob", ZoneStatus.PENDING);
    assertThat(fixture.execute(createConditionalRebuild(zone, 2)).getVersion()).isEqualTo(3);
  }

  @Test
  void refusesIfMatchWithADiscardedVersionForEachZoneOfAnAcceptedDomain() throws Exception {
    Zone owner = fixture.createZone("discarded-version.test");
    Zone pending = fixture.createZone(owner.domain().toString(), "bob", ZoneStatus.PENDING);
    fixture.execute(new AcceptHistory(owner.domain(), new DomainVersion(40, 123)));

    for (Zone zone : List.of(owner, pending)) {
      fixture.assertRefused(
          createConditionalRebuild(zone, 40), Reason.PRECONDITION_FAILED, "changed at version 41");
      fixture.execute(createConditionalRebuild(zone, 41));
    }
  }

  @Test
  void refusesIfMatchWithALostVersionWhoseNumberIsReused() throws Exception {
    Zone zone = fixture.createZone("reused-version.test");
    long lostVersion = fixture.execute(createEdit(zone, "lost", 1)).getVersion();
    fixture.queryTexts(
        zone,
        """
        WITH lost AS (DELETE FROM changes WHERE zone_id = ? AND version = 2 RETURNING *),
          records AS (DELETE FROM rrsets USING lost WHERE generation = zone_id),
          zone AS (UPDATE zones SET version = 1 FROM lost WHERE id = zone_id)
        UPDATE domains SET version = 1, history_token = previous_token FROM lost WHERE name = domain
        RETURNING 1
        """,
        zone.id());
    fixture.execute(createEdit(zone, "other", 1));

    assertThatThrownBy(() -> fixture.execute(createConditionalRebuild(zone, lostVersion)))
        .hasCauseInstanceOf(WriteException.class);
  }

  private static Rebuild createConditionalRebuild(Zone zone, long ifMatchVersion) {
    return new Rebuild(new ZoneTarget(zone.id(), null, ifMatchVersion));
  }

  @Test
  void storesThePartitionInTheAcceptanceOfADomainWithoutZones() throws Exception {
    DnsName domain = DnsName.parse("zoneless.test");
    assertThat(Partitions.getPartition(domain)).isNotZero();
    long zoneId =
        fixture.execute(new AcceptHistory(domain, new DomainVersion(4, 1))).change().zoneId();
    assertThat(Partitions.getPartition(zoneId)).isEqualTo(Partitions.getPartition(domain));
  }

  private static List<String> listDetachedGenerations(Zone zone) throws Exception {
    return fixture.queryTexts(
        zone,
        "SELECT generation || ' ' || state FROM detached_generations WHERE zone_id = ?",
        zone.id());
  }
}
