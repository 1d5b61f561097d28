package io.sablewire.core.build;

import io.sablewire.core.compile.Compiler;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.KeyValue;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneTraits;
import io.sablewire.core.store.Mutation;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Compares compiled values with stored ones. Builds, scans and audits share it. */
public final class KeyDiff {
  private KeyDiff() {}

  /** Adds the mutation that turns {@code stored} into {@code expected}, if they differ. */
  public static void addDifference(
      Bytes key, @Nullable Bytes expected, @Nullable Bytes stored, List<Mutation> mutations) {
    if (!Objects.equals(expected, stored)) {
      mutations.add(expected == null ? new Mutation.Delete(key) : new Mutation.Put(key, expected));
    }
  }

  /** Compiles names of {@code zone}, which must be in order. */
  public static List<KeyValue> compileNames(Zone zone, List<NameRecords> names) {
    List<KeyValue> entries = new ArrayList<>(names.size());
    for (NameRecords records : names) {
      Bytes value = Compiler.compileOwner(zone, records);
      if (value != null) {
        entries.add(new KeyValue(EdgeKeys.getNameKey(zone.id(), records.name()), value));
      }
    }
    return entries;
  }

  /** Compiles every key of a zone, in order, from all its names. */
  public static List<KeyValue> compileZone(Zone zone, List<NameRecords> names) {
    ZoneTraits traits = ZoneTraits.NONE;
    for (NameRecords records : names) {
      traits = traits.include(records);
    }
    List<KeyValue> entries = new ArrayList<>(names.size() + 2);
    entries.add(
        new KeyValue(EdgeKeys.getMetadataKey(zone.id()), Compiler.compileMetadata(zone, traits)));
    if (names.isEmpty() || !names.getFirst().name().isApex()) {
      entries.addAll(compileNames(zone, List.of(new NameRecords(NameKey.APEX, List.of()))));
    }
    entries.addAll(compileNames(zone, names));
    return entries;
  }

  /**
   * Merge-joins two ordered lists into the mutations that turn {@code stored} into {@code
   * expected}.
   */
  public static List<Mutation> computeMutations(List<KeyValue> expected, List<KeyValue> stored) {
    List<Mutation> mutations = new ArrayList<>();
    int storedIndex = 0;
    for (KeyValue entry : expected) {
      Bytes storedValue = null;
      for (; storedIndex < stored.size(); storedIndex++) {
        KeyValue candidate = stored.get(storedIndex);
        int order = candidate.key().compareTo(entry.key());
        if (order >= 0) {
          storedValue = order == 0 ? stored.get(storedIndex++).value() : null;
          break;
        }
        mutations.add(new Mutation.Delete(candidate.key()));
      }
      addDifference(entry.key(), entry.value(), storedValue, mutations);
    }
    stored
        .subList(storedIndex, stored.size())
        .forEach(entry -> mutations.add(new Mutation.Delete(entry.key())));
    return mutations;
  }

  public static long countRows(List<NameRecords> names) {
    long rowCount = 0;
    for (NameRecords records : names) {
      rowCount += records.rrsets().size();
    }
    return rowCount;
  }
}
