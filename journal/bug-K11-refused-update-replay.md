# K11: a signed update had more than one outcome

K11 was known from the design. Independent tests (model-run) showed it, and found connectors-9 and connectors-10.

An update's only record was its `changes` row. A refusal has none, so its copy could apply later (K11), and the row could expire
before the signature (connectors-10). A copy ended with an exception that carried NOERROR, and so skipped the change log (connectors-9).

## Fix

`signed_updates` has one row for each signature. A write inserts it in its transaction. A refusal, BADTIME and a missing zone included,
inserts it before the reply, and answers with the row that it finds. The primary key decides a race, so a refusal needs no domain row.
An update cannot commit later than an hour after its signature's end, and its row is deleted a minute after that, on the same clock.
A copy publishes the original change again. Moves copy the table, and a restore leaves it alone.

Giving a refusal a `changes` row was rejected, because it would raise the serial.

## Tests

`UpdateCopyTest` and `DnsUpdateTest.keepsRefusing*`. Five of them fail on f822414; the sixth tests the expiry.

## Cost

One more row for each update, and one commit for each refusal; not measured. While the database is unavailable, an update with a wrong time gets SERVFAIL.
Signed queries and transfers can still be repeated within their window; they change nothing.
