package io.sablewire.api.cloudflare;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.sablewire.api.http.ApiException;
import io.sablewire.api.write.RecordIdEditor;
import io.sablewire.api.write.WriteRequest;
import io.sablewire.api.write.ZoneTarget;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.RecordTypes;
import io.sablewire.core.model.Zone;
import io.sablewire.zonedb.recordid.RecordIdUpdates;
import io.sablewire.zonedb.recordid.RecordIdentity;
import io.sablewire.zonedb.recordid.RecordKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Operations on single records, as one write that also moves their ids. A read before the write
 * tells which names to lock. Under the lock, each id is resolved again, and an operation whose
 * record has changed is computed again.
 */
final class RecordEdits implements RecordIdEditor {
  /** The memory that an operation holds besides its RDATA and attributes. */
  private static final int OPERATION_OVERHEAD_BYTES = 1024;

  /** A record has moved to a name that the write did not read. Nothing was written. */
  static final class StaleRecordException extends RuntimeException {
    StaleRecordException() {
      super("A record was renamed concurrently", null, false, false);
    }
  }

  /** A record with its row of {@code record_ids}, which is computed before the lock if possible. */
  private record KeyedRecord(DnsRecord record, RecordKey key, RecordIdentity identity) {
    KeyedRecord(DnsRecord record) {
      this(record, record.getKey(), record.getIdentity());
    }
  }

  private record Step(
      RecordOperation operation, @Nullable KeyedRecord previous, KeyedRecord result) {}

  private final Zone zone;
  private final List<Step> plannedSteps = new ArrayList<>();
  private final Set<String> recordIds = new HashSet<>();

  // The state of the last execution.
  private final ListMultimap<String, Map.Entry<RecordKey, RecordIdentity>> rowsById =
      ArrayListMultimap.create();
  private final List<DnsRecord> results = new ArrayList<>();
  private RecordIdUpdates idUpdates = new RecordIdUpdates();

  /** {@code recordsById} holds the records of {@code operations} in a recent snapshot. */
  RecordEdits(Zone zone, List<RecordOperation> operations, Map<String, DnsRecord> recordsById) {
    this.zone = zone;
    for (RecordOperation operation : operations) {
      KeyedRecord previous = null;
      if (operation.action() != RecordOperation.Action.POSTS) {
        String id = operation.recordId();
        recordIds.add(id);
        previous = new KeyedRecord(requireRecord(recordsById.get(id), id));
      }
      plannedSteps.add(computeStep(operation, previous));
    }
  }

  /** Answers 404 if {@code record} is null. */
  static <T> T requireRecord(@Nullable T record, String id) {
    if (record == null) {
      throw new ApiException(404, "%s (id=%s)".formatted(Envelope.MISSING_RECORD, id));
    }
    return record;
  }

  private Step computeStep(RecordOperation operation, @Nullable KeyedRecord previous) {
    DnsRecord result = operation.computeRecord(zone, previous == null ? null : previous.record());
    return new Step(operation, previous, new KeyedRecord(result));
  }

  WriteRequest createRequest(ZoneTarget target) {
    Set<DnsName> names = new HashSet<>();
    int requestBytes = 0;
    for (Step step : plannedSteps) {
      if (step.previous() != null) {
        names.add(step.previous().record().getOwner());
      }
      KeyedRecord result = step.result();
      names.add(result.record().getOwner());
      requestBytes +=
          OPERATION_OVERHEAD_BYTES
              + result.record().rdata().length()
              + result.identity().attributes().length();
    }
    return new WriteRequest.EditNames(target, names, requestBytes, this);
  }

  /** Returns the deleted or the written record of each operation, once the write is saved. */
  List<DnsRecord> getResults() {
    return results;
  }

  @Override
  public Set<String> getRecordIds() {
    return recordIds;
  }

  @Override
  public void setIdentities(Map<RecordKey, RecordIdentity> identities) {
    rowsById.clear();
    identities.forEach((key, identity) -> rowsById.put(identity.id(), Map.entry(key, identity)));
  }

  @Override
  public RecordIdUpdates getIdUpdates() {
    return idUpdates;
  }

  @Override
  public void editNames(
      Zone lockedZone, long version, Map<DnsName, SortedMap<Integer, RRset>> rrsetsByName) {
    Drafts drafts = new Drafts(zone.domain(), rrsetsByName, new HashMap<>());
    List<Step> steps = plannedSteps.stream().map(step -> refreshStep(step, drafts)).toList();
    idUpdates = new RecordIdUpdates();
    // All removals come first, so that two records can swap their names or contents.
    for (Step step : steps) {
      KeyedRecord previous = step.previous();
      if (previous != null) {
        drafts.getDraft(previous.key()).removeRecord(previous.record().rdata());
        idUpdates.removeIdentity(previous.key());
      }
    }
    for (Step step : steps) {
      if (step.operation().action() != RecordOperation.Action.DELETES) {
        addResult(step, drafts);
      }
    }
    drafts.draftsByRRset().values().forEach(RRsetDraft::storeRRset);
    // The later of two conflicting operations determines the error code.
    for (Step step : steps.reversed()) {
      KeyedRecord result = step.result();
      if (step.operation().action() != RecordOperation.Action.DELETES) {
        drafts.getDraft(result.key()).checkCnameConflict(result.record().getOwner());
      }
    }
    results.clear();
    for (Step step : steps) {
      DnsRecord record = step.result().record();
      results.add(
          step.operation().action() == RecordOperation.Action.DELETES
              ? record
              : record.withTtl(drafts.getDraft(step.result().key()).getTtl()));
    }
  }

  @Override
  public void forEachAddressedRRset(BiConsumer<DnsName, Integer> action) {
    results.forEach(record -> action.accept(record.getOwner(), record.type()));
  }

  private Step refreshStep(Step planned, Drafts drafts) {
    KeyedRecord expected = planned.previous();
    if (expected == null) {
      return planned;
    }
    KeyedRecord current =
        requireRecord(findCurrentRecord(expected, drafts), expected.record().id());
    return current.record().equals(expected.record())
        ? planned
        : computeStep(planned.operation(), current);
  }

  private @Nullable KeyedRecord findCurrentRecord(KeyedRecord expected, Drafts drafts) {
    DnsRecord record = expected.record();
    List<Map.Entry<RecordKey, RecordIdentity>> rows = rowsById.get(record.id());
    RRsetDraft expectedDraft = drafts.getDraft(expected.key());
    if (rows.contains(Map.entry(expected.key(), expected.identity()))
        && expectedDraft.hasRecord(record.rdata())) {
      return new KeyedRecord(
          record.withTtl(expectedDraft.getTtl()), expected.key(), expected.identity());
    }
    for (Map.Entry<RecordKey, RecordIdentity> row : rows) {
      RecordKey key = row.getKey();
      RRsetDraft draft = drafts.getDraft(key);
      Bytes rdata = draft.findRecord(key);
      if (rdata != null) {
        DnsRecord found =
            new DnsRecord(
                zone,
                key.name(),
                key.type(),
                draft.getTtl(),
                rdata,
                record.id(),
                record.attributes());
        return new KeyedRecord(found.withIdentity(row.getValue()), key, row.getValue());
      }
    }
    return null;
  }

  private void addResult(Step step, Drafts drafts) {
    DnsRecord record = step.result().record();
    RRsetDraft draft = drafts.getDraft(step.result().key());
    if (!draft.addRecord(record.rdata())) {
      throw new ApiException(
          409,
          "%s (%s %s)"
              .formatted(
                  Envelope.DUPLICATE_RECORD,
                  record.getOwner(),
                  RecordTypes.formatType(record.type())));
    }
    if (step.operation().writesTtl()) {
      draft.setTtl(record.ttl());
    } else {
      draft.inheritTtl(drafts.getDraft(Objects.requireNonNull(step.previous()).key()));
    }
    idUpdates.putIdentity(step.result().key(), step.result().identity());
  }

  /** The RRsets that one execution has decoded. */
  private record Drafts(
      DnsName domain,
      Map<DnsName, SortedMap<Integer, RRset>> rrsetsByName,
      Map<Map.Entry<NameKey, Integer>, RRsetDraft> draftsByRRset) {
    RRsetDraft getDraft(RecordKey key) {
      return draftsByRRset.computeIfAbsent(
          Map.entry(key.name(), key.type()),
          _ -> {
            Map<Integer, RRset> rrsets = rrsetsByName.get(domain.resolve(key.name()));
            if (rrsets == null) {
              throw new StaleRecordException();
            }
            return new RRsetDraft(rrsets, key.type());
          });
    }
  }
}
