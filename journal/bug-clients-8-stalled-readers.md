# Stalled readers use up the reply quota (open)

- **Found by** an independent test (model-run). With `--small`, about 11 stalled 5 MB downloads of three accounts made a large list of a fourth get 429.
- **Cause.** Two shares fill the quota that the fix of stress-1 added, and unread replies have no timeout.
- **Fix.** None tried yet.
- **Test.** None yet.
