package io.sablewire.zonedb.snapshot;

import io.sablewire.core.build.ZoneSnapshot.NameQuery;
import io.sablewire.core.build.ZoneSnapshot.Page;
import io.sablewire.core.build.ZoneSnapshot.RangeQuery;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Groups the rows of {@link SnapshotSql#READ_RANGES} into pages of whole names. */
final class RangeDecoder {
  private final List<Page> pages = new ArrayList<>();
  private final List<Placeholder> placeholders = new ArrayList<>();
  private final ResultSet rows;
  private boolean hasRow;
  private int totalRows;
  private long remainingBytes;

  /** An entry of {@code names} whose RDATA was too large to be returned by the scan. */
  private record Placeholder(long generation, List<NameRecords> names, int index) {}

  RangeDecoder(List<RangeQuery> queries, long maxBytes, ResultSet rows) throws SQLException {
    this.rows = rows;
    remainingBytes = Math.max(1, maxBytes);
    hasRow = rows.next();
    for (RangeQuery query : queries) {
      pages.add(decodePage(query, pages.size() + 1));
    }
  }

  private Page decodePage(RangeQuery query, int ordinal) throws SQLException {
    List<NameRecords> names = new ArrayList<>();
    if (totalRows == SnapshotSql.MAX_RANGE_ROWS || (hasRow && rows.getLong(1) < ordinal)) {
      return new Page(names, query.range().from());
    }
    int precedingRows = totalRows;
    List<RRset> rrsets = new ArrayList<>();
    byte[] key = readKey(ordinal);
    while (key != null) {
      NameKey name = new NameKey(Bytes.wrap(key));
      if (remainingBytes <= 0) {
        return new Page(names, name.bytes());
      }
      rrsets.clear();
      boolean isInline = true;
      do {
        remainingBytes -= rows.getInt(5);
        byte[] rdata = rows.getBytes(6);
        if (rdata == null) {
          isInline = false;
        } else {
          rrsets.add(new RRset(rows.getInt(3), rows.getInt(4), Bytes.wrap(rdata)));
        }
        totalRows++;
        hasRow = rows.next();
        key = readKey(ordinal);
      } while (Arrays.equals(key, name.bytes().array()));
      if (totalRows == SnapshotSql.MAX_RANGE_ROWS) {
        // The statement's limit may have cut this name.
        return new Page(names, name.bytes());
      }
      if (!isInline) {
        placeholders.add(new Placeholder(query.generation(), names, names.size()));
      }
      names.add(new NameRecords(name, rrsets));
    }
    boolean isComplete = totalRows - precedingRows < query.maxRows() || names.isEmpty();
    return new Page(
        names, isComplete ? query.range().to() : names.getLast().name().bytes().getSuccessor());
  }

  private byte @Nullable [] readKey(int ordinal) throws SQLException {
    return hasRow && rows.getLong(1) == ordinal ? rows.getBytes(2) : null;
  }

  /** Returns the pages, after reading the names with large RDATA through {@code nameReader}. */
  List<Page> completePages(Function<List<NameQuery>, List<List<NameRecords>>> nameReader) {
    List<List<NameRecords>> results =
        nameReader.apply(
            placeholders.stream()
                .map(
                    entry ->
                        new NameQuery(
                            entry.generation, List.of(entry.names.get(entry.index).name())))
                .toList());
    for (int i = 0; i < placeholders.size(); i++) {
      Placeholder entry = placeholders.get(i);
      entry.names.set(entry.index, results.get(i).getFirst());
    }
    return pages;
  }
}
