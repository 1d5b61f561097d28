package io.sablewire.edge.replication;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.sablewire.core.keys.ImageFile;
import io.sablewire.core.keys.ImagePointer;
import io.sablewire.core.keys.KeyValue;
import io.sablewire.edge.replica.ImageStatus;
import io.sablewire.store.format.StoreCodec;
import io.sablewire.store.proto.StoreRpc.IncompleteDomain;
import io.sablewire.store.proto.StoreRpc.MissingImages;
import io.sablewire.store.proto.StoreRpc.Report;
import io.sablewire.store.proto.StoreRpc.Site;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/** Encodes a node's {@link ImageStatus} for its reports, within their limits. Immutable. */
final class ImageReporter {
  static final int MAX_INCOMPLETE_DOMAINS = 64;

  private static final int MAX_STAGED_IMAGES = 64;
  private static final int MAX_LIVE_IMAGES = 32;

  final ImageStatus status;
  final List<IncompleteDomain> incompleteDomains = new ArrayList<>();

  private final List<ImagePointer> stagedPointers;
  private final MissingImages stagedImages;
  private final MissingImages liveImages;

  ImageReporter(ImageStatus status, boolean isRoot) {
    this.status = status;
    stagedPointers = listPointers(status, false);
    stagedImages = encodeImages(stagedPointers, MAX_STAGED_IMAGES, false);
    liveImages = encodeImages(listPointers(status, true), MAX_LIVE_IMAGES, isRoot);
    status
        .incompleteDomains()
        .forEach(
            (domain, position) ->
                incompleteDomains.add(encodeDomain(StoreCodec.encodeDomain(domain), position)));
  }

  Site addMissingImages(Site site, ToDoubleFunction<ImageFile> progress) {
    MissingImages.Builder staged = stagedImages.toBuilder();
    for (ImagePointer pointer : stagedPointers.subList(0, staged.getImageIdsCount())) {
      staged.addProgress((float) progress.applyAsDouble(pointer.file()));
    }
    return site.toBuilder().setMissingStagedImages(staged).setMissingLiveImages(liveImages).build();
  }

  private static List<ImagePointer> listPointers(ImageStatus status, boolean isLive) {
    return status.missingImages().stream()
        .filter(pointer -> pointer.isLive() == isLive)
        .sorted(Comparator.comparingLong(ImagePointer::imageId))
        .toList();
  }

  private static MissingImages encodeImages(
      List<ImagePointer> pointers, int maxCount, boolean includesPointers) {
    List<ImagePointer> listed = pointers.subList(0, Math.min(maxCount, pointers.size()));
    MissingImages.Builder images =
        MissingImages.newBuilder()
            .addAllImageIds(Lists.transform(listed, ImagePointer::imageId))
            .setIsTruncated(listed.size() < pointers.size());
    if (includesPointers) {
      for (KeyValue entry : Lists.transform(listed, ImagePointer::encode)) {
        images
            .addPointersBuilder()
            .setKey(StoreCodec.encodeBytes(entry.key()))
            .setValue(StoreCodec.encodeBytes(entry.value()));
      }
    }
    return images.build();
  }

  /**
   * Lists each of {@code domains} once, with its lowest position. Beyond the limit, those with the
   * highest positions lower the report's subtree position instead.
   */
  static void addIncompleteDomains(Report.Builder report, List<IncompleteDomain> domains) {
    if (domains.isEmpty()) {
      return;
    }
    Map<ByteString, Long> positions = new HashMap<>();
    domains.forEach(domain -> positions.merge(domain.getDomain(), domain.getPosition(), Math::min));
    List<Map.Entry<ByteString, Long>> entries = new ArrayList<>(positions.entrySet());
    entries.sort(Map.Entry.comparingByValue());
    entries.stream()
        .limit(MAX_INCOMPLETE_DOMAINS)
        .forEachOrdered(
            entry -> report.addIncompleteDomains(encodeDomain(entry.getKey(), entry.getValue())));
    if (entries.size() > MAX_INCOMPLETE_DOMAINS) {
      report.setSubtreePosition(
          Math.min(report.getSubtreePosition(), entries.get(MAX_INCOMPLETE_DOMAINS).getValue()));
    }
  }

  private static IncompleteDomain encodeDomain(ByteString domain, long position) {
    return IncompleteDomain.newBuilder().setDomain(domain).setPosition(position).build();
  }
}
