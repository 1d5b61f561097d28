# A move that froze while it altered a table blocked writes

Found by an independent test (model-run). Cause, fix and test are in [backup-2](bug-backup-2-stalled-command-holds-locks.md).
