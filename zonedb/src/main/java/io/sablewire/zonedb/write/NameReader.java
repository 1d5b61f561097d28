package io.sablewire.zonedb.write;

import static com.google.common.base.Preconditions.checkState;
import static io.sablewire.zonedb.Pipeline.toByteArrays;
import static io.sablewire.zonedb.Pipeline.toLongs;
import static io.sablewire.zonedb.write.WriteTransaction.MAX_READ_BYTES;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import io.sablewire.core.build.ReadLimitException;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.PrimaryConnection;
import io.sablewire.zonedb.bulk.SegmentStore;
import io.sablewire.zonedb.bulk.UnpackedNames;
import java.sql.SQLException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Reads into a working set the names of locked domains that the first round trip has left out. */
record NameReader(PrimaryConnection connection, WorkingSet rows) {
  /** Returns a null {@code rdata} past the byte limit. */
  private static final String READ_NAMES =
      """
      SELECT query.index, found.ctid::text AS row_id, type, ttl,
        CASE WHEN sum(octet_length(rdata)) OVER (ROWS UNBOUNDED PRECEDING) <= ? THEN rdata END AS rdata
      FROM unnest(?::bigint[], ?::bytea[]) WITH ORDINALITY AS query(generation, name_key, index),
        LATERAL (SELECT ctid, type, ttl, rdata FROM rrsets
          WHERE generation = query.generation AND name_key = query.name_key OFFSET 0) AS found
      """;

  /** If {@code mayDeferUnpacking}, a few packed names stay in their segments until the commit. */
  void readNames(Collection<NameAddress> addresses, boolean mayDeferUnpacking) throws SQLException {
    checkState(rows.unpackedNames.isEmpty(), "An earlier read has deferred its unpacking");
    List<NameAddress> missing =
        addresses.stream().filter(name -> !rows.storedNames.containsKey(name)).distinct().toList();
    if (missing.isEmpty()) {
      return;
    }
    try {
      Pipeline pipeline = new Pipeline();
      unpackNames(missing, mayDeferUnpacking, pipeline);
      readRows(missing, pipeline);
      storeUnpackedNames();
      if (!rows.unpackedNames.isEmpty() && rows.countStoredBytes(missing) > MAX_READ_BYTES) {
        throw new ReadLimitException(MAX_READ_BYTES);
      }
    } catch (ReadLimitException e) {
      connection.confirmReads();
      throw e;
    }
  }

  private void unpackNames(List<NameAddress> addresses, boolean mayDefer, Pipeline pipeline)
      throws SQLException {
    List<NameAddress> packed =
        addresses.stream().filter(address -> SegmentStore.isPacked(address.generation())).toList();
    Map<Long, List<NameKey>> namesByGeneration =
        packed.stream()
            .collect(groupingBy(NameAddress::generation, mapping(NameAddress::name, toList())));
    for (Map.Entry<Long, List<NameKey>> entry : namesByGeneration.entrySet()) {
      if (mayDefer && packed.size() <= UnpackedNames.MAX_NAME_COUNT) {
        rows.unpackedNames.add(
            UnpackedNames.addQuery(pipeline, entry.getKey(), entry.getValue(), MAX_READ_BYTES));
      } else {
        new SegmentStore(connection).unpackNames(entry.getKey(), entry.getValue(), MAX_READ_BYTES);
      }
    }
  }

  private void readRows(List<NameAddress> addresses, Pipeline pipeline) throws SQLException {
    List<StoredName> results = Stream.generate(StoredName::new).limit(addresses.size()).toList();
    pipeline
        .addQuery(
            READ_NAMES,
            row -> {
              if (!results.get(row.getInt("index") - 1).tryAddRow(row)) {
                throw new ReadLimitException(MAX_READ_BYTES);
              }
            },
            MAX_READ_BYTES,
            toLongs(addresses, NameAddress::generation),
            toByteArrays(addresses, address -> address.name().bytes().array()))
        .execute(connection);
    for (int i = 0; i < addresses.size(); i++) {
      rows.storedNames.put(addresses.get(i), results.get(i));
    }
  }

  private void storeUnpackedNames() {
    for (UnpackedNames unpacked : rows.unpackedNames) {
      for (NameRecords records : unpacked.getNames()) {
        StoredName stored = new StoredName();
        records.rrsets().forEach(rrset -> stored.rrsets().put(rrset.type(), rrset));
        rows.storedNames.put(new NameAddress(unpacked.getGeneration(), records.name()), stored);
      }
    }
  }
}
