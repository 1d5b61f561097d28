package io.sablewire.api.limits;

import io.sablewire.api.write.WriteException;
import io.sablewire.api.write.ZoneTarget;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.query.Credential;
import io.sablewire.zonedb.usage.UsageStore;
import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops an import, or its dry run, as soon as its records exceed the account's quota, so that they
 * are not all loaded first. The switch checks the quota again.
 */
public final class ImportQuota {
  private static final Logger LOG = LoggerFactory.getLogger(ImportQuota.class);

  private ImportQuota() {}

  /**
   * Returns a thread-safe counter of the file's distinct records, which throws at the quota.
   *
   * @param fileRecordCount an upper bound of their number
   */
  public static IntConsumer createCounter(
      ZoneDatabase database, ZoneTarget target, long fileRecordCount) {
    Credential credential = target.guard().credential().findCredential();
    Long limit = credential == null ? null : credential.policy().maxRecords();
    if (credential == null || limit == null) {
      return _ -> {};
    }
    long maxRecordCount =
        readMaxRecordCount(database, credential.account(), target.zoneId(), limit);
    if (fileRecordCount <= maxRecordCount) {
      return _ -> {};
    }
    AtomicLong totalCount = new AtomicLong();
    return recordCount -> {
      if (totalCount.addAndGet(recordCount) > maxRecordCount) {
        throw new WriteException(
            WriteException.Reason.QUOTA_EXCEEDED,
            "The import would exceed limits.records=%d of account '%s': this zone can have %d records"
                .formatted(limit, credential.account(), maxRecordCount));
      }
    };
  }

  /**
   * An import does not depend on the other shards, so their failure leaves the check to the switch.
   */
  private static long readMaxRecordCount(
      ZoneDatabase database, String account, long zoneId, long limit) {
    try {
      return UsageStore.readReplaceableRecordCount(database, account, zoneId, limit);
    } catch (SQLException e) {
      LOG.warn("Cannot read the usage of account={}: {}", account, e.toString());
      return Long.MAX_VALUE;
    }
  }
}
