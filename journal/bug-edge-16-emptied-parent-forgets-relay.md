# A cut-off relay was forgotten with its parent's disk

- **Found by** an independent test (model-run). A relay was cut off, and its parent root then restarted empty. Changes were `in_sync` with `edges_unreachable` 0, while the relay answered with old data.
- **Cause.** [An emptied root copies its peers' lists](bug-K12-forgotten-sites.md), but a root listed only the relays that had been below it.
- **Fix.** Each root also stores the relays that are connected below its peers. It copies no unreachable one, which would undo a retirement.
- **Test.** `RetireSiteTest.countsALostRelayAfterItsParentHasLostItsDisk`, seen failing.
- **Cost.** Each root's reports list all relays, so three roots send their clients up to three times as many site entries. Not measured.
