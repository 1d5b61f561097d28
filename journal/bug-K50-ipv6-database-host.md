# A deployment on IPv6 addresses never started

- **Found by** a review. K50 lists features that had not run on a live cluster. A generated cluster whose host list has `::1` did not become ready: `The hostname [::1] could not be verified`.
- **Cause.** pgjdbc compares the host with the certificate's addresses as text, and the JDK prints those uncompressed. The agent also compared `::1` with `[::1]`, so it would not have moved etcd's leadership off a slow disk; that was found by reading and has no test.
- **Fix.** `JdbcAddresses` gives the driver the uncompressed address, for nodes, agents and the launcher.
- **Test.** `ShardTest.verifiesTheCertificateOfAnIpv6Address` fails without it. A generated TLS cluster on `::1` (three database nodes, a root and a relay) then served an edit, and passed `verify`, `backup` and `restore`.
- **Several IPv6 hosts.** A later run (model-run) gave each of five hosts its own network namespace and address, with TLS. A bootstrap, an emptied machine, a replacement and the loss of
  another machine each ended with all started nodes ready (one run). etcd's check of its peers' source addresses was on.
- **The rest of K50.** The same cluster served `--default-nameservers`. `ShardTest` runs `sslmode=require` against real servers. Beside a separate primary and standby, a user that only owns its databases, and so lacks `pg_read_all_stats`, ran imports, a rollback, `shards rebalance`, `backup`, `restore` and `verify`.
