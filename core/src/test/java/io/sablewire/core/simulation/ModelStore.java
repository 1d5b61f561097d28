package io.sablewire.core.simulation;

import io.sablewire.core.build.StoreReader;
import io.sablewire.core.keys.KeyValue;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.EdgeBatch;
import io.sablewire.core.store.Mutation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BiPredicate;

/** The edge store at every position of its log, so that a read can come from a lagging root. */
final class ModelStore {
  private final List<Image> images = new ArrayList<>(List.of(new Image(new TreeMap<>(), Map.of())));

  record Image(NavigableMap<Bytes, Bytes> keys, Map<DnsName, DomainState> states) {
    DomainState getState(DnsName domain) {
      return states.getOrDefault(domain, DomainState.createEmpty(domain));
    }
  }

  int getPosition() {
    return images.size() - 1;
  }

  Image getHead() {
    return images.getLast();
  }

  /** Appends {@code batch} and returns whether the guard accepted it. */
  boolean applyBatch(EdgeBatch batch, BiPredicate<DomainState, EdgeBatch> guard) {
    Image head = getHead();
    if (!guard.test(head.getState(batch.domain()), batch)) {
      images.add(head);
      return false;
    }
    Image next = new Image(new TreeMap<>(head.keys()), new HashMap<>(head.states()));
    next.states().put(batch.domain(), batch.state());
    for (Mutation mutation : batch.mutations()) {
      switch (mutation) {
        case Mutation.Put put -> next.keys().put(put.key(), put.value());
        case Mutation.Delete delete -> next.keys().remove(delete.key());
        case Mutation.DeleteRange delete ->
            next.keys().subMap(delete.range().from(), delete.range().to()).clear();
      }
    }
    images.add(next);
    return true;
  }

  /** Overwrites or, if {@code value} is null, removes a key without a batch. */
  void corruptKey(Bytes key, Bytes value) {
    Image next = new Image(new TreeMap<>(getHead().keys()), getHead().states());
    next.keys().compute(key, (_, _) -> value);
    images.add(next);
  }

  /**
   * Reads at a position that lags by up to {@code maxLag}; a lagging node also cuts pages short.
   */
  StoreReader.Result read(StoreReader.Query query, int maxLag, Random random) {
    int position = (int) Math.max(query.minPosition(), getPosition() - random.nextInt(maxLag + 1));
    Image image = images.get(position);
    Map<Bytes, Bytes> values = new HashMap<>();
    query.keys().forEach(key -> values.compute(key, (_, _) -> image.keys().get(key)));
    List<StoreReader.Page> pages = new ArrayList<>();
    for (StoreReader.RangeQuery range : query.ranges()) {
      int maxKeys = range.maxKeys();
      if (maxLag > 0 && random.nextInt(20) == 0) {
        maxKeys = Math.min(maxKeys, pages.isEmpty() ? 1 : 0);
      }
      List<KeyValue> entries = new ArrayList<>();
      Bytes next = range.range().to();
      for (var entry : image.keys().subMap(range.range().from(), range.range().to()).entrySet()) {
        if (entries.size() == maxKeys) {
          next = entry.getKey();
          break;
        }
        entries.add(new KeyValue(entry.getKey(), entry.getValue()));
      }
      pages.add(new StoreReader.Page(entries, next));
    }
    return new StoreReader.Result(
        position, query.domains().stream().map(image::getState).toList(), values, pages);
  }
}
