# The checks after the last fixes

All ran on one machine of 32 cores. The independent scripts were written and run by models, and share no code with the project.

| Check | Code | Result |
| --- | --- | --- |
| The 121 reproducers of the known bugs, seven at a time | `e4b2be2` | All hold; five are restaged, see below |
| 25 scripts that follow the procedures of `docs/recovery.md` and both upgrades under load | `e4b2be2` | All hold |
| The independent history check with TLS, two shards, relays and moves: three profiles, 110 faults | `4581986` | No violation. Its checker found all 23 planted ones |
| `sablewire check`, with nothing else running | `4581986` | [No violation](figures-before-1.0.md#runs-of-the-checker) |
| `bin/sablewire demo` in a fresh clone | `4581986` | Passed |

`4581986` differs from `e4b2be2` only in two rules for delayed zones. The 18 shorter reproducers of the builders held on it too.

## Restaged reproducers

Each keeps its verdict. As written, these five do not hold, because they expect something that a fix removed.

| Case | As written | Restaged |
| --- | --- | --- |
| storage-7 | Waits until a restarting etcd member is removed | Strikes during its trial run |
| edge-4 | Waits for a former log line | Waits for the present one |
| backup-8 | Its restore is now refused | Runs `accept-history --all` |
| backup-9 | Expects writes without a key to be forwarded | Sends keys |
| outages-1 | Waits up to 55 minutes for the connection slots to run out | Waits 240 s |

An earlier pass on `539d37d6`, at load averages of 100 to 320, had four more failures that did not recur: leads-6 took 13 s against its limit of 10, stress-2 and stress-5 had a connection
reset, probably by the API's overload protection, and api-3's script lost a process.

## Not checked

- No script follows the procedures for your own PostgreSQL or Kafka, a forced promotion that loses commits, or a real loss of over 10 million edge-log records.
- The recovery times of single faults at 10,000 changes/s were not measured again.
- Each round of independent tests of delayed zones found further cases with wildcards, cuts and DNAMEs, the last one included. Expect more than the README lists.
