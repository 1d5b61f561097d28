# An older builder lost the skipped edits of a retained zone

- **Found by** an independent test (model-run), during the builders' step of an upgrade from `f822414`. The edits were `in_sync`, and DNS served the old record after a reactivation.
- **Cause.** A new builder skips the changes of a retained zone and advances the version. An old builder that took over dropped `retained_zone_id`, the only record of that.
- **Fix.** While a zone is retained, the state has another key format version. A builder that does not know it, or finds it without a retained zone, rebuilds all zones of the domain.
- **Rejected.** A sweep for the retained zone, which new builders would have to leave alone. Omitting the zone from the built ones, after which an old builder would not purge it.
- **Cost.** One more lap for the domain's sweeps after such a takeover.
- **Test.** `SweepMatcherTest.buildsTheEditsOfARetainedZoneAfterAnOlderBuilderDroppedItsRetention` failed first.
