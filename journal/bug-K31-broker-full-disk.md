# A broker stayed down after a full disk

- **Found by** the history checker's runs, which needed a restart loop.
- **Cause.** Kafka halts when its only log directory fails. Only the systemd units restart a node.
- **Fix.** If Kafka fails with under 16 MiB free, the process executes its own command line again, and waits for 1 MiB before it starts Kafka. It keeps its pid, so the launcher and systemd notice nothing.
- **Test.** `FullBrokerDiskTest`, seen failing.
- **Not fixed.** The one exit with `Unknown leader endpoints` was not reproduced. Such exits still need systemd.
