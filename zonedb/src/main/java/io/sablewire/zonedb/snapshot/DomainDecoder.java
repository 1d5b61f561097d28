package io.sablewire.zonedb.snapshot;

import io.sablewire.core.build.ZoneSnapshot.ChangeQuery;
import io.sablewire.core.build.ZoneSnapshot.DomainRow;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.model.Zone;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.Rows;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Collects the rows of {@link SnapshotSql#READ_DOMAINS} and {@link SnapshotSql#READ_CHANGES}. */
final class DomainDecoder {
  /** The imported size of each zone, by generation. */
  final Map<Long, Long> importedRowCounts = new HashMap<>();

  private final List<DomainRow> domains = new ArrayList<>();
  private boolean hasAllChanges = true;

  /** Adds both statements to {@code pipeline}. */
  DomainDecoder(List<ChangeQuery> queries, Pipeline pipeline) {
    queries.forEach(query -> domains.add(createRow(query.domain(), DomainVersion.INITIAL, 0)));
    Object names = Pipeline.toTexts(queries, ChangeQuery::domain);
    pipeline.addQuery(SnapshotSql.READ_DOMAINS, this::addDomain, names);
    pipeline.addQuery(
        SnapshotSql.READ_CHANGES,
        this::addChange,
        names,
        Pipeline.toLongs(queries, ChangeQuery::afterVersion));
  }

  private static DomainRow createRow(DnsName domain, DomainVersion version, long acceptedToken) {
    return new DomainRow(
        domain, version, acceptedToken, new ArrayList<>(1), new ArrayList<>(), false);
  }

  private void addDomain(ResultSet row) throws SQLException {
    int index = row.getInt(1) - 1;
    DomainRow domain = domains.get(index);
    if (domain.zones().isEmpty()) {
      domain = createRow(domain.domain(), Rows.readVersion(row), row.getLong("accepted_token"));
      domains.set(index, domain);
    }
    if (row.getString("status") != null) {
      Zone zone = Rows.readZone(row, domain.domain(), row.getLong("serial"));
      domain.zones().add(zone);
      importedRowCounts.put(zone.generation(), row.getLong("imported_rrset_count"));
    }
  }

  private void addChange(ResultSet row) throws SQLException {
    DomainRow domain = domains.get(row.getInt(1) - 1);
    domain.changes().add(Rows.readChange(row, domain.domain()));
    hasAllChanges =
        row.getRow() < SnapshotSql.MAX_DOMAIN_CHANGES
            && row.getLong("total_bytes") < SnapshotSql.MAX_CHANGE_BYTES;
  }

  /** Returns the domains in the order of the queries, once the pipeline has run. */
  List<DomainRow> listDomains() {
    domains.forEach(domain -> domain.zones().sort(Comparator.comparingLong(Zone::id)));
    return hasAllChanges ? domains.stream().map(DomainRow::withAllChanges).toList() : domains;
  }
}
