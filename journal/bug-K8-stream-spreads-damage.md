# A stream copied its source's damage over replayed WAL

Found by a review (model-run), and shown by `DamagedWalTest`.

**Symptom.** One byte of the primary's current segment was damaged, both standbys reconnected, and all three nodes crashed. A table that had been
committed after that byte was gone, although only one disk had a fault.

**Cause.** PostgreSQL starts each stream at the beginning of a segment, and overwrites the local file. Replay is past those records, so no checksum is
checked until a crash recovery, which ends at the damage.

**Fix.** `ReplayedPrefix` saves the replayed part of the segment before each connection. It writes that part back once replay has passed it, when the node
is fenced, and before a start. The receiver reconnects by itself, so `ConnectionGate` makes libpq's service file a named pipe: the receiver blocks there until
the copy is on disk. A receiver can change to a new timeline without a new connection. So a start now also repairs a timeline's first segment from its
parent's file until a checkpoint of that timeline exists, and no longer only until one of its records was replayed.

| Not chosen | Why |
| --- | --- |
| A copy at each poll, or a restartpoint after each reconnection | Both leave a window, because the receiver reconnects within milliseconds |
| The primary verifies its segment first | A later read can return other bytes |
| `restore_command` as the hook | It knows no LSN, and forks a shell at every retry and for every segment |
| A proxy for the stream | It would put the agent on the path of every commit |

**Failed attempt.** The first version always restored the standby's own bytes. `promotesAnotherNodeWhenTheMostAdvancedCannotReplay` then lost saved edits: its
standby has diverged, so the source's bytes are the right ones, and its peers stream them from it. The agent now keeps the source's bytes if
`pg_waldump` shows valid records across all differences.

A review (model-run) deleted the pipe, after which the standby never reconnected. The agent now creates another (`reconnectsAfterTheNamedPipeIsDeleted`).

**Tests.** `keepsCommitsWhenAllNodesCrashAfterStreamsRestartFromADamagedSource` lost the table without the fix. The former known bug,
`keepsReplayedWalWhenAStreamRestartsFromADamagedSource`, now waits until the copy is deleted before it compares the byte. `ReplayedPrefixTest` covers repeated
connections and later timelines.

**Cost.** One flushed write of up to a segment before a connection, and so in each failover. A standby whose agent is paused, or whose disk is full, does not reconnect.
