# `local up` hung for one directory name in about 200,000

- **Found by** a run of `ReleaseTest`, whose `local up` had not started the builder after 9 minutes.
- **Cause.** Threads locked a file through one of 2^20 stripes. In that random directory, `up.lock` and `run/builder-1.lock` both had stripe 596371 (recomputed from the paths),
  so the thread that starts the builder waited for the main thread, which waited for it. The rate in the title is that of five nodes with independent hashes.
- **Fix.** One lock for each path.
- **Test.** `LockFileTest`, with two paths of one hash code. With the stripes restored, it times out after 60 s.
