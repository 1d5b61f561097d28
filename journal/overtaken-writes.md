# Forwarded writes that a later write has overtaken

## Problem

A client sends a write with a key, gives up, and writes the same name again. If the first write was forwarded, its owner may execute it after the second, before it hears of the disconnect.
[Two earlier attempts](bug-writes-7-forwarded-write-undoes-later-write.md) left this open. With [one writer](colocation.md) it applied from 200 writes a second, and at any rate on a distant node.

## Options

| Option | Verdict |
| --- | --- |
| Forward only from 1,000 writes a second again | Hides the fault, and brings back 640 transactions a second instead of 250 |
| Ask the sender under the domain's lock | Exact, but every transaction holds its locks for a round trip to nodes that may be paused or distant |
| The sender cancels the write's key in the database | A paused sender cancels nothing, and its write may still be on its way |
| Compare times of commits | Needs the sender's and the database's clocks to agree to a millisecond |
| Refuse if the domain's row changed after the sender's check | Refuses nearly every write of a hot zone. An older transaction that locks the row later also hides the change |
| **Refuse if a later transaction wrote one of the same names** | Built |

Only the last was built; the other verdicts are reasoning.

## The rule

The sender takes the id of a transaction that it knows to be committed, the *watermark*, and then checks that the client is connected. A write that the client sends after leaving
starts its transaction later, and so has a higher id. Under the domain's lock the owner refuses the forwarded write if a change above its watermark lists one of its names or settings,
or lists none. The sender then executes it, with its own check of the disconnect. Changes list what they addressed even if nothing differed, so a deletion that found nothing counts.

Reading every change above the watermark in each transaction would cost the queue's length each time, and so most under overload. The owner instead indexes its own changes in memory as it executes them,
and reads only the gaps between their transaction ids, in the round trip of its locks. Those are empty while it is the only writer.

Whatever is unknown causes a refusal: a watermark older than the index, over 4,096 changes of other nodes that are not yet indexed, another shard's watermark, or one that is not below the transaction's own id.

## A wrong first version

Watermarks came only in the owner's replies. After one refusal the sender saved the write itself, above that watermark, so the same client's next write of the name was refused again, without end.
The sender now also uses its own last commit.

## What remains

- Concurrent writes of one name are mostly refused once, which costs them a transaction on the owner and a round trip. `bench throughput` at 20,000/s had no refusal in 250,000 forwarded writes.
- A product's SQL transaction that got its id before the client left, and changes the same setting afterward, is not detected.
- After a shard has lost commits, ids repeat. Until they pass the old watermarks, the first write of each node can miss a change.

`ForwardingTest`'s two expected failures now pass. `OvertakeDetectorTest` covers each cause of a refusal.
