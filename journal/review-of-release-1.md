# Review of the last changes before release 1.0.0

A review (model-run), which wrote none of the code, read the product and test changes from `05ebd8f3` to `7d157eec`, and `RunningUploads`. Most verdicts below come from reading; the runs are named.

## Finds

Each test failed without its fix.

| Find | Fix | Test |
| --- | --- | --- |
| The dry run of an import got 503 if its upload and comparison took over 15 s. It ends with a write that checks the settings, whose timeout had begun with the request. `9b5ac332` has the same code | The timeout starts again, as for a commit | `LongImportTest` |
| For the same reason, `notify_targets` could not be set or explained on a zone whose scan for an ALIAS takes over 15 s: about 17M records, by the [measured rate](review-of-alias.md) | The same | `NotifyAliasTest` |
| Roots know each other by announcements, which had no key ids. An API node that started while a root was down would refuse to create any DNSSEC key, and blame the key file | The announcement has the ids | `RootAnnouncerTest` |
| `ParentUpstreamTest` failed if its first search was delayed, here by a planted sleep of 300 ms: the backup feed then delivers the first frames | It asserts from the second delivery on. It passes with the sleep, and still fails without the product's fix | |
| Since `81172f1a`, `OriginOutageTest` only waited for the last edit, so it no longer checked `in_sync` after the outage | It waits until the status counts all five nodes, and then requires the first answer. It passed in three runs | |

After the fixes, on a `--small` cluster with two roots, a dry run with an upload of 18 s got 200, and a restarted API node enabled DNSSEC while one root was down.

**Not changed.** `notify_targets` gets 429 if the domain has over 10,000 changes during the scan, because the transaction reads no more history. A zone of 60M records reaches that at about 170 changes/s.
The manual states it. Reading the history in pages before the transaction would end it, but needs rules for restores and forks.

## Product changes without a find

| Change | Checked |
| --- | --- |
| Relays check rejections | An intact relay never accepts what an intact root rejected: in a replay after a split commit, with a lookahead, within one frame, and for a batch of a previous log. Children get the root's verdict |
| Changed names are read ahead | An entry counts only in a history that descends from it. A lagging standby, a fork, a restore, an unlisted import or too many names lead to the former read |
| Merged catch-up builds, one probe of traits | No difference is dropped, and the last call follows the last page. The probe is the read-ahead's statement |
| DNSSEC, drain proofs | Every generated key passes the check. Without a resolver, no wait for a parent ends by itself. The proof's address is the one that the node reports |
| Secondary zones | A move copies timers while it still needs its source, and can repeat that. A backup without the table loads. An excess download does not fall back to AXFR |
| ALIAS beside `notify_targets` | Imports, their jobs, rollbacks and reverts reach a check. No dry run contains a rollback |
| Removed flags and fallbacks | Each removed flag of `9b5ac332` has an upgrade step, and so has the one documented metric that is gone. No path or command is gone. Its builders and roots send the fields that are now required. No stored format changed, and `ReleaseTest` passed. `--unset` recovered a cluster that had `builder:workers` |
| Reattaching after a failed write, retries of an image's upload | A search always follows the reset. The retries end with the distribution timeout, though each compiles the image again |
| The splits of `ClusterMonitor` and `ReplicaSnapshot` | Code only moved |
| `RunningUploads` | Every wait ends after 15 s, also that of two uploads that are abandoned at once |

## Tests

| Tests | Verdict |
| --- | --- |
| `OrderChecks`, `DomainModel`, `ZoneTimeline`, `FaultInjector`, `PlantedBugTest`, `ProviderExportTest`, `ZoneFileTransferTest`, against `9b5ac332` | As the [earlier review](review-of-changed-tests.md) found. `NeighborProbe` now exempts the nodes of a lost site, only in the new faults |
| `BuilderTest`, against `9b5ac332` | The scope, `rows_read` and `progress`, which that review missed, are checked again. An edit or setting of a held zone is now expected to be `delayed`, which the changelog lists |
| `OriginOutageTest` | Its other changes wait for preconditions or add cases |
| The callers of `DnsQueries` | As strict about answers: no answered query is repeated. They no longer fail for one lost query. dig's exit code is now checked |
| `DnssecTest` | It may miss the state `zsk_retiring`, so its partition move may follow that rollover instead of dividing it. Both keys must still be replaced, and every round must validate |
| `GuardShortcutTest` | A relay may read once for each rejection, by design |
| `ForwardingTest`, `DegradedBrokerTest`, `ImportJobTest`, `DnsUpdateClientsTest`, `StagingFaultTest`, `DrainSiteTest`, the checker's explicit settings | The same assertions |
| `ZoneDatabaseTest` | An expected failure was deleted with the upgrade under load from `f822414`, not fixed |
| The added tests | No other race was found. `TreeSimulationTest` has no seed; it passed 45 of 45 runs, one with a pause of 40 s, at 116 of its 150 bytes for each node |

## Not checked

- No zone of 17M records was scanned: the tests backdate the request. The command-line client's attempts end after 60 s, about the scan time of 60M records.
- No upgrade under load, checker run or whole suite was run, and the relay, builder and secondary-zone changes got no new fault run.
- The rewritten manual, the benchmarks' scripts, `9135cce4` and `a3bbe43e` were not read. Of the model in `TreeSimulation`, only what could make its test fail was.
