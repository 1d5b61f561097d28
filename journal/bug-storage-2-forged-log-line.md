# A client could forge a line of the server log

Found by an independent test (model-run).

**Symptom.** One failed login to each node, with a carriage return in the user name, made all three declare their data unusable.

**Cause.** `readLine` also splits at a carriage return, and `ServerLog` believed every process. Splitting only at line feeds is not enough: a write
above `PIPE_BUF` can interleave with another process's line, which would put client text at the start of one (reasoned, not staged).

**Fix.** PostgreSQL's logging collector reassembles the messages, and is the only writer of the agent's pipe (`/proc/self/fd/2`). Lines end only at a
line feed, and only those whose prefix names the postmaster, the startup process or the WAL receiver count. The run ends if the collector does. The
advisory lock for a degraded disk and the session name for readiness, which any role could set, now count only for the agent's role; these two have no
test.

**Not chosen.** SQL shows neither why a server does not open nor that replay has ended. `jsonlog` needs files, and so disk space. Any role can read a
secret in `log_line_prefix`.

**Tests.** `ServerLogTest.takesNoStateFromAClientsText` and `DatabaseControlTest.ignoresForgedAndOversizedLogLines`. Both reproducers hold. The cost
is one more process for each server.
