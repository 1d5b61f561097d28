# The force file was deleted on a voter

Found by an independent test (model-run).

The agent deleted `force-promotion` whenever the record trusted its run, also without a primary. The file then worked only on the node that lacked 16
of 42 saved edits. See [leads-2](bug-leads-2-force-file-replaces-primary.md) for the fix. The test is
`DatabaseControlTest.forcesAVoterAndKeepsTheDataThatItReplaces`. The reproducer holds.
