# No failover from a full primary while a standby restarts (open)

- **Found by** an independent test (model-run). With the primary at 0 free bytes and one standby restarted, writes stopped and no failover followed within 25 s.
- **Cause.** By reading: a replacement needs two voters, and the full primary cannot create the slot of the standby.
- **Fix.** None tried yet.
- **Test.** None yet.
