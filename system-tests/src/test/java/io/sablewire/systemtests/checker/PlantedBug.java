package io.sablewire.systemtests.checker;

import io.sablewire.checker.history.Promise;

/** A misbehavior that {@link CorruptingProxy} adds to a correct cluster. */
enum PlantedBug {
  ACKNOWLEDGE_WITHOUT_SAVING(Promise.DURABLE),
  SAVE_BUT_REFUSE(Promise.DURABLE),
  KEEP_ORPHAN_KEY(Promise.FINAL_BYTES),
  REPORT_NEW_VERSION_WITH_OLD_KEYS(Promise.EXACT),
  APPLY_PART_OF_AN_EDIT(Promise.ATOMIC),
  REPLAY_OLD_KEYS(Promise.MONOTONIC),
  REPLAY_OLD_DNS_ANSWERS(Promise.MONOTONIC),
  IGNORE_MIN_SEQUENCE(Promise.MIN_SEQUENCE),
  REPORT_OTHER_ZONE_ID(Promise.ZONE_ID),
  LAG_BEHIND_STATUS(Promise.IN_SYNC),
  REPORT_SWEEP_AS_IN_SYNC(Promise.IN_SYNC),
  REFUSE_HOSTED_DOMAINS(Promise.NO_EARLY_DENIAL),
  SAVE_REPLAYED_UPDATES(Promise.NO_REPLAY),
  IGNORE_IDEMPOTENCY_KEYS(Promise.IDEMPOTENT),
  IGNORE_DEADLINES(Promise.DEADLINE),
  REPAIR_DRIFT(Promise.NO_DRIFT),
  BLOCK_NEIGHBORS(Promise.ISOLATION),
  REJECT_VALID_EDITS(Promise.RECOVERY);

  final Promise brokenPromise;

  PlantedBug(Promise brokenPromise) {
    this.brokenPromise = brokenPromise;
  }
}
