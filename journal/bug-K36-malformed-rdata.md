# Malformed RDATA was stored, and BIND refused the export

Found by loading random accepted RDATA into `named-checkzone` ([zone-file-import.md](zone-file-import.md)), and again by an
independent test (model-run): `X25 12`, an NSEC without types, `no-default-alpn` without `alpn`, a bad NAPTR expression.

## Cause

`RdataCodec` trusted dnsjava's record classes. They skip what they cannot represent, check few rules, and refuse some valid data.
api-8, api-10, api-12 and api-16 have the same cause.

## Fix

`RdataField` lists the fields of every type that BIND 9.18 knows. `RdataTextParser` reads every character or throws, and its result
passes the same checks as RFC 3597 and RFC 2136 data (`RdataWireReader`, `RdataRules`). Checks around dnsjava were not tried,
because they cannot make it accept valid data. dnsjava still formats most types, so listings keep their text, and that text is used only if it parses back.

RFC 2136 messages and AXFR also went through those classes. They now carry RDATA as bytes, except for types with compressed names.

A malformed record of an earlier release is served, listed and exported (in the RFC 3597 form), and can be deleted, also by value
through RFC 2136 if dnsjava decodes it.

## Tests

`BindComparisonTest` gives valid records of every type, and 300 seeded mutations of each one's text and wire form, to
`named-compilezone`. What we accept, BIND must load with the same bytes, and so must it load our export. Its three comparisons and 8 of
the 10 cases of `ExactRdataTest` failed with the old codec. Runs with 1,000 mutations showed mistakes in the new code: IPv6 groups of five digits,
quotes in an SVCB target, escapes in CAA tags and address hints, and units in an RRSIG's TTL.

Wrong guesses:

- That we could accept all that BIND accepts. It ignores text after an EUI48 address and reads the key flags `25F`. We refuse these.
- That BIND accepts every valid `dohpath`. It refuses `{?a:12,dns*}`, so we do too.
- That BIND's errors are independent. After one, it may read a quoted parenthesis as syntax, so the test escapes them.

## Costs

A client that writes back a stored malformed record, or imports an export with one, gets 422. A few spellings that BIND refuses,
such as quoted hexadecimal data, are now refused. Import speed was not measured.

## NAPTR with an unknown flag

The expression beside an unknown flag was not checked, and BIND refuses a malformed one, also in the RFC 3597 form. The JSON API, the Cloudflare record API and
RFC 2136 now refuse it. The `@KnownBug` test passes, and the mutation tests no longer exempt such records.

A zone file may still hold one, and gets a warning. That is a choice: the public test data expects all 167 records of dnspython's example zone, which has such a record.
So BIND refuses an export for this reason only if it also refuses the imported file. Test: `MisreadRecordsTest.warnsOnTheLine`.

On a real cluster, that record of dnspython's zone was stored, listed, exported and served with exactly its bytes, and dnspython read the answer.
`dig` refuses the answer as a bad packet, as the warning implies.
