# The distribution's tail and the origin's outage, on 104 relays

**Question.** The [simulation](distribution-tail.md) blames islands for a slow region of 74 relays, but has no TCP, no disk and no real steal. Does such a region now finish with the others, and does the commit wait for the last site?
What does the log among the roots gain for the headline? And with the origin cut off, how soon do restarted and empty relays answer? One machine has neither the cores for 74 downloads nor real links.
One region has its full size, and the other three have 10 relays each, to save machines.
