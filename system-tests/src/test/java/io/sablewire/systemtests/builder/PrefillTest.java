package io.sablewire.systemtests.builder;

import static io.sablewire.systemtests.builder.BuilderFixture.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.Partitions;
import io.sablewire.systemtests.builder.BuilderFixture.TestZone;
import io.sablewire.zonedb.Shard;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The prefill builds zones that were loaded into the database, while edits race with it. */
class PrefillTest {
  private static final int DOMAIN_COUNT = 12_000;

  /** The sizes need each of the prefill's group sizes, and the last one an image. */
  private static final String LOAD_ZONES =
      """
      WITH d AS (
        INSERT INTO domains SELECT *, 1, 42 FROM unnest(?::text[], ?::int[])
        RETURNING name, generate_zone_id(partition) AS id),
      z AS (
        INSERT INTO zones (id, domain, account, status, generation, version)
        SELECT id, name, 'first', 'active', id, 1 FROM d),
      r AS (
        INSERT INTO rrsets
        SELECT id, 1, 300, ('h' || i)::bytea || '\\x00'::bytea, '\\x0004c0000201'
        FROM d, generate_series(1, CASE
          WHEN name = 'z1500.test.' THEN 21000 WHEN name LIKE '%501.test.' THEN 1500
          WHEN name LIKE '%02.test.' THEN 200 ELSE 2 END) i)
      SELECT id, name FROM d""";

  @Test
  void fillsZonesOfEverySizeBesideEdits() throws Exception {
    try (BuilderFixture fixture =
        new BuilderFixture("--small", "--shards=2", "--set=builder:audit-interval-seconds=3600")) {
      var _ = fixture.createZone();
      List<TestZone> zones = new ArrayList<>();
      for (Shard shard : fixture.database.getShards()) {
        zones.addAll(loadZones(shard));
      }
      Map<TestZone, String> addresses = new HashMap<>();
      Random random = new Random(1);
      awaitCondition()
          .pollInterval(Duration.ofMillis(5))
          .until(
              () -> {
                TestZone zone = zones.get(random.nextInt(zones.size()));
                addresses.put(zone, "192.0.2." + random.nextInt(2, 256));
                var _ = fixture.setAddress(zone, "h1", addresses.get(zone)).join();
                return fixture.cluster.readLog("builder-1").contains("Prefilled shard");
              });

      awaitCondition()
          .pollInterval(Duration.ofMillis(500))
          .until(() -> fixture.verifyCluster(Duration.ZERO).isIdentical());
      assertThat(fixture.verifyCluster(Duration.ZERO).domainCount()).isEqualTo(DOMAIN_COUNT + 1);
      addresses.forEach(
          (zone, address) ->
              assertThat(fixture.queryAddresses(zone, "h1")).containsExactly(address));
      assertThat(fixture.queryAddresses(new TestZone("", "z1500.test"), "h21000"))
          .containsExactly("192.0.2.1");
    }
  }

  private static List<TestZone> loadZones(Shard shard) throws SQLException {
    List<DnsName> domains =
        IntStream.range(0, DOMAIN_COUNT)
            .mapToObj(index -> DnsName.parse("z" + index + ".test"))
            .filter(domain -> Partitions.getIndex(domain, 2) == shard.getIndex())
            .toList();
    List<TestZone> zones = new ArrayList<>();
    try (Connection connection = shard.getPrimaryConnection();
        PreparedStatement insert = connection.prepareStatement(LOAD_ZONES)) {
      insert.setObject(1, domains.stream().map(DnsName::toString).toArray(String[]::new));
      insert.setObject(2, domains.stream().mapToInt(Partitions::getPartition).toArray());
      try (ResultSet rows = insert.executeQuery()) {
        while (rows.next()) {
          zones.add(new TestZone(rows.getString(1), rows.getString(2)));
        }
      }
    }
    return zones;
  }
}
