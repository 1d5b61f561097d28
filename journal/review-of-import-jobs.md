# Review of import jobs and version skips

A model that had not written the code read it, and staged cases on a small cluster: two API nodes, two shards without standbys, one builder, one edge node.
The machine's load average was 40 to 60, so times are rough. Each case ran once.

## Method

Two clients edited one zone through both API nodes during each import: replacements, deletions, no-ops and changes between CNAME and other data, 1 to 300 names a request.
A separate model computed the expected zone and `kept_edit_count` from the file and the edits' versions. It was compared with the export, and the edge with `sablewire verify`.
The scripts were not kept; `KeptEditsTest` has a model of the same kind.

## Found and fixed

Each test failed before its fix.

| Bug | Cause | Test |
| --- | --- | --- |
| An edit during an upload was lost if the body had the form content type, as from `curl --data-binary` or urllib | The check for removed line breaks read 64 KiB before the job began | `ZoneFileTransferTest` |
| An existing record that a Cloudflare import added again was not kept | That editor reported only changed RRsets | `CloudflareRecordsTest` |
| An RFC 2136 addition that was ignored because of a CNAME made the import drop the file's RRset of that type | Ignored updates counted as addressed, and so as "stays absent" | `AddressedUpdateTest` |
| Another account could fail an import by large edits of a pending zone of the same name | Its names counted against the last round's 2,000 | `KeptEditsTest` |
| A job whose edits outran its rounds ran almost without end | Five attempts of at least two rounds, each k times as long as the last: k^10. Now the backlog must shrink every 30 s, and rounds during staging yield every second | `KeptEditsTest` |
| `NullPointerException` if the open job was cancelled while another import began | The job ended between the insertion and the read | `ImportJobTest` |
| `If-Match` accepted a lost version | See [version skips](version-skips.md) | `LostCommitsTest` |
| `restored_version` of a rollback named a skipped number, to which no revert is possible | It was the import's version minus 1 | `LostCommitsTest` |

The 30 s limit applies only once the job is ready to commit, so that a burst during staging does not discard a giant's import.

## What held

| Area | Cases |
| --- | --- |
| Sizes, with edits | 300 to 500,000 names; unchanged files; 1% and 20% of the names changed; packed and plain; growing and shrinking across 20,000 RRsets |
| Listed names | Wildcards, delegations, DNAME, empty non-terminals, apex data and `?apex=import`, added and removed; a rollback afterwards |
| Other interfaces, during staging | RFC 2136 deletion of a name, no-op and CNAME conflict; Cloudflare deletion, comment and renaming |
| API node | Killed while reading, loading and distributing, with a retry on the other node; paused for 13 s while loading and distributing; stopped while distributing |
| Other faults | Builder killed; database restarted during the load; partition moved while reading and distributing |
| Refusals | `If-Match`, revoked token, quota lowered during staging, deleted zone, second import, rollback and revert; another account gets 404 |
| Retries | 30 times 4 concurrent copies of one key: one version each. A large rollback's retry, and its asynchronous form |
| Cancellation | While reading and distributing. 150 races with the commit agreed with the zone, but the cancellation won only one |
| Clients | One that disconnects frees the zone at once, and one that stalls after 10 s |
| No builder; a root that cannot store the image | The job commits after 15 s. The zone stays whole and `delayed`, and is identical after the repair |
| Backup and restore | A backup during staging restores the zone without the import. A restore fails an open upload and a staging job |
| Many jobs | 80 staged imports at once all committed |
| Leaks | No generation without an owner, and none left importing or retired |
| Skips, after a shard was put back to a physical copy | Image, listed and unchanged imports, edits during a job, rollback, revert, serials, history, a move before the skip, and an import into the forked domain |

## Not settled

- A partition move took about 110 s while the builder was paused, and under 19 s while it ran. The cause was not examined.
- From reading only: a loaded job's limit of 10 minutes of outage counts from its first database outage, even if staging went on afterwards. A second outage in so long a staging fails the job, without any change.
- From reading only: a client that sends a byte each second holds its own zone's job for up to 90 s. `DELETE` frees the zone.
- Not run: standbys and failover, more than one builder or edge node, and more than 500,000 names.
