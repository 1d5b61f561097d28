# What targeting and merging gain

Two switches exist for this comparison:

- `--always-full` on builders classifies every change as a full build.
- Commit `eb5b840` has a system property, `sablewire.noMerging`, that gives each event its own build. The next commit
  removes it, because no user would want it.

The comparison has not been run. With both ideas on, a burst of 10,000 edits to one zone took 32 builds, and a setting
flip on 60M records wrote 2 keys and read no record (giant-zones.md).
