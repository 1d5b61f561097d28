# `accept-history DOMAIN` denied a fork that was not flagged yet

- **Found by** a review (model-run), as a lead.
- **How it showed.** In a test, the edge served a change that the database had lost, and the request got 409, "has not forked".
- **Cause.** It read only the flag. Without a later write, only the auditor sets that, perhaps hours later.
- **Fix.** For a domain without the flag it applies the fork test of [`--all`](bug-backup-8-accept-all-forks.md).
- **Test.** `BuilderTest.acceptsAForkThatIsNotFlagged` failed without the fix.
- **Cost.** One snapshot of the primary for such a request.
