package io.sablewire.zonedb.write;

import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneSettings;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.zonedb.Rows;
import java.sql.ResultSet;
import java.sql.SQLException;

/** A row of the zones table. {@code version} is the domain version of the zone's last change. */
public record ZoneRow(
    Zone zone, String account, long version, long importedRRsetCount, boolean isDeleted) {
  static ZoneRow readRow(ResultSet row, DnsName domain) throws SQLException {
    return new ZoneRow(
        Rows.readZone(row, domain, Rows.readSerial(row)),
        row.getString("account"),
        row.getLong("version"),
        row.getLong("imported_rrset_count"),
        row.getBoolean("deleted"));
  }

  boolean isOwner() {
    return !isDeleted && zone.status().isOwner();
  }

  public ZoneRow withVersion(long newVersion) {
    return new ZoneRow(zone, account, newVersion, importedRRsetCount, isDeleted);
  }

  /** Returns the row after versions that may have changed it, each of which took a serial. */
  public ZoneRow skipToVersion(long newVersion) {
    return withVersion(newVersion).withSerial(zone.serial() + newVersion - version);
  }

  public ZoneRow withSerial(long serial) {
    return new ZoneRow(zone.withSerial(serial), account, version, importedRRsetCount, isDeleted);
  }

  /** Returns the column {@code serial_offset}. */
  long computeSerialOffset() {
    return zone.serial() - version;
  }

  public ZoneRow withState(ZoneStatus status, ZoneSettings settings) {
    return new ZoneRow(
        zone.withState(status, settings), account, version, importedRRsetCount, isDeleted);
  }

  public ZoneRow withGeneration(long generation, long rrsetCount) {
    return new ZoneRow(zone.withGeneration(generation), account, version, rrsetCount, isDeleted);
  }

  public ZoneRow toTombstone() {
    return new ZoneRow(zone, account, version, importedRRsetCount, true);
  }
}
