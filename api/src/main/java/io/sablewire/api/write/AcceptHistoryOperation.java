package io.sablewire.api.write;

import io.sablewire.api.write.WriteRequest.AcceptHistory;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.Change.Kind;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.model.Partitions;
import io.sablewire.zonedb.history.HistoryKind;
import io.sablewire.zonedb.write.WorkingSet;
import io.sablewire.zonedb.write.ZoneRow;
import java.util.Comparator;
import java.util.List;

/** Raises a forked domain's version above that of the edge store. */
final class AcceptHistoryOperation extends WriteOperation<AcceptHistory> {
  AcceptHistoryOperation(AcceptHistory request) {
    super(request);
  }

  @Override
  WriteResult computeResult(WorkingSet rows) {
    DomainVersion current = rows.getVersion(request.domain());
    long number =
        Math.addExact(
            Math.max(
                current.number() + rows.getSkipCount(request.domain()),
                request.edgeVersion().number()),
            1);
    ZoneRow row =
        rows.getLiveZones(request.domain()).stream()
            .max(Comparator.comparing(candidate -> candidate.zone().status().isOwner()))
            .map(candidate -> SerialPolicy.acceptFork(candidate, request, number))
            .orElse(null);
    Change change =
        new Change(
            request.domain(),
            ResultFactory.createVersion(number),
            current.historyToken(),
            // A move reads a change's partition from its zone id.
            row == null ? Partitions.getPartition(request.domain()) : row.zone().id(),
            Kind.REBUILD,
            List.of(),
            List.of(),
            List.of());
    return new WriteResult(change, row, List.of());
  }

  @Override
  void applyEffects(WorkingSet rows, WriteResult result) {
    rows.getImportJobs()
        .failDomainJobs(
            request.domain(),
            409,
            "An operator accepted a forked history of the domain during the import; repeat it");
    rows.putAcceptedToken(request.domain(), request.edgeVersion().historyToken());
    // Any of the zones may have had a discarded change, whose version must fail If-Match.
    for (ZoneRow row : rows.getLiveZones(request.domain())) {
      rows.putZone(row.skipToVersion(result.getVersion()));
    }
  }

  @Override
  HistoryKind getHistoryKind(Change change) {
    return HistoryKind.ACCEPT_HISTORY;
  }
}
