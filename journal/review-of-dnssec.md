# Review of DNSSEC

A model that had not written the code checked it against `docs/dnssec.md`, on a `--small` cluster with two API nodes, two edge nodes and waits of 3 s.
The validators were Unbound 1.17.1, BIND 9.18.49 and dnspython. BIND's option `port` makes it follow referrals to a high port; Knot served the root and the external children on a second loopback address.

## Findings

Each fix has a test that failed without it, except the last, whose test came with it.

| Finding | Fix | Test |
| --- | --- | --- |
| One stored DNSKEY made BIND reject the whole zone: a P-256 key that is not on the curve, as after a typing error, or a truncated RSA key. Edits accepted both. Unbound ignores such keys | Edits check the point and the RSA format | `ForeignKeysTest` |
| Imports bypassed every check of foreign keys, as did reverts and enabling DNSSEC later. BIND failed with a short key, 120 keys or a colliding tag, and Unbound with ten colliding tags | The compiler publishes only keys that pass, and an import warns | `ForeignKeysTest`, `DnssecImportTest` |
| A switch-off went ahead on the NS records of a hosted ancestor that is not the validators' parent: one that is unsigned here, or whose records lie below another cut or a DNAME. The keys would be deleted while the real parent has the DS | Such an ancestor is no source | `HostedParentTest` |
| A reply of `--dnssec-resolver` with the zone's own SOA, as from an edge node or a stub zone, counted as "no DS" | A denial needs an ancestor's SOA | `ParentReaderTest` |
| The confirmation of a takeover did not say that the zone is signed, although its DS makes the successor bogus | The 409 says so. It is not refused, because a domain's new holder cannot switch the old zone off | `DnssecTest` |
| [An edge node without the API nodes' key](bug-dnssec-1-edge-lacks-key.md) | API nodes check the reported key ids | `DnssecTest` |

Refusing bad keys on each write path was the alternative to the compiler's filter. A rollback reads no record, so it could not have done that.

## What held

| Area | Cases |
| --- | --- |
| Referrals | Signed and unsigned external children, also through CNAME and DNAME; a hosted child with a DS; hosted children without NS records at an absent name, a CNAME, and below a wildcard CNAME |
| Canonical form | 17 types with mixed-case names or strings, the generic syntax, record order, binary labels, TTLs of 0 and 2^31-1, a DNAME at a wildcard |
| Rollovers | Three of the ZSK and one of the KSK during 29 imports of 300,000 records, half of them rolled back: 1,015 checks of both edge nodes, none failed |
| The scheduler | A parent that undoes its DS; a paused edge node, which held the timer; a restore, and a deletion and its rollback, in mid-rollover |
| `--dnssec-resolver` | A KSK rollover and a switch-off through BIND, with Knot as the parent |
| Writes | Rollback and revert keep the keys. A retried rollover starts once. Limited tokens get 403. `dnssec_keys`, `dnssec_command` and the type TKEY get 422 |
| Secrecy | Eight private keys, as bytes, hex and base64, were in no file of the cluster or backup and in no API reply. Their ciphertexts were found in the WAL, the edge log and both stores. Compressed data was not unpacked |
| Upgrade | A local cluster of `9b5ac332` reopened, signed a zone and passed `verify` |

## Changed tests

| Test | Verdict |
| --- | --- |
| `ProductInterfaceTest`, `BuilderTest` skip `dnssec_keys` | As strict: no client can write it. `DnssecTest` checks that refusal, and the flip's two keys |
| `RandomHistoryTest`, `ScopeOracle` treat `dnssec` as writing no key | As strict: only `dnssec_keys` is compiled, and it is among the rules whose narrowing must be detected |

## Not changed

- Both validators reject a TXT RRset of 64,800 bytes, by their own limits. BIND rejects a DNSKEY RRset below the apex, which it expects to be self-signed.
- By calculation, an RRset of 65,000 bytes and its signature exceed a TCP message if the query name and the zone's name together have over about 410 bytes. The reply has TC.
- A signed copy of a parent that has moved to another provider overrode the resolver and `confirm-ds`, until it was deleted. The resolver now comes first. Without one, such a copy looks exactly like a served parent, so a hosted parent can only contradict `confirm-ds` or restart a wait, and ends no state (`HostedParentTest`).
  The price: without a resolver, a hosted child needs `confirm-ds` too, and a stale DS in a copy blocks it. No system test now lets the scheduler end such a state, since none has a resolver.
- The first signed query still loads the native library.
- Not run: NS records at a wildcard, and a rolling upgrade.
