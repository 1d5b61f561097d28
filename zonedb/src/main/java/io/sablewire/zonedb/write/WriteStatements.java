package io.sablewire.zonedb.write;

import static io.sablewire.zonedb.Pipeline.toByteArrays;
import static io.sablewire.zonedb.Pipeline.toInts;
import static io.sablewire.zonedb.Pipeline.toLongs;
import static io.sablewire.zonedb.Pipeline.toTexts;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.Partitions;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneSettings;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.bulk.UnpackedNames;
import io.sablewire.zonedb.recordid.RetainedRecordIds;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Turns the modifications of a working set into statements. The frequent writes share the last one,
 * and find each row by the {@code ctid} at which it was read. The domain locks keep it there; if a
 * row has moved nevertheless, the transaction rolls back. An {@code unnest} in a select list does
 * not materialize its rows.
 */
final class WriteStatements {
  /** PostgreSQL compiles each expression for each execution, so the usual case has the fewest. */
  private static final String UPDATE_VERSIONS =
      """
      UPDATE domains SET version = new.version, history_token = new.token
      FROM (SELECT unnest(?::text[])::tid AS row_id, unnest(?::bigint[]) AS version,
        unnest(?::bigint[]) AS token) AS new
      WHERE domains.ctid = new.row_id
      """;

  private static final String UPDATE_DOMAINS =
      """
      UPDATE domains SET version = new.version, history_token = new.token,
        accepted_token = coalesce(new.accepted_token::bigint, domains.accepted_token),
        former_serial = coalesce(new.former_serial::bigint, domains.former_serial),
        undone_versions = coalesce(
          domains.undone_versions + ('{' || new.skipped || '}')::int8multirange, domains.undone_versions)
      FROM (SELECT unnest(?::text[])::tid AS row_id, unnest(?::bigint[]) AS version,
        unnest(?::bigint[]) AS token, unnest(?::text[]) AS accepted_token,
        unnest(?::text[]) AS skipped, unnest(?::text[]) AS former_serial) AS new
      WHERE domains.ctid = new.row_id
      """;

  /** An array of one element, the usual case, is sent as that element and a null literal. */
  private static final String INSERT_CHANGES =
      """
      INSERT INTO changes
        (domain, version, history_token, previous_token, zone_id, kind, name_keys, types, setting_names,
          zone_status, addressed_rrsets, request_id, request_fingerprint, details)
      SELECT domain, version, token, previous, zone_id, kind, coalesce(names::bytea[], ARRAY[name]),
        coalesce(types::int[], ARRAY[type]), coalesce(settings::text[], '{}'), zone_status,
        addressed::bigint[], request_id::uuid, CASE WHEN request_id IS NOT NULL THEN fingerprint END, details
      FROM (SELECT unnest(?::text[]) AS domain, unnest(?::bigint[]) AS version,
        unnest(?::bigint[]) AS token, unnest(?::bigint[]) AS previous, unnest(?::bigint[]) AS zone_id,
        unnest(?::text[]) AS kind, unnest(?::text[]) AS names, unnest(?::bytea[]) AS name,
        unnest(?::text[]) AS types, unnest(?::int[]) AS type, unnest(?::text[]) AS settings,
        unnest(?::text[]) AS zone_status, unnest(?::text[]) AS addressed,
        unnest(?::text[]) AS request_id, unnest(?::int[]) AS fingerprint, unnest(?::bytea[]) AS details) AS new
      """;

  // IS NOT DISTINCT FROM keeps the planner from using the primary key.
  private static final String UPDATE_ZONES =
      """
      UPDATE zones SET version = new.version, serial_offset = new.serial_offset,
        record_count = zones.record_count + new.added_count,
        settings = coalesce(new.settings::jsonb, zones.settings)
      FROM (SELECT unnest(?::text[])::tid AS row_id, unnest(?::bigint[]) AS id,
        unnest(?::bigint[]) AS version, unnest(?::bigint[]) AS serial_offset,
        unnest(?::bigint[]) AS added_count, unnest(?::text[]) AS settings) AS new
      WHERE zones.ctid = new.row_id AND zones.id IS NOT DISTINCT FROM new.id
      """;
  private static final String INSERT_USAGE_EDITS =
      "INSERT INTO usage_edits VALUES (?::text[], ?::int[], ?::bigint[])";
  static final String UPDATE_RRSETS =
      """
      UPDATE rrsets SET ttl = new.ttl, rdata = new.rdata
      FROM (SELECT unnest(?::bigint[]) AS generation, unnest(?::bytea[]) AS name_key,
        unnest(?::int[]) AS type, unnest(?::int[]) AS ttl, unnest(?::bytea[]) AS rdata,
        unnest(?::text[])::tid AS row_id) AS new
      WHERE rrsets.ctid = new.row_id AND (rrsets.generation, rrsets.name_key, rrsets.type)
        IS NOT DISTINCT FROM (new.generation, new.name_key, new.type)
      """;
  private static final String UPSERT_ZONES =
      """
      INSERT INTO zones
        (id, domain, account, status, settings, generation, imported_rrset_count, version,
          serial_offset, deleted, record_count, recount_token)
      SELECT id, domain, account, status, settings::jsonb, generation, count, version, serial_offset,
        deleted = 1, record_count, recount_token
      FROM unnest(?::bigint[], ?::text[], ?::text[], ?::text[], ?::text[], ?::bigint[], ?::bigint[],
        ?::bigint[], ?::bigint[], ?::int[], ?::bigint[], ?::bigint[])
        AS new(id, domain, account, status, settings, generation, count, version, serial_offset, deleted,
          record_count, recount_token)
      ON CONFLICT (id) DO UPDATE SET status = excluded.status, settings = excluded.settings,
        generation = excluded.generation, imported_rrset_count = excluded.imported_rrset_count,
        version = excluded.version, serial_offset = excluded.serial_offset, deleted = excluded.deleted,
        record_count = excluded.record_count, recount_token = excluded.recount_token
      """;
  private static final String INSERT_RRSETS =
      """
      INSERT INTO rrsets (generation, name_key, type, ttl, rdata)
      SELECT unnest(?::bigint[]), unnest(?::bytea[]), unnest(?::int[]), unnest(?::int[]), unnest(?::bytea[])
      """;
  static final String DELETE_RRSETS =
      """
      DELETE FROM rrsets
      USING (SELECT unnest(?::bigint[]) AS generation, unnest(?::bytea[]) AS name_key,
        unnest(?::int[]) AS type, unnest(?::text[])::tid AS row_id) AS old
      WHERE rrsets.ctid = old.row_id AND (rrsets.generation, rrsets.name_key, rrsets.type)
        IS NOT DISTINCT FROM (old.generation, old.name_key, old.type)
      """;
  private static final String RETIRE_GENERATIONS =
      """
      INSERT INTO detached_generations (generation, zone_id, state)
      SELECT *, 'retired' FROM unnest(?::bigint[], ?::bigint[])
      """;

  private static final byte[] NO_BYTES = {};

  /** The text of the last statement for each combination of its parts. */
  private static final Map<List<String>, String> COMBINED_STATEMENTS = new ConcurrentHashMap<>();

  private record RRsetRow(NameAddress address, RRset rrset, @Nullable String rowId) {}

  private final WorkingSet rows;
  private final Pipeline pipeline;
  private final List<String> parts = new ArrayList<>();
  private final List<Object> partValues = new ArrayList<>();
  private int expectedRowCount;

  private WriteStatements(Pipeline pipeline, WorkingSet rows) {
    this.pipeline = pipeline;
    this.rows = rows;
  }

  /** The last statement fails if the database's clock has passed {@code deadlineEpochMillis}. */
  static Pipeline addStatements(Pipeline pipeline, WorkingSet rows, long deadlineEpochMillis) {
    WriteStatements statements = new WriteStatements(pipeline, rows);
    rows.importJobs.addWriteStatements(pipeline);
    // Before the generations, because a deletion's rollback point includes the edits of its batch.
    rows.recordIds.addWriteStatements(pipeline);
    statements.addGenerations();
    if (!rows.changes.isEmpty()) {
      statements.addDomains();
      statements.addChanges();
      statements.addSignedUpdates();
      statements.addZones();
      statements.addRRsets();
      Collections.addAll(statements.partValues, statements.expectedRowCount, deadlineEpochMillis);
      statements.pipeline.addCommand(
          COMBINED_STATEMENTS.computeIfAbsent(statements.parts, WriteStatements::combineParts),
          statements.partValues.toArray());
    }
    return statements.pipeline;
  }

  /** A wrong row count takes the path of a missed deadline: a rollback and a retry. */
  private static String combineParts(List<String> parts) {
    StringJoiner definitions = new StringJoiner(", ", "WITH ", "");
    StringJoiner rowCount = new StringJoiner(" + ");
    for (int i = 0; i < parts.size(); i++) {
      definitions.add("part%d AS (%s RETURNING 1)".formatted(i, parts.get(i)));
      rowCount.add("(SELECT count(*) FROM part%d)".formatted(i));
    }
    return "%s SELECT check_commit_deadline(CASE WHEN %s = ? THEN ? ELSE 0 END)"
        .formatted(definitions, rowCount);
  }

  private void addPart(String statement, int rowCount, Object... values) {
    if (rowCount > 0) {
      parts.add(statement);
      Collections.addAll(partValues, values);
      expectedRowCount += rowCount;
    }
  }

  private void addDomains() {
    Set<DnsName> domains = new LinkedHashSet<>(Lists.transform(rows.changes, Change::domain));
    Object rowIds = toOptionalTexts(domains, rows.domainRowIds::get);
    Object versions = toLongs(domains, domain -> rows.getVersion(domain).number());
    Object tokens = toLongs(domains, domain -> rows.getVersion(domain).historyToken());
    if (rows.acceptedTokens.isEmpty()
        && rows.skippedVersions.isEmpty()
        && rows.formerSerials.isEmpty()) {
      addPart(UPDATE_VERSIONS, domains.size(), rowIds, versions, tokens);
      return;
    }
    addPart(
        UPDATE_DOMAINS,
        domains.size(),
        rowIds,
        versions,
        tokens,
        toOptionalTexts(domains, domain -> Objects.toString(rows.acceptedTokens.get(domain), null)),
        toOptionalTexts(domains, rows.skippedVersions::get),
        toOptionalTexts(domains, domain -> Objects.toString(rows.formerSerials.get(domain), null)));
  }

  private void addChanges() {
    List<Change> changes = rows.changes;
    List<Optional<RequestId>> requestIds =
        changes.stream()
            .map(change -> Optional.ofNullable(rows.requestIdsByVersion.get(change.version())))
            .toList();
    addPart(
        INSERT_CHANGES,
        changes.size(),
        toTexts(changes, change -> rows.getText(change.domain())),
        toLongs(changes, change -> change.version().number()),
        toLongs(changes, change -> change.version().historyToken()),
        toLongs(changes, Change::previousToken),
        toLongs(changes, Change::zoneId),
        toTexts(changes, Change::kind),
        toOptionalTexts(
            changes,
            change ->
                change.names().size() == 1
                    ? null
                    : formatArray(change.names(), name -> "\\x" + name.bytes().toHex())),
        toByteArrays(
            changes,
            change ->
                change.names().isEmpty() ? NO_BYTES : change.names().getFirst().bytes().array()),
        toOptionalTexts(
            changes,
            change ->
                change.types().size() == 1 ? null : formatArray(change.types(), String::valueOf)),
        toInts(changes, change -> change.types().isEmpty() ? 0 : change.types().getFirst()),
        toOptionalTexts(
            changes,
            change ->
                change.settingNames().isEmpty()
                    ? null
                    : formatArray(change.settingNames(), name -> name)),
        toOptionalTexts(changes, change -> Objects.toString(change.status(), null)),
        toOptionalTexts(changes, change -> rows.addressedRRsetsByVersion.get(change.version())),
        toOptionalTexts(requestIds, found -> found.map(id -> id.id().toString()).orElse(null)),
        toInts(requestIds, found -> found.map(RequestId::getStoredFingerprint).orElse(0)),
        toByteArrays(changes, rows.getHistory()::getEncodedDetails));
  }

  /** Returns a {@code text[]} parameter whose elements may be null. */
  private static <T> Object toOptionalTexts(
      Collection<T> rows, Function<T, @Nullable String> column) {
    return rows.stream().map(column).toArray(String[]::new);
  }

  /** Returns an array literal, because {@code unnest} cannot return rows of nested arrays. */
  private static <T> String formatArray(List<T> elements, Function<T, String> formatter) {
    StringJoiner literal = new StringJoiner("\",\"", "{\"", "\"}").setEmptyValue("{}");
    for (T element : elements) {
      literal.add(formatter.apply(element).replace("\\", "\\\\").replace("\"", "\\\""));
    }
    return literal.toString();
  }

  private void addSignedUpdates() {
    List<SignedUpdates.Signature> updates = rows.savedUpdates;
    addPart(
        SignedUpdates.INSERT_SAVED,
        updates.size(),
        toTexts(updates, SignedUpdates.Signature::requestId),
        toLongs(updates, SignedUpdates.Signature::deadlineEpochMillis),
        toInts(updates, SignedUpdates.Signature::getPartition));
  }

  private void addZones() {
    List<ZoneRow> updates = new ArrayList<>();
    List<@Nullable String> newSettings = new ArrayList<>();
    List<ZoneRow> upserts = new ArrayList<>();
    for (ZoneRow row : rows.modifiedZones.values()) {
      ZoneRow stored = rows.storedZones.get(row.zone().id());
      ZoneSettings settings = row.zone().settings();
      if (stored != null
          && stored
              .withState(stored.zone().status(), settings)
              .withVersion(row.version())
              .withSerial(row.zone().serial())
              .equals(row)) {
        updates.add(row);
        newSettings.add(settings.equals(stored.zone().settings()) ? null : settings.toString());
      } else {
        upserts.add(row);
      }
    }
    addPart(
        UPDATE_ZONES,
        updates.size(),
        toOptionalTexts(updates, row -> rows.zoneRowIds.get(row.zone().id())),
        toLongs(updates, row -> row.zone().id()),
        toLongs(updates, ZoneRow::version),
        toLongs(updates, ZoneRow::computeSerialOffset),
        toLongs(updates, rows.recordCounts::getAddedCount),
        newSettings.toArray(String[]::new));
    // A trigger records the usage of the upserts.
    List<ZoneRow> resized =
        updates.stream().filter(row -> rows.recordCounts.getAddedCount(row) != 0).toList();
    addPart(
        INSERT_USAGE_EDITS,
        resized.isEmpty() ? 0 : 1,
        toTexts(resized, ZoneRow::account),
        toInts(resized, row -> Partitions.getPartition(row.zone().id())),
        toLongs(resized, rows.recordCounts::getAddedCount));
    if (!upserts.isEmpty()) {
      pipeline.addCommand(
          UPSERT_ZONES,
          toLongs(upserts, row -> row.zone().id()),
          toTexts(upserts, row -> row.zone().domain()),
          toTexts(upserts, ZoneRow::account),
          toTexts(upserts, row -> row.zone().status()),
          toTexts(upserts, row -> row.zone().settings()),
          toLongs(upserts, row -> row.zone().generation()),
          toLongs(upserts, ZoneRow::importedRRsetCount),
          toLongs(upserts, ZoneRow::version),
          toLongs(upserts, ZoneRow::computeSerialOffset),
          toInts(upserts, row -> row.isDeleted() ? 1 : 0),
          toLongs(upserts, row -> rows.recordCounts.getCount(row).value()),
          toLongs(upserts, row -> rows.recordCounts.getCount(row).recountToken()));
    }
  }

  private void addRRsets() {
    List<RRsetRow> inserts = new ArrayList<>();
    List<RRsetRow> updates = new ArrayList<>();
    List<RRsetRow> deletes = new ArrayList<>();
    Set<NameAddress> unpacked = addSegmentRemovals();
    for (NameAddress address : unpacked) {
      rows.getRRsets(address)
          .values()
          .forEach(rrset -> inserts.add(new RRsetRow(address, rrset, null)));
    }
    rows.modifiedNames.forEach(
        (address, modified) -> {
          if (unpacked.contains(address)) {
            return;
          }
          StoredName stored = requireNonNull(rows.storedNames.get(address));
          for (RRset rrset : modified.values()) {
            if (!rrset.equals(stored.rrsets().get(rrset.type()))) {
              String rowId = stored.rowIds().get(rrset.type());
              (rowId == null ? inserts : updates).add(new RRsetRow(address, rrset, rowId));
            }
          }
          for (RRset rrset : stored.rrsets().values()) {
            if (!modified.containsKey(rrset.type())) {
              deletes.add(new RRsetRow(address, rrset, stored.rowIds().get(rrset.type())));
            }
          }
        });
    addPart(INSERT_RRSETS, inserts.size(), listColumns(inserts).toArray());
    List<Object> updateColumns = listColumns(updates);
    updateColumns.add(toOptionalTexts(updates, RRsetRow::rowId));
    addPart(UPDATE_RRSETS, updates.size(), updateColumns.toArray());
    if (!deletes.isEmpty()) {
      List<Object> deleteColumns = listColumns(deletes).subList(0, 3);
      deleteColumns.add(toOptionalTexts(deletes, RRsetRow::rowId));
      addPart(DELETE_RRSETS, deletes.size(), deleteColumns.toArray());
    }
  }

  /** Returns the names that leave their segments. A generation without an edit of one stays. */
  private Set<NameAddress> addSegmentRemovals() {
    Set<NameAddress> removed = new LinkedHashSet<>();
    for (UnpackedNames unpacked : rows.unpackedNames) {
      List<NameAddress> addresses =
          Lists.transform(
              unpacked.getNames(),
              found -> new NameAddress(unpacked.getGeneration(), found.name()));
      if (addresses.stream().anyMatch(rows.modifiedNames::containsKey)) {
        unpacked.addRemoval(pipeline);
        removed.addAll(addresses);
      }
    }
    return removed;
  }

  /** Returns the parameters {@code generation, name_key, type, ttl, rdata}. */
  private static List<Object> listColumns(List<RRsetRow> rrsets) {
    return Lists.newArrayList(
        toLongs(rrsets, row -> row.address().generation()),
        toByteArrays(rrsets, row -> row.address().name().bytes().array()),
        toInts(rrsets, row -> row.rrset().type()),
        toInts(rrsets, row -> row.rrset().ttl()),
        toByteArrays(rrsets, row -> row.rrset().encodedRdata().array()));
  }

  private void addGenerations() {
    if (!rows.attachedGenerations.isEmpty()) {
      pipeline.addCommand(
          "DELETE FROM detached_generations WHERE generation = ANY (?::bigint[])",
          toLongs(rows.attachedGenerations, generation -> generation));
    }
    if (!rows.zoneIdsByRetiredGeneration.isEmpty()) {
      pipeline.addCommand(
          RETIRE_GENERATIONS,
          toLongs(rows.zoneIdsByRetiredGeneration.keySet(), generation -> generation),
          toLongs(rows.zoneIdsByRetiredGeneration.values(), zoneId -> zoneId));
    }
    rows.successorIdsByZoneId.forEach(
        (zoneId, successorId) ->
            RollbackPoints.addZoneMove(
                pipeline,
                zoneId,
                successorId,
                rows.zoneIdsWithSkippedRecordIds.contains(successorId)));
    if (!rows.retainedGenerations.isEmpty()) {
      RollbackPoints.addRetention(pipeline, rows.retainedGenerations, rows.recordCounts);
    }
    for (WorkingSet.RetainedGeneration point : rows.retainedGenerations) {
      if (point.undoneVersion() != 0) {
        Zone zone = requireNonNull(rows.findZone(point.change().zoneId())).zone();
        if (rows.zoneIdsWithSkippedRecordIds.contains(zone.id())) {
          RetainedRecordIds.addDeletion(pipeline, zone);
        } else {
          RetainedRecordIds.addRestoration(
              pipeline, zone, point.undoneVersion(), point.change().version().number());
        }
      }
    }
  }
}
