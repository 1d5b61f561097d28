# Zone images instead of sweeps

**Problem.** At full size ([table](time-at-full-size-9b5ac332.md)) a rewrite of 60M records took 92 times its limit, and delayed everyone's edits. The data passed key by key
through the one ordered log and every node's LSM tree, in place, so it was not atomic either. The undo log that hid this had five known issues, and every round of tests found more.

**Decision.** Compile a large zone once into an immutable file, ship it beside the log, and switch with one guarded batch. The [file format](image-format.md),
its [distribution](image-distribution.md) and the [import jobs](import-jobs.md) have their own entries. This one is about the build protocol.

## Choices

| Question | Options | Chosen, and why |
| --- | --- | --- |
| What does a batch carry? | Logical keys that each node maps to its overlay; physical keys | Physical. A node applies them without reading anything, and finds its images by their pointer keys. The cost: the builder maps unconfirmed overlay writes back, and does not pipeline on a batch with a pointer |
| Does correctness depend on staging? | The commit requires a staged image; staging is an optimization | An optimization. An import commits when no builder reports progress, and the zone is then held. So saving never depends on builders or edges, as before, and a restore, a gap and a first build use the same path |
| How do kept edits reach the overlay? | From the job's own list; from `changes` | From `changes`. "Every name listed after the scan began, without a diff" then serves imports, rollbacks, held zones and folds alike, and the API may copy edits while the builder compiles |
| How are pages of many snapshots tied to one history? | Each page checks its predecessor; one walk at the end | One walk on the primary that must meet every page's version and token. Pages are read in parallel, so "the predecessor" has no meaning |
| A root lacks the live image during a point read | Fail that domain and retry elsewhere, as first designed; return an "unknown" value | Unknown. It differs from every compiled value, so the builder writes the name without a diff, which is always right. No group fails, and the builder needed no code for it |
| Who finds a small difference? | The builder; the API node | For an import the API node, which compares anyway: the change lists the names. For a rebuild or a held zone the builder compares first, and stops at 10,000 differences |
| When to fold? | By a count of writes; by the overlay's size | Writes only start a count of the keys. Counting writes alone would send a 1.1 GB image to all sites every few hours for a zone with a few hot names |
| Activating a held zone | Wait only for changes before the activation; always wait | Always. The finer rule needs the serial of a version that was never served. It now matters only if the import was not staged |
| A former owner that is retained | A state of its own; a hold | A hold. Its release is then any held zone's |
| An open sweep in an old store | Keep the undo rules; SERVFAIL until rebuilt | SERVFAIL, by decoding the sweep as an incomplete hold. Nodes store a batch's state message as the log has it, because re-encoding would make two releases' digests differ |
| Old and new builders together | A marker that makes old batches fail; stop the old ones first | An upgrade step. An old builder drops the zones' states and leaves their pointers |

## What the simulation found

It now stages, cancels and commits jobs early, copies edits during the scan, and loses images. `ExactBytes` has no exemption for open work.

- **A cancelled rollback's image** (1 of 60,000 schedules). The scan read a generation that the job no longer protected, and a later rollback made the same generation live.
  An image is now announced only if its job is still open after the scan. For the same reason, the scan of a live generation ends when it is replaced.
- Nothing else: 200,000 schedules passed afterward. Two rules came from reasoning before the first run. A comparison must begin at the *store's* version, or a second change by hand can
  make a stale key look equal. And a repeated announcement must be ignored, or it meets the overlay of the first.
- Planted bugs that it detects: treating the scan as one snapshot, and not listing the names of a no-op edit.

## Speed of the compilation

20M A records, one run each, on a machine that other work kept at a load of 23 and 65.

| Builder | Time | Names/s |
| --- | --- | --- |
| The writer's thread finds each page's end, in a snapshot of its own | 8.1 s | 2.5M |
| The scan pool finds the ends ahead, 18 in a snapshot | 4.6 s | 4.3M |

Each snapshot of the primary waits for a standby's confirmation, and there were 1,200 of them in series. The wrong guess was that decoding would be the limit.

## Not chosen by measurement

The threshold stays at 20,000 RRsets. The prototype broke even at 3,000 to 10,000 before distribution costs, and an image adds a poll, an upload and a download to an import's latency.
Priority batches remain, because their removal needs the run on a thin link.

## Corrections after the first draft

- Scans follow the live generation across imports that list their names. Tied to one generation, frequent small imports could keep a zone held forever ([review](review-of-images.md)).
- A job fails after three failed uploads. At first it committed unstaged, so a full disk on the roots held the zone with no error for the client.
- `bench headline` first edited the giant during its warm-up. The import rightly replaced those edits, and three runs had no result.
