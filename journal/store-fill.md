# Three ways in which a saved zone was not served

## A store that is being refilled

After the loss of the edge log, an empty root passed its start-up barrier at once and answered REFUSED for every saved
zone, and NXDOMAIN for a child zone whose parent was filled first. Resolvers cache the second.

| Option | Verdict |
| --- | --- |
| A "filled" marker that every store needs | Stores of 0.1.0 lack it, so an upgrade would stop all answers until a backfill pass ends |
| The first builder marks an empty store as filling | Leaves a window before that builder starts, and every append would need the check |
| SERVFAIL only for denials | A parent's wildcard still answers for a child zone that is missing |
| **The first record of a log marks all partitions as unfilled** | Chosen. It is a function of the log, so digests agree, and a log of 0.1.0 has no such record |

The cost: nothing is answered until everything is, where before a growing share was. A domain that is flagged `failed` does
not hold back its partition, or one malformed row would keep a whole cluster from answering.

## A batch above 64 MiB

Each read was bounded, but not their sum: two zones of one name made one batch of 70 MB. The writer's refusal looked like an
unknown outcome, so it was retried without a flag, together with the other domains of its group. A key of more than 1,024
bytes did the same.

Dividing the budget among the sources of a batch (zones, names, ranges, purges) needs a proof for each. Instead `BatchBuilder`
checks the finished batch with the rules that replicas apply, and repeats it alone with an eighth of the rows and half of the
ranges. Full builds then become sweeps. What can never fit is an ordinary failure of that domain.

## An activation behind rebuilds

Any open sweep withheld the domain key, and each rebuild request extended the sweep. Each pass now records whether an
activation must wait for it. Exempting only rebuilds would have left the same stall for repeated imports, so triggers
that follow the activation are exempt too: they are imports into an active zone.
