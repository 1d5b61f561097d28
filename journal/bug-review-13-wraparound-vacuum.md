# An anti-wraparound vacuum failed moves and restores, and stalled migrations

A lead of a review (model-run). PostgreSQL cancels only ordinary autovacuums that block a lock.

A move, a restore and a migration now cancel the autovacuums of the tables that they are about to lock, unless a table is halfway to wraparound. The vacuum starts again later and loses its progress.
A database user who may not signal an autovacuum still waits: a move or a restore for 5 minutes.

The three cases of `BlockedCommandsTest.cancelsAVacuumThatPreventsWraparound` timed out before the fix.
