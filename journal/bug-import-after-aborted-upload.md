# An import right after an aborted upload got 409

`Http2Test` resets an upload and sends the next one at once. It failed in one CI run of several: the next import got 409.
The reset reaches the event loop in order, but the import's thread ends its job a database round trip later, or longer on a busy machine.
A user who interrupts an upload and repeats it meets the same race, which imports did not have before they were jobs.

| Option | Verdict |
| --- | --- |
| The test waits until the job has failed | Hides the product's fault |
| Any import waits a second for a job that is loading | Still a race, and it delays each correct 409 |
| **An import waits, for up to 15 s, for this node's abandoned uploads of its zone** | Chosen. An upload checks for its own abandonment after it has registered, so one of the two sees the other |

A retry on another API node can still get 409, since that node cannot know of the abort.
`LongImportTest.waitsUntilAnAbandonedUploadHasLeftItsJob` failed with that 409 before the fix. `Http2Test` is unchanged.
