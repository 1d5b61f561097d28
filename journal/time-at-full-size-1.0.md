# Where the time goes at full size, in 1.0

**Question.** With 30M zones, a 60M-record giant and 300 sites: does the distribution's tail, which made the [last full-size headline](time-at-full-size.md) infinite, stay away as it did on [104 relays](time-on-104-relays.md),
and what is the headline's p99 then? Do all sites follow 10,000 changes a second? And on the same data, what do a lost builder, a lost root, a thin link, joining relays, mixed types and signed zones cost?
Smaller runs cannot say: their stores fit the page cache, and the slowest of 300 sites sets the figure. The faults run on 30 relays, as the rehearsal, and the other relays are added last.
