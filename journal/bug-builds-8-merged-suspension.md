# A suspension was `in_sync` while its zone was still served

Found by an independent test (model-run). Also history-2. One build merged the suspension of zone A with the activation of zone B,
whose import was being swept. A stayed served.

**Cause.** While an owner was withheld, the build kept the stored domain key, whatever had happened in between. Flags that earlier
builds had set decided whether to withhold. builds-7, leads-3, leads-6, backup-6 and core-4 came from the same lines.

**Fix.** `OwnerSelector` replays the changes of ownership since the stored state. The key shows the newest one that can be served:
a suspension or the loss of the owner always, and an activation once its own zone has no unfinished import or split edit at or
before its version. A sweep's pass stores the version of its oldest import in place of a flag. `PendingActivation` stores the
version of the activation, the first unserved change of ownership, and a deleted zone that is still served.

**Rejected.** The current zone rows are not enough: "suspend A, activate B" and "reactivate A, activate B" both leave A `moved`
with one status change, and need opposite answers. So `changes.zone_status` (V14) records the new status. For a row of an older
API node, a status change of the former owner counts as the loss of its status.

**A mistake on the way.** After an accepted fork, the zone that is still served has no tombstone. The rule that a purge needs
evidence then flagged the domain again after each acceptance. The simulation found this (`Progress`), and the retained zone is now
exempt.

**Tests.** `ActivationTest`, and `OwnerInvariants` in the simulation, which has a second set of histories that are mostly
handovers. With the replay, the retention and the per-zone split disabled, 6 of the 8 cases failed, and `PromptSuspension` failed
in 49 ordinary and 190 handover schedules of 3,000 each. With the fix, 100,000 of each pass. Both reproducers hold (one run).

**Costs.** The state has new fields, so edge nodes must be upgraded before builders, as the procedure already says. A build with
open work iterates over its changes twice. While the new owner waits for its own import, edits of the previous zone are still
served.
