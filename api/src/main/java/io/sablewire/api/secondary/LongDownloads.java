package io.sablewire.api.secondary;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;

/**
 * Limits an account's long downloads to fewer than its refreshes. The other refreshes end soon, so
 * its other zones are still checked, transferred and expired. Thread-safe.
 */
final class LongDownloads {
  static final int MAX_ACCOUNT_COUNT = RefreshScheduler.MAX_ACCOUNT_RUNNING_COUNT * 3 / 4;
  static final Duration MAX_SHORT_TIME = Duration.ofSeconds(10);

  private final Multiset<String> accounts = HashMultiset.create(); // Guarded by itself.

  /** One download, which a single thread uses. */
  final class Download implements AutoCloseable {
    private final String account;
    private boolean isLong;

    private Download(String account) {
      this.account = account;
    }

    /** Throws if the download has become long, and its account has too many of those. */
    void checkTime(Duration elapsed) {
      if (isLong || elapsed.compareTo(MAX_SHORT_TIME) <= 0) {
        return;
      }
      synchronized (accounts) {
        isLong = accounts.count(account) < MAX_ACCOUNT_COUNT && accounts.add(account);
      }
      if (!isLong) {
        throw new TransferException.UnreachableException(
            "%d other transfers of the account have lasted over %d s"
                .formatted(MAX_ACCOUNT_COUNT, MAX_SHORT_TIME.toSeconds()));
      }
    }

    @Override
    public void close() {
      if (isLong) {
        synchronized (accounts) {
          accounts.remove(account);
        }
      }
    }
  }

  Download startDownload(String account) {
    return new Download(account);
  }
}
