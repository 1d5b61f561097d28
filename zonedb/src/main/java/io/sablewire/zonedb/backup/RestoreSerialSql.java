package io.sablewire.zonedb.backup;

/**
 * The statements that keep a {@link ShardRestore} from lowering an SOA serial. A serial advances
 * with the versions that the restore skips, because each of them may have taken one.
 */
final class RestoreSerialSql {
  static final String HAS_SERIALS =
      "SELECT EXISTS (SELECT FROM flyway_schema_history WHERE version = '27')";

  /** An earlier release served the domain's version. The parameter lists the dump's partitions. */
  static final String ADD_SERIALS =
      """
      UPDATE staged_zones SET serial_offset = staged.version - staged_zones.version
      FROM staged_domains AS staged
      WHERE name = domain AND NOT deleted AND staged.version <> staged_zones.version
        AND partition = ANY (?::int[])
      """;

  /** Runs while the live rows exist. An owner continues from whichever zone was served last. */
  static final String RAISE_STAGED_SERIALS =
      """
      CREATE TEMPORARY TABLE served_serials AS
      SELECT name, restored.version, keeps_version, staged.former_serial AS staged_former_serial,
        select_newer_serial(
          coalesce(restored.version + owner.serial_offset, live.former_serial + 1),
          edge.serial + restored.version - edge.version) AS serial
      FROM restored_domains AS restored
      LEFT JOIN staged_domains AS staged USING (name)
      LEFT JOIN domains AS live USING (name)
      LEFT JOIN edge_versions AS edge USING (name)
      LEFT JOIN zones AS owner ON domain = name AND NOT deleted AND status IN ('active', 'suspended');
      ANALYZE served_serials;
      UPDATE staged_zones AS staged SET serial_offset = select_newer_serial(
          select_newer_serial(served.version + staged.serial_offset,
            served.version + (SELECT serial_offset FROM zones WHERE id = staged.id)),
          CASE WHEN status IN ('active', 'suspended') THEN serial END) - served.version
      FROM served_serials AS served WHERE name = domain AND NOT keeps_version AND NOT deleted
      """;

  /** For the next owner of a domain that the restore leaves without one. */
  static final String STORE_FORMER_SERIALS =
      """
      UPDATE domains SET former_serial = select_newer_serial(staged_former_serial, serial)
      FROM served_serials AS served
      WHERE served.name = domains.name AND coalesce(staged_former_serial, serial) IS NOT NULL
        AND NOT EXISTS (SELECT FROM zones
          WHERE domain = served.name AND NOT deleted AND status IN ('active', 'suspended'))
      """;

  private RestoreSerialSql() {}
}
