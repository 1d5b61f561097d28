# A failed export looked complete over HTTP/2

Found by an independent test (model-run). curl exited with 0 after 3,320 of 150,000 records.

**Cause.** `Problems.sendProblem` reset a started response with Vert.x's default code, NO_ERROR.

**Fix.** The code is INTERNAL_ERROR.

**Test.** `ClientMemoryTest.resetsFailedDownloadWithErrorCode`. In the original case curl now exits with 92.
