package io.sablewire.zonedb.history;

import io.sablewire.core.model.Labels;

/**
 * What a write did, in more detail than builders need. Each code is stored, and must not change.
 */
public enum HistoryKind {
  /** Written by a newer program. */
  UNKNOWN(0),
  CREATE_ZONE(1),
  EDIT_RECORDS(2),
  UPDATE_SETTINGS(3),
  UPDATE_STATUS(4),
  IMPORT(5),
  REBUILD(6),
  DELETE_ZONE(7),
  ROLLBACK(8),
  REVERT(9),
  /** The restore of a backup, whose state is that of the last version that is not undone. */
  RESTORE(10),
  ACCEPT_HISTORY(11);

  final int code;

  HistoryKind(int code) {
    this.code = code;
  }

  public static HistoryKind parse(String label) {
    return Labels.findConstant(HistoryKind.class, label).orElse(UNKNOWN);
  }

  @Override
  public String toString() {
    return Labels.getLabel(this);
  }
}
