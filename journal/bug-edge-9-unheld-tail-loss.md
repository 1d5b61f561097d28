# A lost tail that no edge node held went unnoticed

- **Found by** a review. With an old disk in the only broker and an emptied root, the root answered an address that was 50 versions old.
- **Cause.** Only edge nodes' own positions revealed a loss, and a start-up barrier proves nothing in a log that has lost records.
- **Fix.** Every store client keeps the highest position that a root reported, with that frame's checksum. It sends it when it connects, and to a serving root that stays behind.
  A root compares it with its log (`ReportedHeads`), does not start to serve before that, and restarts the log on a mismatch. A log whose id is below a client's is restarted too.
  A replica that was never flushed now replays its cached frames, so it remains a witness.
- **Test.** `LostRootsTest.servesNothingOlderAfterALossOfRecordsThatNoEdgeNodeHolds`, seen failing with the old address. The lower log id has no test.
- **Limit.** A witness must reach the root before it serves. Clients reconnect every 100 ms and relays every second, and a root does not serve within 1.5 s of opening its port, which can delay its start by that much. If all witnesses are cut off, the root cannot tell this from a healthy start.
- **Relays** were no witnesses at first, as an independent test (model-run) of this fix showed: they can subscribe only to a root that serves. Their probes now carry the checksum too. `ReportedHeadsTest` was seen failing.

## When every node has restarted

Then only the database shows the loss. The auditor repaired it, which takes hours in a large deployment, and a new log began its sequences at 1.

| Option | Verdict |
| --- | --- |
| A backfill at each start of a builder | It lists every domain at each start and failover, and a repaired domain repeats its sequences |
| Every log begins its sequences at its id | It repairs no data, and the API nodes and `restore` recognize a used deployment by an initial sequence |
| **The outbox stores the log's head** | Chosen. The outbox already proves that changes are applied, and kept no record of where |

- **Fix.** Before it commits that changes are applied, the reconciler stores a log id, position and frame checksum that cover its reads. So each saved change is unscanned, in the backlog, or at or below that head.
  The call that returns the new head carries the stored one, and a root answers only if its log has that record or was restarted after it. An unchecked head is therefore never overwritten.
  A reconciler also checks the head when it first has the lease, and a builder before a fill, so that a new log is restarted with higher sequences before it answers.
- **Tests.** `LostRootsTest.recomputesLostRecordsThatOnlyTheDatabaseKnowsOf` and `continuesTheSequencesInANewLogThatOnlyTheDatabaseKnowsToBeNew`. Without the stored head, the first got the old address for
  3 minutes, and the second sequence 1.
- **A regression**, found by an independent test (model-run): the head was written in the middle of a scan, so an API node that froze then kept the lease's row locked, and one SQL change took 13.7 s. It is now written
  with the cursor. `OutboxReconcilerTest.storesTheLogHeadWithoutLockingTheLeaseDuringAScan` was seen failing.
- **Cost.** One store read and two statements for each page of the outbox; not measured. Such a loss now costs a whole refill, and a forked domain gets the database's state.
- **Limit.** If only records of about the last second are lost, the outbox publishes their changes again and the log is not restarted. Those domains' sequences then repeat.
- **Open.** Until an API node runs, a root answers with the older data: `LostRootsTest.servesNothingOlderAfterALossOfRecordsThatNoRunningNodeHasSeen` is the expected failure. Its disk and Kafka are then
  exactly as after an ordinary power failure at the earlier time, so it could only refuse in both cases. No DNS would be answered after a power failure until every shard has a primary. Even that would miss
  the changes that were served after the stored head, unless each batch waited for a second database commit. It was not built.
