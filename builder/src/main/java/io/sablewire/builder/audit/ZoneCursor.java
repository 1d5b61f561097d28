package io.sablewire.builder.audit;

import com.google.common.collect.Lists;
import io.sablewire.core.model.DnsName;
import java.util.ArrayDeque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.function.LongFunction;

/** Hands out pages of one shard's domains in the order of their zone ids. Thread-safe. */
final class ZoneCursor {
  private final LongFunction<NavigableMap<Long, DnsName>> lister;
  private final Queue<List<DnsName>> pages = new ArrayDeque<>();
  private long lastZoneId;
  private boolean isAtEnd;
  private boolean isStopped;

  /** {@code lister} returns the next zones above an id, with their domains. */
  ZoneCursor(long afterZoneId, LongFunction<NavigableMap<Long, DnsName>> lister) {
    this.lister = lister;
    lastZoneId = afterZoneId;
  }

  /** Returns a full page of distinct domains, or an empty one if fewer zones remain. */
  synchronized List<DnsName> takePage() {
    if (pages.isEmpty() && !isAtEnd && !isStopped) {
      NavigableMap<Long, DnsName> zones = lister.apply(lastZoneId);
      for (List<Long> ids :
          Lists.partition(List.copyOf(zones.keySet()), FirstBuilder.PAGE_DOMAINS)) {
        if (ids.size() == FirstBuilder.PAGE_DOMAINS) {
          pages.add(ids.stream().map(zones::get).distinct().toList());
          lastZoneId = ids.getLast();
        }
      }
      isAtEnd = pages.isEmpty();
    }
    return isStopped || pages.isEmpty() ? List.of() : pages.remove();
  }

  synchronized void stop() {
    isStopped = true;
  }

  /** Returns whether every full page was handed out, and the cursor was not stopped. */
  synchronized boolean hasReachedEnd() {
    return isAtEnd && !isStopped;
  }

  synchronized long getLastZoneId() {
    return lastZoneId;
  }
}
