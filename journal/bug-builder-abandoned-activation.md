# An activation that the database had lost was served

A review (model-run) found that `OwnerInvariants` was weaker than the check that it replaced. While an activation waited, a newly
served zone was not checked for completeness, and after a restore or pruning any live zone passed.

**Stricter check.** A newly served zone must have owned the domain at or after the previous batch's version, and be complete
through that activation. The first attempt said "after", and wrongly refused an activation that completes in the batch that reads
the next one.

**The bug that it hid.** 5 of 60,000 schedules then failed. Zone B's activation waited, the database lost it, and the operator
accepted that history. B was now small and complete, while the real owner needed a sweep. `OwnerSelector` resumed the stored
activation and served B, which never owned the domain in the accepted history.

**Fix.** Without a complete chain of changes from the stored state, only the current owner's activation is served.

**Test.** `ActivationTest.discardsAPendingActivationOfAnAbandonedHistory` failed without the fix.

**A suspicion that was wrong.** Another review expected `lacksBuiltZone` to flag a fork again when a lost zone outlives the batch
of the acceptance. A purge is always one batch, and a retained zone is exempt.
`ActivationTest.needsOneAcceptanceForALostZoneThatIsRetained` passed without any change.
