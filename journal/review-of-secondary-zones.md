# Review of secondary zones

Runs used a `--small` cluster with two API nodes and a scripted primary, on a shared machine with a load average of 40 to 70. Each figure is from one run.

## Fixed

| Find | Fix |
| --- | --- |
| A transfer that trickled kept an expired zone served for up to 2 hours | The refresh is cancelled at the expire time. Letting it run would gain nothing: the expiry's write changes the version that the transfer requires |
| A node that had lost its lease could expire a zone that another had confirmed, until the next refresh. `If-Match` does not catch it, because a confirmation writes no version. Found by reading | The lease is checked before the write, and a trigger requests a refresh after each expiry |
| The rollback of a deletion served the records of serial 7 as serial 9, never expired them, and went back to 7 at the next transfer | The zone stays transferred |
| 950 NOTIFYs a second, with the primary's address as their source, caused 3,634 connections to it in about 20 s | 20 requested refreshes a second for each zone and node: 415 connections |
| Each of them locked the zone's row, and a renewal skips a locked row. A 20 s transfer kept its lease all the same, without standbys | A NOTIFY that is already stored writes nothing |
| Each NOTIFY restarted the refresh timer, so a primary that kept sending them hid the newer serial of another. Found by reading | `poll_at` |
| An unsigned NOTIFY waited up to 5 s for each host name in each zone of that name, also those of other accounts. Found by reading | The lookups run at once, and each zone is queued when its own have ended |
| A lone SOA record in response to an IXFR, on a connection that stayed open, failed every refresh | AXFR follows the timeout |
| Of 3,000 new zones of one account, 50%, 90%, 99% and all had been requested after 17, 29, 38 and 62 s | A refresh that ends resumes two deferred ones: 10, 15, 20 and 22 s, at a lower load |

## Fixed in a second pass

| Find | Fix | Rejected |
| --- | --- | --- |
| While 32 transfers of an account trickled on every API node, its other zones were deferred, and so was their expiry | At most 24 of its downloads may last over 10 s. Further ones fail then, and are retried (`LongDownloadsTest`) | Expiring deferred zones: healthy ones would get SERVFAIL. A higher limit only moves the case |
| A partition move or a restore restarted the expiry timer | A move copies the timers after its switch, and a restore takes the backup's, unless a primary has confirmed the zone since (`PartitionMoverTest`, `ShardRestoreTest`) | Moving the table: each lease renewal would be captured |
| After an API node died while it loaded an AXFR, each retry downloaded the zone again: four times in 16 s for 1M records | A claim tells whether the zone has an open job. The refresh then waits up to 15 s for it to end or stall, or fails without a download (`SecondaryStorageTest`) | A query before every transfer |

One run each on a `--small` cluster, which the suite does not repeat: beside 32 trickling transfers, the account's next zone was transferred after 10.0 s. With an open job and no runner, one download followed after 10.3 s.

## Open

- The lease protocol has no simulation.

## Tried without a find

- TSIG streams: 99 unsigned messages in a row are accepted. 101, an unsigned first or last one, and an altered unsigned one are refused.
- IXFRs of 10,000 names (an edit) and 10,001 (AXFR), and one that puts a CNAME beside an address. Serial 4294967295 followed by 0.
- Records outside the zone, below a delegation or a DNAME, DS at the apex, obsolete types, mixed TTLs, an RRset of 3,000 records. The private ALIAS type is refused.
- A primary with a host name, and its unsigned NOTIFY. A transfer at 70 bytes a second ends after 31 s.
- Killing the API node during the download of 1M records, and 1 s and 3 s after it: saved after 11, 16 and 16 s, and `verify` found no difference.
- A backup at serial 5 restored over serial 6. The secret is in no reply, history, log, dump or data directory, and its ciphertext in no log, Kafka or edge file.
- `ProductInterfaceTest` may skip `transfer_primaries`: `SecondaryStorageTest` checks that `update_zone_settings` refuses it.
