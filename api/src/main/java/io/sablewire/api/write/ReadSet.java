package io.sablewire.api.write;

import io.sablewire.api.write.WriteQueue.Slice;
import io.sablewire.api.write.WriteRequest.DomainWrite;
import io.sablewire.api.write.WriteRequest.ZoneWrite;
import io.sablewire.core.model.DnsName;
import io.sablewire.zonedb.write.LockRequest;
import io.sablewire.zonedb.write.NameAddress;
import io.sablewire.zonedb.write.RequestId;
import io.sablewire.zonedb.write.WorkingSet;
import io.sablewire.zonedb.write.WriteTransaction;
import io.sablewire.zonedb.write.ZoneRow;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** Collects what the writes of a batch lock and read. */
final class ReadSet {
  private ReadSet() {}

  static LockRequest createLockRequest(List<PendingWrite> writes) {
    LockRequest locks = new LockRequest();
    for (PendingWrite write : writes) {
      switch (write.request) {
        case DomainWrite request -> locks.domains().add(request.domain());
        case ZoneWrite request -> {
          long zoneId = request.target().zoneId();
          locks.zoneIds().add(zoneId);
          for (DnsName name : write.operation.listNames()) {
            locks.names().add(new LockRequest.ZoneName(zoneId, name));
          }
        }
      }
      write.operation.addLocks(locks);
      RequestId requestId = write.request.guard().requestId();
      if (requestId != null) {
        locks.requestIds().add(requestId.id());
      }
      if (write.uncertainResult != null) {
        locks.uncertainChanges().add(write.uncertainResult.change());
      }
    }
    return locks;
  }

  /** Returns whether another transaction holds the domain of {@code slice}. */
  static boolean isSkipped(Slice slice, WorkingSet rows) {
    if (slice.writes().isEmpty()) {
      return false;
    }
    return switch (slice.writes().getFirst().request) {
      case DomainWrite request -> !rows.isLocked(request.domain());
      case ZoneWrite request -> {
        ZoneRow row = rows.findZone(request.target().zoneId());
        yield row != null && !rows.isLocked(row.zone().domain());
      }
    };
  }

  /** Returns the names of the writes that may access their zone. */
  static List<NameAddress> listAddresses(List<PendingWrite> writes, WorkingSet rows) {
    List<NameAddress> addresses = new ArrayList<>();
    for (PendingWrite write : writes) {
      if (write.request instanceof ZoneWrite request) {
        ZoneRow row = rows.findZone(request.target().zoneId());
        if (row != null && request.target().canAccess(row)) {
          addresses.addAll(write.operation.listAddresses(rows, row.zone()));
        }
      }
    }
    return addresses;
  }

  /** Reads the history for the only write of a transaction. */
  static void readHistory(PendingWrite write, WorkingSet rows, WriteTransaction transaction)
      throws SQLException {
    ZoneRow row =
        write.request instanceof ZoneWrite request
            ? rows.findZone(request.target().zoneId())
            : null;
    if (row != null) {
      write.operation.readHistory(rows, row.zone(), transaction);
    }
  }
}
