package io.sablewire.systemtests.checker;

import io.sablewire.checker.history.Promise;

/** A misbehavior that {@link CorruptingProxy} adds to a correct cluster. */
enum PlantedBug {
  ACKNOWLEDGE_WITHOUT_SAVING(Promise.DURABLE),
  SAVE_BUT_REFUSE(Promise.DURABLE),
  KEEP_ORPHAN_KEY(Promise.FINAL_BYTES),
  REPORT_NEW_VERSION_WITH_OLD_KEYS(Promise.EXACT),
  APPLY_PART_OF_AN_EDIT(Promise.ATOMIC),
  APPLY_HALF_OF_AN_IMPORT(Promise.ATOMIC, true, 1),
  ANSWER_NAMES_FROM_AN_EARLIER_IMPORT(Promise.ATOMIC, true, 20),
  LOSE_KEPT_EDITS(Promise.KEPT_EDITS, false, 3),
  REPORT_LATE_JOB_START(Promise.KEPT_EDITS, true, 3),
  ACCEPT_SECOND_IMPORT(Promise.IMPORT_JOB, true, 5),
  REPLAY_OLD_KEYS(Promise.MONOTONIC),
  REPLAY_OLD_DNS_ANSWERS(Promise.MONOTONIC),
  IGNORE_MIN_SEQUENCE(Promise.MIN_SEQUENCE),
  REPORT_OTHER_ZONE_ID(Promise.ZONE_ID),
  LAG_BEHIND_STATUS(Promise.IN_SYNC),
  REPORT_HELD_ZONE_AS_IN_SYNC(Promise.IN_SYNC, true, 20),
  REFUSE_HOSTED_DOMAINS(Promise.NO_EARLY_DENIAL),
  SAVE_REPLAYED_UPDATES(Promise.NO_REPLAY),
  IGNORE_IDEMPOTENCY_KEYS(Promise.IDEMPOTENT),
  IGNORE_DEADLINES(Promise.DEADLINE),
  REPAIR_DRIFT(Promise.NO_DRIFT),
  BLOCK_NEIGHBORS(Promise.ISOLATION),
  REJECT_VALID_EDITS(Promise.RECOVERY);

  final Promise brokenPromise;
  final boolean needsImages;

  /** The run lasts until the bug has occurred this often; 0 if it occurs continually. */
  final int minOccurrenceCount;

  PlantedBug(Promise brokenPromise) {
    this(brokenPromise, false, 0);
  }

  PlantedBug(Promise brokenPromise, boolean needsImages, int minOccurrenceCount) {
    this.brokenPromise = brokenPromise;
    this.needsImages = needsImages;
    this.minOccurrenceCount = minOccurrenceCount;
  }
}
