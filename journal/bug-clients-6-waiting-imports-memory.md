# Waiting imports ended an API node

Found by an independent test (model-run). 250 concurrent imports of 2.6 MB exhausted a heap of 512 MiB.

**Cause.** `UploadStream` prefetched 2 MiB before its import had a slot, outside every quota.

**Fix.** It fetches nothing before the first read. The transport still buffers about 1 MiB of a paused body, so each import reserves that, or its `Content-Length` if less, from 1/8 of the heap.
A smaller HTTP/2 stream window was rejected, because it would slow every import over a long round trip.

**Test.** `ClientMemoryTest.limitsPausedUploadsAndKeepsTheirConnectionUsable`, and `UploadStreamTest` for the prefetch. The node survived both runs of the original case. In each, 189 imports got 429. In one, at a load average near 50, 8 got a 503 whose cause is unknown.

**Cost.** With 512 MiB, large imports beyond about 64 (32 for an account) get 429 at once instead of waiting.
