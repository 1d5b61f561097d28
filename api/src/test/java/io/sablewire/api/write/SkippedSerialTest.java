package io.sablewire.api.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.zonedb.TestPostgres;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SkippedSerialTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void raisesTheSerialOfEachZoneOfTheDomainOnce(boolean isProductWrite) throws Exception {
    try (WriteFixture fixture = new WriteFixture(TestPostgres.openDatabase(1))) {
      Zone zone = fixture.createZone("a.test");
      fixture.createZone("a.test", "bob", ZoneStatus.PENDING);
      fixture.queryTexts(zone, "SELECT add_version_skip(1000)");

      for (int index = 0; index < 2; index++) {
        if (isProductWrite) {
          fixture.queryTexts(zone, "SELECT update_zone_settings(?, '{}')", zone.id());
        } else {
          fixture.execute(WriteFixture.createEdit(zone, "www", index));
        }
      }

      assertThat(
              fixture.queryTexts(
                  zone,
                  "SELECT version || ' ' || (version + serial_offset) FROM zones ORDER BY account"))
          .containsExactly("1004 1003", "2 1002");
    }
  }
}
