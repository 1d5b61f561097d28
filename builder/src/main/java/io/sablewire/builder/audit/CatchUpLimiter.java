package io.sablewire.builder.audit;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import io.sablewire.core.audit.AuditListener;
import io.sablewire.core.audit.Difference;
import io.sablewire.core.model.DnsName;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Merges the {@link #onChanging} calls of one large zone's audit. Each page of a zone that is being
 * edited makes one, and the zone's edits wait for the bulk build that it queues. A later build does
 * all that an earlier one would have done. See journal/write-path-tail.md. Not thread-safe.
 */
final class CatchUpLimiter implements AuditListener {
  static final Duration MIN_INTERVAL = Duration.ofSeconds(30);

  private final AuditListener delegate;
  private final Stopwatch sinceCall;
  private @Nullable DnsName pendingDomain;

  CatchUpLimiter(AuditListener delegate, Ticker ticker) {
    this.delegate = delegate;
    sinceCall = Stopwatch.createUnstarted(ticker);
  }

  @Override
  public void onDifferences(List<Difference> differences) {
    delegate.onDifferences(differences);
  }

  @Override
  public void onChanging(DnsName domain) {
    pendingDomain = domain;
    if (!sinceCall.isRunning() || sinceCall.elapsed().compareTo(MIN_INTERVAL) >= 0) {
      flushPendingCall();
    }
  }

  /** Must follow the zone's last page. */
  void flushPendingCall() {
    if (pendingDomain != null) {
      delegate.onChanging(pendingDomain);
      pendingDomain = null;
      sinceCall.reset().start();
    }
  }
}
