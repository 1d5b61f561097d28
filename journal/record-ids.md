# Record ids for the Cloudflare API

Clients keep a record's id across updates, while `rrsets` stores whole RRsets without ids. The options
were compared on paper; only the last was built.

| Option | Verdict |
| --- | --- |
| Ids inside each RRset row | 16 more bytes for every record of every giant, for an API that few of them use |
| A hash of name, type and data | Changes with every update, and 128 bits cannot be turned back into a name |
| A side table, written before or after the edit | A crash or a race between the two writes gives two records one id |
| **A side table, written in the edit's group commit** | Two more statements in those commits only |

Records from other interfaces get a row when they are first listed, so imports and native writes pay
nothing. That insert takes the domain lock; without it, it could deadlock with a group commit on the
same keys. A list deletes rows whose record is gone, but only if the zone has not changed since the
list's snapshot, or it would delete the id of a record that was just created.
