package io.sablewire.edge.log;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.sablewire.store.proto.RootLogRpc.EntryId;
import io.sablewire.store.proto.RootLogRpc.TermEntry;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDB;

@Timeout(120)
final class RocksLogStorageTest {
  private static final long RETENTION_BYTES = 12 << 20;

  @TempDir Path directory;

  @BeforeAll
  static void loadLibrary() {
    RocksDB.loadLibrary();
  }

  @Test
  void behavesLikeTheStorageOfTheSimulation() {
    Random random = new Random(1);
    MemoryStorage expected = new MemoryStorage(MemoryStorage.Disk.EMPTY);
    RocksLogStorage actual = openStorage();
    for (int step = 0; step < 600; step++) {
      if (random.nextInt(25) == 0) {
        actual.close();
        actual = openStorage();
        expected = new MemoryStorage(expected.getDisk());
      } else {
        List.of(expected, actual).forEach(drawOperation(random, expected));
      }
      assertThat(actual.getPromisedTerm()).isEqualTo(expected.getPromisedTerm());
      assertThat(actual.getCommitPosition()).isEqualTo(expected.getCommitPosition());
      assertThat(actual.findStart()).isEqualTo(expected.findStart());
      assertThat(actual.getEnd()).isEqualTo(expected.getEnd());
      for (long position = 0; position < expected.getEnd().getPosition() + 5; position++) {
        assertThat(actual.findId(position)).isEqualTo(expected.findId(position));
        assertThat(actual.findEntry(position)).isEqualTo(expected.findEntry(position));
      }
    }
    actual.close();
  }

  private static Consumer<LogStorage> drawOperation(Random random, LogStorage model) {
    long value = random.nextLong(1, 1000);
    long position = random.nextLong(model.getCommitPosition(), model.getEnd().getPosition() + 1);
    EntryId id = requireNonNull(model.findId(position));
    EntryId newStart = EntryIds.createId(Math.max(0, position + random.nextInt(-3, 4)), value);
    return switch (random.nextInt(20)) {
      case 0 -> storage -> storage.resetTo(newStart);
      case 1, 2 -> storage -> storage.truncateAfter(id);
      case 3 -> storage -> storage.setPromisedTerm(value);
      case 4, 5 -> storage -> storage.setCommitPosition(position);
      case 6, 7, 8, 9 -> LogStorage::sync;
      default -> storage -> storage.appendEntry(createEntry(value, 10));
    };
  }

  @Test
  void dropsOnlyItsOldestEntries() {
    long endPosition = 0;
    try (RocksLogStorage storage = openStorage()) {
      while (storage.findStart().getPosition() == 0) {
        storage.appendEntry(createEntry(++endPosition, 500_000));
        storage.setCommitPosition(endPosition);
        storage.sync();
      }
    }
    try (RocksLogStorage storage = openStorage()) {
      EntryId start = storage.findStart();
      assertThat(start.getTerm()).isEqualTo(start.getPosition()).isLessThan(endPosition);
      assertThat(storage.findEntry(1)).isNull();
      assertThat(storage.findEntry(endPosition)).isEqualTo(createEntry(endPosition, 500_000));
    }
  }

  private RocksLogStorage openStorage() {
    return new RocksLogStorage(directory.resolve("log"), RETENTION_BYTES);
  }

  private static TermEntry createEntry(long term, int frameBytes) {
    return TermEntry.newBuilder()
        .setTerm(term)
        .setFrame(ByteString.copyFrom(new byte[frameBytes]))
        .build();
  }
}
