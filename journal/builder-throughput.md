# The builder's cost for each change

## Problem

At 920 changes/s the builder was the most expensive role, and eight builders were no faster than two.

## Method

One builder of a small cluster, 20,000 zones, Zipf traffic. CPU time and context switches for each thread come from
`/proc/PID/task/*/schedstat`, without the JIT compiler's threads, and PostgreSQL's are split by `application_name`. The machine had a
load average of 60 to 140 on 32 cores, so counts are reliable and CPU times are about twice a quiet machine's. One run each.

## Findings

The profile was flat: no method of ours had more than 2% by itself. The cost is per *group*, not per change. At 920/s the
builder ran 478 groups a second of 1.9 changes each, and a group (a transaction, two store calls, a produce request, about 10
wake-ups) cost 3 ms in the builder, 0.8 ms in PostgreSQL and 1 ms on the root. A change in a large group cost 0.06 ms in the
workers, 0.055 ms in PostgreSQL and 0.03 ms on the root.
