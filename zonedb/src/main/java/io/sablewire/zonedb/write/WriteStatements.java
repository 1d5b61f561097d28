package io.sablewire.zonedb.write;

import static io.sablewire.zonedb.Pipeline.toByteArrays;
import static io.sablewire.zonedb.Pipeline.toInts;
import static io.sablewire.zonedb.Pipeline.toLongs;
import static io.sablewire.zonedb.Pipeline.toTexts;
import static java.util.Objects.requireNonNull;

import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.RRset;
import io.sablewire.zonedb.Pipeline;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.function.Function;

/** Turns the modifications of a working set into at most one statement for each kind of write. */
final class WriteStatements {
  private static final String UPDATE_DOMAINS =
      """
      UPDATE domains SET version = new.version, history_token = new.token
      FROM unnest(?::text[], ?::bigint[], ?::bigint[]) AS new(name, version, token)
      WHERE domains.name = new.name
      """;
  private static final String UPDATE_ACCEPTED_TOKENS =
      """
      UPDATE domains SET accepted_token = new.token
      FROM unnest(?::text[], ?::bigint[]) AS new(name, token) WHERE domains.name = new.name
      """;
  private static final String INSERT_CHANGES =
      """
      INSERT INTO changes
        (domain, version, history_token, previous_token, zone_id, kind, name_keys, types, setting_names,
          request_id, request_fingerprint)
      SELECT domain, version, token, previous, zone_id, kind, names::bytea[], types::int[], settings::text[],
        nullif(request_id, '')::uuid, CASE WHEN request_id <> '' THEN fingerprint END
      FROM unnest(?::text[], ?::bigint[], ?::bigint[], ?::bigint[], ?::bigint[], ?::text[],
        ?::text[], ?::text[], ?::text[], ?::text[], ?::int[])
        AS new(domain, version, token, previous, zone_id, kind, names, types, settings, request_id,
          fingerprint)
      """;
  private static final String UPDATE_ZONE_VERSIONS =
      """
      UPDATE zones SET version = new.version
      FROM unnest(?::bigint[], ?::bigint[]) AS new(id, version) WHERE zones.id = new.id
      """;
  private static final String UPSERT_ZONES =
      """
      INSERT INTO zones
        (id, domain, account, status, settings, generation, imported_rrset_count, version, deleted)
      SELECT id, domain, account, status, settings::jsonb, generation, count, version, deleted = 1
      FROM unnest(?::bigint[], ?::text[], ?::text[], ?::text[], ?::text[], ?::bigint[], ?::bigint[],
        ?::bigint[], ?::int[])
        AS new(id, domain, account, status, settings, generation, count, version, deleted)
      ON CONFLICT (id) DO UPDATE SET status = excluded.status, settings = excluded.settings,
        generation = excluded.generation, imported_rrset_count = excluded.imported_rrset_count,
        version = excluded.version, deleted = excluded.deleted
      """;
  private static final String UPSERT_RRSETS =
      """
      INSERT INTO rrsets (generation, name_key, type, ttl, rdata)
      SELECT * FROM unnest(?::bigint[], ?::bytea[], ?::int[], ?::int[], ?::bytea[])
      ON CONFLICT (generation, name_key, type) DO UPDATE SET ttl = excluded.ttl, rdata = excluded.rdata
      """;
  private static final String DELETE_RRSETS =
      """
      DELETE FROM rrsets USING unnest(?::bigint[], ?::bytea[], ?::int[]) AS old(generation, name_key, type)
      WHERE (rrsets.generation, rrsets.name_key, rrsets.type) = (old.generation, old.name_key, old.type)
      """;
  private static final String RETIRE_GENERATIONS =
      """
      INSERT INTO detached_generations (generation, zone_id, state)
      SELECT *, 'retired' FROM unnest(?::bigint[], ?::bigint[])
      """;

  private record RRsetRow(NameAddress address, RRset rrset) {}

  private final WorkingSet rows;
  private final Pipeline pipeline = new Pipeline();

  private WriteStatements(WorkingSet rows) {
    this.rows = rows;
  }

  static Pipeline createPipeline(WorkingSet rows) {
    WriteStatements statements = new WriteStatements(rows);
    if (!rows.changes.isEmpty()) {
      statements.addHistory();
      statements.addZones();
      statements.addRRsets();
      rows.recordIds.addStatements(statements.pipeline);
    }
    statements.addGenerations();
    return statements.pipeline;
  }

  private void addHistory() {
    List<Change> changes = rows.changes;
    Map<DnsName, String> domainTexts = new LinkedHashMap<>();
    changes.forEach(change -> domainTexts.computeIfAbsent(change.domain(), DnsName::toString));
    pipeline.addCommand(
        UPDATE_DOMAINS,
        toTexts(domainTexts.values(), text -> text),
        toLongs(domainTexts.keySet(), domain -> rows.getVersion(domain).number()),
        toLongs(domainTexts.keySet(), domain -> rows.getVersion(domain).historyToken()));
    if (!rows.acceptedTokens.isEmpty()) {
      pipeline.addCommand(
          UPDATE_ACCEPTED_TOKENS,
          toTexts(rows.acceptedTokens.keySet(), domain -> domain),
          toLongs(rows.acceptedTokens.values(), token -> token));
    }
    pipeline.addCommand(
        INSERT_CHANGES,
        toTexts(changes, change -> requireNonNull(domainTexts.get(change.domain()))),
        toLongs(changes, change -> change.version().number()),
        toLongs(changes, change -> change.version().historyToken()),
        toLongs(changes, Change::previousToken),
        toLongs(changes, Change::zoneId),
        toTexts(changes, Change::kind),
        toTexts(
            changes, change -> formatArray(change.names(), name -> "\\x" + name.bytes().toHex())),
        toTexts(changes, change -> formatArray(change.types(), String::valueOf)),
        toTexts(changes, change -> formatArray(change.settingNames(), name -> name)),
        toTexts(changes, change -> findRequestId(change).map(id -> id.id().toString()).orElse("")),
        toInts(changes, change -> findRequestId(change).map(RequestId::fingerprint).orElse(0)));
  }

  private Optional<RequestId> findRequestId(Change change) {
    return Optional.ofNullable(rows.requestIdsByVersion.get(change.version()));
  }

  /** Returns an array literal, because {@code unnest} cannot return rows of nested arrays. */
  private static <T> String formatArray(List<T> elements, Function<T, String> formatter) {
    StringJoiner literal = new StringJoiner("\",\"", "{\"", "\"}").setEmptyValue("{}");
    for (T element : elements) {
      literal.add(formatter.apply(element).replace("\\", "\\\\").replace("\"", "\\\""));
    }
    return literal.toString();
  }

  private void addZones() {
    List<ZoneRow> versionUpdates = new ArrayList<>();
    List<ZoneRow> upserts = new ArrayList<>();
    for (ZoneRow row : rows.modifiedZones.values()) {
      ZoneRow stored = rows.storedZones.get(row.zone().id());
      boolean isVersionUpdate = stored != null && stored.withVersion(row.version()).equals(row);
      (isVersionUpdate ? versionUpdates : upserts).add(row);
    }
    if (!versionUpdates.isEmpty()) {
      pipeline.addCommand(
          UPDATE_ZONE_VERSIONS,
          toLongs(versionUpdates, row -> row.zone().id()),
          toLongs(versionUpdates, ZoneRow::version));
    }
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
          toInts(upserts, row -> row.isDeleted() ? 1 : 0));
    }
  }

  private void addRRsets() {
    List<RRsetRow> upserts = new ArrayList<>();
    List<RRsetRow> deletes = new ArrayList<>();
    rows.modifiedNames.forEach(
        (address, modified) -> {
          Map<Integer, RRset> stored = requireNonNull(rows.storedNames.get(address));
          for (RRset rrset : modified.values()) {
            if (!rrset.equals(stored.get(rrset.type()))) {
              upserts.add(new RRsetRow(address, rrset));
            }
          }
          for (RRset rrset : stored.values()) {
            if (!modified.containsKey(rrset.type())) {
              deletes.add(new RRsetRow(address, rrset));
            }
          }
        });
    if (!upserts.isEmpty()) {
      pipeline.addCommand(
          UPSERT_RRSETS,
          toLongs(upserts, row -> row.address().generation()),
          toByteArrays(upserts, row -> row.address().name().bytes().array()),
          toInts(upserts, row -> row.rrset().type()),
          toInts(upserts, row -> row.rrset().ttl()),
          toByteArrays(upserts, row -> row.rrset().encodedRdata().array()));
    }
    if (!deletes.isEmpty()) {
      pipeline.addCommand(
          DELETE_RRSETS,
          toLongs(deletes, row -> row.address().generation()),
          toByteArrays(deletes, row -> row.address().name().bytes().array()),
          toInts(deletes, row -> row.rrset().type()));
    }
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
  }
}
