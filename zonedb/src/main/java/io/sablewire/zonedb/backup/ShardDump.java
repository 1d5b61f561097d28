package io.sablewire.zonedb.backup;

import java.util.List;

/** Describes one shard's archive. It may also hold rows of a move, outside {@code partitions}. */
public record ShardDump(
    int shardIndex, SchemaVersion schemaVersion, long zoneCount, List<Integer> partitions) {
  public String formatFileName() {
    return "shard-" + shardIndex + ".dump";
  }
}
