# Confirmations, rollback and revocations

## Problem

Three faults were reproduced on `b055e2c`, by what are now `ConfirmationTest` and `RevocationRestoreTest`: a file with only a comment
deleted every record; an activation took another account's names; and a restored database accepted a revoked token.
The options below were reasoned about, not built and measured.

## Mass deletion

| Option | Result |
| --- | --- |
| Compare sizes | Misses another zone's file of the same size, and the stored size is only an estimate |
| Sample the old zone | A uniform sample of a giant zone needs a scan anyway |
| Merge the old names with the sorted import | Chosen. Exact counts, which the dry run needs too, for one more read of the old zone on a standby |

The comparison runs during the load, so a refused import has written a generation, which the cleaner removes. It is not
atomic with the switch; `If-Match` with a dry run's version makes it so.

## Takeover

An owner of the same name is checked under the domain lock. Ancestors are other domains, perhaps on other shards, so they
are read before the write. Two activations that race can both pass; locking ancestors would serialize a whole top-level domain.

## Revocations

A tombstone in the database is lost with the restore. Revoking everything at a restore locks out every customer, and cannot
detect a restore of an external server. A compacted Kafka topic survives both, and costs one idle consumer on each API node.

## Rollback

An import already builds a new generation and retires the old one, so a rollback point is that row with a time. A rollback
marks it `importing` and takes the import's own last step, at a cost that does not depend on the zone's size. The cleaner
ignores a point whatever its state, so a rollback that stops between its two steps loses nothing.

A deleted zone returns under a new id, because a purge is the widest scope of a zone and builders assume that it is final.

## Default nameservers

Defaults that the compiler reads would make edge keys depend on a builder's flags, and changing them would need a build of
every zone. They are stored in each new zone instead.
