# Checkpoints in the images' transfer

## Problem

A checkpoint came from one source, file by file, on its own protocol with its own rate limit. Of 30 relays that joined at full size, five shared a source and were not done after
13 minutes (joining-nodes.md). Upload counts in probes, refusals and a search for idle leaves all existed to keep joining nodes apart. A new fleet, with three roots as its only sources, could not be filled
this way at all: the full-size runs copied a root's disk with a script.

## Options

| Option | Verdict |
| --- | --- |
| Each table file is a swarm of its own | A search for peers and a slow start for each of 200 files, and nodes at different files cannot help each other |
| Forward chunks with a CRC, without hashes | No wait at the source, but a wrong chunk spreads, and is found only when the whole download is verified |
| All joining nodes agree on one checkpoint | Needs a coordinator, and gains nothing: a source sends about one copy however many nodes it has |
| **The directory as one file with a manifest; the source lists its other downloaders** | Chosen |

Each file is padded to whole chunks. So a table file has the same chunks in every checkpoint, and resuming is the check that `PartialFile` already did for images.
The price is that the source reads and hashes the checkpoint before the first byte is sent, and that a small checkpoint has about 2 MB of padding.

The upload counts, the refusals, the second rate limit and the file RPC are deleted.

## A trap

Downloaded tables are hard links of the installed replica's. When the source's copy of such a table is damaged, its new hashes differ, and the download would have "repaired" the replica's intact file in place.
A write to a linked file now copies it first.

## Measured

Eight nodes in one process, with 35 MB at 16 MiB/s for each sender, one run beside other work: all had it after 3.1 s. One node alone takes 2.3 s, and eight from one source would have taken 17 s.

## On 30 relays

All 30 started empty at once, with three roots as the only sources: 835 MB, on the machines of rehearsal-on-30-relays.md. One run each; seconds for the download.

| | Half | 90% | Last |
| --- | --- | --- | --- |
| First version, BBR | 52 | 80 | 103 |
| The same, CUBIC | 47 | 62 | 85 |
| Without the rate limit for lagging nodes, and with a sender that shares by bytes | 28 | 33 | 53 |

I first blamed BBR, whose pacing could look like a queue to the request window. Counters for each peer showed something else: the windows to near peers were halved six times a second and sat at 4 KiB, and the roots sent
most of the bytes. A node that downloads a checkpoint counts as lagging, and so uploaded at an eighth of its rate. The sender also gave each peer one request in turn, so a small window waited
behind the others' whole chunks and never grew. The two changes were measured only together.

The last node lost its near peers when they finished. A node now keeps serving a checkpoint until nobody has read it for 30 s.
