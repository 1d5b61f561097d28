# A former owner's changes were served while its successor's import was swept

A lead of [leads-6](bug-leads-6-postponed-takeover.md), shown by the simulation's new invariant `NoChangeOfFormerOwner`. The domain key keeps the
previous zone until the new one is complete, and that `moved` zone still accepts writes. So an account could change the answers after it had lost the domain.

**Fix.** The retention of a deleted predecessor now also covers a changed one: batches leave out that zone's writes. The batch that ends
the retention writes its apex and metadata and opens a sweep for the rest. If the zone becomes the owner again, it is built in full. A zone
that would first be served in the batch that has such a change is not served at all.

**Rejected.** Refusing writes to a `moved` zone breaks a documented promise. Deferring its names to a split build covers neither imports nor settings.

**Tests.** `ActivationTest.servesNoLaterChangeOfTheFormerOwner` and the simulation failed with the retention disabled.

**Costs.** The same account cannot correct the old zone during its own migration either, unless it activates that zone again. An edit from before
the loss waits too if one build merges it with a later one. A sweep of the retained zone pauses.

## Two finds of an independent test (model-run) in the same code

- **tc-4.** An activation waited for the sweep of a product's unknown setting. Changes of settings now count like a requested rebuild
  (`doesNotWaitForTheSweepOfAnUnknownSetting`).
- **tc-5.** The replaced zone was `in_sync` while it was served. It is `delayed` (`reportsAMovedZoneAsDelayedWhileItIsServed`).

Both tests failed without their fixes.
