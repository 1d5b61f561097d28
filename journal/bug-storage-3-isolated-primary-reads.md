# An isolated primary answered reads without a time limit

Found by an independent test (model-run).

Also reported as history-6. The agent ended only idle sessions when it refused clients, and the API node kept the others. The fix and test of
[storage-1](bug-storage-1-unreplicated-commit.md) remove the wrong answers. The agent now also ends every session that does not wait for a standby.
The reproducer holds.
