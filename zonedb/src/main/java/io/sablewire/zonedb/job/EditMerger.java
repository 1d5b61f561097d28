package io.sablewire.zonedb.job;

import static io.sablewire.zonedb.Pipeline.toByteArrays;
import static io.sablewire.zonedb.Pipeline.toInts;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import io.sablewire.core.build.ReadLimitException;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.InvalidInputException;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.Rows;
import io.sablewire.zonedb.bulk.SegmentStore;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.xbill.DNS.Type;

/**
 * Copies edited RRsets from a zone's live generation into that of its import job, without the
 * domain's lock. A copy may be newer than the edit that caused it, which the round of the later
 * edit then repeats, so any round can run again.
 */
public final class EditMerger {
  private static final int MAX_NAMES_PER_TRANSACTION = 1_000;
  private static final long MAX_READ_BYTES = 4 << 20;

  /** A job whose {@code merged_version} is lower has lost rounds with its shard's last commits. */
  private static final String LOCK_JOB =
      """
      WITH job AS (
        UPDATE import_jobs SET merged_version = ?
        WHERE id = ? AND ended_at IS NULL AND runner_id = ? AND merged_version >= ?
        RETURNING generation, zone_id)
      SELECT (SELECT generation FROM zones WHERE id = job.zone_id)
      FROM job, LATERAL (SELECT FROM detached_generations
        WHERE generation = job.generation AND state = 'importing' FOR UPDATE) AS locked
      """;

  /** Returns a null {@code rdata} past the byte limit. */
  private static final String READ_NAMES =
      """
      SELECT name_key, type, ttl,
        CASE WHEN sum(octet_length(rdata)) OVER (ROWS UNBOUNDED PRECEDING) <= ? THEN rdata END AS rdata
      FROM rrsets WHERE generation = ? AND name_key = ANY (?::bytea[])
      """;

  private final ImportJobStore store;
  private final ImportJob job;
  private final long runnerId;
  private final long generation;

  public EditMerger(ImportJobStore store, ImportJob job, long runnerId, long generation) {
    this.store = store;
    this.job = job;
    this.runnerId = runnerId;
    this.generation = generation;
  }

  /**
   * Returns the {@code imported} RRsets of {@code name}, with those of {@code editedTypes} as they
   * are in {@code live}.
   *
   * @throws InvalidInputException if a name cannot have these RRsets together
   */
  public static NameRecords mergeName(
      DnsName domain,
      NameKey name,
      Collection<RRset> imported,
      Collection<RRset> live,
      Set<Integer> editedTypes) {
    List<RRset> rrsets = new ArrayList<>();
    imported.stream().filter(rrset -> !isEdited(editedTypes, rrset.type())).forEach(rrsets::add);
    live.stream().filter(rrset -> isEdited(editedTypes, rrset.type())).forEach(rrsets::add);
    NameRecords merged = new NameRecords(name, rrsets);
    merged.validate(domain);
    return merged;
  }

  public static boolean isEdited(Set<Integer> editedTypes, int type) {
    return editedTypes.contains(type) || editedTypes.contains(Type.ANY);
  }

  /**
   * Merges the edits that lead from {@code fromVersion} to {@code toVersion}. Returns the names
   * that it left as they were because their merge is invalid; empty if the runner has lost the job.
   */
  public Optional<List<NameKey>> mergeEdits(
      SetMultimap<NameKey, Integer> typesByName, long fromVersion, long toVersion)
      throws SQLException {
    List<NameKey> names = List.copyOf(typesByName.keySet());
    List<NameKey> invalidNames = new ArrayList<>();
    int sliceSize = MAX_NAMES_PER_TRANSACTION;
    int index = 0;
    while (true) {
      List<NameKey> slice = names.subList(index, Math.min(names.size(), index + sliceSize));
      boolean isLast = index + slice.size() == names.size();
      try {
        Optional<List<NameKey>> result =
            mergeSlice(slice, typesByName, fromVersion, isLast ? toVersion : fromVersion);
        result.ifPresent(invalidNames::addAll);
        if (isLast || result.isEmpty()) {
          return result.map(_ -> invalidNames);
        }
        index += slice.size();
      } catch (ReadLimitException e) {
        if (slice.size() == 1) {
          throw e;
        }
        sliceSize = Math.ceilDiv(slice.size(), 4);
      }
    }
  }

  private Optional<List<NameKey>> mergeSlice(
      List<NameKey> names, SetMultimap<NameKey, Integer> types, long fromVersion, long toVersion)
      throws SQLException {
    return store.runTransaction(
        job.zoneId(),
        ImportJobStore.PROFILE,
        (pipeline, connection) -> {
          // The pool rolls back what is not committed.
          connection.setAutoCommit(false);
          List<Long> liveGenerations = new ArrayList<>();
          pipeline
              .addQuery(
                  LOCK_JOB,
                  row -> liveGenerations.add(row.getLong(1)),
                  toVersion,
                  job.id(),
                  runnerId,
                  fromVersion)
              .execute(connection);
          if (liveGenerations.isEmpty()) {
            return Optional.empty();
          }
          List<NameKey> invalidNames =
              copyRRsets(connection, liveGenerations.getFirst(), names, types);
          connection.commit();
          return Optional.of(invalidNames);
        });
  }

  private List<NameKey> copyRRsets(
      Connection connection,
      long liveGeneration,
      List<NameKey> names,
      SetMultimap<NameKey, Integer> types)
      throws SQLException {
    if (SegmentStore.isPacked(generation)) {
      new SegmentStore(connection).unpackNames(generation, names, MAX_READ_BYTES);
    }
    // An edit has unpacked its names in the live generation.
    ListMultimap<NameKey, RRset> live = readNames(connection, liveGeneration, names);
    ListMultimap<NameKey, RRset> imported = readNames(connection, generation, names);
    List<NameKey> invalidNames = new ArrayList<>();
    List<NameKey> replacedNames = new ArrayList<>();
    List<Map.Entry<NameKey, RRset>> rows = new ArrayList<>();
    long addedRecordCount = 0;
    for (NameKey name : names) {
      try {
        NameRecords merged =
            mergeName(job.domain(), name, imported.get(name), live.get(name), types.get(name));
        if (!merged.equals(new NameRecords(name, imported.get(name)))) {
          replacedNames.add(name);
          addedRecordCount +=
              RRset.countRecords(merged.rrsets()) - RRset.countRecords(imported.get(name));
          merged.rrsets().forEach(rrset -> rows.add(Map.entry(name, rrset)));
        }
      } catch (InvalidInputException _) {
        invalidNames.add(name);
      }
    }
    List<RRset> rrsets = Lists.transform(rows, Map.Entry::getValue);
    new Pipeline()
        .addCommand(
            "DELETE FROM rrsets WHERE generation = ? AND name_key = ANY (?::bytea[])",
            generation,
            toByteArrays(replacedNames, name -> name.bytes().array()))
        .addCommand(
            """
            INSERT INTO rrsets (generation, name_key, type, ttl, rdata)
            SELECT ?, * FROM unnest(?::bytea[], ?::int[], ?::int[], ?::bytea[])
            """,
            generation,
            toByteArrays(rows, row -> row.getKey().bytes().array()),
            toInts(rrsets, RRset::type),
            toInts(rrsets, RRset::ttl),
            toByteArrays(rrsets, rrset -> rrset.encodedRdata().array()))
        .addCommand(
            "UPDATE detached_generations SET record_count = record_count + ? WHERE generation = ?",
            addedRecordCount,
            generation)
        .execute(connection);
    return invalidNames;
  }

  private static ListMultimap<NameKey, RRset> readNames(
      Connection connection, long generation, List<NameKey> names) throws SQLException {
    ListMultimap<NameKey, RRset> rrsets = ArrayListMultimap.create(names.size(), 1);
    new Pipeline()
        .addQuery(
            READ_NAMES,
            row -> {
              if (row.getBytes("rdata") == null) {
                throw new ReadLimitException(MAX_READ_BYTES);
              }
              rrsets.put(Rows.readNameKey(row), Rows.readRRset(row));
            },
            MAX_READ_BYTES,
            generation,
            toByteArrays(names, name -> name.bytes().array()))
        .execute(connection);
    return rrsets;
  }
}
