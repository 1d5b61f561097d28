package io.sablewire.edge.replica;

import static java.util.Objects.requireNonNull;

import io.sablewire.runtime.ThreadPriority;
import java.util.Properties;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionOptionsFIFO;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.HyperClockCache;
import org.rocksdb.IndexType;
import org.rocksdb.Options;
import org.rocksdb.Priority;
import org.rocksdb.RateLimiter;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;
import org.rocksdb.WriteOptions;

/** The RocksDB options of a node, derived from one memory budget. They live as long as it does. */
public final class RocksSettings {
  private static final long MIB = 1 << 20;
  private static final long MAX_BUILD_HISTORY_BYTES = 256 * MIB;
  private static final int MAX_WRITE_BUFFER_COUNT = 4;
  private static final int MAX_BACKGROUND_JOBS = 6;

  /** Commits on the same disk wait behind each writeback (journal/disk-stalls.md). */
  private static final long WRITEBACK_BYTES = 256 << 10;

  /** Frames are not compressed again, so their flush would otherwise saturate the disk. */
  private static final long FRAME_FLUSH_BYTES_PER_SECOND = 96 * MIB;

  /** Files are deleted at once while the obsolete ones exceed this share of all. */
  private static final double MAX_TRASH_RATIO = 0.75;

  static {
    RocksLibrary.loadLibrary();
  }

  final DBOptions database;
  final ColumnFamilyOptions keys;
  final ColumnFamilyOptions builds;
  final Options frames;
  final boolean keepsBuildHistory;
  final long queryCacheBytes;
  final long minDomainFilterCapacity;

  // The edge log is the replica's write-ahead log: after a crash the node resumes from its last
  // atomic flush, and serves only once it has caught up (journal/edge-apply.md).
  final WriteOptions replicaWrite =
      new WriteOptions().setDisableWAL(true).setMemtableInsertHintPerBatch(true);
  // RocksDB shares one insert hint between the skip lists of keys and of range deletes, which
  // corrupts them in a concurrent insert (journal/edge-apply.md).
  final WriteOptions rangeDeleteWrite = new WriteOptions().setDisableWAL(true);
  final WriteOptions frameWrite = new WriteOptions();

  /**
   * Half of {@code memoryBytes} is block cache, and the rest bounds the write buffers. The query
   * cache takes up to three sixteenths more, from the heap.
   *
   * @param keepsBuildHistory whether to store build records, which clients read only from roots
   */
  public RocksSettings(long memoryBytes, long frameRetentionBytes, boolean keepsBuildHistory) {
    this.keepsBuildHistory = keepsBuildHistory;
    // Compaction yields to queries and frames. See also setIdleCompaction.
    ThreadPriority.startIdleThreads(
        () -> {
          Env.getDefault().incBackgroundThreadsIfNeeded(MAX_BACKGROUND_JOBS, Priority.LOW);
          // A database that this process opened earlier has started some of the threads.
          setIdleCompaction(true);
        });
    queryCacheBytes = Math.min(memoryBytes / 8, Runtime.getRuntime().maxMemory() / 16);
    minDomainFilterCapacity = queryCacheBytes / 32;
    long writeBufferBytes = Math.clamp(memoryBytes / 8, MIB, 64 * MIB);
    long smallBufferBytes = Math.max(MIB, writeBufferBytes / 4);
    Cache cache = new HyperClockCache(memoryBytes / 2, 0, -1, false);
    database =
        new DBOptions()
            .setCreateIfMissing(true)
            .setCreateMissingColumnFamilies(true)
            .setAllowFAllocate(false)
            .setMaxBackgroundJobs(Math.clamp(memoryBytes / (64 * MIB), 2, MAX_BACKGROUND_JOBS))
            .setMaxFileOpeningThreads(2)
            .setAtomicFlush(true)
            // Concurrent writes do not wait for each other. No snapshot is taken while one runs.
            .setUnorderedWrite(true)
            .setAvoidUnnecessaryBlockingIO(true)
            .setBytesPerSync(WRITEBACK_BYTES)
            .setWalBytesPerSync(WRITEBACK_BYTES)
            .setWritableFileMaxBufferSize(WRITEBACK_BYTES)
            .setSstFileManager(createFileManager())
            .setMaxLogFileSize(4 * MIB)
            .setKeepLogFileNum(3)
            .setStatsDumpPeriodSec(0);
    keys =
        createCheckedOptions()
            .setWriteBufferSize(writeBufferBytes)
            .setMaxWriteBufferNumber(MAX_WRITE_BUFFER_COUNT)
            .setMemtableWholeKeyFiltering(true)
            .setMemtablePrefixBloomSizeRatio(0.02)
            // Each range delete in a memtable slows every read of it.
            .setMemtableMaxRangeDeletions(64)
            .setCompressionType(CompressionType.LZ4_COMPRESSION)
            .setTableFormatConfig(
                createTableConfig(cache)
                    .setFilterPolicy(new BloomFilter(10))
                    .setPartitionFilters(true));
    // Flushes are atomic, so a smaller buffer would flush the keys early and add compactions.
    builds =
        createFifoOptions(cache, Math.max(MIB, writeBufferBytes / 2), MAX_BUILD_HISTORY_BYTES, true)
            .setCompressionType(CompressionType.LZ4_COMPRESSION);
    frames =
        new Options(
            new DBOptions(database)
                // One thread appends, so each insert can continue where the last one ended.
                .setUnorderedWrite(false)
                .setAllowConcurrentMemtableWrite(false)
                .setRateLimiter(
                    new RateLimiter(FRAME_FLUSH_BYTES_PER_SECOND, /* refillPeriodMicros= */ 2000)),
            createFifoOptions(cache, smallBufferBytes, frameRetentionBytes, false)
                .setCompressionType(CompressionType.NO_COMPRESSION));
  }

  /** Sets whether the compactions of this process use only cores that are otherwise idle. */
  static void setIdleCompaction(boolean isIdle) {
    ThreadPriority.setIdlePolicy("rocksdb:low", isIdle);
  }

  /**
   * Deletes obsolete files in steps. Where the file system discards freed blocks, deleting a
   * compaction's inputs at once blocks every flush on that disk (journal/disk-stalls.md).
   */
  private static SstFileManager createFileManager() {
    try {
      return new SstFileManager(Env.getDefault(), null, 128 * MIB, MAX_TRASH_RATIO, MIB);
    } catch (RocksDBException e) {
      throw new ReplicaException("create the file manager", e);
    }
  }

  /**
   * Block checksums cover only the disk. These options add one to each entry of the memtables and
   * the block cache.
   */
  private static ColumnFamilyOptions createCheckedOptions() {
    Properties properties = new Properties();
    properties.put("memtable_protection_bytes_per_key", "4");
    properties.put("block_protection_bytes_per_key", "2");
    return requireNonNull(ColumnFamilyOptions.getColumnFamilyOptionsFromProps(properties));
  }

  /** Index and filter blocks are partitioned and cached, so memory does not grow with the data. */
  private static BlockBasedTableConfig createTableConfig(Cache cache) {
    return new BlockBasedTableConfig()
        .setBlockCache(cache)
        .setIndexType(IndexType.kTwoLevelIndexSearch)
        .setCacheIndexAndFilterBlocks(true)
        .setCacheIndexAndFilterBlocksWithHighPriority(true)
        .setPinTopLevelIndexAndFilter(true)
        .setPinL0FilterAndIndexBlocksInCache(true);
  }

  private static ColumnFamilyOptions createFifoOptions(
      Cache cache, long writeBufferBytes, long maxBytes, boolean mergesFiles) {
    return new ColumnFamilyOptions()
        .setWriteBufferSize(writeBufferBytes)
        .setMaxWriteBufferNumber(MAX_WRITE_BUFFER_COUNT)
        .setCompactionStyle(CompactionStyle.FIFO)
        // The default deletes files after 30 days.
        .setTtl(0)
        .setCompactionOptionsFIFO(
            new CompactionOptionsFIFO()
                .setMaxTableFilesSize(maxBytes)
                .setAllowCompaction(mergesFiles))
        .setTableFormatConfig(createTableConfig(cache));
  }
}
