# No test noticed a relay that joins a digest while it is ahead of its log

- **Found by** a review. With that condition removed from `DigestChecker`, two runs of the history checker passed.
- **Cause.** The checker needs a digest request to arrive while a priority batch is ahead, which random faults seldom produce. The product was right.
- **Fix.** A deterministic test stages that order.
- **Test.** `DigestCheckerTest` fails with the condition removed (`expected: 3 but was: 1`).
- **The longer sweep of `PlantedBugTest`** (10 s instead of 3) stays: it makes the planted bug visible, and hides no fault of the product.
