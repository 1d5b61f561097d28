# A move kept rows of commits that its source had lost

Found by an independent test (model-run). Cause, fix and test are in [operator-1](bug-operator-1-move-after-lost-commits.md).
