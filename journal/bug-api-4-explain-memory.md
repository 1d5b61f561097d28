# Concurrent explanations ended an API node

Found by an independent test (model-run). Four `explain` requests for names that hold 28 MB exhausted a heap of 512 MiB.

**Cause.** Each held the dry run's records, the stored records, their hex strings and two copies of a reply of 57 MB. Only the number of requests, 2,048, was limited.

**Fix.** A node runs one explanation for each 512 MiB of heap, at least 2 and at most 8, and an account gets half. The reply is serialized within the slot, and counted as in
[bug-stress-1-unread-replies.md](bug-stress-1-unread-replies.md). Values become hex one at a time. A single slot would have let one account's wait for a lock stall all others.

**Test.** `ConcurrentExplainTest`, with two accounts. In the original case all 8 requests now get 200.

**Cost.** Explanations queue for a slot, and get 429 after 20 s.
