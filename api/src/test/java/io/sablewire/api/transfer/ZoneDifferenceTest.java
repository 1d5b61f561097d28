package io.sablewire.api.transfer;

import static io.sablewire.api.write.WriteFixture.parseJson;
import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.api.write.WriteFixture;
import io.sablewire.api.write.WriteRequest;
import io.sablewire.api.write.WriteRequest.RRsetPatch;
import io.sablewire.api.write.ZoneTarget;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.zonedb.TestPostgres;
import io.sablewire.zonedb.history.RRsetChange;
import io.sablewire.zonedb.history.ZoneHistory;
import io.sablewire.zonedb.query.ZoneQueries;
import io.sablewire.zonedb.query.ZoneRow;
import io.sablewire.zonedb.transfer.ZoneDifference;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Type;

class ZoneDifferenceTest {
  @AutoClose private WriteFixture fixture;
  private Zone zone;
  private ZoneTarget target;

  @BeforeEach
  void createZone() throws Exception {
    fixture = new WriteFixture(TestPostgres.openDatabase(1));
    zone = fixture.createZone("ixfr.test");
    target = new ZoneTarget(zone.id(), null);
  }

  /** The large records make the history span several pages. */
  @Test
  void leadsFromEveryServedSerialToTheCurrentRecords() throws Exception {
    Zone other =
        fixture
            .execute(
                new WriteRequest.CreateZone(
                    zone.domain(), "bob", ZoneStatus.PENDING, parseJson("{}")))
            .zone();
    Random random = new Random(1);
    Map<NameKey, RRset> current = new HashMap<>();
    Map<Long, Map<NameKey, RRset>> recordsBySerial = new HashMap<>(Map.of(1L, Map.of()));
    for (int i = 0; i < 150; i++) {
      switch (random.nextInt(8)) {
        case 0, 1 -> fixture.execute(WriteFixture.createEdit(other, "foreign", i));
        case 2 ->
            fixture.execute(
                new WriteRequest.UpdateZone(
                    target, null, parseJson("{'soa_serial':%d}".formatted(1000 * i))));
        case 3 ->
            fixture.queryTexts(
                zone, "SELECT update_zone_settings(?, '{\"soa_ttl\": 5}')", zone.id());
        default -> {
          DnsName name = DnsName.parse("n%d.ixfr.test".formatted(random.nextInt(12)));
          byte[] rdata = new byte[40_000];
          random.nextBytes(rdata);
          RRset rrset =
              random.nextInt(4) == 0 ? null : new RRset(Type.NULL, 60, List.of(Bytes.wrap(rdata)));
          fixture.execute(
              new WriteRequest.PatchRRsets(
                  target, List.of(new RRsetPatch(name, Type.NULL, rrset))));
          current.compute(zone.domain().relativize(name), (_, _) -> rrset);
        }
      }
      recordsBySerial.put(readZone().zone().serial(), Map.copyOf(current));
    }
    for (Map.Entry<Long, Map<NameKey, RRset>> served : recordsBySerial.entrySet()) {
      Map<NameKey, RRset> copy = new HashMap<>(served.getValue());
      for (RRsetChange change : readSince(served.getKey()).orElseThrow().rrsets()) {
        assertThat(change.before()).isEqualTo(copy.get(change.name()));
        copy.compute(change.name(), (_, _) -> change.after());
      }
      assertThat(copy.equals(current)).as("from serial=%d", served.getKey()).isTrue();
    }
  }

  @Test
  void needsOnlyTheChangesAfterTheSerial() throws Exception {
    for (int i = 0; i < 3; i++) {
      fixture.execute(WriteFixture.createEdit(zone, "www", i));
    }
    fixture.queryTexts(zone, "DELETE FROM changes WHERE version < 4 RETURNING 1");
    assertThat(readSince(3)).isPresent();
    assertThat(readSince(2)).isEmpty();
  }

  @Test
  void hasNoDifferenceFromASerialThatAForkMayHaveServed() throws Exception {
    fixture.execute(WriteFixture.createEdit(zone, "www", 1));
    fixture.execute(new WriteRequest.AcceptHistory(zone.domain(), new DomainVersion(2, 5)));
    assertThat(readSince(2)).isEmpty();
  }

  private ZoneRow readZone() throws Exception {
    return new ZoneQueries(fixture.database).findZone(zone.id()).orElseThrow();
  }

  private Optional<ZoneDifference> readSince(long serial) throws Exception {
    ZoneRow row = readZone();
    return ZoneDifference.readSince(
        new ZoneHistory(fixture.database), row.zone(), row.zoneVersion(), serial);
  }
}
