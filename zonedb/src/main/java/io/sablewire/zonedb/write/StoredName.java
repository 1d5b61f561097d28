package io.sablewire.zonedb.write;

import io.sablewire.core.model.RRset;
import io.sablewire.zonedb.Rows;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** The rows of one name as they were read, and their {@code ctid}s, each by type. */
record StoredName(SortedMap<Integer, RRset> rrsets, Map<Integer, String> rowIds) {
  StoredName() {
    this(new TreeMap<>(), new TreeMap<>());
  }

  /** Reads {@code row_id, type, ttl, rdata}. Returns false if the query left out the RDATA. */
  boolean tryAddRow(ResultSet row) throws SQLException {
    if (row.getBytes("rdata") == null) {
      return false;
    }
    RRset rrset = Rows.readRRset(row);
    rrsets.put(rrset.type(), rrset);
    rowIds.put(rrset.type(), row.getString("row_id"));
    return true;
  }
}
