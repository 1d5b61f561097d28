# A rehearsal on 30 relays

**Question.** Images, shared checkpoints and the benchmark's report have run only on loopback. On separate machines with real delays, how long does a file take to reach every relay,
how many copies cross each long link, and what does that do to edits? One machine cannot say: its nodes share their cores and disk. The answers decide what to fix before the run on 300 sites.
