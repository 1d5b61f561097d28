# A lost tail that no edge node held went unnoticed

- **Found by** a review. With an old disk in the only broker and an emptied root, the root answered an address that was 50 versions old.
- **Cause.** Only edge nodes' own positions revealed a loss, and a start-up barrier proves nothing in a log that has lost records.
- **Fix.** Every store client keeps the highest position that a root reported, with that frame's checksum. It sends it when it connects, and to a serving root that stays behind.
  A root compares it with its log (`ReportedHeads`), does not start to serve before that, and restarts the log on a mismatch. A log whose id is below a client's is restarted too.
  A replica that was never flushed now replays its cached frames, so it remains a witness.
- **Test.** `LostRootsTest.servesNothingOlderAfterALossOfRecordsThatNoEdgeNodeHolds`, seen failing with the old address. The lower log id has no test.
- **Limit.** A witness must reach the root before it serves. Clients reconnect every 100 ms and relays every second, and a root does not serve within 1.5 s of opening its port, which can delay its start by that much. If all witnesses are cut off, the root cannot tell this from a healthy start.
- **Open.** If every API node and builder has restarted too, only the database shows the loss. `LostRootsTest.servesNothingOlderAfterALossOfRecordsThatNoRunningNodeHasSeen` is the expected failure.
  A backfill at each start of a builder would repair it sooner, but not before the root answers. A fix needs a position in the database that a root waits for, and then no edge node could start without the database. Neither was built.
- **Relays** were no witnesses at first, as an independent test (model-run) of this fix showed: they can subscribe only to a root that serves. Their probes now carry the checksum too. `ReportedHeadsTest` was seen failing.
