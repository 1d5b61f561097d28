# Snapshot reads

PostgreSQL 15 on a shared 32-core machine, 2M rows of 15-byte names in shared buffers.

## Bounding a range read by bytes

A row holds 6 bytes or 65,000, so a row limit does not bound memory.

| server side alone, one run | heap in key order | heap in random order |
| --- | --- | --- |
| no byte bound | 2.1M rows/s | 0.49M |
| running `sum()` window | 1.0M | 0.39M |

The window halves the scan. A cursor with a small fetch size was not tried: it costs a round trip for
each fetch. We chose to return RDATA only up to 256 bytes, and otherwise its length. The client cuts
the page by the lengths and reads the few large names in a second statement. Point reads keep the
window.

Through JDBC, decoded, with a snapshot for each page, four runs: 1.0-1.3M rows/s with pages of
16,384 and 0.8-1.1M with 4,096. With the heap in random order it is 0.37-0.46M, so the heap's order
matters more than anything in the client.

## Plans that do not depend on statistics

Sessions keep generic plans, and a new cluster makes them on empty tables. We assumed that lateral
subqueries with sequential scans disabled would force index probes. A test that explains every
statement under 16 states of the statistics showed two plans that would scan instead, because all
indexes cost the same on a tiny table:

| statement | wrong plan | fix |
| --- | --- | --- |
| zones of a domain | all of `zones_by_account`, whose predicate `NOT deleted` matched | the predicate also has `account IS NOT NULL` |
| has a delegation | the primary key, which reads a whole generation | the partial indexes supply an order that the primary key cannot |
