# Each zone has its own SOA serial

## Problem

The serial was the domain's version. A migrated zone dropped from 2026120101 to 3, so its secondaries kept the old data. Another account's pending zone of the same
name moved the live zone's serial, and would have caused a NOTIFY and a transfer for each of its edits.

## Options

These were compared on paper; only the last was built.

| Option | Why not |
| --- | --- |
| Domain version + offset, and a write lowers the offsets of the domain's other zones | Each write must read the other zones, which the frequent statement does not, and rewrite all of them |
| Zone's last version + a constant offset | The simplest, and IXFR could subtract. But the next step includes other accounts' changes, and 2^31 of them would turn the serial back |
| A column `serial` | Old API nodes and restores raise only `version`, and would change a zone under the same serial |
| **Zone's last version + an offset that each write of the zone adjusts** | Chosen. The step is exactly 1, no further row is read or written, and a writer that knows no offset still raises the serial |

IXFR then cannot compute a version from a serial. A column with the first version of the current offset would have let another account force AXFRs by editing its
pending zone. The history stores each change's serial instead.

## Rules

- `soa_serial` applies only when its value changes, and only if it is newer. An hourly import of a file with a constant serial must not move it back, nor forward 2^31 changes later.
  A zone's first value is compared as a number, because RFC 1982 takes 4,000,000,000 as older than 3. A lower value is accepted without effect, because an import cannot know that the zone is ahead.
- A new owner continues after the former one, whose serial stays in `domains.former_serial`. The maximum over all zones of the domain would let a pending zone choose it.
- A restore takes the newest of the backup's, the live shard's and the edge's serial, each advanced by the versions that it skips. A `soa_serial` that only a lost shard and a lost edge log knew is not recovered.
- The edge gets the serial in the domain state, which omits it when it equals the version. While an activation is withheld, the state keeps its previous serial.
- The upgrade sets the offset of each zone that did not change last, so that it keeps the served serial. That joins `zones` and `domains` once; it was not timed on a large shard.

## Mistakes

The first commit left `update_zone_settings` stepping over other zones' versions, which the checker's model found. It also broke three tests of the build simulation, whose oracle
lists the settings without edge keys; they had not been run.
