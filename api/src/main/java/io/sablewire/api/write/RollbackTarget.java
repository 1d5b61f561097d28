package io.sablewire.api.write;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sablewire.api.write.WriteException.Reason;
import io.sablewire.core.model.Change.Kind;
import io.sablewire.core.model.ZoneSettings;
import io.sablewire.zonedb.recordid.RetainedRecordIds;
import io.sablewire.zonedb.write.LockRequest;
import io.sablewire.zonedb.write.LockRequest.ZoneVersion;
import io.sablewire.zonedb.write.WorkingSet;
import io.sablewire.zonedb.write.ZoneRow;

/**
 * The rollback point that a rollback or the restoration of a deleted zone uses.
 *
 * @param skipsRecordIds whether ids, comments and tags are not restored
 */
record RollbackTarget(long zoneId, long version, boolean skipsRecordIds) {
  void addLocks(LockRequest locks) {
    ZoneVersion point = new ZoneVersion(zoneId, version);
    locks.rollbackPoints().add(point);
    if (!skipsRecordIds) {
      locks.countedPoints().add(point);
    }
  }

  WorkingSet.RollbackPoint getPoint(WorkingSet rows) {
    WorkingSet.RollbackPoint point = rows.findRollbackPoint(zoneId, version);
    if (point == null) {
      throw new WriteException(
          Reason.NOT_FOUND,
          "Zone id=%d has no rollback point at version=%d; it has expired or been used, or that change was no import or deletion"
              .formatted(zoneId, version));
    }
    return point;
  }

  void checkRecordIdCount(WorkingSet rows) {
    if (!skipsRecordIds
        && rows.getRecordIdCount(zoneId, version) > RetainedRecordIds.MAX_ROLLBACK_ROW_COUNT) {
      throw new WriteException(
          Reason.CONFLICT,
          "The rollback to version=%d would rewrite more than %d Cloudflare record ids; nothing was changed. To restore the records but not their ids, comments and tags, repeat it with \"skip_record_ids\": true (--skip-record-ids)"
              .formatted(version, RetainedRecordIds.MAX_ROLLBACK_ROW_COUNT));
    }
  }

  /**
   * Returns the change that gives the zone {@code row} the records and settings of {@code point}.
   */
  static WriteResult createResult(WorkingSet rows, ZoneRow row, WorkingSet.RollbackPoint point) {
    return createResult(rows, row, point, parseUndoPatch(point));
  }

  static WriteResult createResult(
      WorkingSet rows, ZoneRow row, WorkingSet.RollbackPoint point, ObjectNode patch) {
    return new ResultFactory(rows)
        .updateZone(
            row.withGeneration(point.generation(), point.rrsetCount()),
            Kind.IMPORT,
            row.zone().status(),
            SecondaryPolicy.resolveUndoPatch(row.zone().settings(), patch));
  }

  static ObjectNode parseUndoPatch(WorkingSet.RollbackPoint point) {
    return ZoneSettings.parse(point.undoSettings()).toStoredJson();
  }
}
