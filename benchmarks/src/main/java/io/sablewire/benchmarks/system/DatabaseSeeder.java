package io.sablewire.benchmarks.system;

import com.google.common.base.Joiner;
import com.google.common.primitives.Ints;
import io.sablewire.benchmarks.data.Dataset;
import io.sablewire.benchmarks.data.SeededZone;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.Partitions;
import io.sablewire.core.model.RRset;
import io.sablewire.zonedb.SessionProfile;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.ZoneDatabase;
import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;
import org.xbill.DNS.Type;

/**
 * Copies zones straight into the database, without changes or events, as a restored backup would
 * hold them. The edge store gets them only through a backfill.
 */
final class DatabaseSeeder {
  private static final int ZONES_PER_TRANSACTION = 5000;
  private static final int THREAD_COUNT = 16;
  private static final int FETCH_ROWS = 50_000;
  private static final long IDS_PER_MILLISECOND = 1L << 22;
  private static final SessionProfile PROFILE =
      new SessionProfile("seeding", THREAD_COUNT, Duration.ZERO, Map.of());

  /** Rows in the text format of COPY. */
  private record TableRows(StringBuilder domains, StringBuilder zones, StringBuilder rrsets) {}

  private final ZoneDatabase database;
  private final Dataset dataset;
  private final ZoneIds zoneIds;

  DatabaseSeeder(ZoneDatabase database, Dataset dataset, ZoneIds zoneIds) {
    this.database = database;
    this.dataset = dataset;
    this.zoneIds = zoneIds;
  }

  /** Loads the ids of the data set's existing zones and returns their count. */
  long loadZoneIds() {
    return database.getShards().parallelStream().mapToLong(this::loadZoneIds).sum();
  }

  private long loadZoneIds(Shard shard) {
    try (Connection connection = shard.getPrimaryConnection(PROFILE);
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      statement.setFetchSize(FETCH_ROWS);
      long zoneCount = 0;
      try (ResultSet rows =
          statement.executeQuery("SELECT domain, id FROM zones WHERE NOT deleted")) {
        while (rows.next()) {
          if (dataset.containsDomain(rows.getString(1))) {
            zoneIds.putId(rows.getString(1), rows.getLong(2));
            zoneCount++;
          }
        }
      }
      connection.commit();
      return zoneCount;
    } catch (SQLException e) {
      throw new IllegalStateException("Cannot read the zone ids of " + dataset, e);
    }
  }

  void seedZones() throws IOException, InterruptedException {
    database.awaitSchema();
    try (ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
      long firstId = reserveIds();
      List<Callable<Boolean>> tasks = new ArrayList<>();
      for (int index = 0; index < dataset.zoneCount(); index += ZONES_PER_TRANSACTION) {
        int startIndex = index;
        tasks.add(() -> copyZones(startIndex, firstId));
      }
      for (Future<Boolean> result : executor.invokeAll(tasks)) {
        result.get();
      }
    } catch (SQLException | ExecutionException e) {
      throw new IOException("Cannot seed " + dataset, e);
    }
  }

  /**
   * Ids hold the time, so this takes those of the next milliseconds, in which no zone is created.
   */
  private long reserveIds() throws SQLException {
    try (Connection connection = database.getShards().getFirst().getPrimaryConnection(PROFILE);
        Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery("SELECT generate_zone_id(0)")) {
      result.next();
      return result.getLong(1) + IDS_PER_MILLISECOND;
    }
  }

  private boolean copyZones(int startIndex, long firstId) throws SQLException, IOException {
    Map<Shard, TableRows> rowsByShard = new LinkedHashMap<>();
    for (int index = startIndex;
        index < Math.min(dataset.zoneCount(), startIndex + ZONES_PER_TRANSACTION);
        index++) {
      SeededZone zone = dataset.getZone(index);
      if (!zoneIds.containsZone(zone)) {
        int partition = Partitions.getPartition(DnsName.parse(zone.name()));
        long id = firstId + (long) index * Partitions.COUNT + partition;
        zoneIds.putId(zone.name(), id);
        appendZone(
            rowsByShard.computeIfAbsent(
                database.getShard(id),
                _ -> new TableRows(new StringBuilder(), new StringBuilder(), new StringBuilder())),
            zone,
            id);
      }
    }
    for (Map.Entry<Shard, TableRows> entry : rowsByShard.entrySet()) {
      try (Connection connection = entry.getKey().getPrimaryConnection(PROFILE)) {
        connection.setAutoCommit(false);
        CopyManager copyManager = connection.unwrap(PGConnection.class).getCopyAPI();
        copyRows(
            copyManager,
            "domains (name, partition, version, history_token)",
            entry.getValue().domains());
        copyRows(
            copyManager,
            "zones (id, domain, account, status, generation, version, record_count, recount_token)",
            entry.getValue().zones());
        copyRows(
            copyManager,
            "rrsets (generation, name_key, type, ttl, rdata)",
            entry.getValue().rrsets());
        connection.commit();
      }
    }
    return true;
  }

  private static void appendZone(TableRows rows, SeededZone zone, long id) {
    appendRow(rows.domains(), zone.name(), Partitions.getPartition(id), 1, zone.salt() | 1);
    appendRow(
        rows.zones(), id, zone.name(), zone.account(), "active", id, 1, zone.recordCount(), 0);
    for (long nameIndex = 0; nameIndex < zone.recordCount(); nameIndex++) {
      Bytes address = Bytes.wrap(Ints.toByteArray((int) zone.getAddress(nameIndex, 0)));
      RRset rrset = new RRset(Type.A, SeededZone.TTL_SECONDS, List.of(address));
      Bytes nameKey = DnsName.parse(zone.getLabel(nameIndex)).key().bytes();
      appendRow(
          rows.rrsets(),
          id,
          formatBytea(nameKey),
          rrset.type(),
          rrset.ttl(),
          formatBytea(rrset.encodedRdata()));
    }
  }

  private static String formatBytea(Bytes bytes) {
    return "\\\\x" + bytes.toHex();
  }

  private static void appendRow(StringBuilder table, Object... columns) {
    Joiner.on('\t').appendTo(table, columns).append('\n');
  }

  private static void copyRows(CopyManager copyManager, String table, StringBuilder rows)
      throws SQLException, IOException {
    copyManager.copyIn("COPY " + table + " FROM STDIN", new StringReader(rows.toString()));
  }
}
