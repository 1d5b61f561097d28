package io.sablewire.edge.replica;

import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/** A RocksDB write batch whose failures are unchecked. */
final class ReplicaWrites implements AutoCloseable {
  final WriteBatch batch = new WriteBatch();

  private interface Operation {
    void run() throws RocksDBException;
  }

  void addPut(byte[] key, byte[] value) {
    runOperation(() -> batch.put(key, value));
  }

  void addPut(ColumnFamilyHandle family, byte[] key, byte[] value) {
    runOperation(() -> batch.put(family, key, value));
  }

  void addDelete(byte[] key) {
    runOperation(() -> batch.delete(key));
  }

  void addDeleteRange(byte[] from, byte[] to) {
    runOperation(() -> batch.deleteRange(from, to));
  }

  private static void runOperation(Operation operation) {
    try {
      operation.run();
    } catch (RocksDBException e) {
      throw new ReplicaException("add to a write batch", e);
    }
  }

  @Override
  public void close() {
    batch.close();
  }
}
