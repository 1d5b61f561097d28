package io.sablewire.zonedb.backup;

import com.google.common.collect.Multimaps;
import com.google.common.primitives.Ints;
import io.sablewire.core.model.DnsName;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.ZoneDatabase;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Pages through the domains of some partitions in name order, across moves and failovers. */
public final class DomainVersionScan {
  private static final int PAGE_SIZE = 2048;
  private static final String READ_PAGE =
      "SELECT name, version FROM domains WHERE name > ? AND partition = ANY (?::int[]) ORDER BY name LIMIT ?";

  private final ZoneDatabase database;
  private final List<Integer> partitions;
  private String lastName = "";

  public DomainVersionScan(ZoneDatabase database, List<Integer> partitions) {
    this.database = database;
    this.partitions = partitions;
  }

  /** Returns the next domains' versions, or none at the end. A failed call can be repeated. */
  public Map<DnsName, Long> readNextPage() throws SQLException {
    NavigableMap<String, Long> versions = new TreeMap<>();
    NavigableSet<String> fullPageEnds = new TreeSet<>();
    for (var entry :
        Multimaps.index(partitions, database::getShardOfPartition).asMap().entrySet()) {
      NavigableMap<String, Long> page =
          readShardPage(entry.getKey(), Ints.toArray(entry.getValue()));
      versions.putAll(page);
      if (page.size() == PAGE_SIZE) {
        fullPageEnds.add(page.lastKey());
      }
    }
    if (!versions.isEmpty()) {
      lastName = fullPageEnds.isEmpty() ? versions.lastKey() : fullPageEnds.first();
    }
    Map<DnsName, Long> result = new HashMap<>();
    versions
        .headMap(lastName, true)
        .forEach((name, version) -> result.put(DnsName.parse(name), version));
    return result;
  }

  private NavigableMap<String, Long> readShardPage(Shard shard, int[] shardPartitions)
      throws SQLException {
    NavigableMap<String, Long> page = new TreeMap<>();
    try (Connection connection = shard.getPrimaryConnection()) {
      new Pipeline()
          .addFence(shard, IntStream.of(shardPartitions))
          .addQuery(
              READ_PAGE,
              row -> page.put(row.getString(1), row.getLong(2)),
              lastName,
              shardPartitions,
              PAGE_SIZE)
          .execute(connection);
    }
    return page;
  }
}
