# A force file was deleted just after the primary's death

CI failed once in `DatabaseControlTest.forcesAVoterAndKeepsTheDataThatItReplaces`. The agent saw the file 37 ms after its stream had broken, while its probe still had the primary's last answer,
and deleted it because "the shard has a primary". It now waits until such a verdict must rest on an answer from after the file's creation, which takes 1.2 s. `ForceFileTest` covers that
condition; the race itself has no deterministic test.

`DurabilityCheckTest.confirmsNoWriteAfterFsyncIsSwitchedOff` failed in the same run, and was wrong: it closed its transaction after it had let the probe retire the pools. It now closes it before, with the
same assertion. Its sibling closes a retired connection on purpose, and `ServerPools` now ignores an `SQLException` of that `close` too.
