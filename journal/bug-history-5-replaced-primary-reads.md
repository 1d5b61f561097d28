# A replaced primary answered reads

Found by an independent test (model-run).

For about 5 s after a partition, an API node beside the old primary exported old serials and answered 404 for saved changes, because a read waited for
no standby. See [storage-1](bug-storage-1-unreplicated-commit.md) for the fix and the test: a replaced primary gets no acknowledgement. The reproducer
holds.
