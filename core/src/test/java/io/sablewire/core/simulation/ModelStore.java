package io.sablewire.core.simulation;

import io.sablewire.core.build.ImageSink;
import io.sablewire.core.build.MissingImageException;
import io.sablewire.core.build.StoreReader;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.ImageFile;
import io.sablewire.core.keys.ImageKeys;
import io.sablewire.core.keys.ImagePointer;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.keys.KeyValue;
import io.sablewire.core.keys.NameList;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.EdgeBatch;
import io.sablewire.core.store.Mutation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;

/** The edge store at every position of its log, so that a read can come from a lagging root. */
final class ModelStore {
  // No node has these any more. Reads fail, but the invariants still see their content.
  final Set<ImageFile> lostFiles = new HashSet<>();
  private final Map<ImageFile, NavigableMap<Bytes, Bytes>> files = new HashMap<>();
  private final List<Snapshot> snapshots =
      new ArrayList<>(List.of(createSnapshot(new TreeMap<>(), Map.of())));

  /** {@code keys} are the edge keys that readers see through the images of {@code physicalKeys}. */
  record Snapshot(
      NavigableMap<Bytes, Bytes> physicalKeys,
      NavigableMap<Bytes, Bytes> keys,
      List<ImagePointer> pointers,
      Map<DnsName, DomainState> states) {
    DomainState getState(DnsName domain) {
      return states.getOrDefault(domain, DomainState.createEmpty(domain));
    }

    /** Returns the live image that holds the name key {@code key}, or null. */
    ImagePointer findImage(Bytes key) {
      return pointers.stream()
          .filter(ImagePointer::isLive)
          .filter(live -> EdgeKeys.getNameRange(live.zoneId(), ImageKeys.NAMES).contains(key))
          .findAny()
          .orElse(null);
    }
  }

  /** Like an edge node, finds the images by their pointers and not by the domains' states. */
  private Snapshot createSnapshot(
      NavigableMap<Bytes, Bytes> physical, Map<DnsName, DomainState> states) {
    NavigableMap<Bytes, Bytes> keys = new TreeMap<>(physical.headMap(EdgeKeys.ALL_ZONE_KEYS.to()));
    List<ImagePointer> pointers = new ArrayList<>();
    selectRange(physical, ImageKeys.ALL_POINTER_KEYS)
        .forEach((key, value) -> pointers.add(ImagePointer.decode(new KeyValue(key, value))));
    for (ImagePointer pointer : pointers.stream().filter(ImagePointer::isLive).toList()) {
      long zoneId = pointer.zoneId();
      selectRange(keys, EdgeKeys.getNameRange(zoneId, ImageKeys.NAMES)).clear();
      files
          .get(pointer.file())
          .forEach(
              (name, value) -> keys.put(EdgeKeys.getNameKey(zoneId, new NameKey(name)), value));
      selectRange(physical, ImageKeys.getOverlayRange(zoneId, pointer.imageId(), ImageKeys.NAMES))
          .forEach(
              (key, value) ->
                  keys.compute(
                      EdgeKeys.getNameKey(zoneId, ImageKeys.decodeName(key)),
                      (_, _) -> value.equals(ImageKeys.TOMBSTONE) ? null : value));
    }
    return new Snapshot(physical, keys, pointers, states);
  }

  static NavigableMap<Bytes, Bytes> selectRange(NavigableMap<Bytes, Bytes> keys, KeyRange range) {
    return keys.subMap(range.from(), true, range.to(), false);
  }

  ImageSink openSink() {
    NavigableMap<Bytes, Bytes> names = new TreeMap<>();
    return new ImageSink() {
      @Override
      public void addNames(NameList page) {
        for (int i = 0; i < page.getNameCount(); i++) {
          Bytes key = page.getName(i).bytes();
          boolean isInOrder = ImageKeys.NAMES.contains(key) && names.ceilingKey(key) == null;
          Invariants.check(isInOrder, "SortedImage", "nameKey=%s", key);
          names.put(key, page.getValue(i));
        }
      }

      @Override
      public ImageFile finish() {
        ImageFile file = new ImageFile(Bytes.parseHex("%064x".formatted(files.size())), 1);
        files.put(file, names);
        return file;
      }

      @Override
      public void close() {}
    };
  }

  int getPosition() {
    return snapshots.size() - 1;
  }

  Snapshot getHead() {
    return snapshots.getLast();
  }

  /** Appends {@code batch} and returns whether the guard accepted it. */
  boolean applyBatch(EdgeBatch batch, BiPredicate<DomainState, EdgeBatch> guard) {
    Snapshot head = getHead();
    if (!guard.test(head.getState(batch.domain()), batch)) {
      snapshots.add(head);
      return false;
    }
    NavigableMap<Bytes, Bytes> keys = new TreeMap<>(head.physicalKeys());
    Map<DnsName, DomainState> states = new HashMap<>(head.states());
    states.put(batch.domain(), batch.state());
    for (Mutation mutation : batch.mutations()) {
      switch (mutation) {
        case Mutation.Put put -> keys.put(put.key(), put.value());
        case Mutation.Delete delete -> keys.remove(delete.key());
        case Mutation.DeleteRange delete -> selectRange(keys, delete.range()).clear();
      }
    }
    snapshots.add(createSnapshot(keys, states));
    return true;
  }

  /** Overwrites or, if {@code value} is null, removes an edge key without a batch. */
  void corruptKey(Bytes key, Bytes value) {
    NavigableMap<Bytes, Bytes> keys = new TreeMap<>(getHead().physicalKeys());
    ImagePointer image = getHead().findImage(key);
    if (image == null) {
      keys.compute(key, (_, _) -> value);
    } else {
      keys.put(getOverlayKey(image, key), value == null ? ImageKeys.TOMBSTONE : value);
    }
    snapshots.add(createSnapshot(keys, getHead().states()));
  }

  private static Bytes getOverlayKey(ImagePointer image, Bytes key) {
    return ImageKeys.getOverlayKey(image.zoneId(), image.imageId(), EdgeKeys.decodeName(key));
  }

  private Bytes readValue(Snapshot snapshot, Bytes key) {
    ImagePointer image = snapshot.findImage(key);
    return image != null
            && lostFiles.contains(image.file())
            && !snapshot.physicalKeys().containsKey(getOverlayKey(image, key))
        ? ImageKeys.UNKNOWN_VALUE
        : snapshot.keys().get(key);
  }

  private NavigableMap<Bytes, Bytes> readRange(Snapshot snapshot, KeyRange range) {
    for (ImagePointer pointer : snapshot.pointers()) {
      KeyRange names = EdgeKeys.getNameRange(pointer.zoneId(), ImageKeys.NAMES);
      if (pointer.isLive()
          && lostFiles.contains(pointer.file())
          && (names.contains(range.from()) || range.contains(names.from()))) {
        throw new MissingImageException("No node has " + pointer);
      }
    }
    boolean isPhysical = ImageKeys.ALL_OVERLAY_KEYS.contains(range.from());
    return selectRange(isPhysical ? snapshot.physicalKeys() : snapshot.keys(), range);
  }

  /**
   * Reads at a position that lags by up to {@code maxLag}; a lagging node also cuts pages short.
   */
  StoreReader.Result read(StoreReader.Query query, int maxLag, Random random) {
    int position = (int) Math.max(query.minPosition(), getPosition() - random.nextInt(maxLag + 1));
    Snapshot snapshot = snapshots.get(position);
    Map<Bytes, Bytes> values = new HashMap<>();
    query.keys().forEach(key -> values.compute(key, (_, _) -> readValue(snapshot, key)));
    List<StoreReader.Page> pages = new ArrayList<>();
    for (StoreReader.RangeQuery range : query.ranges()) {
      int maxKeys = range.maxKeys();
      if (maxLag > 0 && random.nextInt(20) == 0) {
        maxKeys = Math.min(maxKeys, pages.isEmpty() ? 1 : 0);
      }
      List<KeyValue> entries = new ArrayList<>();
      Bytes next = range.range().to();
      for (var entry : readRange(snapshot, range.range()).entrySet()) {
        if (entries.size() == maxKeys) {
          next = entry.getKey();
          break;
        }
        entries.add(new KeyValue(entry.getKey(), entry.getValue()));
      }
      pages.add(new StoreReader.Page(entries, next));
    }
    return new StoreReader.Result(
        position, query.domains().stream().map(snapshot::getState).toList(), values, pages);
  }
}
