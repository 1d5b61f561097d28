package io.sablewire.store;

import io.sablewire.core.keys.ImagePointer;
import io.sablewire.core.keys.KeyValue;
import io.sablewire.store.format.StoreCodec;
import io.sablewire.store.proto.StoreRpc.MissingImages;
import io.sablewire.store.proto.StoreRpc.Site;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What the serving, reachable {@code sites} last reported about their images.
 *
 * @param isMembershipSettled whether no other node is about to connect or reconnect
 */
record ImageReports(List<Site> sites, long logId, boolean isMembershipSettled) {
  ImageAvailability getAvailability(ImagePointer pointer, long position) {
    Set<String> completeSites = new HashSet<>();
    Map<String, Double> progressBySite = new HashMap<>();
    for (Site site : sites) {
      if (site.getLogId() == logId && site.getPosition() >= position && hasFile(site, pointer)) {
        completeSites.add(site.getName());
      } else {
        progressBySite.put(site.getName(), getProgress(site.getMissingStagedImages(), pointer));
      }
    }
    return new ImageAvailability(sites.size(), completeSites, progressBySite, isLost(pointer));
  }

  private static double getProgress(MissingImages missing, ImagePointer pointer) {
    int index = missing.getImageIdsList().indexOf(pointer.imageId());
    return index >= 0 && index < missing.getProgressCount() ? missing.getProgress(index) : 0;
  }

  List<ImagePointer> listLostImages() {
    return sites.stream()
        .flatMap(site -> site.getMissingLiveImages().getPointersList().stream())
        .distinct()
        .map(ImageReports::decodePointer)
        .filter(this::isLost)
        .toList();
  }

  private static ImagePointer decodePointer(MissingImages.Pointer pointer) {
    return ImagePointer.decode(
        new KeyValue(
            StoreCodec.decodeBytes(pointer.getKey()), StoreCodec.decodeBytes(pointer.getValue())));
  }

  private boolean isLost(ImagePointer pointer) {
    return isMembershipSettled
        && !sites.isEmpty()
        && sites.stream().allMatch(site -> site.getLogId() == logId && lacksFile(site, pointer));
  }

  private static boolean lacksFile(Site site, ImagePointer pointer) {
    return site.getMissingStagedImages().getImageIdsList().contains(pointer.imageId())
        || site.getMissingLiveImages().getImageIdsList().contains(pointer.imageId());
  }

  private static boolean hasFile(Site site, ImagePointer pointer) {
    MissingImages missing =
        pointer.isLive() ? site.getMissingLiveImages() : site.getMissingStagedImages();
    boolean mayBeOmitted =
        missing.getIsTruncated()
            && missing.getImageIdsList().stream().allMatch(id -> id < pointer.imageId());
    return site.hasMissingStagedImages() && !mayBeOmitted && !lacksFile(site, pointer);
  }
}
