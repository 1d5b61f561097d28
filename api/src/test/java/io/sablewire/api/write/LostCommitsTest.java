package io.sablewire.api.write;

import static io.sablewire.api.write.WriteFixture.createEdit;
import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.api.write.WriteException.Reason;
import io.sablewire.api.write.WriteRequest.Rebuild;
import io.sablewire.core.KnownBug;
import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.zonedb.TestPostgres;
import io.sablewire.zonedb.bulk.GenerationLoader;
import io.sablewire.zonedb.history.HistoryPage;
import io.sablewire.zonedb.history.ZoneHistory;
import java.sql.SQLException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The versions of a domain after its shard has lost commits. See journal/version-skips.md. */
class LostCommitsTest {
  @AutoClose private final WriteFixture fixture = new WriteFixture(TestPostgres.openDatabase(1));
  private final Zone zone = fixture.createZone("lost.test");

  LostCommitsTest() throws Exception {}

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesIfMatchWithALostVersionAfterAnotherZoneHasSkippedIt(boolean isProduct)
      throws Exception {
    Zone sibling = fixture.createZone("lost.test", "bob", ZoneStatus.PENDING);
    long lostVersion = fixture.execute(createEdit(zone, "lost", 1)).getVersion();
    loseChange(lostVersion);
    fixture.database.getShard(zone.id()).getWitness().pollChanges();
    long skipVersion =
        isProduct
            ? updateSettingsAsProduct(sibling)
            : fixture.execute(createEdit(sibling, "other", 1)).getVersion();
    assertThat(skipVersion).isGreaterThan(lostVersion);

    fixture.assertRefused(createRebuild(lostVersion), Reason.PRECONDITION_FAILED, "lost");

    for (long validVersion : new long[] {1, skipVersion}) {
      fixture.execute(new WriteRequest.DryRun(createRebuild(validVersion)));
    }
  }

  @Test
  void listsAnExistingVersionAsTheOneThatARollbackRestored() throws Exception {
    loseChange(fixture.execute(createEdit(zone, "lost", 1)).getVersion());
    ZoneTarget target = new ZoneTarget(zone.id(), null);
    long generation =
        GenerationLoader.createGeneration(fixture.database, zone.id(), false).getGeneration();
    long importVersion =
        fixture
            .execute(
                new WriteRequest.SwitchGeneration(
                    target, generation, 0, WriteFixture.parseJson("{}")))
            .getVersion();
    assertThat(importVersion).isGreaterThan(2);

    fixture.execute(new WriteRequest.RollBack(target, importVersion));

    HistoryPage page = new ZoneHistory(fixture.database).readPage(zone.id(), importVersion, 1);
    assertThat(page.getChanges().getLast().details().restoredVersion()).isOne();
  }

  @Test
  @KnownBug("version-skips")
  void reusesNoVersionThatNoRunningNodeHasSeen() throws Exception {
    long lostVersion = updateSettingsAsProduct(zone);
    loseChange(lostVersion);

    assertThat(fixture.execute(createEdit(zone, "www", 1)).getVersion()).isGreaterThan(lostVersion);
  }

  @Test
  @KnownBug("version-skips")
  void reusesNoVersionForAProductThatWritesBeforeAnyApiNodeHasChecked() throws Exception {
    long lostVersion = fixture.execute(createEdit(zone, "lost", 1)).getVersion();
    loseChange(lostVersion);

    assertThat(updateSettingsAsProduct(zone)).isGreaterThan(lostVersion);
  }

  @Test
  @KnownBug("version-skips")
  void reusesNoVersionOfADomainWhoseCreationWasLost() throws Exception {
    fixture.queryTexts(
        zone,
        """
        WITH lost_changes AS (DELETE FROM changes), lost_zones AS (DELETE FROM zones)
        DELETE FROM domains RETURNING 1
        """);
    fixture.database.getShard(zone.id()).getWitness().pollChanges();

    Zone created = fixture.createZone("lost.test");

    assertThat(fixture.execute(createEdit(created, "www", 1)).getVersion()).isGreaterThan(2);
  }

  private Rebuild createRebuild(long ifMatchVersion) {
    return new Rebuild(new ZoneTarget(zone.id(), null, ifMatchVersion));
  }

  private long updateSettingsAsProduct(Zone target) throws SQLException {
    return Long.parseLong(
        fixture
            .queryTexts(
                target,
                "SELECT update_zone_settings(?, jsonb_build_object('min_ttl', 5)) ->> 'version'",
                target.id())
            .getFirst());
  }

  /** Removes the domain's last change, before which {@link #zone} had version 1. */
  private void loseChange(long version) throws SQLException {
    fixture.queryTexts(
        zone,
        """
        WITH lost AS (DELETE FROM changes WHERE version = ? RETURNING *),
          records AS (DELETE FROM rrsets USING lost WHERE generation = zone_id),
          zone AS (UPDATE zones SET version = 1 FROM lost WHERE id = zone_id)
        UPDATE domains SET version = lost.version - 1, history_token = previous_token
        FROM lost WHERE name = domain RETURNING 1
        """,
        version);
  }
}
