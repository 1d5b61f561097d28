# A move that froze within a COPY could not be taken over

Found by an independent test (model-run). Cause, fix and test are in [backup-2](bug-backup-2-stalled-command-holds-locks.md).
