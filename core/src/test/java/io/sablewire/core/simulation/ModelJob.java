package io.sablewire.core.simulation;

import io.sablewire.core.build.ZoneStager;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** An import or a rollback whose generation is loaded and not live yet. */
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

  ModelJob(DomainRevision head, DomainRevision.ZoneRevision loaded, boolean keepsEdits) {
    domain = head.domain;
    zoneId = loaded.id();
    generation = loaded.generation();
    startVersion = head.version;
    names = loaded.names();
    this.keepsEdits = keepsEdits;
  }

  /** One round, which may run while the image is compiled. */
  void copyEdits(DomainRevision head) {
    if (keepsEdits) {
      names = new TreeMap<>(names);
      addressedNames.forEach(
          name -> names.compute(name, (_, _) -> head.zones.get(zoneId).names().get(name)));
    }
  }

  ZoneStager.PendingImport toPendingImport(ModelDatabase database) {
    return new ZoneStager.PendingImport(
        generation, startVersion, () -> database.jobs.get(zoneId) == this);
  }
}
