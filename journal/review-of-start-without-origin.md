# Review of the start without the origin

The method: list everything that relied on the start-up barrier, and check whether the [served bound](start-without-origin.md) gives the same.

## Finds

| Find | Fix | Test |
| --- | --- | --- |
| **A name could move back.** A large commit writes its domains in parallel and the cursor last, so a flush or a checkpoint can divide it. Only the barrier hid such a replica. Without one, it served batches beyond its bound, and frames with verdicts then overwrote them with older ones. The simulation's disks are a single position, so it could not see this | One more write before such a commit stores its end, outside the digested keys. Up to there the replica uses the guard, and needs a barrier or an override to serve | `EdgeStoreTest`: a domain went from position 2 to 1 without the fix |
| The bound's file was trusted for the machine's whole uptime | It expires 5 minutes after the process's last renewal | `BoundFileTest` |
| Two clusters with one token and equal node names shared a file, and overwrote each other's bounds | The file's name includes the store address | `BoundFileTest` |
| A file that was deleted, as by systemd's `RemoveIPC`, stayed away, so the next restart counted as a reboot | The renewal restores it | `BoundFileTest` |
| The barrier's timeout of 1 s began before its first request, and one slow barrier counted as an outage | It begins at the request, and is 5 s below a healthy parent | `StartupBarrierTest` |
| The first five relays, which were the witnesses, may share a site or a host | They are spread over sites and hosts | `SitesTest` |
| An operator could not end the wait for dead witnesses | `witnesses-are-down` | `OriginOutageTest` |
| A `disk-is-current` that was created while the node served applied to a later wait | Each new wait deletes it | None |
| Each test node left a file in `/dev/shm` | The harness deletes them. A local cluster still leaves 4 KB for each node until a reboot | None |

`OriginOutageTest` had four races, all found by reading. `in_sync` ignores a relay that seems unreachable, before the outage and after it. The emptied root could have served a record that the other lacked, and so could the emptied relay.
And the data age was compared with that of a relay that need not be the parent. The test now waits for equal positions.
`EdgeTreeTest` had to turn its restart into a reboot. It keeps its assertions and adds the reason; the restart with an old disk is in `OriginOutageTest`.

## Staged

One root and six relays. The root was killed, then four of the five witnesses, and then the root started again. One run each.

| Case | Result |
| --- | --- |
| No operator | Both remaining relays answered with old data and applied the next change after 322 to 332 s. They stayed ready, since no majority was ahead. Status listed them as unreachable, so the change was `in_sync` on the root alone |
| `witnesses-are-down` | 0.2 s after the file's creation |
| A new name with an empty disk, during the outage | It copied its peers and named the file in `/ready`. It answered 0.4 s after the file's creation |

## What remains

- **The wait for witnesses is a recovery that got worse.** A relay that reaches the origin but no witnesses may later lose its memory and reach only the witnesses, which have seen nothing but silence. So it must wait as long as a reboot may take.
  That includes a relay's first start, and now a start after a stop of 5 minutes. Without `--witnesses` there is no wait, and no reboot during an outage. Revoking at one witness would tolerate one more loss, but a reboot would need all five.
- **The file's assumption is narrowed, not removed.** A return from another machine within 5 minutes looks like a restart. To exclude it, every start without a file would have to wait for the expiry, and an older release would not.
  A name moves back only if the origin is away too, and neither the disk nor a reachable peer has the newer data. The expiry's price: a node that was stopped for longer waits for the origin or the operator.
  A second look found no small rule. A run id on the data disk would reveal only a run that used this disk, which then has nearly all of its data. A run with its own disk leaves no trace on this machine,
  so a node that finds no file would have to wait 5 minutes before it serves, after every reboot, or record each start at its witnesses, which every restart without the origin would then need. Roots have none.
- **A new name cannot be proven new.** That is a statement about all the past, and only disks, which may be old, reach that far. A flag would stay in the configuration, and apply to the next empty disk.
- A replica that an older release left inside a commit has no record of that.

## Read without a find

- A log restart: a bound in the new log refuses an old disk, and an unfilled replica answers SERVFAIL. A restore only raises versions, through the log. A re-created cluster has another token or a higher log id.
- A full tmpfs fails the file's creation, and the node runs without it. A symbolic link or another user's file stops the start with an error. The units' `PrivateTmp`, `PrivateDevices` and `ProtectSystem` should leave `/dev/shm` shared and writable; no run under systemd checked that.
- The [roots' log](root-log.md): `LogMember`, `Recovery`, `Leadership`, `FollowerProgress`, `RocksLogStorage` and `RootLog`, for the follower's commit rule, sessions, simultaneous recoveries, truncation and retention. Its transport and writer were not read.
