package io.sablewire.benchmarks.system;

import com.google.common.base.Joiner;
import com.google.common.base.Throwables;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.sablewire.benchmarks.data.Dataset;
import io.sablewire.benchmarks.data.SeededZone;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.Partitions;
import io.sablewire.core.model.RRset;
import io.sablewire.zonedb.SessionProfile;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.ZoneDatabase;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;
import org.xbill.DNS.Type;

/**
 * Copies zones straight into the database, without changes or events, as a restored backup would
 * hold them. The edge store gets them only through a backfill.
 */
final class DatabaseSeeder {
  private static final int ZONES_PER_TRANSACTION = 1024;

  /** More would lengthen a standby's replay queue, for which each read of a builder waits. */
  private static final int THREADS_PER_SHARD = 3;

  private static final int FETCH_ROWS = 50_000;
  private static final long IDS_PER_MILLISECOND = 1L << 22;
  private static final SessionProfile PROFILE =
      new SessionProfile("seeding", THREADS_PER_SHARD, Duration.ZERO, Map.of());

  /** The signature, flags and extension length of COPY's binary format. */
  private static final byte[] BINARY_HEADER =
      HexFormat.of().parseHex("5047434f50590aff0d0a00" + "00".repeat(8));

  /** Rows for COPY: {@code rrsets} in its binary format, and the others as text. */
  private record TableRows(
      StringBuilder domains, StringBuilder zones, ByteArrayDataOutput rrsets) {}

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
    byte[] partitions = new byte[dataset.zoneCount()];
    IntStream.range(0, partitions.length)
        .parallel()
        .forEach(
            index ->
                partitions[index] =
                    (byte) Partitions.getPartition(DnsName.parse(dataset.getZone(index).name())));
    List<ExecutorService> executors = new ArrayList<>();
    try {
      long firstId = reserveIds();
      List<Future<?>> lastTasks = new ArrayList<>();
      for (Shard shard : database.getShards()) {
        executors.add(Executors.newFixedThreadPool(THREADS_PER_SHARD));
        lastTasks.add(submitTransactions(executors.getLast(), shard, partitions, firstId));
      }
      for (Future<?> task : lastTasks) {
        task.get();
      }
    } catch (SQLException | ExecutionException e) {
      throw new IOException("Cannot seed " + dataset, e);
    } finally {
      executors.forEach(ExecutorService::shutdownNow);
    }
  }

  /**
   * Returns the last task. Transactions commit in the order of their zone ids, as when zones are
   * created, and a failed one fails all later ones.
   */
  private Future<?> submitTransactions(
      ExecutorService executor, Shard shard, byte[] partitions, long firstId) {
    int indexCount = ZONES_PER_TRANSACTION * database.getShards().size();
    Future<?> last = CompletableFuture.completedFuture(null);
    for (long start = 0; start < partitions.length; start += indexCount) {
      IntStream indexes =
          IntStream.range((int) start, (int) Math.min(partitions.length, start + indexCount));
      Future<?> previous = last;
      last =
          executor.submit(
              () -> copyZones(shard, createRows(shard, indexes, partitions, firstId), previous));
    }
    return last;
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

  private TableRows createRows(Shard shard, IntStream indexes, byte[] partitions, long firstId) {
    TableRows rows =
        new TableRows(new StringBuilder(), new StringBuilder(), ByteStreams.newDataOutput());
    rows.rrsets().write(BINARY_HEADER);
    indexes.forEach(
        index -> {
          long id = firstId + (long) index * Partitions.COUNT + (partitions[index] & 0xff);
          if (database.getShard(id).equals(shard)) {
            SeededZone zone = dataset.getZone(index);
            if (!zoneIds.containsZone(zone)) {
              zoneIds.putId(zone.name(), id);
              appendZone(rows, zone, id);
            }
          }
        });
    rows.rrsets().writeShort(-1);
    return rows;
  }

  private static boolean copyZones(Shard shard, TableRows rows, Future<?> previous)
      throws SQLException, IOException, InterruptedException {
    try (Connection connection = shard.getPrimaryConnection(PROFILE)) {
      connection.setAutoCommit(false);
      CopyManager copyManager = connection.unwrap(PGConnection.class).getCopyAPI();
      copyManager.copyIn(
          "COPY rrsets (generation, name_key, type, ttl, rdata) FROM STDIN (FORMAT binary)",
          new ByteArrayInputStream(rows.rrsets().toByteArray()));
      copyRows(copyManager, "domains (name, partition, version, history_token)", rows.domains());
      copyRows(
          copyManager,
          "zones (id, domain, account, status, generation, version, record_count, recount_token)",
          rows.zones());
      previous.get();
      connection.commit();
      return true;
    } catch (ExecutionException e) {
      // Wrapping it again would nest one exception for each remaining transaction.
      Throwables.throwIfInstanceOf(Objects.requireNonNull(e.getCause()), IOException.class);
      throw new IOException(e.getCause());
    }
  }

  private static void appendZone(TableRows rows, SeededZone zone, long id) {
    appendRow(rows.domains(), zone.name(), Partitions.getPartition(id), 1, zone.salt() | 1);
    appendRow(
        rows.zones(), id, zone.name(), zone.account(), "active", id, 1, zone.recordCount(), 0);
    for (long nameIndex = 0; nameIndex < zone.recordCount(); nameIndex++) {
      Bytes address = Bytes.wrap(Ints.toByteArray((int) zone.getAddress(nameIndex, 0)));
      RRset rrset = new RRset(Type.A, SeededZone.TTL_SECONDS, List.of(address));
      Bytes nameKey = DnsName.parse(zone.getLabel(nameIndex)).key().bytes();
      ByteArrayDataOutput output = rows.rrsets();
      output.writeShort(5);
      appendField(output, Longs.toByteArray(id));
      appendField(output, nameKey.array());
      appendField(output, Ints.toByteArray(rrset.type()));
      appendField(output, Ints.toByteArray(SeededZone.TTL_SECONDS));
      appendField(output, rrset.encodedRdata().array());
    }
  }

  private static void appendField(ByteArrayDataOutput output, byte[] value) {
    output.writeInt(value.length);
    output.write(value);
  }

  private static void appendRow(StringBuilder table, Object... columns) {
    Joiner.on('\t').appendTo(table, columns).append('\n');
  }

  private static void copyRows(CopyManager copyManager, String table, StringBuilder rows)
      throws SQLException, IOException {
    copyManager.copyIn("COPY " + table + " FROM STDIN", new StringReader(rows.toString()));
  }
}
