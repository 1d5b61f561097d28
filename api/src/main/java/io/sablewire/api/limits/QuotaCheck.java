package io.sablewire.api.limits;

import io.sablewire.api.write.WriteException;
import io.sablewire.api.write.WriteRequest;
import io.sablewire.zonedb.query.Credential;
import io.sablewire.zonedb.usage.Usage;
import io.sablewire.zonedb.write.WorkingSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Enforces quotas in one write transaction. Does no I/O. Close it after the transaction's end. */
public final class QuotaCheck implements AutoCloseable {
  private final QuotaTracker tracker;
  private final int shardIndex;
  private final Map<AccountUsage, AccountUsage.ReadStart> readStarts = new HashMap<>();
  private final Map<AccountUsage, Usage> admittedGrowth = new HashMap<>();

  public QuotaCheck(QuotaTracker tracker, int shardIndex) {
    this.tracker = tracker;
    this.shardIndex = shardIndex;
  }

  /** Returns the accounts whose usage the transaction must read along with its locks. */
  public List<String> startReads(List<WriteRequest> requests) {
    long nowNanos = System.nanoTime();
    for (WriteRequest request : requests) {
      AccountUsage usage = tracker.findUsage(request);
      if (usage != null
          && !readStarts.containsKey(usage)
          && (QuotaTracker.isNearQuota(request, usage)
              || request.replacesGeneration()
              || !usage.hasReadingSince(
                  shardIndex, nowNanos - QuotaTracker.MAX_READING_AGE_NANOS))) {
        readStarts.put(usage, usage.startRead(shardIndex, nowNanos));
      }
    }
    return readStarts.keySet().stream().map(usage -> usage.account).toList();
  }

  public void finishReads(WorkingSet rows) {
    readStarts.forEach(
        (usage, start) -> usage.finishRead(shardIndex, start, rows.getUsage(usage.account)));
  }

  /**
   * Refuses {@code request} if it raises a count above its quota. Otherwise, unless it is a dry
   * run, its growth counts against the node's later checks.
   */
  public void admitWrite(WriteRequest request, Supplier<Usage> difference) {
    Credential credential = request.guard().credential().findCredential();
    AccountUsage usage = credential == null ? null : tracker.findUsage(request);
    if (credential == null || usage == null) {
      return;
    }
    Usage signed = difference.get();
    Usage growth = new Usage(Math.max(0, signed.zoneCount()), Math.max(0, signed.recordCount()));
    if (growth.equals(Usage.ZERO)) {
      return;
    }
    synchronized (usage) {
      Usage current = usage.estimateUsage();
      checkLimit(
          usage.account,
          "zones",
          credential.policy().maxZones(),
          current.zoneCount(),
          growth.zoneCount());
      checkLimit(
          usage.account,
          "records",
          credential.policy().maxRecords(),
          current.recordCount(),
          growth.recordCount());
      if (!(request instanceof WriteRequest.DryRun)) {
        usage.admitGrowth(shardIndex, growth);
        admittedGrowth.merge(usage, growth, Usage::add);
      }
    }
  }

  static void checkLimit(
      String account, String limitName, @Nullable Long limit, long count, long growth) {
    if (limit != null && growth > 0 && count + growth > limit) {
      throw new WriteException(
          WriteException.Reason.QUOTA_EXCEEDED,
          "The write would exceed limits.%s=%d of account '%s': it has %d and would add %d"
              .formatted(limitName, limit, account, count, growth));
    }
  }

  @Override
  public void close() {
    admittedGrowth.forEach((usage, growth) -> usage.finishGrowth(shardIndex, growth));
  }
}
