# Builds without the replication barrier

## Problem

Each snapshot on a primary waited for an empty replicated commit ([why](bug-storage-1-unreplicated-commit.md)). That is one or two round trips to a standby, and at 920 changes/s it made about 450 more
commits a second, each flushed on three servers. Across three sites a build took 53 ms, of which about 1 ms was work.

## Rule

The barrier proves that a snapshot's commits survive a failover, and that the server had no successor. A build needs neither proof if each of its domains

- is at the store's version, or at one whose commit is known to be replicated, with its token;
- is not below the version of any queued event, which the build would otherwise finish; and
- has been built before. An earlier store may have served more than a replaced primary shows.

A replaced primary is then no worse than a lagging standby, which builds already read. Repairs, image steps and fork checks read the store first and always wait.

| Proof of a replicated commit | Verdict |
| --- | --- |
| Any event, as first proposed | **Unsafe.** A product knows its change's token, and can publish it before its commit is replicated, or after cancelling the wait |
| A `NOTIFY` hint | Unsafe for the same reason: any database user can send one |
| An event with a MAC | Safe, and it would cover builders without hints. Not built: it needs a key and a format, and hints cover the same commits |
| **A hint on the API node's own connection** | The API node sends it only after its commit has returned |

The builder remembers the last 16,384 hinted versions, apart from its queue. So a snapshot that is ahead of the queued work is still proven if the newer hint has arrived.

## Tests

The simulation has a new fault: a deposed primary that lags, or shows a product's commit that is then lost, with its event. Its barrier fails. 6,000 schedules opened 9,071 such snapshots, of which 674 did not end at the barrier, and broke no invariant.
The planted bug `TRUSTS_EVERY_EVENT` breaks `OnlyReplicatedCommits`. `GroupBuildTest` counts the barriers of each case.

## Result

At 920 changes/s the cluster's context switches fell from 81,900 to 62,400 a second, and the database's from 31,000 to 18,200, in single runs of which the second had a busier machine. [commit-hints.md](commit-hints.md) has the other steps.

Across three sites, over 1% of the groups still wait, probably because a commit becomes visible just before its hint arrives: a build's p50 is 1.3 ms and its p99 30 ms. Waiting for that hint instead was not built.

## What a hinted build still does

| Round trip | Count | Why it stays |
| --- | --- | --- |
| Store: states and old values | 1.0 to 1.1 for each group, beside the database's | A cache would have to hold every name of the group |
| Database: fence, domains, changes, names, traits | 1 | The builder trusts no message for the scope or the values |
| Database: a name that may be packed | 1, for a deleted name or the apex of an imported giant | |
| Database: `ROLLBACK` | 1, after the append | Without a transaction, any further read would restart the build. Estimated at 0.05 cores |
| Append and verdict | 1 | |
