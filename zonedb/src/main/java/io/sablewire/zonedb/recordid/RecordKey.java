package io.sablewire.zonedb.recordid;

import com.google.common.hash.Hashing;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.NameKey;

/** Identifies one record by its content: the primary key of {@code record_ids}. */
public record RecordKey(long zoneId, NameKey name, int type, Bytes rdataHash) {
  private static final int HASH_BYTES = 16;

  public static RecordKey create(long zoneId, NameKey name, int type, Bytes rdata) {
    Bytes hash = Bytes.wrap(Hashing.sha256().hashBytes(rdata.array()).asBytes());
    return new RecordKey(zoneId, name, type, hash.slice(0, HASH_BYTES));
  }
}
