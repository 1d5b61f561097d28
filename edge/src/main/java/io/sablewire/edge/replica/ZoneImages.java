package io.sablewire.edge.replica;

import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.ImageKeys;
import io.sablewire.core.keys.ImagePointer;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.store.Mutation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The image pointers of consecutive snapshots, held in memory so that a zone without an image costs
 * no read. Their files are kept while any of those snapshots is open.
 */
final class ZoneImages {
  private static final int ZONE_PREFIX_BYTES = 1 + Long.BYTES;
  private static final int IMAGE_PREFIX_BYTES = ZONE_PREFIX_BYTES + Long.BYTES;
  static final KeyRange PHYSICAL_KEYS =
      new KeyRange(ImageKeys.ALL_POINTER_KEYS.from(), ImageKeys.ALL_OVERLAY_KEYS.to());

  /** {@code isServed} means that the pointer is live and of the domain's unsuspended owner. */
  record Entry(ImagePointer pointer, boolean isServed) {}

  /** A live image, and the logical keys that it holds with its overlay. */
  record LiveImage(ImagePointer pointer, KeyRange keys) {}

  final ImageDirectory directory;

  /** By pointer key. */
  final NavigableMap<Bytes, Entry> entries;

  /** By zone id. Never modified once a snapshot with these images is published. */
  final Map<Long, ImageTracker.Pin> pins = new HashMap<>();

  private final Map<Long, ImagePointer> livePointers = new HashMap<>();
  private final NavigableMap<Bytes, LiveImage> liveImagesByEndKey = new TreeMap<>();
  private final Map<Bytes, List<Bytes>> livePointerKeysByDomainKey = new HashMap<>();
  private final AtomicInteger snapshotCount = new AtomicInteger();

  ZoneImages(ImageDirectory directory, NavigableMap<Bytes, Entry> entries) {
    this.directory = directory;
    this.entries = Collections.unmodifiableNavigableMap(entries);
    entries.forEach(
        (key, entry) -> {
          ImagePointer pointer = entry.pointer();
          if (pointer.isLive()) {
            KeyRange keys = getNameKeys(pointer.zoneId());
            livePointers.put(pointer.zoneId(), pointer);
            liveImagesByEndKey.put(keys.to(), new LiveImage(pointer, keys));
            livePointerKeysByDomainKey
                .computeIfAbsent(EdgeKeys.getDomainKey(pointer.domain()), _ -> new ArrayList<>())
                .add(key);
          }
        });
  }

  private static KeyRange getNameKeys(long zoneId) {
    return EdgeKeys.getNameRange(zoneId, ImageKeys.NAMES);
  }

  /**
   * Returns a range with all the logical keys that {@code mutation} may change through a pointer or
   * an overlay; null if it writes neither.
   */
  static @Nullable KeyRange findAffectedKeys(Mutation mutation) {
    Bytes key = mutation.key();
    if (mutation instanceof Mutation.DeleteRange(KeyRange range)) {
      if (!overlaps(range, PHYSICAL_KEYS)) {
        return null;
      }
      return key.length() >= ZONE_PREFIX_BYTES
              && range.to().startsWith(key.slice(0, ZONE_PREFIX_BYTES))
          ? getNameKeys(EdgeKeys.decodeZoneId(key))
          : EdgeKeys.ALL_ZONE_KEYS;
    }
    if (key.length() < IMAGE_PREFIX_BYTES || !PHYSICAL_KEYS.contains(key)) {
      return null;
    }
    if (ImageKeys.ALL_POINTER_KEYS.contains(key)) {
      return getNameKeys(EdgeKeys.decodeZoneId(key));
    }
    Bytes nameKey = EdgeKeys.getNameKey(EdgeKeys.decodeZoneId(key), ImageKeys.decodeName(key));
    return new KeyRange(nameKey, nameKey.getSuccessor());
  }

  static boolean overlaps(KeyRange first, KeyRange second) {
    return first.from().compareTo(second.to()) < 0 && second.from().compareTo(first.to()) < 0;
  }

  List<ImagePointer> listPointers() {
    return entries.values().stream().map(Entry::pointer).toList();
  }

  /** Lists the keys of the live pointers of the domain with {@code domainKey}. */
  List<Bytes> listLivePointerKeys(Bytes domainKey) {
    return livePointerKeysByDomainKey.getOrDefault(domainKey, List.of());
  }

  @Nullable ImagePointer findLiveImage(long zoneId) {
    return livePointers.isEmpty() ? null : livePointers.get(zoneId);
  }

  /** Returns the live pointer of a zone if the node lacks its file, and otherwise null. */
  @Nullable ImagePointer findMissingImage(long zoneId) {
    ImagePointer pointer = findLiveImage(zoneId);
    return pointer == null || directory.hasFile(pointer.file()) ? null : pointer;
  }

  /** Returns the pointer of the image that holds the logical {@code key}, if one does. */
  @Nullable ImagePointer findImageOfKey(Bytes key) {
    if (livePointers.isEmpty() || !EdgeKeys.isNameKey(key)) {
      return null;
    }
    ImagePointer pointer = livePointers.get(EdgeKeys.decodeZoneId(key));
    return pointer != null && ImageKeys.NAMES.contains(EdgeKeys.decodeName(key).bytes())
        ? pointer
        : null;
  }

  /** Returns the first live image that has keys of {@code range}, if there is one. */
  @Nullable LiveImage findFirstImage(KeyRange range) {
    Map.Entry<Bytes, LiveImage> first = liveImagesByEndKey.higherEntry(range.from());
    return first != null && overlaps(first.getValue().keys(), range) ? first.getValue() : null;
  }

  /** Lists the end of each live image's logical keys. */
  List<Bytes> listEndKeys() {
    return List.copyOf(liveImagesByEndKey.keySet());
  }

  void addSnapshot() {
    if (snapshotCount.getAndIncrement() == 0) {
      directory.addOpenImages(this);
    }
  }

  void removeSnapshot() {
    if (snapshotCount.decrementAndGet() == 0) {
      directory.removeOpenImages(this);
    }
  }
}
