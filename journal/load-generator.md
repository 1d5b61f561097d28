# Measuring visibility without disturbing it

The target is a p99 of tens of milliseconds from the scheduled send time to the slowest edge node, at
920 to 50,000 changes a second, with the same driver for BIND and Knot. The observer must resolve a
millisecond and must not become the load.

## What ends a change

| Option | Verdict |
| --- | --- |
| The change-status endpoint | Not used. It reports what the system believes, and peers have none |
| The SOA serial, which is the domain version | Not used. One query covers many changes, but an RFC 2136 reply has no version, and a right serial does not prove a right answer |
| Query the written value | Chosen. Values are unique, so each answer also shows regressions and foreign values |

Two concurrent writes to one name have no known order, so the driver keeps one in flight for each name
and takes the next name when it is busy. Queueing on the name was rejected by arithmetic: the hottest
name gets a few percent of all edits, which at 10,000 a second is more than one round trip can carry.

## Polling cost

Polling every node for every pending change every 0.5 ms would be 55,000 queries a second at 920
changes a second and 10 ms latency, and would grow with the latency that it measures. Instead:

- One node is polled, in rotation, until it has the change; only then are the others asked.
- The interval grows with a change's age and with the number of pending changes.
- A burst has its own tracker thread, socket and connections. With one shared budget, 10,000 pending
  burst changes would have coarsened the resolution of exactly the samples that the headline is about.

A run at 920 changes a second and a p50 of 143 ms (an overloaded machine) sent 574,024 queries in 30 s.

## Mistakes

- **The generator capped bursts near 8,000 requests a second.** Five simultaneous bursts took 6.0 and
  6.4 s to be saved while the API nodes reported 32 ms for a request and had seen only 2,297 when the last was
  submitted. A flight recording showed that four Vert.x contexts ran on two threads. With one Vert.x
  instance for each of eight loops and the native transport, changed together, the same run took 3.3 s
  and the API had seen 20,811. Single runs on a machine with a load average of 30 to 85. The summary
  now prints the generator's delay and CPU use.
- **PostgreSQL appeared to use 0.06 cores.** Patroni detaches the server, so it was not among the
  node's descendants. A database fault would have hit only Patroni. The server is now found through
  `postmaster.pid`.
- **`edge-restore` reported a regression that was not one.** The node had answered with the record;
  the check compared its TXT data with a quoted string. It now uses a PTR record.
- **`saved_per_s` overstated an overloaded system.** It counted changes by scheduled time, however late
  they were saved: 42,854 at an offered 50,000 a second. It now counts replies within the window.
- **`fault` looked only at the outage.** The timeline showed that a builder's return (5.3 s) was worse
  than its death (2.1 s). Rejoin windows are now on the result line.

## Peers

Knot 3.2 shows a p50 of about 1.03 s even at 100 changes a second, with replies after 6 ms, which
suggests a fixed one-second delay before NOTIFY. We found no setting for it.

Our first BIND configuration was unfair. With 10,000 zones the secondaries took 27 s to load (164 s on
an overloaded machine), and at 920 changes a second the last changes needed 30 s. Every transfer is a
new TCP connection, and 30,000 of them exceed the 28,232 ephemeral ports of one source address. We did
not observe the exhaustion directly, but with 16 loopback source addresses for each secondary the load
took 8 s and the p99 was 57 ms.

## Sampling, and polling from the send

Polling for every change sent up to 40,000 queries a second. It also began at the reply, which hints let a change
overtake. Polling now starts at the send, for at most 250 changes a second of each stream. An observation can still only be
late, and peers get the same treatment. The cost is that untimed changes are checked only by the read-back and `verify`. The
effect on latency was not measured by itself.

## The generator's own queue

Writes to one setting are serial, so that an answer identifies its write, and a zone has four timed settings. At 30 flips a second the queue grew once
a reply took 130 ms (whole-target.md). `(generator delay)` did not show it, because it was sampled before that queue; it is now sampled when the request is issued.

| Option | Verdict |
| --- | --- |
| Time only the flips that find a free setting | Drops exactly the slow samples |
| Time more settings | Ten at most, which only moves the limit to 330 ms |
| Concurrent writes, ordered by their replies' versions | A site's probe could no longer tell from a value that a change is visible |
| **Untimed flips write a fifth setting concurrently** | Chosen. The rate and the schedule are unchanged, and six timed flips a second tolerate replies of 670 ms |

The untimed flips now all rebuild the apex, where half did, and their read-back accepts any of their values. The gain was not measured alone.
Edits have no such queue: they take the first free one of 1,000 names.
