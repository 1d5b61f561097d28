package io.sablewire.core.build;

import static com.google.common.base.Preconditions.checkState;

import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.ImageKeys;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.EdgeBatch;
import io.sablewire.core.store.LiveImage;
import io.sablewire.core.store.Mutation;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The edge values that a group of builds diffs against: the store's, then unconfirmed batches'. */
final class StoredValues {
  private final StoreReader store;
  private final List<BuildRequest> requests;
  private final long maxValueBytes;
  // A key that was read and is absent maps to null.
  private final Map<Bytes, @Nullable Bytes> values = new HashMap<>();

  private long position;

  StoredValues(
      StoreReader store, long minPosition, List<BuildRequest> requests, long maxValueBytes) {
    this.maxValueBytes = maxValueBytes;
    this.store = store;
    this.position = minPosition;
    this.requests = requests;
  }

  /**
   * Reads at or after the position of the previous read. Values from a later position are safe: if
   * another builder changed them, it also replaced the parent batch, and the guard rejects ours.
   */
  List<StoreReader.Page> readPages(List<StoreReader.RangeQuery> ranges, boolean limitsTombstones) {
    return startRead(List.of(), List.of(), ranges, limitsTombstones).get().pages();
  }

  Supplier<StoreReader.Result> startRead(List<DnsName> domains, List<Bytes> keys) {
    return startRead(domains, keys, List.of(), false);
  }

  private Supplier<StoreReader.Result> startRead(
      List<DnsName> domains,
      List<Bytes> keys,
      List<StoreReader.RangeQuery> ranges,
      boolean limitsTombstones) {
    Supplier<StoreReader.Result> pending =
        store.startRead(
            new StoreReader.Query(
                position, domains, keys, ranges, maxValueBytes, limitsTombstones));
    return () -> recordResult(keys, pending.get());
  }

  private StoreReader.Result recordResult(List<Bytes> keys, StoreReader.Result result) {
    position = result.position();
    keys.forEach(key -> values.put(key, result.values().get(key)));
    for (BuildRequest request : requests) {
      for (EdgeBatch batch : request.unconfirmedBatches()) {
        List<Mutation> mutations = listVisibleMutations(batch);
        if (mutations.size() <= keys.size()) {
          mutations.forEach(this::applyUnconfirmed);
        } else {
          // A put inside a deleted range hides that range from the search.
          mutations.stream()
              .filter(Mutation.DeleteRange.class::isInstance)
              .forEach(this::applyUnconfirmed);
          values.keySet().forEach(key -> applyLastMutation(mutations, key));
        }
      }
    }
    return result;
  }

  /**
   * Converts the writes to live overlays into writes to edge keys, in order. The queue starts no
   * build on top of an unconfirmed batch that writes a pointer.
   */
  private static List<Mutation> listVisibleMutations(EdgeBatch batch) {
    if (batch.state().zones().isEmpty()) {
      return batch.mutations();
    }
    return batch.mutations().stream()
        .map(mutation -> convertOverlayWrite(batch.state(), mutation))
        .sorted(Comparator.comparing(Mutation::key))
        .toList();
  }

  private static Mutation convertOverlayWrite(DomainState state, Mutation mutation) {
    if (!(mutation instanceof Mutation.Put put && ImageKeys.ALL_OVERLAY_KEYS.contains(put.key()))) {
      return mutation;
    }
    long zoneId = EdgeKeys.decodeZoneId(put.key());
    LiveImage image = state.getZone(zoneId).image();
    if (image == null || image.id() != ImageKeys.decodeImageId(put.key())) {
      return mutation;
    }
    Bytes key = EdgeKeys.getNameKey(zoneId, ImageKeys.decodeName(put.key()));
    return put.value().equals(ImageKeys.TOMBSTONE)
        ? new Mutation.Delete(key)
        : new Mutation.Put(key, put.value());
  }

  /** Applies the last of the {@code sorted} mutations that starts at or before {@code key}. */
  private void applyLastMutation(List<Mutation> sorted, Bytes key) {
    Mutation target = new Mutation.Delete(key);
    int index =
        Collections.binarySearch(sorted, target, (a, _) -> a.key().compareTo(key) <= 0 ? -1 : 1);
    if (index < -1) {
      applyUnconfirmed(sorted.get(-index - 2));
    }
  }

  private void applyUnconfirmed(Mutation mutation) {
    switch (mutation) {
      case Mutation.Put put -> values.replace(put.key(), put.value());
      case Mutation.Delete delete -> values.replace(delete.key(), null);
      case Mutation.DeleteRange delete ->
          values.replaceAll((key, value) -> delete.range().contains(key) ? null : value);
    }
  }

  /** Starts to read those of {@code keys} that were not read. The result waits for them. */
  Runnable startReadingMissing(List<Bytes> keys) {
    List<Bytes> missing = keys.stream().filter(key -> !values.containsKey(key)).toList();
    if (missing.isEmpty()) {
      return () -> {};
    }
    Supplier<StoreReader.Result> pending = startRead(List.of(), missing);
    return () -> {
      var _ = pending.get();
    };
  }

  void releaseValues(List<Bytes> keys) {
    keys.forEach(values::remove);
  }

  @Nullable Bytes getValue(Bytes key) {
    checkState(values.containsKey(key), "Cannot diff key=%s: it was not read", key);
    return values.get(key);
  }
}
