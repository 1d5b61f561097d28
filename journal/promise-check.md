# The independent check of the promises

**Question for separate machines.** With imports in flight, signed zones rolling their keys, outgoing transfers and secondary zones running, does any promise break when a primary, a broker, a root, a whole site or the whole origin
loses power, or a site is partitioned? Does PostgreSQL with `wal_init_zero = off` keep every acknowledged write through a power loss and a full disk? One machine cannot say: a kill keeps the page cache.
