# An empty controller without a leader stopped all writes

- **Found by** an independent test (model-run), in a random fault run and then staged. One broker returned with an empty disk. Before it had fetched the metadata log, the follower of the other two restarted.
  Nothing was saved until an operator restarted the empty broker.
- **Cause.** The restarted controller [waits for both peers](bug-K2-old-controller-disk.md), so the leader resigns. The empty one should then exit after 60 s and wait beside it. Its watch took every state
  but `observer` for progress, and Kafka calls a controller without a leader `unattached`, whether it is a voter or not.
- **Fix.** `JoinProgress` remembers whether the controller has been a voter, from its disk at the start and then from its states.
- **Test.** `JoinProgressTest`, whose three cases of a stalled `unattached` controller failed with the former rule.
- **Rerun.** The staged fault, which had saved nothing for 200 s, recovered alone after 79 s.
- **Cost.** None beyond the 60 s that this double fault always took.
