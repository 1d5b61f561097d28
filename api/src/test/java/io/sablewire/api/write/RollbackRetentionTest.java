package io.sablewire.api.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.core.model.RRset;
import io.sablewire.core.model.Zone;
import io.sablewire.core.rdata.RdataCodec;
import io.sablewire.zonedb.TestPostgres;
import io.sablewire.zonedb.bulk.GenerationCleaner;
import io.sablewire.zonedb.query.RollbackStore;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Type;

/** The cleaner keeps a deleted zone's records for the retention period, and no longer. */
class RollbackRetentionTest {
  @Test
  void deletesRecordsOnlyAfterRetention() throws Exception {
    try (WriteFixture fixture = new WriteFixture(TestPostgres.openDatabase(1))) {
      Zone zone = fixture.createZone("retained.test");
      ZoneTarget target = new ZoneTarget(zone.id(), null);
      RRset address = new RRset(Type.A, 60, List.of(RdataCodec.parse(Type.A, "192.0.2.1")));
      fixture.execute(
          new WriteRequest.PatchRRsets(
              target, List.of(new WriteRequest.RRsetPatch(zone.domain(), Type.A, address))));
      fixture.execute(new WriteRequest.DeleteZone(target));
      RollbackStore store = new RollbackStore(fixture.database);
      RollbackStore.Point point = store.listPoints(zone.domain(), null).getFirst();
      GenerationCleaner cleaner =
          new GenerationCleaner(
              fixture.database.getShard(zone.id()), Duration.ZERO, Duration.ofDays(7));

      assertThat(cleaner.cleanBatch()).isZero();
      assertThat(fixture.countRRsets(zone)).isEqualTo(1);

      fixture.queryTexts(
          zone,
          "UPDATE detached_generations SET replaced_at = now() - interval '8 days' RETURNING 1");
      assertThat(cleaner.cleanBatch()).isEqualTo(1);
      assertThat(fixture.countRRsets(zone)).isZero();
      fixture.assertRefused(
          new WriteRequest.RestoreZone(target, zone.domain(), point.version(), true),
          WriteException.Reason.NOT_FOUND,
          "no rollback point");
      fixture.assertHistory(zone, 3);
    }
  }
}
