package io.sablewire.api.write;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ticker;
import com.google.common.primitives.Ints;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.sablewire.api.overload.OverloadPolicy;
import io.sablewire.api.write.GroupCommitWriter.Limits;
import io.sablewire.api.write.WriteRequest.CreateZone;
import io.sablewire.api.write.WriteRequest.PatchRRsets;
import io.sablewire.api.write.WriteRequest.RRsetPatch;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.Charge;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.ZoneDatabase;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.xbill.DNS.Type;

/** A writer on a real database that records the events it publishes, and their charges apart. */
public final class WriteFixture implements AutoCloseable {
  public final ZoneDatabase database;
  public final Queue<Change> events = new ConcurrentLinkedQueue<>();
  final Queue<Charge> charges = new ConcurrentLinkedQueue<>();
  public final GroupCommitWriter writer;
  volatile CompletableFuture<Void> acknowledgement = CompletableFuture.completedFuture(null);

  public WriteFixture(ZoneDatabase database) {
    this(database, Limits.createDefault(1));
  }

  WriteFixture(ZoneDatabase database, Limits limits) {
    this.database = database;
    writer =
        new GroupCommitWriter(
            database,
            changes -> {
              for (Change change : changes) {
                charges.add(change.charge());
                events.add(change.withCharge(Charge.NONE));
              }
              return changes.stream().map(_ -> acknowledgement).toList();
            },
            new PrometheusRegistry(),
            new OverloadPolicy(Ticker.systemTicker(), new PrometheusRegistry()),
            limits);
  }

  public static ObjectNode parseJson(String json) throws Exception {
    return (ObjectNode) new ObjectMapper().readTree(json.replace('\'', '"'));
  }

  static RRsetPatch createPatch(Zone zone, String label, int type, byte[] rdata) {
    return new RRsetPatch(
        DnsName.parse(label + "." + zone.domain()),
        type,
        new RRset(type, 60, List.of(Bytes.wrap(rdata))));
  }

  static RRsetPatch createAddress(Zone zone, String label, int address) {
    return createPatch(zone, label, Type.A, Ints.toByteArray(address));
  }

  public static PatchRRsets createEdit(Zone zone, String label, int address) {
    return createEdit(zone, createAddress(zone, label, address));
  }

  static PatchRRsets createEdit(Zone zone, RRsetPatch... patches) {
    return new PatchRRsets(new ZoneTarget(zone.id(), null), List.of(patches));
  }

  public Zone createZone(String name) throws Exception {
    return createZone(name, "alice", ZoneStatus.ACTIVE);
  }

  Zone createZone(String name, String account, ZoneStatus status) throws Exception {
    return execute(new CreateZone(DnsName.parse(name), account, status, parseJson("{}"))).zone();
  }

  public WriteResult execute(WriteRequest request) throws Exception {
    return writer.submit(request).get(60, SECONDS);
  }

  void assertRefused(WriteRequest request, WriteException.Reason reason, String message) {
    assertThat(catchThrowable(() -> execute(request)))
        .cause()
        .hasMessageContaining(message)
        .isInstanceOfSatisfying(
            WriteException.class, error -> assertThat(error.getReason()).isEqualTo(reason));
  }

  /** Returns the first column of a query on the shard of {@code zone}. */
  public List<String> queryTexts(Zone zone, String sql, Object... values) throws SQLException {
    try (Connection connection = database.getShard(zone.id()).getPrimaryConnection()) {
      return Pipeline.queryRows(connection, sql, row -> row.getString(1), values);
    }
  }

  long countRRsets(Zone zone) throws SQLException {
    return Long.parseLong(
        queryTexts(zone, "SELECT count(*) FROM rrsets WHERE generation = ?", zone.generation())
            .getFirst());
  }

  /** Asserts that the domain has {@code version} changes whose tokens form a gapless chain. */
  void assertHistory(Zone zone, long version) throws SQLException {
    assertThat(
            queryTexts(
                zone,
                """
                SELECT concat_ws(' ', count(*), max(version), bool_and(is_linked),
                  (SELECT version FROM domains JOIN changes USING (version, history_token)
                    WHERE name = ? AND domain = name))
                FROM (SELECT version,
                    previous_token = lag(history_token, 1, 0::bigint) OVER (ORDER BY version) AS is_linked
                  FROM changes WHERE domain = ?) AS history
                """,
                zone.domain().toString(),
                zone.domain().toString()))
        .containsExactly("%1$d %1$d t %1$d".formatted(version));
  }

  @Override
  public void close() {
    writer.close();
    database.close();
  }
}
