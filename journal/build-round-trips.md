# Round trips of a targeted build

## Problem

A build of one edit took 2.8 ms on an idle machine, and almost none of that was computation. The worker waited four times
in a row: for the store, for the domain and its changes, for the names, and for the end of its transaction. A setting
change waited a fifth time, for the traits. On a virtual machine each wait wakes an idle CPU twice.

## Options

| Option | Verdict |
| --- | --- |
| Cache each `DomainState` in the builder | Saves nothing: the diff needs the name's stored value from the same call |
| Put the new values in the hint | The builder would trust a message instead of the database. Not built |
| One implicit transaction, without `BEGIN` and `ROLLBACK` | A build that needs one more row would have to start again. Not built |
| **Read the expected names and traits with the domain** | Same snapshot, so a wrong expectation costs only the old round trip |
| **Read the store beside the database** | Needs a guess of the store's version, and an ordered retry |
| **End the transaction after the append** | Costs the same CPU, off the critical path |

The store used to be read first because only then does a database below the store prove a fork. An overlapping snapshot
that finds itself behind now reports lag, as a standby does, and the retry reads in order. The simulation's store answers
an overlapping read last, which is the worst order.

The first version had a bug. When the guess was too high, the change history stopped after one page, saw a gap, and fell
back to a full build: the right bytes at the wrong cost. The random-history test caught it by the reported scope, but only
the simulation had been run before the commit.

## Result

`bench steady --rate 350` on 12 cores of a busy machine, from the builder's histograms, whose buckets are a factor of 1.41
apart. The three changes were measured together.

| p50, ms | Before, four runs | After, six runs |
| --- | --- | --- |
| Build | 2.0 to 4.0 | 1.0 to 1.4 |
| Of that, waiting for the store | Not recorded; 0.6 on a machine of its own | under 0.13 |

The machine was less busy in the later runs. A machine of its own gave 1.7 ms before the change, so the gain there is at
most about 1 ms.

## Confirmations

Each build's batches were confirmed by their own store read, although one edge-log request acknowledges many builds. The
reads now combine while one is in flight. This is off the critical path and meant to save CPU, but the builders' share
(1.56 cores before and 1.57 after at 920 changes/s, one run each) did not show a gain.

## Both changes on 32 cores

`57c71f5` against `3f274a5`, `bench steady`, three alternating rounds: the mean build fell from 3.0, 2.4 and 2.5 ms to 1.2, 1.3
and 1.4 ms, and the total median from 32.5 (steal 3.6 cores), 22.2 and 22.0 ms to 20.7, 21.2 and 21.3 ms.
