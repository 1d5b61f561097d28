# Lossy imports and signed zones

## Problem

An import answered 200, with a warning, for files that it then served wrongly: a proxied record's origin address, a Route 53
standby, `\052` as `4`, and TXT cut at `;`. The output of `dnssec-signzone` was accepted and served without signatures.

## Which warnings became errors

| Option | Result |
| --- | --- |
| Every warning | By their content, it would refuse three public samples that must import: cPanel's and dnspython's (unquoted strings) and dnsjava's (out-of-zone records) |
| Only the four reported inputs | Leaves the same loss in CAA, URI, HINFO and SVCB, in `$ORIGIN`, in a comment on an earlier line of a multi-line record, and in unquoted SPF |
| **A certain difference is an error; a possible one is a warning** | Chosen. Of the public samples only `cli53/weighted.txt` is newly refused |

- `;` is text if it touches an unquoted token or is followed by `tag=`. `TXT token ; note` stays a warning.
- An escape is octal if its decimal value is printable and Route 53 would escape its octal value. `\065` and `\046` therefore stay
  decimal. An owner that starts with the label `\052` is the wildcard, since nobody escapes the digit 4.
- Records that are not stored (the SOA, apex NS, out-of-zone names) only warn. Exports often have `user@host` in the SOA.
- A missing final dot was an error in a first version. It went back to a warning: BIND serves the same name, so the import is
  faithful, and the regression inputs expect a warning.

The file variants of four samples (93 in all) showed one fault: a no-break space got a message that did not name it. Between quoted
strings it would have been stored as text. Decomposed Unicode in TXT is stored byte for byte, on purpose.

## What a signed zone is

Refusing the four types outright would refuse dnspython's sample, which is unsigned but has RRSIG, NSEC, NSEC3 and an apex NSEC3PARAM.
An import therefore looks for an RRSIG at the apex or with the zone as signer; with `allow_lossy` it drops the signer's output at each
such name. An edit sees one name only, so it also refuses links of the zone's NSEC or NSEC3 chain. It checks added records only,
which keeps data of earlier releases editable. A rollback restores stored data unchecked.

## CDS

The wrong guess was that BIND compares digests. `named-checkzone` 9.18.49 on 13 zones showed that it only requires a DNSKEY of the same
algorithm, and a deletion record to be alone. A double-DS rollover needs that freedom, so the rule is BIND's.
