# An invalid etcd setting deleted intact data

Found by a test (model-run): with `heartbeat-interval=1000`, the trial run exited with 1, and every code below 128 counted as damage.

| Option | Result |
| --- | --- |
| Check the flags with `--version` (the earlier guard) | It parses them, but validates no value |
| Use the exit code | A bad setting and a damaged WAL both exit with 1; a permission error and a damaged database both panic |
| Run the trial without the user's settings | Some are needed to start, and faults of the host remain |
| **Require evidence in the log** | Chosen: `EtcdLog` needs a panic or a storage error, and no error of the host. With settings, a second trial without them must show damage too |

A timeout was no evidence either: a member behind a firewall or on a slow disk lost its data after 15 s. Now the leader must have reached it, and its disk must flush in time.
Those two conditions have no test.

**Cost.** Damage with an unknown message, or beside a `*-dir` setting, stops the start with an error that names the directory to delete.

**Other roles (read, not tested).** The database agent keeps replaced data until the copy opens, an edge node discards only on RocksDB's corruption status or a missing file, and the launcher never deletes a broker's log.

**Test.** `EtcdDataCheckTest`.
