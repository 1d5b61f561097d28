# Simulating the build protocol

**Problem.** The design's randomized model left out pipelining, restart barriers and the auditor, and
it was a model of the protocol, not the code. Backlogs were added later and had no model at all.

**Options.** A thread-based simulation with a controlled scheduler would also cover the `builder`
module, but needs a seam in every blocking call. We chose one thread: `core` has no I/O, so each
point where a worker could be descheduled is a queued continuation, and a port call may run other
actors' steps before it returns. That costs about 100 lines that mirror the worker loop.

Three choices made it sharper:

- Each schedule enables a random subset of the faults. With all of them on, retention gaps would turn many
  builds into full ones and hide the rest.
- The outbox republishes only events that were dropped. A faithful outbox would repair lost work and
  hide wrong offset commits. This is what exposed the first bug below.
- The fakes use every freedom of the ports: short pages, empty change prefixes, unknown row counts.

**What it found.** The first 3,000 schedules had 30 failures.

| failures | cause | fix |
| --- | --- | --- |
| 1 | A failed domain's retry read a lagging standby, found nothing to do and cleared the flag. The event's offset was already committed, so only the outbox would have delivered it | Only the primary clears a flag; repairs read the primary too |
| 3 | A sweep skipped names edited after its scan, assuming that they were written. Their edit could be waiting in a backlog, and the import was reported `in_sync` too early | The build re-reads the skipped names |
| 4 | A backlog outlived an accepted fork and indexed into a different change: every later build threw | A rebuild of all zones ends the backlog |
| 19 | A corrupt domain key made the build throw while it withheld a new owner | Compare the bytes without decoding |
| 2 | A restore from backup under an open sweep stalled it, unflagged, because no event follows a restore | None in `core`; see below |
| 1 | A row changed by hand before a rebuild request was written new by a backlog, then old by a range scanned earlier | None: such a row has no version. The invariant now exempts it |

200,000 more schedules found that a repair above the read limit was retried forever (90 failures,
with a limit of 120 bytes). Such a repair is now a full build. Our first guess was that the limit was
too small for the apexes alone; the trace showed otherwise, and the limit stayed.

For the stalled sweep, the simulation now ends with the build that the auditor requests for a domain
whose version differs, which flags the fork.

**Result.** 1,000,000 schedules pass: 20.8M accepted and 2.0M rejected batches, 1.6M pipelined ones,
466,429 batches with a fork flag, in 179 s on a shared 32-core machine. Two planted guards, "newer
version" and "next counter", are each caught within 0.2 s.

**A second million.** Of seeds 1,000,000 to 1,999,999, seed 1489215 failed `Progress` on a7022eb. The model was wrong: its scanner
queued 2,636 ranges, where a builder node allows 32 for each sweep, and the queue was still draining at the limit of 50,000
steps. With a higher limit the seed passed. The limit stayed, and the model now queues at most 128 (88d659a; checked by a second model).
The same million then passed, in 27 minutes on two busy cores, and seeds 0 to 999,999 passed on d9ad9b1.
`FrameFuzzTest` passed 1,000,000 iterations with seed 71 on a7022eb.

**Narrowed rules that change no byte.** Creation, deletion, status and unknown settings leave the right
bytes even with a narrower rule, so `ExactBytes` could not fail for them. The random-history test now also
compares each build's reported scope and reason with a table that is written without the planner, which
catches three of them. A narrowed deletion is still reported as a purge; it fails because the planned scope
does not cover the keys that the oracle removes.
