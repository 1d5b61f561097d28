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
        Rows.readZone(row, domain),
        row.getString("account"),
        row.getLong("version"),
        row.getLong("imported_rrset_count"),
        row.getBoolean("deleted"));
  }

  public ZoneRow withVersion(long newVersion) {
    return new ZoneRow(zone, account, newVersion, importedRRsetCount, isDeleted);
  }

  public ZoneRow withState(ZoneStatus status, ZoneSettings settings) {
    Zone updated = new Zone(zone.id(), zone.domain(), status, settings, zone.generation());
    return new ZoneRow(updated, account, version, importedRRsetCount, isDeleted);
  }

  public ZoneRow withGeneration(long generation, long rrsetCount) {
    Zone updated = new Zone(zone.id(), zone.domain(), zone.status(), zone.settings(), generation);
    return new ZoneRow(updated, account, version, rrsetCount, isDeleted);
  }

  public ZoneRow toTombstone() {
    return new ZoneRow(zone, account, version, importedRRsetCount, true);
  }
}
