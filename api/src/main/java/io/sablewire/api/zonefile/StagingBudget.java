package io.sablewire.api.zonefile;

import io.sablewire.api.http.ApiException;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.job.ImportJob;
import io.sablewire.zonedb.job.StagedBytesStore;
import java.sql.SQLException;

/**
 * Bounds the names and data of the large imports that are not committed yet, which every edge node
 * stores beside the live zones. One account may have half. Thread-safe.
 */
final class StagingBudget {
  private final StagedBytesStore store;
  private final long maxBytes;

  StagingBudget(ZoneDatabase database, long maxBytes) {
    store = new StagedBytesStore(database);
    this.maxBytes = maxBytes;
  }

  /** The bytes are reserved until the job ends. A job that is alone may exceed either limit. */
  void reserveBytes(ImportJob job, long byteCount) throws SQLException {
    StagedBytesStore.OtherJobs others = store.reserveBytes(job, byteCount);
    if (others.accountBytes() > 0 && others.accountBytes() + byteCount > maxBytes / 2) {
      throw new ApiException(
          429,
          "This import has %d bytes of records and the account's running imports %d, but it may stage only %d; retry when they have ended"
              .formatted(byteCount, others.accountBytes(), maxBytes / 2));
    }
    if (others.totalBytes() > 0 && others.totalBytes() + byteCount > maxBytes) {
      throw new ApiException(429, "Other imports use the space for staged zones; retry later");
    }
  }
}
