# A WAL receiver waited forever on the named pipe

Found as a leftover process of an independent test (model-run), an hour after its postmaster had ended.

**Cause.** The receiver opens [`pg_service.fifo`](bug-K8-stream-spreads-damage.md), which blocks until a writer comes. Only SIGQUIT and SIGKILL end that. I paused the agent, so that a receiver waited, and then:

| Fault | Before the fix |
| --- | --- |
| The agent or the postmaster is killed | The receiver ends |
| Both are killed | It stays until the node's next start, which succeeds, also with an emptied `data`. `local stop` leaves it |
| The pipe is deleted, and the agent resumes | It stays, and the standby does not stream again (40 s) |

**Fix.** The pipe has a second name, `receiver.fifo`. The agent opens and closes that before it replaces a deleted pipe, and so does the launcher when it stops a node. The receiver then reads an empty file and exits.

**Not chosen.** The launcher could kill the processes whose working directory is `data`, as the agent does. Reading that for another user needs a capability that containers often lack.

**Tests.** `DamagedWalTest.reconnectsAfterTheNamedPipeIsDeletedWhileTheReceiverWaits` and `stopsAWaitingReceiverThatOutlivedItsAgentAndPostmaster`. Both failed without the fix.

**Limit.** If both processes are killed and nothing stops or starts the node, the receiver stays. Under systemd it ends with the unit.
