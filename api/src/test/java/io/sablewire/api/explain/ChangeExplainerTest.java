package io.sablewire.api.explain;

import static io.sablewire.api.write.WriteFixture.createEdit;
import static io.sablewire.api.write.WriteFixture.parseJson;
import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.api.write.WriteFixture;
import io.sablewire.api.write.WriteRequest;
import io.sablewire.api.write.WriteRequest.PatchRRsets;
import io.sablewire.api.write.WriteRequest.RRsetPatch;
import io.sablewire.api.write.WriteRequest.UpdateZone;
import io.sablewire.api.write.WriteRequest.ZoneWrite;
import io.sablewire.api.write.WriteResult;
import io.sablewire.api.write.ZoneTarget;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.zonedb.TestPostgres;
import io.sablewire.zonedb.query.ZoneQueries;
import io.sablewire.zonedb.snapshot.PostgresSnapshot;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Type;

/** An explanation describes one version, also if a write is saved after its dry run. */
class ChangeExplainerTest {
  @AutoClose private static WriteFixture fixture;

  @BeforeAll
  static void openFixture() throws Exception {
    fixture = new WriteFixture(TestPostgres.openDatabase(1));
  }

  @Test
  void keepsALaterRRsetAtTheEditedName() throws Exception {
    Zone zone = fixture.createZone("records.test");
    PatchRRsets edit = createEdit(zone, "www", 1);
    fixture.execute(edit);
    RRset address = new RRset(Type.AAAA, 60, List.of(Bytes.wrap(new byte[16])));
    RRsetPatch patch = new RRsetPatch(DnsName.parse("www.records.test"), Type.AAAA, address);

    assertNoKeyIsWritten(edit, new PatchRRsets(edit.target(), List.of(patch)));
  }

  @Test
  void keepsALaterSettingAndStatus() throws Exception {
    ZoneTarget target = new ZoneTarget(fixture.createZone("settings.test").id(), null);
    UpdateZone update = new UpdateZone(target, null, parseJson("{'min_ttl': 7}"));
    fixture.execute(update);

    assertNoKeyIsWritten(
        update,
        new UpdateZone(target, ZoneStatus.SUSPENDED, parseJson("{'flatten_cnames': true}")));
  }

  private static void assertNoKeyIsWritten(ZoneWrite write, ZoneWrite concurrentWrite)
      throws Exception {
    WriteResult dryRun = fixture.execute(new WriteRequest.DryRun(write));
    long version = fixture.execute(concurrentWrite).getVersion();
    try (PostgresSnapshot snapshot =
        new ZoneQueries(fixture.database).openSnapshot(dryRun.change().domain())) {
      Explanation explanation = ChangeExplainer.explainChange(snapshot, write, dryRun);
      assertThat(explanation.version()).isEqualTo(version);
      assertThat(explanation.keys()).extracting(Explanation.Key::action).containsOnly("unchanged");
    }
  }
}
