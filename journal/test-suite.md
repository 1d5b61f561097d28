# The time and stability of the test suite

## Problem

`bin/test` took 22 minutes on 32 cores. The modules before the system tests took 13 of them, one class at a time.
Every run here shared its machine with other work, so the times are upper bounds.

## Options

| Option | Verdict |
| --- | --- |
| **A Maven thread for four cores, and a unit test JVM for eight cores** | Chosen. Those modules took 5.7 minutes. The two settings were measured only together. Two cores still run one class at a time |
| Unit tests beside the system tests | Not built: their short timeouts would run on a saturated machine |
| Concurrent methods in `PartitionMoverTest`, the slowest unit class (86 s) | Not built: they share a PostgreSQL server |

The suite now takes about 10 minutes at a load average of 55 to 110, and took 21 at 170. The slowest system test is
`DatabaseElectionTest`, with 250 to 300 s.

## Failures on a saturated machine

Three of nine full runs had one failure each. No assertion or timeout was changed.

| Test | Cause | Fix |
| --- | --- | --- |
| `RemoteLogWriterTest` | A copy sent just before the timeout arrived after the roots had stopped refusing | The roots always refuse that entry |
| `AppendFailoverTest` | A root was silent for 300 ms, the appends moved, and both cuts missed the appending root | The cuts repeat until one hits it |
| `AppendFailoverTest` | `verify` shared one session's CPU time with all tests, and could not connect within 5 s | Commands get their own session, as nodes do |

[two-cores.md](two-cores.md) has the runs on two cores.
