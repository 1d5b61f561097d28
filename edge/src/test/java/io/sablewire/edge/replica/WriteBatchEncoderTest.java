package io.sablewire.edge.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.WriteBatch;

class WriteBatchEncoderTest {
  @Test
  void encodesTheSameBytesAsRocksDb(@TempDir Path directory) throws Exception {
    Random random = new Random(1);
    WriteBatchEncoder encoder = new WriteBatchEncoder();
    try (Replica replica = new Replica(directory, new RocksSettings(32 << 20, 32 << 20));
        WriteBatch expected = new WriteBatch()) {
      for (int length : new int[] {0, 1, 127, 128, 16_383, 16_384, 1 << 21}) {
        byte[] key = new byte[length % 300];
        byte[] value = new byte[length];
        random.nextBytes(key);
        random.nextBytes(value);
        expected.put(key, value);
        encoder.addPut(key, value);
        expected.put(replica.builds, key, value);
        encoder.addPut(replica.builds.getID(), key, value);
        expected.delete(key);
        encoder.addDelete(key);
        expected.deleteRange(key, value);
        encoder.addDeleteRange(key, value);
      }

      try (WriteBatch actual = encoder.createBatch()) {
        assertThat(actual.data()).isEqualTo(expected.data());
        assertThat(actual.hasDeleteRange()).isTrue();
      }
    }
  }
}
