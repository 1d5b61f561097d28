package io.sablewire.zonedb;

import io.sablewire.core.model.DnsName;
import io.sablewire.core.store.DomainState;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;

/** Finds the versions of the edge store that are not provably in the database's history. */
public final class HistoryQuery {
  /**
   * Returns the {@code domain} of each such version. The proof is its token in the domain's row, in
   * its change or in the next change. Domains that the shard does not have are left out.
   */
  public static final String FIND_UNPROVEN =
      """
      SELECT q.domain
      FROM unnest(?::text[], ?::bigint[], ?::bigint[]) q(domain, number, token)
      CROSS JOIN LATERAL (SELECT version, history_token FROM domains WHERE name = q.domain OFFSET 0) d
      WHERE (d.version, d.history_token) <> (q.number, q.token) AND NOT EXISTS (
        SELECT FROM changes c
        WHERE c.domain = q.domain AND c.version BETWEEN q.number AND least(q.number + 1, d.version)
          AND q.token = CASE WHEN c.version = q.number THEN c.history_token ELSE c.previous_token END
        OFFSET 0)
      """;

  private HistoryQuery() {}

  public static Object[] createParameters(List<DomainState> states) {
    return new Object[] {
      Pipeline.toTexts(states, DomainState::domain),
      Pipeline.toLongs(states, state -> state.version().number()),
      Pipeline.toLongs(states, state -> state.version().historyToken())
    };
  }

  public static DnsName readDomain(ResultSet row) throws SQLException {
    return DnsName.parse(row.getString("domain"));
  }
}
