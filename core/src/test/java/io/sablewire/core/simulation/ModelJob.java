package io.sablewire.core.simulation;

import io.sablewire.core.build.ZoneStager;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;

/** An import or a rollback whose generation is not live yet. */
final class ModelJob {
  final DnsName domain;
  final long zoneId;
  final long generation;
  final DomainVersion startVersion;
  final boolean keepsEdits;
  // The names that requests have addressed since the job began, whether or not their rows changed.
  final Set<NameKey> addressedNames = new TreeSet<>();
  NavigableMap<NameKey, NameRecords> names;
  boolean isStaged;
  // The file of an import that is still loading; otherwise null.
  private NavigableMap<NameKey, NameRecords> fileNames;

  ModelJob(DomainRevision head, DomainRevision.ZoneRevision loaded, boolean keepsEdits) {
    domain = head.domain;
    zoneId = loaded.id();
    generation = loaded.generation();
    startVersion = head.version;
    names = loaded.names();
    this.keepsEdits = keepsEdits;
    if (keepsEdits) {
      fileNames = names;
      names = new TreeMap<>();
    }
  }

  /** Stores a few more names, and as a parallel loader would, some of those after them. */
  private Bytes loadNames(Bytes from) {
    if (fileNames == null) {
      return NameKey.UPPER_BOUND;
    }
    List<NameKey> remaining = List.copyOf(fileNames.tailMap(new NameKey(from)).keySet());
    int count = 1 + Math.floorMod(generation, 8);
    if (remaining.size() <= count) {
      finishLoad();
      return NameKey.UPPER_BOUND;
    }
    names = new TreeMap<>(names);
    names.putAll(fileNames.headMap(remaining.get(count)));
    names.put(remaining.getLast(), fileNames.get(remaining.getLast()));
    return remaining.get(count).bytes();
  }

  private void finishLoad() {
    names = fileNames == null ? names : fileNames;
    fileNames = null;
  }

  /** One round, which follows the load, and may run while the image is compiled. */
  void copyEdits(DomainRevision head) {
    finishLoad();
    if (keepsEdits) {
      names = new TreeMap<>(names);
      addressedNames.forEach(
          name -> names.compute(name, (_, _) -> head.zones.get(zoneId).names().get(name)));
    }
  }

  ZoneStager.PendingImport toPendingImport(ModelDatabase database) {
    BooleanSupplier isOpen = () -> database.jobs.get(zoneId) == this;
    return new ZoneStager.PendingImport(
        generation,
        startVersion,
        from -> isOpen.getAsBoolean() ? Optional.of(loadNames(from)) : Optional.empty(),
        isOpen);
  }
}
