# Review of outgoing transfers and image distribution

A model that wrote neither read the code behind each promise of `docs/transfers.md` and of the image sections of `docs/edge-store.md`. It staged the cases on a `--small` cluster with
up to three edge nodes, and with dig, BIND and Knot on loopback. The machine had a load average of about 60 on 32 cores, so the times are rough.

## Found and fixed

Each test failed before its fix.

| Steps | Result | Fix | Test |
| --- | --- | --- | --- |
| Delete a zone at serial 100, import another file with that serial into a new pending zone, and activate it | BIND and Knot got an empty IXFR to 101, and kept the deleted zone's records | No IXFR crosses an activation | `TransferResponderTest` |
| A secondary has serial 100 from the former primary. Import without the apex, set `soa_serial=100`, and change the zone | Knot kept the former NS records | The whole zone is sent if the request's SOA is not ours at that serial | The same |
| Revoke a key while its AXFR waits behind stalled ones, and edit the zone 12 s later | The key got all 60,005 records, with that edit | `TransferSlots` checks the credential after each wait, also for exports | The same |
| During a stream: two listed imports, a rollback of both that is too large to list, an edit and an import | The stream ended normally, from the generation that had the edit | It fails, as after other unlisted rollbacks | `LargeZoneTest` |
| A client reads quickly and then vanishes (found by reading) | It keeps its slot for 1 s per MB that it has read: longer than others wait, and than its lease, on a giant zone | A stall ends after 2 minutes | `ZoneTransferTest` |
| Delete a staged image's file on the only root that has it (found by the history checker) | The root kept reporting the mapped image, and no peer could fetch it | A peer's request for an absent file starts a scrub, which drops it | `ImageDistributionTest` |

## A serial that two zones share

| Option | Why not |
| --- | --- |
| No IXFR from a serial that `soa_serial` has set | The usual migration imports exactly the secondary's version, and would pay an AXFR |
| Serials that are unique across a domain's zones | Another account's pending zone would move the served serial again |
| **No IXFR across an activation, and compare the client's SOA** | Chosen. It costs one AXFR for each activation. BIND and Knot send their whole SOA; dig sends zeros, which are not compared |

If another primary, or a deleted zone whose successor is still pending, had the same SOA with other records, no request shows it. `docs/transfers.md` tells the user to choose a higher serial.
A first `soa_serial` that is 2^31 or more above the zone's counter looks older to a secondary that already follows that counter. That is the choice of `serials.md`, and was left.

## What held

- After each of these, BIND's and Knot's copies equalled the AXFR, and the edge had its serial: the wrap through 4294967295 and 0, `description`, `min_ttl` on and off, a TTL below it, the apex's TTLs, `soa_serial`,
  small and large imports, a change of only a name's case in RDATA, a rollback, small and large reverts, another account's pending zone, the rollback of a deletion, and a restore to before a `soa_serial`.
- For 60 s, a zone of 70,000 names took 1,686 edits, 34 imports, 18 rollbacks and 13 reverts. Two clients applied 230 IXFRs to their AXFRs; none deleted an absent record or added a present one.
  No AXFR failed, and both secondaries ended equal to the zone. A paused export of 200,000 records kept its version across two edits and an import.
- Sixteen stalled AXFRs of one account did not delay another's. Keys of other accounts, for other zones and of suspended accounts got no record. An account cannot name a key.
- A record of 64,980 bytes was transferred with a zone name of about 200 bytes, a key name of about 125 and `hmac-sha512`. Seven malformed values of `notify_targets` got 422.
- `AddressPolicy`, as a pure function, allowed only the right ones of nine non-public addresses for five IPv4 and IPv6 networks.
- No TSIG secret was in the key list, the cluster's files and logs, or the decompressed backup, as text, base64 or hexadecimal.
- After `in_sync`, all three edge nodes answered from the new image. With the fix, an import whose file was deleted on the root committed after 6 s. No partial file remained.
- By reading: the cluster token guards every transfer call, and the append token uploads. Flow control and limits bound the queues, and keepalives end a frozen peer's sessions.

## Costs and doubts

- A node whose live image file was deleted now drops it when a peer asks, not at the next scrub, and answers SERVFAIL until it has fetched it: 0.4 s for 8.5 MB here.
  The drop reaches the status with the next heartbeat, so in that run a change was `in_sync` while the relay already answered SERVFAIL.
- The scrub drops a file after any `IOException`, so also when the process has no free file descriptor. That was not staged.
- A zone that is suspended, unlike an account, can still be transferred.

Not staged on the cluster: expired history, forks, partition moves, the loss of an API node or a database, the address guard, full disks and slow links. The authors' tests cover some of them.
