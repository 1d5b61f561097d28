package io.sablewire.api.zonefile;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import io.sablewire.api.history.RevertPlan;
import io.sablewire.api.http.ApiException;
import io.sablewire.api.write.AliasPolicy;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnssecRules;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.RecordTypes;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.bulk.GenerationLoader;
import io.sablewire.zonedb.history.ChangeCounts;
import io.sablewire.zonedb.history.ImportDifferences;
import io.sablewire.zonedb.history.RRsetChange;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Copies the base of a revert's plan, with the changes undone, into a new generation, and compares
 * it with the live zone. Single-use; methods block.
 */
public final class GenerationCopier {
  private static final KeyRange ALL_NAMES = new KeyRange(Bytes.EMPTY, NameKey.UPPER_BOUND);
  private static final int MAX_CHUNK_NAME_COUNT = 32_768;
  private static final int MAX_CHUNK_RDATA_BYTES = 4 << 20;

  private final RevertPlan plan;
  private final LiveZoneReader live;
  private final PeekingIterator<NameRecords> liveNames;
  private final ImportDifferences.Collector differences = new ImportDifferences.Collector();
  private long addedCount;
  private long changedCount;
  private long removedCount;
  private boolean hasAlias;

  public GenerationCopier(ZoneDatabase database, RevertPlan plan) {
    this.plan = plan;
    live = LiveZoneReader.open(database, plan.getZone().domain(), plan.getZone().id());
    liveNames = Iterators.peekingIterator(live.scanRange(ALL_NAMES));
  }

  /** Finishes the load, and returns how its result differs from the live zone. */
  public ImportDifferences copyNames(GenerationLoader loader, BooleanSupplier isAbandoned)
      throws SQLException, InterruptedException {
    Long pointGeneration = plan.findPointGeneration();
    Iterator<NameRecords> baseNames =
        new LiveZoneReader(
                live.database(), live.domain(), live.zoneId(), live.minVersion(), pointGeneration)
            .scanRange(ALL_NAMES);
    for (NameKey from = NameKey.APEX; from != null; ) {
      if (isAbandoned.getAsBoolean()) {
        throw new ApiException(503, "The client disconnected during the revert");
      }
      List<NameRecords> chunk = readChunk(baseNames);
      NameKey to =
          baseNames.hasNext() ? new NameKey(chunk.getLast().name().bytes().getSuccessor()) : null;
      if (pointGeneration == null) {
        // The chunk is from any snapshots so far, so all changes so far must be undone in it.
        plan.advanceBase(Long.MAX_VALUE);
      }
      for (NameRecords name : undoChanges(chunk, plan.getChanges().getRange(from, to))) {
        if (name.name().isApex() && DnssecRules.checkSignedApex(name)) {
          throw new ApiException(
              409,
              "The zone was signed elsewhere at that version, and a revert restores no SOA and NS: roll its import back, or import the signed file");
        }
        hasAlias |= !name.listRdata(RecordTypes.ALIAS).isEmpty();
        compareName(name);
        loader.addName(name);
      }
      from = to;
    }
    loader.finishLoad();
    plan.checkPoint();
    liveNames.forEachRemaining(this::recordRemoval);
    return differences
        .finish(live.minVersion(), new ChangeCounts(addedCount, changedCount, removedCount))
        .withRevertedVersion(plan.getVersion());
  }

  /** Returns the settings patch for the switch to the generation, after {@link #copyNames}. */
  public ObjectNode createCommitPatch() {
    ObjectNode patch = JsonNodeFactory.instance.objectNode();
    return hasAlias ? patch.put(AliasPolicy.HAS_ALIAS_MEMBER, true) : patch;
  }

  private void compareName(NameRecords copied) {
    List<RRset> liveRRsets = List.of();
    while (liveNames.hasNext()
        && requireNonNull(liveNames.peek()).name().compareTo(copied.name()) <= 0) {
      NameRecords name = requireNonNull(liveNames.next());
      if (name.name().equals(copied.name())) {
        liveRRsets = name.rrsets();
      } else {
        recordRemoval(name);
      }
    }
    RRsetChange.compareRRsets(copied.name(), liveRRsets, copied.rrsets(), this::recordChange);
  }

  private void recordRemoval(NameRecords name) {
    RRsetChange.compareRRsets(name.name(), name.rrsets(), List.of(), this::recordChange);
  }

  private void recordChange(RRsetChange change) {
    differences.addChange(change);
    if (change.before() == null) {
      addedCount++;
    } else if (change.after() == null) {
      removedCount++;
    } else {
      changedCount++;
    }
  }

  private static List<NameRecords> readChunk(Iterator<NameRecords> names) {
    List<NameRecords> chunk = new ArrayList<>();
    long byteCount = 0;
    while (chunk.size() < MAX_CHUNK_NAME_COUNT
        && byteCount < MAX_CHUNK_RDATA_BYTES
        && names.hasNext()) {
      chunk.add(names.next());
      byteCount += chunk.getLast().getRdataBytes();
    }
    return chunk;
  }

  private static Collection<NameRecords> undoChanges(
      List<NameRecords> names, Collection<RRsetChange> changes) {
    if (changes.isEmpty()) {
      return names;
    }
    SortedMap<NameKey, NameRecords> result = new TreeMap<>();
    names.forEach(name -> result.put(name.name(), name));
    for (RRsetChange change : changes) {
      result.compute(change.name(), (_, name) -> undoChange(name, change));
    }
    return result.values();
  }

  private static @Nullable NameRecords undoChange(@Nullable NameRecords name, RRsetChange change) {
    List<RRset> rrsets = new ArrayList<>(name == null ? List.of() : name.rrsets());
    rrsets.removeIf(rrset -> rrset.type() == change.type());
    if (change.before() != null) {
      rrsets.add(change.before());
    }
    return rrsets.isEmpty() ? null : new NameRecords(change.name(), rrsets);
  }
}
