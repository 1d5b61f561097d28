package io.sablewire.core.build;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Sets;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.store.StagedImage;
import java.time.Duration;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The {@link ChangedNames} of staged images, read while the images are distributed. A zone's edits
 * wait for its switch, which would otherwise read all changes since the scan began. An entry counts
 * only in a history that descends from its version, so it may come from any server, and its loss
 * costs only time. Thread-safe. See journal/write-path-tail.md.
 */
public final class ChangedNameCache {
  private static final int MAX_NAME_COUNT = 100_000;
  private static final int ENTRY_WEIGHT = 4;
  private static final Duration EXPIRY = Duration.ofMinutes(30);

  private record Key(long imageId, long writtenVersion) {
    Key(StagedImage staging) {
      this(staging.id(), staging.writtenVersion());
    }
  }

  private record Entry(DomainVersion version, ChangedNames changed) {}

  private final int maxImageNames;
  private final Cache<Key, Entry> entries =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MAX_NAME_COUNT)
          .weigher((Key _, Entry entry) -> ENTRY_WEIGHT + entry.changed().names().size())
          .expireAfterWrite(EXPIRY)
          .build();

  ChangedNameCache(BuildLimits limits) {
    maxImageNames = limits.maxNames();
  }

  /**
   * Extends the entry of {@code staging} to the version of {@code snapshot}. Returns false if the
   * changes have more names than one batch may, or invalidate the image.
   */
  public boolean readAhead(
      ZoneSnapshot snapshot, DnsName domain, long zoneId, StagedImage staging) {
    ZoneSnapshot.DomainRow row = snapshot.readDomain(domain);
    ChangeHistory history = new ChangeHistory(snapshot, row, Long.MAX_VALUE);
    ChangedNames changed = collectNames(history, zoneId, staging, maxImageNames);
    if (changed == null || changed.throughVersion() != history.getVersion()) {
      return false;
    }
    entries.put(new Key(staging), new Entry(row.version(), changed));
    return true;
  }

  /** As {@link ChangedNames#collectNext} from the written version of {@code staging}. */
  @Nullable ChangedNames collectNames(
      ChangeHistory history, long zoneId, StagedImage staging, int maxNames) {
    boolean isLive = staging.followsLiveGeneration();
    Entry entry = entries.getIfPresent(new Key(staging));
    if (entry != null && history.descendsFrom(entry.version())) {
      ChangedNames rest = entry.changed().collectNext(history, zoneId, isLive, maxNames);
      if (rest != null && rest.throughVersion() == history.getVersion()) {
        Set<NameKey> names = Sets.union(entry.changed().names(), rest.names()).immutableCopy();
        if (names.size() <= maxNames) {
          return new ChangedNames(names, rest.throughVersion(), rest.rebuildVersion());
        }
      }
    }
    return new ChangedNames(Set.of(), staging.writtenVersion(), staging.rebuildVersion())
        .collectNext(history, zoneId, isLive, maxNames);
  }
}
