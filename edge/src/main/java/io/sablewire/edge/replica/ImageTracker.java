package io.sablewire.edge.replica;

import io.sablewire.core.keys.ImagePointer;
import io.sablewire.core.model.DnsName;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the images that one replica lacks, and the pins that answer queries meanwhile
 * (docs/edge-store.md). Thread-safe.
 *
 * <p>No answer moves back: a pin is of the newest snapshot that could answer, queries prefer it to
 * any image, and once it has ended it is never used again.
 */
final class ImageTracker {
  /** An image of 2 GB takes this long at 10 Mbit/s. */
  static final Duration PIN_TIMEOUT = Duration.ofMinutes(30);

  /** The last snapshot before a zone switched to an image that the node lacks. */
  static final class Pin {
    private final long position;
    private final long deadlineNanos = System.nanoTime() + PIN_TIMEOUT.toNanos();
    // Null once the pin has ended.
    private volatile @Nullable ReplicaSnapshot snapshot;

    private Pin(ReplicaSnapshot snapshot) {
      this.snapshot = snapshot;
      position = snapshot.getCursor().position();
    }

    /** Returns the snapshot, which the caller closes; null if the pin has ended. */
    @Nullable ReplicaSnapshot tryOpenSnapshot() {
      ReplicaSnapshot pinned = snapshot;
      return pinned != null && pinned.tryRetain() ? pinned : null;
    }

    private void releaseSnapshot() {
      ReplicaSnapshot pinned = snapshot;
      snapshot = null;
      if (pinned != null) {
        pinned.close();
      }
    }
  }

  // Those of the newest snapshot.
  private ZoneImages images;
  private ImageStatus status = ImageStatus.COMPLETE;
  private boolean allowsPins;

  ImageTracker(ZoneImages images) {
    this.images = images;
    updateStatus();
  }

  /** Must not be called before the replica serves: a replayed state may be older than answers. */
  synchronized void allowPins() {
    allowsPins = true;
  }

  /**
   * Runs {@code publish}, which replaces the snapshot {@code previous} by one with {@code next}. A
   * caller of {@link #getStatus} that has seen the new cursor gets the new status.
   */
  synchronized void switchImages(ReplicaSnapshot previous, ZoneImages next, Runnable publish) {
    Map<Long, Pin> previousPins = images.pins;
    for (ZoneImages.Entry entry : next.entries.values()) {
      long zoneId = entry.pointer().zoneId();
      if (entry.isServed() && next.findMissingImage(zoneId) != null) {
        Pin pin = previousPins.get(zoneId);
        pin = pin != null && pin.snapshot != null ? pin : tryCreatePin(previous, entry.pointer());
        if (pin != null) {
          next.pins.put(zoneId, pin);
        }
      }
    }
    publish.run();
    images = next;
    previousPins.forEach(
        (zoneId, pin) -> {
          if (!pin.equals(next.pins.get(zoneId))) {
            pin.releaseSnapshot();
          }
        });
    updateStatus();
  }

  private @Nullable Pin tryCreatePin(ReplicaSnapshot previous, ImagePointer pointer) {
    if (!allowsPins
        || !previous.header.unfilledPartitions().isEmpty()
        || previous.images.findMissingImage(pointer.zoneId()) != null) {
      return null;
    }
    try {
      return previous.isServed(pointer) && previous.tryRetain() ? new Pin(previous) : null;
    } catch (ReplicaException e) {
      // The commit is written, and must be published.
      return null;
    }
  }

  /** Must follow each change of the files. */
  synchronized void updateStatus() {
    images.pins.forEach(
        (zoneId, pin) -> {
          ReplicaSnapshot pinned = pin.snapshot;
          if (pinned != null
              && (images.findMissingImage(zoneId) == null
                  || pinned.images.findMissingImage(zoneId) != null)) {
            pin.releaseSnapshot();
          }
        });
    List<ImagePointer> missing = new ArrayList<>();
    Map<DnsName, Long> incomplete = new HashMap<>();
    for (ZoneImages.Entry entry : images.entries.values()) {
      ImagePointer pointer = entry.pointer();
      Pin pin = entry.isServed() ? images.pins.get(pointer.zoneId()) : null;
      boolean isPinned = pin != null && pin.snapshot != null;
      // A file may have arrived since the pins were checked.
      if (isPinned || !images.directory.hasFile(pointer.file())) {
        missing.add(pointer);
        if (entry.isServed()) {
          incomplete.put(
              pointer.domain(), pin != null && isPinned ? pin.position : ImageStatus.NO_PIN);
        }
      }
    }
    missing.sort(Comparator.comparing(pointer -> !pointer.isLive()));
    status = new ImageStatus(List.copyOf(missing), Map.copyOf(incomplete));
  }

  synchronized ImageStatus getStatus() {
    return status;
  }

  void expirePins(long nowNanos) {
    releasePins(pin -> nowNanos - pin.deadlineNanos > 0);
  }

  void releaseAllPins() {
    releasePins(_ -> true);
  }

  private synchronized void releasePins(Predicate<Pin> filter) {
    List<Pin> ended =
        images.pins.values().stream().filter(pin -> pin.snapshot != null).filter(filter).toList();
    if (!ended.isEmpty()) {
      ended.forEach(Pin::releaseSnapshot);
      updateStatus();
    }
  }
}
