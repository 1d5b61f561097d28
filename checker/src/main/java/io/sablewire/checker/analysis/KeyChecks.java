package io.sablewire.checker.analysis;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import io.sablewire.checker.history.Event.DatabaseRead;
import io.sablewire.checker.history.Event.KeyRead;
import io.sablewire.checker.history.Event.OwnerRead;
import io.sablewire.checker.history.Promise;
import io.sablewire.checker.history.RRset;
import io.sablewire.checker.history.ZoneState;
import io.sablewire.checker.model.DomainModel;
import io.sablewire.checker.model.KeyFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;

/** Checks the content of single store reads, and the final state. */
record KeyChecks(DomainEvents events, DomainModel model) {
  void checkFinalState(DatabaseRead database) {
    SortedMap<String, String> rebuiltKeys =
        KeyFormat.compileDomain(events.domain(), database.zones());
    compareKeys(
        Promise.DURABLE,
        "the database differs from the saved writes at version=" + database.version(),
        model.computeKeys(database.version(), null),
        rebuiltKeys);
    for (KeyRead read : events.selectEvents(KeyRead.class).filter(KeyRead::quiescent).toList()) {
      if (read.version() != database.version()) {
        events.reportViolation(
            Promise.DURABLE,
            "%s, but databaseVersion=%d".formatted(describeRead(read), database.version()));
      }
      compareKeys(Promise.FINAL_BYTES, describeRead(read), rebuiltKeys, read.keys());
    }
  }

  void checkOwner(OwnerRead read) {
    long expectedId = model.findOwner(read.version(), "").map(ZoneState::id).orElse(0L);
    if (read.zoneId() != expectedId) {
      events.reportViolation(Promise.ZONE_ID, "expected zoneId=" + expectedId + " in " + read);
    }
  }

  /** Reports a read that equals no version, with the promise that its differences suggest. */
  void reportWrongKeys(KeyRead read) {
    SortedMap<String, String> expected = model.computeKeys(read.version(), read.name());
    Set<Long> zoneIds =
        model.listZones(read.version(), "").stream().map(ZoneState::id).collect(toSet());
    Promise promise = Promise.EXACT;
    if (!expected
            .headMap(KeyFormat.ZONE_KEY_TAG)
            .equals(read.keys().headMap(KeyFormat.ZONE_KEY_TAG))
        || !read.keys().tailMap(KeyFormat.ZONE_KEY_TAG).keySet().stream()
            .map(KeyFormat::decodeZoneId)
            .allMatch(zoneIds::contains)) {
      promise = Promise.ZONE_ID;
    } else if (read.name() == null
        && (zoneIds.stream().anyMatch(id -> hasPartialEdit(read, id))
            || hasPartialImport(read, expected))) {
      promise = Promise.ATOMIC;
    }
    compareKeys(promise, describeRead(read), expected, read.keys());
  }

  static String describeRead(KeyRead read) {
    return "node=%s, start=%d, version=%d, sequence=%d, name=%s"
        .formatted(read.node(), read.start(), read.version(), read.sequence(), read.name());
  }

  private static boolean hasPartialEdit(KeyRead read, long zoneId) {
    return RRset.ATOMIC_NAMES.stream()
            .map(name -> Optional.ofNullable(read.keys().get(KeyFormat.encodeKey(zoneId, name))))
            .distinct()
            .count()
        > 1;
  }

  /** Returns whether each key is as before or after the last import, and both kinds exist. */
  private boolean hasPartialImport(KeyRead read, Map<String, String> expected) {
    long importVersion = model.getImportVersion(read.version());
    if (importVersion == 0) {
      return false;
    }
    Map<String, String> before = model.computeKeys(importVersion - 1, null);
    return !before.equals(read.keys())
        && listDifferingKeys(expected, read.keys()).stream()
            .allMatch(key -> Objects.equals(before.get(key), read.keys().get(key)));
  }

  private static List<String> listDifferingKeys(
      Map<String, String> expected, Map<String, String> actual) {
    return Sets.union(expected.keySet(), actual.keySet()).stream()
        .filter(key -> !Objects.equals(expected.get(key), actual.get(key)))
        .toList();
  }

  private void compareKeys(
      Promise promise, String context, Map<String, String> expected, Map<String, String> actual) {
    List<String> keys = listDifferingKeys(expected, actual);
    if (!keys.isEmpty()) {
      String key = keys.getFirst();
      events.reportViolation(
          promise,
          "%s: %d keys differ; key=%s, expected=%s, actual=%s"
              .formatted(context, keys.size(), key, expected.get(key), actual.get(key)));
    }
  }
}
