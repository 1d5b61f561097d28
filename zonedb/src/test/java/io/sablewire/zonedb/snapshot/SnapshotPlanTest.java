package io.sablewire.zonedb.snapshot;

import static io.sablewire.zonedb.snapshot.PostgresSnapshotTest.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import io.sablewire.core.build.ZoneSnapshot;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.ZoneTraits;
import io.sablewire.core.plan.BuildScope;
import io.sablewire.core.plan.ScopeKind;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.TestPostgres;
import io.sablewire.zonedb.ZoneDatabase;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** A session keeps its plans while tables grow, so they must not depend on statistics. */
public class SnapshotPlanTest {
  private static final Map<String, List<String>> EXPECTED_INDEXES =
      ImmutableMap.<String, List<String>>builder()
          .putAll(
              Map.of(
                  SnapshotSql.READ_DOMAINS,
                  List.of("domains_pkey", "zones_by_domain"),
                  SnapshotSql.READ_CHANGES,
                  List.of("changes_pkey", "changes_pkey"),
                  SnapshotSql.READ_NAMES,
                  List.of("rrsets_pkey"),
                  SnapshotSql.READ_RANGES,
                  List.of("rrsets_pkey"),
                  SnapshotSql.FIND_SPLIT_KEY,
                  List.of("rrsets_pkey"),
                  SnapshotSql.LIST_DOMAINS,
                  List.of("domains_pkey"),
                  SnapshotSql.LIST_ZONE_IDS,
                  List.of("zones_pkey"),
                  SnapshotSql.FIND_ABSENT_DOMAINS,
                  List.of("domains_pkey"),
                  SnapshotSql.FIND_ZONE_DOMAINS,
                  List.of("zones_pkey"),
                  SnapshotSql.PROBE_TRAITS,
                  List.of("rrsets_wildcards", "rrsets_delegations", "rrsets_dnames")))
          .put(
              SnapshotSql.PROBE_ALL_TRAITS,
              List.of(
                  "rrsets_wildcards",
                  "name_segments_wildcards",
                  "rrsets_delegations",
                  "name_segments_delegations",
                  "rrsets_dnames",
                  "name_segments_dnames"))
          .put(
              SnapshotSql.PROBE_ZONE_TRAITS,
              List.of(
                  "zones_pkey",
                  "rrsets_wildcards",
                  "name_segments_wildcards",
                  "rrsets_delegations",
                  "name_segments_delegations",
                  "rrsets_dnames",
                  "name_segments_dnames"))
          .buildOrThrow();

  private static final String INSERT_ZONES =
      """
      INSERT INTO domains SELECT i || '.', 0 FROM generate_series(%1$d, %2$d) i;
      INSERT INTO zones (id, domain, account, status, generation, version)
        SELECT i, i || '.', 'a', 'active', i, 1 FROM generate_series(%1$d, %2$d) i;
      INSERT INTO changes (domain, version, history_token, previous_token, zone_id, kind)
        SELECT '1.', i, 0, 0, 1, 'rebuild' FROM generate_series(%1$d, %2$d) i;
      INSERT INTO name_segments
        SELECT -1, 1, true, i %% 2 = 0, false, int4send(i), '' FROM generate_series(%1$d, %2$d) i;
      INSERT INTO rrsets SELECT %3$s, int4send(i), '' FROM generate_series(%1$d, %2$d) i""";

  @Test
  void everyStatementProbesItsIndexUnderAnyStatistics() throws Exception {
    try (ZoneDatabase database = TestPostgres.openDatabase(1)) {
      Shard shard = database.getShard(0);
      assertPlans(shard, "never analyzed");
      for (String sql :
          List.of(
              "SELECT 'empty tables'",
              INSERT_ZONES.formatted(1, 1, "1, 2, 0"),
              INSERT_ZONES.formatted(2, 5_000, "1, 2, 0"),
              "UPDATE rrsets SET generation = get_byte(name_key, 3) * 99 + get_byte(name_key, 2)",
              INSERT_ZONES.formatted(5_001, 20_000, "7, 1, 0"))) {
        executeSql(shard, sql);
        assertPlans(shard, "before ANALYZE after " + sql);
        executeSql(shard, "ANALYZE");
        assertPlans(shard, "before VACUUM after " + sql);
        executeSql(shard, "VACUUM");
        assertPlans(shard, "after " + sql);
      }
    }
  }

  /** The segments are undecodable, so a second read of them would fail. */
  @Test
  void probesTheTraitsOfSegmentsInTheRoundTripOfTheDomain() throws Exception {
    try (ZoneDatabase database = TestPostgres.openDatabase(1)) {
      Shard shard = database.getShard(0);
      executeSql(shard, INSERT_ZONES.formatted(1, 1, "-1, 39, 0"));
      executeSql(shard, "UPDATE zones SET generation = -1");
      try (ZoneSnapshot snapshot =
          new SnapshotSource("traits", 1, Duration.ofMinutes(1)).openOnPrimary(shard)) {
        snapshot.readDomains(
            List.of(new ZoneSnapshot.ChangeQuery(DnsName.parse("1."), 1)),
            Map.of(1L, BuildScope.of(ScopeKind.NAMES_AND_METADATA)));
        assertThat(snapshot.probeTraits(List.of(-1L)))
            .containsExactly(new ZoneTraits(true, false, true));
      }
    }
  }

  /** As above, a read of the segments would fail. */
  @Test
  void probesTheTraitsOfSegmentsInOneStatementWithoutReadAhead() throws Exception {
    try (ZoneDatabase database = TestPostgres.openDatabase(1)) {
      Shard shard = database.getShard(0);
      executeSql(shard, INSERT_ZONES.formatted(1, 1, "-1, 39, 0"));
      try (ZoneSnapshot snapshot =
          new SnapshotSource("traits", 1, Duration.ofMinutes(1)).openOnPrimary(shard)) {
        assertThat(snapshot.probeTraits(List.of(-1L)))
            .containsExactly(new ZoneTraits(true, false, true));
      }
    }
  }

  private static void assertPlans(Shard shard, String state) throws SQLException {
    SnapshotSource source = new SnapshotSource("plans", 1, Duration.ofMinutes(1));
    try (Connection connection = shard.getPrimaryConnection(source.getProfile());
        Statement statement = connection.createStatement()) {
      assertThat(explainStatement(statement, SnapshotSql.SAMPLE_DOMAINS))
          .contains("Tid Range Scan");
      for (Map.Entry<String, List<String>> entry : EXPECTED_INDEXES.entrySet()) {
        String plan = explainStatement(statement, entry.getKey());
        assertThat(
                Pattern.compile("using (\\w+) on .*\\n *Index Cond")
                    .matcher(plan)
                    .results()
                    .map(match -> match.group(1)))
            .as("%s%n%s", state, plan)
            .containsExactlyElementsOf(entry.getValue());
        assertThat(plan).as(state).doesNotContain("Seq Scan", "Sort", "Hash", "Materialize");
      }
    }
  }

  /** Returns the generic plan of {@code sql}. */
  public static String explainStatement(Statement statement, String sql) throws SQLException {
    AtomicInteger parameterCount = new AtomicInteger();
    statement.execute(
        "DEALLOCATE ALL; PREPARE probe AS "
            + Pattern.compile("\\?")
                .matcher(sql)
                .replaceAll(_ -> "\\$" + parameterCount.incrementAndGet()));
    String arguments = String.join(",", Collections.nCopies(parameterCount.get(), "NULL"));
    List<String> lines = new ArrayList<>();
    try (ResultSet rows = statement.executeQuery("EXPLAIN EXECUTE probe(" + arguments + ")")) {
      while (rows.next()) {
        lines.add(rows.getString(1));
      }
    }
    return String.join("\n", lines);
  }
}
