package io.sablewire.zonedb;

import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneSettings;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.core.model.ZoneTraits;
import io.sablewire.core.store.LogHead;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;

/** Converts the current row of a result to a model type, by the tables' column names. */
public final class Rows {
  public static final String READ_LOG_HEAD =
      "SELECT edge_log_id, edge_position, edge_frame_checksum FROM outbox_cursor";

  private Rows() {}

  public static LogHead readLogHead(ResultSet row) throws SQLException {
    return new LogHead(row.getLong(1), row.getLong(2), row.getInt(3));
  }

  /** Reads {@code id, domain, status, settings, generation, version, serial_offset}. */
  public static Zone readZone(ResultSet row) throws SQLException {
    return readZone(row, DnsName.parse(row.getString("domain")), readSerial(row));
  }

  /** Reads a zone's {@code version, serial_offset}. */
  public static long readSerial(ResultSet row) throws SQLException {
    return row.getLong("version") + row.getLong("serial_offset");
  }

  /** Reads {@code id, status, settings, generation}. */
  public static Zone readZone(ResultSet row, DnsName domain, long serial) throws SQLException {
    return new Zone(
        row.getLong("id"),
        domain,
        ZoneStatus.parse(row.getString("status")),
        ZoneSettings.parse(row.getString("settings")),
        row.getLong("generation"),
        serial);
  }

  /** Reads {@code version, history_token}. */
  public static DomainVersion readVersion(ResultSet row) throws SQLException {
    return new DomainVersion(row.getLong("version"), row.getLong("history_token"));
  }

  /** Reads {@code has_wildcard, has_delegation, has_dname} as the first three columns. */
  public static ZoneTraits readTraits(ResultSet row) throws SQLException {
    return new ZoneTraits(row.getBoolean(1), row.getBoolean(2), row.getBoolean(3));
  }

  /** Reads {@code name_key}. */
  public static NameKey readNameKey(ResultSet row) throws SQLException {
    return new NameKey(Bytes.wrap(row.getBytes("name_key")));
  }

  /** Reads {@code type, ttl, rdata}. */
  public static RRset readRRset(ResultSet row) throws SQLException {
    return new RRset(row.getInt("type"), row.getInt("ttl"), Bytes.wrap(row.getBytes("rdata")));
  }

  /**
   * Reads {@code version, history_token, previous_token, zone_id, kind, name_keys, types,
   * setting_names, zone_status}.
   */
  public static Change readChange(ResultSet row, DnsName domain) throws SQLException {
    String status = row.getString("zone_status");
    return new Change(
        domain,
        readVersion(row),
        row.getLong("previous_token"),
        row.getLong("zone_id"),
        Change.Kind.parse(row.getString("kind")),
        Arrays.stream((byte[][]) row.getArray("name_keys").getArray())
            .map(key -> new NameKey(Bytes.wrap(key)))
            .toList(),
        List.of((Integer[]) row.getArray("types").getArray()),
        List.of((String[]) row.getArray("setting_names").getArray()),
        status == null ? null : ZoneStatus.parse(status));
  }
}
