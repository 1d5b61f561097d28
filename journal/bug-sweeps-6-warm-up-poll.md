# A builder's warm-up could decompress 256 MiB in one poll

- **Found by** a review (model-run). No `OutOfMemoryError` was reproduced.
- **Cause.** The warm-up polled 32 records of up to 8 MiB, which is half the heap of a small builder before they are decoded. The main consumer has polled 8 since compressed events crashed it.
- **Fix.** The warm-up uses the same limit.
- **Cost.** It builds at most a quarter as many edits. The effect on a new builder's first seconds was not measured.
- **Test.** The builder's `WarmUpTest` checks only the bound, and failed first.
