package io.sablewire.api.write;

import static io.sablewire.api.write.WriteFixture.parseJson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.zonedb.TestPostgres;
import io.sablewire.zonedb.bulk.GenerationLoader;
import io.sablewire.zonedb.query.ZoneQueries;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class SerialTest {
  private static WriteFixture fixture;

  @BeforeAll
  static void openFixture() throws Exception {
    fixture = new WriteFixture(TestPostgres.openDatabase(1));
  }

  @AfterAll
  static void closeFixture() {
    fixture.close();
  }

  @Test
  void ignoresChangesToOtherZonesOfTheDomain() throws Exception {
    Zone active = fixture.createZone("shared.test");
    Zone pending = fixture.createZone("shared.test", "bob", ZoneStatus.PENDING);
    editZone(pending);
    setSerial(pending, 5000);
    assertThat(readSerial(active)).isEqualTo(1);
    editZone(active);
    assertThat(readSerial(active)).isEqualTo(2);
    assertThat(readSerial(pending)).isEqualTo(5000);
  }

  @Test
  void continuesFromAnImportedSerialAndNeverGoesBack() throws Exception {
    Zone zone = fixture.createZone("migrated.test");
    long version = importSerial(zone, 2026120101);
    assertThat(readSerial(zone)).isEqualTo(2026120101);
    editZone(zone);
    fixture.execute(new WriteRequest.RollBack(createTarget(zone), version));
    importSerial(zone, 2026120101);
    setSerial(zone, 7);
    assertThat(readSerial(zone)).isEqualTo(2026120105);
  }

  @Test
  void adoptsAnySerialOnceAndWrapsAround() throws Exception {
    Zone zone = fixture.createZone("wrapped.test");
    setSerial(zone, 4294967295L);
    assertThat(readSerial(zone)).isEqualTo(4294967295L);
    editZone(zone);
    assertThat(readSerial(zone)).isZero();
    importSerial(zone, 4294967295L);
    assertThat(readSerial(zone)).isEqualTo(1);
  }

  @Test
  void continuesTheSerialOfTheFormerOwner() throws Exception {
    Zone first = fixture.createZone("handover.test");
    Zone second = fixture.createZone("handover.test", "bob", ZoneStatus.PENDING);
    setSerial(first, 1000);
    fixture.execute(
        new WriteRequest.UpdateZone(
            createTarget(second), ZoneStatus.ACTIVE, parseJson("{}"), true));
    assertThat(readSerial(second)).isEqualTo(1001);
    assertThat(readSerial(first)).isEqualTo(1000);

    fixture.execute(new WriteRequest.DeleteZone(createTarget(second)));
    assertThat(readSerial(fixture.createZone("handover.test", "carol", ZoneStatus.ACTIVE)))
        .isEqualTo(1002);
  }

  @Test
  void continuesTheSerialOfARestoredZone() throws Exception {
    Zone zone = fixture.createZone("restored.test", "alice", ZoneStatus.PENDING);
    setSerial(zone, 1000);
    editZone(zone);
    long version = fixture.execute(new WriteRequest.DeleteZone(createTarget(zone))).getVersion();
    WriteResult restored =
        fixture.execute(
            new WriteRequest.RestoreZone(createTarget(zone), zone.domain(), version, true));
    assertThat(readSerial(restored.zone())).isEqualTo(1003);
  }

  @Test
  void continuesTheSerialThatTheEdgeHasFromALostHistory() throws Exception {
    Zone zone = fixture.createZone("forked.test");
    fixture.execute(
        new WriteRequest.AcceptHistory(
            zone.domain(), new DomainVersion(5, 5), 9000, RetryGuard.NONE));
    assertThat(readSerial(zone)).isGreaterThan(9000);
  }

  @Test
  void letsAProductRaiseButNotSetTheSerial() throws Exception {
    Zone zone = fixture.createZone("product.test");
    setSerial(zone, 1000);
    fixture.createZone("product.test", "bob", ZoneStatus.PENDING);
    String sql = "SELECT update_zone_settings(?, ?::jsonb)";
    fixture.queryTexts(zone, sql, zone.id(), "{\"soa_ttl\": 5}");
    assertThat(readSerial(zone)).isEqualTo(1001);
    assertThatThrownBy(() -> fixture.queryTexts(zone, sql, zone.id(), "{\"soa_serial\": 5000}"))
        .hasMessageContaining("only through the HTTP API");
  }

  private static ZoneTarget createTarget(Zone zone) {
    return new ZoneTarget(zone.id(), null);
  }

  private static void editZone(Zone zone) throws Exception {
    fixture.execute(WriteFixture.createEdit(zone, "www", 1));
  }

  private static void setSerial(Zone zone, long serial) throws Exception {
    fixture.execute(
        new WriteRequest.UpdateZone(
            createTarget(zone), null, parseJson("{'soa_serial':%d}".formatted(serial))));
  }

  private static long importSerial(Zone zone, long serial) throws Exception {
    long generation =
        GenerationLoader.createGeneration(fixture.database, zone.id(), false).getGeneration();
    return fixture
        .execute(
            new WriteRequest.SwitchGeneration(
                createTarget(zone),
                generation,
                0,
                parseJson("{'soa_serial':%d}".formatted(serial))))
        .getVersion();
  }

  private static long readSerial(Zone zone) throws Exception {
    return new ZoneQueries(fixture.database).findZone(zone.id()).orElseThrow().zone().serial();
  }
}
