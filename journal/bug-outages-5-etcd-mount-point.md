# An etcd member on a mount point could not restart

Found by an independent test (model-run).

The start removed the member and then failed to delete `data` itself. It now deletes only `data/member`, and only if that is unusable. See
[storage-7](bug-storage-7-etcd-restart.md) for the test. The reproducer holds.
