package io.sablewire.api.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.api.history.HistoryFixture.RRsetKey;
import io.sablewire.api.history.HistoryLister.Cursor;
import io.sablewire.api.history.HistoryLister.PageBody;
import io.sablewire.api.write.WriteFixture;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.RRset;
import io.sablewire.zonedb.TestPostgres;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HistoryListerTest {
  private static final int PRIVATE_TYPE = 65280;

  @Test
  void splitsAnEditAbove8MiBOverPages() throws Exception {
    try (WriteFixture writes = new WriteFixture(TestPostgres.openDatabase(1))) {
      HistoryFixture fixture = new HistoryFixture(writes, writes.createZone("large.test"));
      Map<RRsetKey, RRset> records = new HashMap<>();
      RRset value = new RRset(PRIVATE_TYPE, 60, List.of(Bytes.wrap(new byte[60_000])));
      for (int i = 0; i < 300; i++) {
        records.put(new RRsetKey("h" + i, PRIVATE_TYPE), value);
      }
      fixture.patchRRsets(records);
      long lastVersion = fixture.setAddress("www", 1);

      HistoryLister lister = new HistoryLister(fixture.history, fixture.zone, null, null);
      List<ChangeBody> changes = new ArrayList<>();
      for (String cursor = "0"; cursor != null; ) {
        PageBody page = lister.listChanges(Cursor.parse(cursor), lastVersion, 1000);
        changes.addAll(page.changes());
        cursor = page.nextCursor();
      }

      assertThat(changes)
          .map(body -> body.version() + " " + body.rrsets().size() + " " + body.hasMoreRrsets())
          .containsExactly("1 0 false", "2 139 true", "2 139 true", "2 22 false", "3 1 false");
      assertThat(changes)
          .flatMap(ChangeBody::rrsets)
          .map(ChangeBody.RRsetBody::name)
          .doesNotHaveDuplicates();
    }
  }
}
