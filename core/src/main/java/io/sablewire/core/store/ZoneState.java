package io.sablewire.core.store;

import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.ImageKeys;
import io.sablewire.core.keys.ImagePointer;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.keys.KeyValue;
import io.sablewire.core.model.DnsName;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How current one zone's keys are, and where they are stored.
 *
 * @param image null if the names are at their edge keys
 * @param staging an image that is announced and not visible
 */
public record ZoneState(
    long zoneId, ZoneSync sync, @Nullable LiveImage image, @Nullable StagedImage staging) {

  /** Returns the state of nearly every zone, which {@link DomainState} does not list. */
  public static ZoneState createDefault(long zoneId) {
    return new ZoneState(zoneId, ZoneSync.CURRENT, null, null);
  }

  public boolean isDefault() {
    return !isDelayed() && image == null && staging == null;
  }

  public boolean isDelayed() {
    return !(sync instanceof ZoneSync.Current);
  }

  public boolean isHeld() {
    return sync instanceof ZoneSync.Held;
  }

  /** Returns whether a builder must continue without an event. */
  public boolean hasOpenWork() {
    return isDelayed() || staging != null || (image != null && image.remainingWrites() <= 0);
  }

  public ZoneState withSync(ZoneSync newSync) {
    return new ZoneState(zoneId, newSync, image, staging);
  }

  public ZoneState withImage(@Nullable LiveImage newImage) {
    return new ZoneState(zoneId, sync, newImage, staging);
  }

  public ZoneState withStaging(@Nullable StagedImage newStaging) {
    return new ZoneState(zoneId, sync, image, newStaging);
  }

  public List<ImagePointer> listPointers(DnsName domain) {
    List<ImagePointer> pointers = new ArrayList<>(2);
    if (image != null) {
      pointers.add(new ImagePointer(domain, zoneId, image.id(), image.file(), true));
    }
    if (staging != null) {
      pointers.add(new ImagePointer(domain, zoneId, staging.id(), staging.file(), false));
    }
    return pointers;
  }

  /**
   * Returns the writes that replace the pointers of {@code previous}, and delete what they hide.
   */
  public List<Mutation> diffImages(DnsName domain, ZoneState previous) {
    List<Mutation> mutations = new ArrayList<>(0);
    List<ImagePointer> oldPointers = previous.listPointers(domain);
    List<ImagePointer> pointers = listPointers(domain);
    for (ImagePointer old : oldPointers) {
      if (pointers.stream().noneMatch(pointer -> pointer.imageId() == old.imageId())) {
        KeyRange overlay = ImageKeys.getOverlayRange(zoneId, old.imageId(), ImageKeys.NAMES);
        mutations.add(new Mutation.Delete(ImageKeys.getPointerKey(zoneId, old.imageId())));
        mutations.add(new Mutation.DeleteRange(overlay));
      }
    }
    for (ImagePointer pointer : pointers) {
      if (!oldPointers.contains(pointer)) {
        KeyValue entry = pointer.encode();
        mutations.add(new Mutation.Put(entry.key(), entry.value()));
      }
    }
    if (image != null && previous.image == null) {
      mutations.add(new Mutation.DeleteRange(EdgeKeys.getNameRange(zoneId, ImageKeys.NAMES)));
    }
    return mutations;
  }
}
