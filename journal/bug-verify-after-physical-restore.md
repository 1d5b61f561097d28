# `verify` exits 1 after a shard goes back to a physical backup

Two reproducers put a shard back to an older `pg_basebackup` copy. Both kept their promise, but their last `verify` exited 1, also without their triggers.
The product is right: the edge keeps what the database has lost, and the scripts ran `verify` before the operator had accepted the loss.

| Case | What the copy lacks | `verify` | Then | `verify` afterward |
| --- | --- | --- | --- | --- |
| A move's target goes back | The rows of 10 moved zones | 40,040 keys differ, with or without the trigger | `accept-history --all --yes` | Exit code 0 |
| A shard goes back to before an import | 60,000 records | 60,001 keys differ | `accept-history` for the domain | Exit code 0 |

Each sequence ran once. The second script's trigger, an open sweep, has not existed since zone images, so it ran as its control, without `--sweep-rate`.
